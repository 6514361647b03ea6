package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/wire"
)

const (
	// handshakeTimeout bounds a TLS handshake at both ends, and a dial.
	handshakeTimeout = 5 * time.Second
	// maxIdleTime replaces keepalive probes. After it, a firewall may have dropped the connection
	// or the client may be gone, so a Peer does not reuse it and a Listener closes it.
	maxIdleTime = 5 * time.Minute
)

// endpoint is the client or server logic above a connection. The reading goroutine calls it.
type endpoint interface {
	// beginBatch and endBatch enclose the frames of one read system call.
	beginBatch()
	endBatch()
	// handleFrame must not retain body. An error closes the connection.
	handleFrame(body []byte, buffers *readBuffers) error
}

// connection is one TLS connection, at either end. Frames may be queued before its handshake.
type connection struct {
	endpoint endpoint
	socket   socket
	raw      *rawSocket // nil if the connection supports only blocking calls
	tlsConn  *tls.Conn
	identity pki.Identity // of the other end; set by the handshake

	partialFrame []byte       // owned by the reading goroutine
	partialBytes atomic.Int32 // len(partialFrame), for timeouts
	hasFailed    atomic.Bool

	// Owned by the goroutine that set isWriting.
	writing       *writeBuffer
	writingOffset int

	mutex            sync.Mutex
	queueShrank      sync.Cond
	err              error        // the first reason to close
	closeWhenDrained error        // if not nil, the reason to close once nothing is queued
	queued           *writeBuffer // frames not yet moved to writing
	enqueuedBytes    int64        // plaintext since the connection was created
	encryptedBytes   int64        // the prefix of enqueuedBytes that may have been sent
	hasRecords       bool         // socket holds TLS records that carry no frame
	isWriting        bool         // one goroutine is writing; also set until the handshake ends
}

func (c *connection) initialize(endpoint endpoint) {
	c.endpoint = endpoint
	c.queueShrank.L = &c.mutex
	c.isWriting = true
}

// attach supplies the network connection, which c owns from then on.
func (c *connection) attach(conn net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.socket.Conn, c.raw = conn, newRawSocket(conn)
	if c.err != nil {
		_ = conn.Close()
	}
}

// handshake runs the TLS handshake of tlsConn, which must wrap c.socket, with input from reader.
func (c *connection) handshake(tlsConn *tls.Conn, reader io.Reader) error {
	timer := time.AfterFunc(handshakeTimeout, func() { _ = c.fail(fmt.Errorf("%w after %v", ErrTimeout, handshakeTimeout)) })
	defer timer.Stop()
	c.tlsConn, c.socket.handshakeReader = tlsConn, reader
	err := tlsConn.Handshake()
	c.socket.handshakeReader = nil
	if err == nil {
		c.identity, err = checkConnectionState(tlsConn.ConnectionState())
	}
	if err != nil {
		_ = c.socket.writeOutput() // the alert that names the cause
		return fmt.Errorf("TLS handshake: %w", c.fail(err))
	}
	return nil
}

func checkConnectionState(state tls.ConnectionState) (pki.Identity, error) {
	if state.NegotiatedProtocol != wire.Protocol {
		return pki.Identity{}, fmt.Errorf("ALPN protocol is %q, expected %q", state.NegotiatedProtocol, wire.Protocol)
	}
	return pki.GetPeerIdentity(state)
}

// fail closes the connection without blocking and returns the first reason that it was given.
func (c *connection) fail(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failLocked(err)
}

func (c *connection) failLocked(err error) error {
	if c.err != nil {
		return c.err
	}
	c.err = err
	c.hasFailed.Store(true)
	c.queueShrank.Broadcast()
	if c.socket.Conn != nil {
		// Close waits for the reader to leave RawConn.Read, and the caller may be that reader.
		go c.socket.Close()
	}
	return err
}

// newTLSConfig returns a copy of config that negotiates the wire format and does not split records further.
func newTLSConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{wire.Protocol}
	config.DynamicRecordSizingDisabled = true
	return config
}
