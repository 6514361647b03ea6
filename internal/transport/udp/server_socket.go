package udp

import (
	"net"
	"time"
)

// MaxBatchCount is the most datagrams of one read. A read that returns fewer has emptied the socket, on Linux.
const MaxBatchCount = 32

// FullSocketDelay is the least delay that a nearly full socket reports. A short queue drops datagrams instead of delaying them.
const FullSocketDelay = 220 * time.Millisecond

// BatchHandler takes the datagrams of one goroutine.
type BatchHandler interface {
	// BeginBatch precedes the datagrams of one read, on Linux. socketDelay is how long the last of them has waited,
	// or 0 if the read has emptied the socket.
	BeginBatch(socketDelay time.Duration, datagramCount int)
	// HandleDatagram must not retain data.
	HandleDatagram(data []byte, path Path)
	// EndBatch follows the HandleDatagram calls of one read.
	EndBatch()
}

// PacedHandler is the BatchHandler that runs whenever a socket has traffic.
type PacedHandler interface {
	BatchHandler
	// GetPollInterval returns the least time between two reads, or 0 if each datagram should be read when it arrives.
	GetPollInterval() time.Duration
}

// ServerSocket is a socket that many clients share. It is safe for concurrent use.
type ServerSocket interface {
	Sender
	// Serve passes datagrams to first until the socket is closed. While first falls behind, further
	// goroutines help it, each with a handler from newHandler, up to maxGoroutineCount in all.
	Serve(first PacedHandler, newHandler func() BatchHandler, maxGoroutineCount int)
	Close()
}

// NewServerSocket is like NewSocket. Only on Linux does the result pace its reads and use several goroutines.
func NewServerSocket(conn net.PacketConn, bufferBytes int) ServerSocket {
	socket := NewSocket(conn, bufferBytes)
	if paced := newPacedSocket(socket); paced != nil {
		return paced
	}
	return plainServerSocket{socket}
}

type plainServerSocket struct{ *Socket }

func (s plainServerSocket) Serve(first PacedHandler, _ func() BatchHandler, _ int) {
	s.Receive(first.HandleDatagram, first.EndBatch)
}
