package tlsconn

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	recordHeaderBytes  = 5
	handshakeReadBytes = 1024
	// maxOutputBytes bounds the ciphertext in a socket. Frames are encrypted one chunk at a time,
	// so only the responses to a flood of TLS KeyUpdate messages can reach it.
	maxOutputBytes = 4 * writeChunkBytes
)

// ErrProtocolMismatch means that the ends have no wire protocol in common.
var ErrProtocolMismatch = fmt.Errorf("the other end does not speak wire protocol %s; upgrade the end that runs the older release",
	strings.Join(wire.ListProtocols(), " or "))

// ConfigureTLS makes config negotiate the wire format and not split records further, and returns it.
func ConfigureTLS(config *tls.Config) *tls.Config {
	config.NextProtos = wire.ListProtocols()
	config.DynamicRecordSizingDisabled = true
	return config
}

// errWouldBlock is a temporary net.Error, so tls.Conn keeps a partial record and stays usable.
var errWouldBlock error = syscall.EAGAIN

// Session is a TLS session and the net.Conn under it. Outside Handshake it performs no I/O: Read
// returns the ciphertext in input, and Write collects ciphertext for takeOutput.
type Session struct {
	net.Conn    // crypto/tls asks only for its address
	tlsConn     *tls.Conn
	Identity    pki.Identity  // of the other end; set by the handshake
	Revision    wire.Revision // the newest that both ends speak
	RenewAt     time.Duration // see MaxSessionAge
	RecordCount atomic.Int64  // in both directions

	// Owned by the reading goroutine.
	blockingConn        io.ReadWriter // nil outside Handshake
	input               []byte
	receivedRecordCount int    // since the last takeReceivedRecordCount
	headerBytes         int    // of the current record, already returned by Read
	remainingBytes      uint16 // of the current record's body, once its header is complete

	// The reading goroutine also writes, for alerts and KeyUpdate responses.
	outputMutex sync.Mutex
	output      *writeBuffer
}

// Handshake starts the session with blocking calls of conn, which is c.NetConn or a wrapper of it.
// newTLSConn is tls.Client or tls.Server. It closes the connection after HandshakeTimeout.
func (c *Conn) Handshake(conn io.ReadWriter, newTLSConn func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) error {
	s := &Session{Conn: c.NetConn, blockingConn: conn}
	defer func() { s.blockingConn = nil }()
	expire := func() { _ = c.Fail(fmt.Errorf("%w after %v", rpc.ErrTimeout, HandshakeTimeout)) }
	defer time.AfterFunc(HandshakeTimeout, expire).Stop()
	c.Session, s.tlsConn = s, newTLSConn(s, config)
	err := s.tlsConn.Handshake()
	if err != nil {
		_ = s.writeOutput() // the alert that names the cause
		// crypto/tls exports no error for a failed ALPN negotiation, at either end.
		if strings.Contains(err.Error(), "application protocol") {
			return fmt.Errorf("%w (%w)", ErrProtocolMismatch, err)
		}
		return err
	}
	s.RenewAt = clock.Now() + MaxSessionAge - rand.N(MaxSessionAge/2)
	state := s.tlsConn.ConnectionState()
	revision, isKnown := wire.ParseProtocol(state.NegotiatedProtocol)
	if !isKnown {
		return ErrProtocolMismatch
	}
	s.Revision = revision
	s.Identity, err = pki.GetPeerIdentity(state)
	return err
}

// GetState returns the details of the handshake.
func (s *Session) GetState() tls.ConnectionState { return s.tlsConn.ConnectionState() }

// Read returns at most the rest of one TLS record. tls.Conn doubles its input buffer, and never
// shrinks it, if it holds the start of a further record.
func (s *Session) Read(destination []byte) (byteCount int, err error) {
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

func (s *Session) takeReceivedRecordCount() int {
	count := s.receivedRecordCount
	s.receivedRecordCount = 0
	s.RecordCount.Add(int64(count))
	return count
}

// NeedsRenewal reports whether the client should replace the session.
func (s *Session) NeedsRenewal(now time.Duration) bool {
	return now >= s.RenewAt || s.RecordCount.Load() >= MaxSessionRecordCount
}

// IsOverdue reports whether the client has failed to do so, and the server has to end the session.
func (s *Session) IsOverdue(now time.Duration) bool {
	return now >= s.RenewAt+MaxSessionAge || s.RecordCount.Load() >= 2*MaxSessionRecordCount
}

// readBlocking blocks until it has refilled input. Outside Handshake it returns errWouldBlock.
func (s *Session) readBlocking() error {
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

func (s *Session) Write(records []byte) (int, error) {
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
func (s *Session) takeOutput() *writeBuffer {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	output := s.output
	s.output = nil
	return output
}

// encrypt adds plaintext to the output.
func (s *Session) encrypt(plaintext []byte) error {
	s.RecordCount.Add(int64((len(plaintext) + MaxRecordBytes - 1) / MaxRecordBytes))
	for record := range slices.Chunk(plaintext, MaxRecordBytes) {
		if _, err := s.tlsConn.Write(record); err != nil {
			return err
		}
	}
	return nil
}

// writeOutput writes the collected ciphertext and may block.
func (s *Session) writeOutput() error {
	output := s.takeOutput()
	if output == nil {
		return nil
	}
	defer putWriteBuffer(output)
	_, err := s.blockingConn.Write(output.bytes)
	return err
}
