package tlsconn

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/transport/spool"
)

const (
	// HandshakeTimeout bounds a TLS handshake at both ends, and a dial.
	HandshakeTimeout = 5 * time.Second
	// MaxIdleTime replaces keepalive probes. After it, a firewall may have dropped the connection
	// or the client may be gone, so a client does not reuse it and a server closes it.
	MaxIdleTime = 5 * time.Minute

	// MaxSessionAge exists because crypto/tls never updates a session's keys.
	// A client starts a new session after a random time from half of it to all of it.
	MaxSessionAge = 24 * time.Hour
	// MaxSessionRecordCount also ends a session. RFC 8446, section 5.5, allows 2^24.5 records of 16 KiB.
	// Ours are under a sixth of that, so twice this count is still within the limit.
	MaxSessionRecordCount = 1 << 25
)

// ErrIdle ends a connection that the server has evicted. The client then reconnects only on demand.
var ErrIdle = errors.New("the server closed the connection as idle")

// ErrInputBudget ends a connection whose frame fits neither in the InputBudget nor in its spool, and that the overflow has refused or displaced.
var ErrInputBudget = errors.New("the budget for partly received frames is full")

// Endpoint is the client or server logic above a connection. The reading goroutine calls it.
type Endpoint interface {
	// BeginBatch and EndBatch enclose the frames of one read system call.
	BeginBatch()
	EndBatch(ciphertextBytes, recordCount int)
	// PrefetchFrames may load the state that HandleFrame will need for frames, the last of which may be incomplete.
	PrefetchFrames(frames []byte, messages *Messages)
	// HandleFrame must not retain body. An error closes the connection.
	HandleFrame(body []byte, messages *Messages) error
}

// QueueWaiter is an Endpoint whose HandleFrame may wait for the connection's queue.
type QueueWaiter interface {
	// WaitForShortQueue returns once HandleFrame would not wait.
	WaitForShortQueue()
}

// Conn carries frames over one network connection, at either end. Frames may be queued before its handshake.
type Conn struct {
	NetConn net.Conn // set by SetConn
	Session *Session // set by Handshake
	// ExpiredCount, if set, counts the frames that expired in the queue.
	ExpiredCount *atomic.Uint64
	// MaxWriteBytes, unless 0, bounds each blocking write, and so the bytes that the other end must read in writeTimeout.
	MaxWriteBytes int
	// SharedBytes, if set, counts the plaintext that this and other connections have taken from their queues.
	SharedBytes *atomic.Int64
	// TotalQueuedBytes, if set, counts the frames above MaxUnchargedBytes whose memory this and other connections hold.
	TotalQueuedBytes *atomic.Int64
	// InputBudget, if set before Start, limits the memory of a partly received frame. ReadFrames must then follow Start.
	InputBudget *InputBudget

	endpoint Endpoint
	raw      *rawSocket // nil if NetConn supports only blocking calls

	// Owned by the reading goroutine.
	partialFrame      []byte // only the header while spooledInput is set
	spooledInput      *spool.File
	overflowInput     *overflowFrame
	chargedInputBytes int

	partialBytes atomic.Int32 // len(partialFrame), for timeouts
	hasFailed    atomic.Bool
	// These count the ciphertext after the handshake.
	encryptedBytes, writtenBytes atomic.Int64

	mutex            sync.Mutex
	writing          frameCursor // advanced by the goroutine that set isWriting
	queueShrank      sync.Cond
	err              error        // the first reason to close
	closeWhenDrained error        // if not nil, the reason to close once nothing is queued
	firstQueued      *writeBuffer // begins the list of frames not yet moved to writing
	queued           *writeBuffer // ends that list
	unsentBytes      atomic.Int64 // plaintext that has been neither dropped nor encrypted
	sharedAtProgress int64        // SharedBytes when the queue last shrank or was empty
	chargedBytes     int64        // see GetChargedBytes
	hasRecords       bool         // session holds TLS records that carry no frame
	isWriting        bool         // one goroutine is writing; also set until the handshake ends
}

// Initialize precedes every other call.
func (c *Conn) Initialize(endpoint Endpoint) {
	c.endpoint = endpoint
	c.queueShrank.L = &c.mutex
	c.isWriting = true
}

// SetConn supplies the network connection, which c owns from then on.
func (c *Conn) SetConn(conn net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.NetConn, c.raw = conn, newRawSocket(conn)
	if c.err != nil {
		_ = conn.Close()
	}
}

// HasFailed reports whether the connection has been closed.
func (c *Conn) HasFailed() bool { return c.hasFailed.Load() }

// Fail closes the connection without blocking and returns the first reason that it was given.
func (c *Conn) Fail(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failLocked(err)
}

func (c *Conn) failLocked(err error) error {
	if c.err != nil {
		return c.err
	}
	c.err = err
	c.hasFailed.Store(true)
	c.releaseQueueLocked()
	c.queueShrank.Broadcast()
	if c.NetConn != nil {
		// Close waits for the reader to leave RawConn.Read, and the caller may be that reader.
		go c.NetConn.Close()
	}
	return err
}
