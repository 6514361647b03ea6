package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	recordHeaderBytes  = 5
	handshakeReadBytes = 1024
	// maxOutputBytes bounds the ciphertext in a socket. Frames are encrypted one chunk at a time,
	// so only the responses to a flood of TLS KeyUpdate messages can reach it.
	maxOutputBytes = 4 * writeChunkBytes
)

// wouldBlockError is temporary, so tls.Conn keeps a partial record and stays usable.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "no buffered input" }
func (wouldBlockError) Timeout() bool   { return false }
func (wouldBlockError) Temporary() bool { return true }

var errWouldBlock error = wouldBlockError{}

// tlsSession is a TLS session and the net.Conn under it. Outside negotiate it performs no I/O: Read
// returns the ciphertext in input, and Write collects ciphertext for takeOutput.
type tlsSession struct {
	net.Conn    // the session's first connection; crypto/tls asks only for its address
	tlsConn     *tls.Conn
	identity    pki.Identity  // of the other end; set by the handshake
	renewAt     time.Duration // see maxSessionAge
	recordCount atomic.Int64  // in both directions

	// Owned by the reading goroutine.
	blockingConn        io.ReadWriter // nil outside negotiate
	input               []byte
	receivedRecordCount int    // since the last takeReceivedRecordCount
	headerBytes         int    // of the current record, already returned by Read
	remainingBytes      uint16 // of the current record's body, once its header is complete

	// The reading goroutine also writes, for alerts and KeyUpdate responses.
	outputMutex sync.Mutex
	output      *writeBuffer
}

// negotiate runs step, during which the TLS connection reads from and writes to conn with blocking calls.
func (s *tlsSession) negotiate(conn io.ReadWriter, step func() error) error {
	s.blockingConn = conn
	defer func() { s.blockingConn = nil }()
	err := step()
	if err != nil {
		_ = s.writeOutput() // the alert that names the cause
	}
	return err
}

// handshake starts a session over conn. newTLSConn is tls.Client or tls.Server.
func (s *tlsSession) handshake(conn io.ReadWriter, newTLSConn func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (err error) {
	s.tlsConn = newTLSConn(s, config)
	if err := s.negotiate(conn, s.tlsConn.Handshake); err != nil {
		return explainHandshakeError(err)
	}
	s.renewAt = clock.Now() + maxSessionAge - rand.N(maxSessionAge/2)
	state := s.tlsConn.ConnectionState()
	if state.NegotiatedProtocol != wire.Protocol {
		return errProtocolMismatch
	}
	s.identity, err = pki.GetPeerIdentity(state)
	return err
}

// Read returns at most the rest of one TLS record. tls.Conn doubles its input buffer, and never
// shrinks it, if it holds the start of a further record.
func (s *tlsSession) Read(destination []byte) (byteCount int, err error) {
	if len(s.input) == 0 {
		if err := s.readBlocking(); err != nil {
			return 0, err
		}
	}
	input := s.input[:min(len(s.input), len(destination))]
	for ; s.headerBytes < recordHeaderBytes && byteCount < len(input); byteCount++ {
		s.headerBytes++
		s.remainingBytes = s.remainingBytes<<8 | uint16(input[byteCount]) // the header ends with the length
	}
	if s.headerBytes == recordHeaderBytes {
		bodyBytes := min(int(s.remainingBytes), len(input)-byteCount)
		byteCount += bodyBytes
		if s.remainingBytes -= uint16(bodyBytes); s.remainingBytes == 0 {
			s.headerBytes = 0
			s.receivedRecordCount++
		}
	}
	s.input = s.input[copy(destination, input[:byteCount]):]
	return byteCount, nil
}

func (s *tlsSession) takeReceivedRecordCount() int {
	count := s.receivedRecordCount
	s.receivedRecordCount = 0
	s.recordCount.Add(int64(count))
	return count
}

// needsRenewal reports whether the client should replace the session.
func (s *tlsSession) needsRenewal(now time.Duration) bool {
	return now >= s.renewAt || s.recordCount.Load() >= maxSessionRecordCount
}

// isOverdue reports whether the client has failed to do so, and the server has to end the session.
func (s *tlsSession) isOverdue(now time.Duration) bool {
	return now >= s.renewAt+maxSessionAge || s.recordCount.Load() >= 2*maxSessionRecordCount
}

// readBlocking blocks until it has refilled input. Outside negotiate it returns errWouldBlock.
func (s *tlsSession) readBlocking() error {
	if s.blockingConn == nil {
		return errWouldBlock
	}
	// The last flight is not followed by a read, so it shares a packet with the first frames.
	if err := s.writeOutput(); err != nil {
		return err
	}
	buffer := make([]byte, handshakeReadBytes)
	byteCount, err := io.ReadAtLeast(s.blockingConn, buffer, 1)
	s.input = buffer[:byteCount]
	return err
}

func (s *tlsSession) Write(records []byte) (int, error) {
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

// takeOutput passes ownership of the collected ciphertext to the caller. It returns nil if there is none.
func (s *tlsSession) takeOutput() *writeBuffer {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	output := s.output
	s.output = nil
	return output
}

// encrypt adds plaintext to the output.
func (s *tlsSession) encrypt(plaintext []byte) error {
	s.recordCount.Add(int64((len(plaintext) + maxRecordBytes - 1) / maxRecordBytes))
	for record := range slices.Chunk(plaintext, maxRecordBytes) {
		if _, err := s.tlsConn.Write(record); err != nil {
			return err
		}
	}
	return nil
}

// writeOutput writes the collected ciphertext and may block.
func (s *tlsSession) writeOutput() error {
	output := s.takeOutput()
	if output == nil {
		return nil
	}
	defer putWriteBuffer(output)
	_, err := s.blockingConn.Write(output.bytes)
	return err
}
