// Package transport carries wire frames between clients and servers, in authenticated datagrams and on
// TLS connections. Listener is the server end of both. Client is the client end: it gives each server a
// route, which sends datagrams (docs/datagrams.md) and opens a TLS Link only while it needs one.
// Neither end ever blocks a caller on the network.
//
// Messages dominate the store's CPU time, so a connection has no writer goroutine: Flush
// encrypts the queued frames and writes them with one system call on the caller's goroutine.
// The reader decodes and dispatches every frame inline. An idle connection holds no frame buffer.
package transport

import "errors"

// errIdle ends a connection that the server has evicted. The Link then reconnects only on demand.
var errIdle = errors.New("the server closed the connection as idle")
