package transport

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/rpc"
)

const (
	// handshakeTimeout bounds a TLS handshake at both ends, and a dial.
	handshakeTimeout = 5 * time.Second
	// maxIdleTime replaces keepalive probes. After it, a firewall may have dropped the connection
	// or the client may be gone, so a Link does not reuse it and a Listener closes it.
	maxIdleTime = 5 * time.Minute

	// crypto/tls never updates a session's keys, so a Link starts a new session after a random time from half
	// of maxSessionAge to all of it, or after maxSessionRecordCount records. RFC 8446, section 5.5, allows
	// 2^24.5 records of 16 KiB. Ours are under a sixth of that, so twice this count is still within the limit.
	maxSessionAge         = 24 * time.Hour
	maxSessionRecordCount = 1 << 25
)

// endpoint is the client or server logic above a connection. The reading goroutine calls it.
type endpoint interface {
	// beginBatch and endBatch enclose the frames of one read system call.
	beginBatch()
	endBatch(ciphertextBytes, recordCount int)
	// handleFrame must not retain body. An error closes the connection.
	handleFrame(body []byte, buffers *readBuffers) error
}

// connection carries frames over one network connection, at either end. Frames may be queued before its handshake.
type connection struct {
	endpoint endpoint
	conn     net.Conn
	raw      *rawSocket // nil if conn supports only blocking calls
	session  *tlsSession

	partialFrame []byte       // owned by the reading goroutine
	partialBytes atomic.Int32 // len(partialFrame), for timeouts
	hasFailed    atomic.Bool

	writing      frameCursor    // owned by the goroutine that set isWriting
	expiredCount *atomic.Uint64 // counts the frames that expired in the queue; may be nil

	mutex            sync.Mutex
	queueShrank      sync.Cond
	err              error        // the first reason to close
	closeWhenDrained error        // if not nil, the reason to close once nothing is queued
	queued           *writeBuffer // frames not yet moved to writing
	enqueuedBytes    int64        // plaintext since the connection was created
	encryptedBytes   int64        // the prefix of enqueuedBytes that has been dropped or may have been sent
	maxEncryptedID   uint64       // of the frames that begin in that prefix
	hasRecords       bool         // session holds TLS records that carry no frame
	isWriting        bool         // one goroutine is writing; also set until the handshake ends
}

func (c *connection) initialize(endpoint endpoint) {
	c.endpoint = endpoint
	c.queueShrank.L = &c.mutex
	c.isWriting = true
}

// setConn supplies the network connection, which c owns from then on.
func (c *connection) setConn(conn net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.conn, c.raw = conn, newRawSocket(conn)
	if c.err != nil {
		_ = conn.Close()
	}
}

// startHandshakeTimer closes the connection after handshakeTimeout, unless the timer is stopped.
func (c *connection) startHandshakeTimer() *time.Timer {
	return time.AfterFunc(handshakeTimeout, func() { _ = c.fail(fmt.Errorf("%w after %v", rpc.ErrTimeout, handshakeTimeout)) })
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
	if c.conn != nil {
		// Close waits for the reader to leave RawConn.Read, and the caller may be that reader.
		go c.conn.Close()
	}
	return err
}
