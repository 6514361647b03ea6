package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// A server has fewer file descriptors than clients, so a TLS session may outlive its TCP connection:
//
//	server -> client  token frame; the server closes the connection
//	                  (both ends keep the tls.Conn; later, on a new connection:)
//	client -> server  the token frame's body in plain text, then in TLS: token frame, requests
//	server -> client  in TLS: token frame, replies
//
// The token only selects a session, once. crypto/tls sees one uninterrupted stream, so its keys
// and sequence numbers authenticate the new connection, and a record that was lost or replayed
// fails to decrypt. After any failure the client repeats its requests, which are idempotent,
// in a new session. See journal/connections.md.
const (
	// tokenKind is neither a wire.Kind nor a TLS content type.
	tokenKind      = 0
	tokenBodyBytes = 1 + len(token{})
	// maxDetachedCount bounds a Listener's detached sessions, of about 10 KiB each.
	maxDetachedCount = 1 << 16
	// detachTimeout frees the descriptor of a client that does not read the token frame.
	detachTimeout = time.Second
	// maxEarlyBytes bounds the requests that are sent before the server has confirmed the session.
	maxEarlyBytes = 16 << 10
)

var errUnknownToken = errors.New("no detached session has the token")

type token [16]byte

func (t token) appendFrame(queue []byte) []byte {
	return append(append(queue, 0, 0, 0, byte(tokenBodyBytes), tokenKind), t[:]...)
}

// detachedSession is a TLS session that no goroutine uses.
type detachedSession struct {
	session    *tlsSession
	lastUsedAt time.Duration
	token      token         // in a Link
	roundTrip  time.Duration // in a Listener
}

// readFrame blocks until it has read the expected frame or another one.
func (s *tlsSession) readFrame(expected []byte) error {
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(s.tlsConn, received); err != nil {
		return err
	}
	if !bytes.Equal(received, expected) {
		return errUnknownToken
	}
	return nil
}

// detach closes the connection and keeps its session. The Link then reconnects only on demand.
func (a *acceptedConnection) detach() {
	a.mutex.Lock()
	if a.closeWhenDrained == nil && a.err == nil {
		rand.Read(a.token[:])
		a.enqueueLocked(0, 0, a.token.appendFrame)
		a.closeWhenDrained = errDetached
	}
	a.mutex.Unlock()
	a.flush()
	if !a.IsClosed() {
		time.AfterFunc(detachTimeout, a.Close)
	}
}

// reattach continues the session that input, the first bytes from a's client, names.
func (l *Listener) reattach(a *acceptedConnection, conn io.ReadWriter, input []byte) error {
	t := token(input[1:tokenBodyBytes])
	l.mutex.Lock()
	detached := l.detached[t]
	delete(l.detached, t)
	l.mutex.Unlock()
	if detached == nil || l.options.IsRejected(detached.session.identity) {
		return errUnknownToken
	}
	a.session, a.roundTrip = detached.session, detached.roundTrip
	a.session.input = input[tokenBodyBytes:]
	// The confirmation is sent only once a record from the client has been authenticated.
	frame := t.appendFrame(nil)
	if err := a.session.negotiate(conn, func() error { return a.session.readFrame(frame) }); err != nil {
		return err
	}
	return a.session.encrypt(frame)
}

// getDetachedSessionLocked returns the TLS session of a connection that failed with err, or nil if it cannot continue.
func (d *dialedConnection) getDetachedSessionLocked(err error) *detachedSession {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isWriting || !errors.Is(err, errDetached) {
		return nil
	}
	return &detachedSession{session: d.session, lastUsedAt: d.lastSendAt, token: d.token}
}

// reattach dials and continues detached. After an error, the queue is unchanged and d may dial again.
func (d *dialedConnection) reattach(ctx context.Context, detached *detachedSession) error {
	// The server's certificate may have been revoked or have expired. Its chain is already verified.
	state := detached.session.tlsConn.ConnectionState()
	state.DidResume = true
	if verify := d.link.options.TLSConfig.VerifyConnection; verify != nil {
		if err := verify(state); err != nil {
			return err
		}
	}
	if err := d.dial(ctx, enableFastOpenConnect); err != nil {
		return err
	}
	defer d.startHandshakeTimer().Stop()
	d.session = detached.session
	frame := detached.token.appendFrame(nil)
	_, _ = d.session.Write(frame[wire.HeaderBytes:]) // the output is empty
	err := d.session.negotiate(d.conn, func() error {
		if err := d.session.encrypt(d.appendEarlyBytes(frame)); err != nil {
			return err
		}
		return d.session.readFrame(frame)
	})
	if err != nil {
		_ = d.conn.Close()
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writing = frameCursor{buffer: d.queued, offset: int(d.earlyBytes)}
	d.queued, d.encryptedBytes = nil, d.earlyBytes
	return nil
}

// appendEarlyBytes appends the start of the queue without removing it.
func (d *dialedConnection) appendEarlyBytes(destination []byte) []byte {
	// The Send that started d holds the Link's mutex until it has queued its request.
	d.link.mutex.Lock()
	defer d.link.mutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.queued == nil {
		return destination
	}
	d.earlyBytes = min(d.enqueuedBytes, maxEarlyBytes)
	return append(destination, d.queued.bytes[:d.earlyBytes]...)
}
