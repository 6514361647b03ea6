// Package transport carries wire frames over TLS connections. Link is the client end and
// Listener is the server end. Neither ever blocks a caller on the network.
//
// Messages dominate the store's CPU time, so a connection has no writer goroutine: Flush
// encrypts the queued frames and writes them with one system call on the caller's goroutine.
// The reader decodes and dispatches every frame inline. An idle connection holds no frame buffer.
package transport

import "errors"

// errDetached ends a connection whose TLS session may continue on another one.
var errDetached = errors.New("the server closed the connection as idle")
