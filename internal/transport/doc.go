// Package transport carries wire frames over TLS connections. Peer is the client end and
// Listener is the server end. Neither ever blocks a caller on the network.
//
// Messages dominate the store's CPU time, so a connection has no writer goroutine: Flush
// encrypts the queued frames and writes them with one system call on the caller's goroutine.
// The reader decodes and dispatches every frame inline. An idle connection holds no frame buffer.
package transport

import "errors"

var (
	// ErrNotSent is wrapped by every failure of a request of which no byte left this process.
	ErrNotSent = errors.New("request not sent")
	// ErrMalformedReply is wrapped when an authenticated server sent an invalid or unsolicited frame.
	ErrMalformedReply = errors.New("malformed reply")
	// ErrQueueFull is wrapped when a Peer holds too many unsent bytes or unanswered requests.
	ErrQueueFull = errors.New("queue full")
	// ErrTimeout is wrapped when a connection was closed because it made no progress.
	ErrTimeout = errors.New("timeout")
	// ErrClosed is wrapped when this end closed the connection.
	ErrClosed = errors.New("connection closed")

	// errDetached ends a connection whose TLS session may continue on another one.
	errDetached = errors.New("the server closed the connection as idle")
)
