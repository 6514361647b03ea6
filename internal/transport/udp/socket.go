// Package udp sends and receives datagrams in batches. On Linux a batch takes one system call,
// and a reply leaves from the local address to which its request was sent.
package udp

import (
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxDatagramBytes exceeds every valid datagram, so that one which was truncated to it is invalid.
	maxDatagramBytes = 1280
	// errorDelay follows a failed read, so that a persistent error does not occupy a processor.
	errorDelay = time.Millisecond
)

// errWindowsMessageSize is WSAEMSGSIZE. Other systems truncate an oversized datagram silently.
const errWindowsMessageSize = syscall.Errno(10040)

// Path names both ends of a datagram. Local is the zero Addr if the kernel chooses it.
type Path struct {
	Remote netip.AddrPort
	Local  netip.Addr
}

// NormalizeAddress returns the form that a Path has: without a zone, and not IPv4 mapped to IPv6.
func NormalizeAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap().WithZone(""), address.Port())
}

// Sender transmits and empties a Batch. Socket implements it, and so does a simulated network.
type Sender interface{ Send(batch *Batch) }

// Socket is safe for concurrent use.
type Socket struct {
	conn     net.PacketConn
	raw      *rawSocket // nil if conn supports only the calls of net.PacketConn
	isClosed atomic.Bool
}

// NewSocket returns a Socket that owns conn. It requests kernel buffers of bufferBytes, which the kernel may reduce.
func NewSocket(conn net.PacketConn, bufferBytes int) *Socket {
	s := &Socket{conn: conn}
	// The ReadFrom and WriteTo of a wrapper must not be bypassed, so only this exact type qualifies.
	if udpConn, isUDP := conn.(*net.UDPConn); isUDP {
		_ = udpConn.SetReadBuffer(bufferBytes)
		_ = udpConn.SetWriteBuffer(bufferBytes)
		s.raw = newRawSocket(udpConn)
	}
	return s
}

// Close makes Receive return.
func (s *Socket) Close() {
	s.isClosed.Store(true)
	_ = s.conn.Close()
}

// Receive calls handle for each datagram and endBatch after each batch, until the socket is closed.
// handle must not retain data.
func (s *Socket) Receive(handle func(data []byte, path Path), endBatch func()) {
	if s.raw != nil {
		s.raw.receive(&s.isClosed, handle, endBatch)
		return
	}
	buffer := make([]byte, maxDatagramBytes)
	for {
		byteCount, address, err := s.conn.ReadFrom(buffer)
		switch {
		case s.isClosed.Load() || errors.Is(err, net.ErrClosed):
			return
		case err != nil && (byteCount > 0 || errors.Is(err, errWindowsMessageSize)):
			// The error concerns one oversized datagram. A delay would let any sender hold back those behind it.
		case err != nil:
			time.Sleep(errorDelay)
		default:
			udpAddress, _ := address.(*net.UDPAddr)
			handle(buffer[:byteCount], Path{Remote: NormalizeAddress(udpAddress.AddrPort())})
			endBatch()
		}
	}
}

// Batch holds datagrams to send. Its zero value is empty.
type Batch struct {
	bytes   []byte
	entries []batchEntry
}

type batchEntry struct {
	start, end int
	path       Path
}

// Add copies one datagram into the batch.
func (b *Batch) Add(data []byte, path Path) {
	b.entries = append(b.entries, batchEntry{len(b.bytes), len(b.bytes) + len(data), path})
	b.bytes = append(b.bytes, data...)
}

// Len returns the number of datagrams.
func (b *Batch) Len() int { return len(b.entries) }

// Drain passes each datagram to visit, which must not retain it, and empties the batch.
func (b *Batch) Drain(visit func(data []byte, path Path)) {
	for _, entry := range b.entries {
		visit(b.bytes[entry.start:entry.end], entry.path)
	}
	b.bytes, b.entries = b.bytes[:0], b.entries[:0]
}

// Send implements Sender. A datagram that the kernel refuses is lost like any other.
func (s *Socket) Send(batch *Batch) {
	if s.raw == nil {
		batch.Drain(func(data []byte, path Path) { _, _ = s.conn.WriteTo(data, net.UDPAddrFromAddrPort(path.Remote)) })
		return
	}
	s.raw.send(batch)
	batch.bytes, batch.entries = batch.bytes[:0], batch.entries[:0]
}
