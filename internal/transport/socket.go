package transport

import (
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// maxOutputBytes bounds the ciphertext in a socket. Frames are encrypted one chunk at a time,
// so only the responses to a flood of TLS KeyUpdate messages can reach it.
const maxOutputBytes = 4 * writeChunkBytes

// wouldBlockError is temporary, so tls.Conn keeps a partial record and stays usable.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "no buffered input" }
func (wouldBlockError) Timeout() bool   { return false }
func (wouldBlockError) Temporary() bool { return true }

var errWouldBlock error = wouldBlockError{}

// socket is the net.Conn under a tls.Conn. After the handshake it performs no I/O: Read
// returns the ciphertext in input, and Write collects ciphertext for takeOutput.
type socket struct {
	net.Conn

	// Owned by the reading goroutine.
	handshakeReader io.Reader // nil after the handshake
	input           []byte

	// The reading goroutine also writes, for alerts and KeyUpdate responses.
	outputMutex sync.Mutex
	output      *writeBuffer
}

func (s *socket) Read(destination []byte) (int, error) {
	if s.handshakeReader != nil {
		// The last flight is not followed by a Read, so it shares a packet with the first frames.
		if err := s.writeOutput(); err != nil {
			return 0, err
		}
		return s.handshakeReader.Read(destination)
	}
	if len(s.input) == 0 {
		return 0, errWouldBlock
	}
	byteCount := copy(destination, s.input)
	s.input = s.input[byteCount:]
	return byteCount, nil
}

func (s *socket) Write(records []byte) (int, error) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = getWriteBuffer()
	}
	if len(s.output.bytes) > maxOutputBytes {
		return 0, fmt.Errorf("unsent TLS records exceed %d bytes", maxOutputBytes)
	}
	s.output.bytes = append(s.output.bytes, records...)
	return len(records), nil
}

// SetWriteDeadline ignores the deadline that tls.Conn sets around close_notify, because Write never blocks.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }

// takeOutput passes ownership of the collected ciphertext to the caller. It returns nil if there is none.
func (s *socket) takeOutput() *writeBuffer {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	output := s.output
	s.output = nil
	return output
}

// writeOutput writes the collected ciphertext and may block.
func (s *socket) writeOutput() error {
	output := s.takeOutput()
	if output == nil {
		return nil
	}
	defer putWriteBuffer(output)
	_, err := s.Conn.Write(output.bytes)
	return err
}
