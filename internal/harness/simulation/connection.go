package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
	transportclient "pickett.example/maskstore/internal/transport/client"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

const (
	// The sizes of the flights of a TLS handshake with ML-KEM and two certificates.
	clientHelloBytes, serverFlightBytes, clientFlightBytes, grantBytes = 1500, 2400, 1000, 500

	maxRecordBytes = 16 << 10
	retirementTime = 2 * time.Minute
)

var (
	errReset            = errors.New("connection reset")
	errHandshakeTimeout = fmt.Errorf("%w: the handshake took over %v", rpc.ErrTimeout, tlsconn.HandshakeTimeout)
)

// connection replaces TLS over TCP. It implements transportclient.Connection.
// It ignores the requests' deadlines, so a request may be executed arbitrarily late.
type connection struct {
	workstation       *workstation
	endpoint          *endpoint
	handler           transportclient.ConnectionHandler
	requests, replies stream

	// The client's end.
	closure         closure // Err is nil while the connection is open
	isDialed        bool    // TCP has connected
	isEstablished   bool
	isRetired       bool
	isAborted       bool // nothing is retransmitted
	lastSendAt      time.Duration
	lastDeadline    time.Duration
	requestCount    uint64
	unansweredCount int
	inputBudget     transportclient.InputBudget
	replyLimit      int
	unsent, input   []byte

	// The server's end.
	process        *replica.Replica
	isServerClosed bool
	output         []byte
}

// Dial implements transportclient.Environment.
func (w *workstation) Dial(
	server cluster.Server, handler transportclient.ConnectionHandler,
) transportclient.Connection {
	s := w.sim
	e, dialedAt := s.serversByID[server.ID].getEndpoint(), w.Now()
	c := &connection{workstation: w, endpoint: e, handler: handler, lastSendAt: dialedAt}
	c.requests, c.replies = stream{connection: c}, stream{connection: c, isReply: true}
	s.counts[CountDials]++
	s.tracef("  %s dials %s", w.name, server.ID)
	c.abortUnless(&c.isDialed)
	c.requests.send(0, func() { c.accept(dialedAt) })
	return c
}

// abortUnless gives one stage of the handshake its timeout.
func (c *connection) abortUnless(isDone *bool) {
	c.workstation.scheduleAt(c.workstation.Now()+tlsconn.HandshakeTimeout, func() {
		if !*isDone {
			c.Abort(errHandshakeTimeout)
		}
	})
}

// accept answers the SYN. A machine whose server is down refuses it, or is down itself.
func (c *connection) accept(dialedAt time.Duration) {
	e, w := c.endpoint, c.workstation
	if c.process = e.server.replica; c.process == nil {
		if w.sim.drawBool(0.8) {
			c.Close()
		}
		return
	}
	e.connections = append(slices.DeleteFunc(e.connections, (*connection).IsClosed), c)
	c.sendToClient(0, func() {
		roundTrip := w.Now() - dialedAt
		c.isDialed = true
		c.abortUnless(&c.isEstablished)
		c.sendToServer(clientHelloBytes, func() {
			if !e.admitHandshake() {
				w.sim.schedule(e.busyUntil-w.sim.now, c.Close)
			} else if e.drawLie() != stallHandshakes {
				c.sendToClient(serverFlightBytes, func() { c.establish(roundTrip) })
			}
		})
	})
}

// establish ends the client's handshake, which is before the server has seen its certificate.
func (c *connection) establish(roundTrip time.Duration) {
	e, w := c.endpoint, c.workstation
	c.isEstablished = true
	c.sendToServer(clientFlightBytes, func() {
		switch lie := e.drawLie(); {
		case e.isRejected(w.identity):
			c.closeWith(pki.ErrRevoked)
		case lie == withholdGrants:
			c.sendToClient(grantBytes, func() { c.handler.HandleGrant(nil, datagram.Keys{}, e.address) })
		default:
			issued, keys := e.issueGrant(w)
			if lie == expireGrants {
				issued.Lifetime = 0
			}
			c.sendToClient(grantBytes, func() { c.handler.HandleGrant(&issued, keys, e.address) })
		}
	})
	c.handler.HandleConnect(e.identity, wire.NewestRevision, roundTrip)
}

// sendToServer calls deliver if the process that accepted the connection still has it open.
func (c *connection) sendToServer(byteCount int, deliver func()) {
	c.requests.send(byteCount, func() {
		if current := c.endpoint.server.replica; !c.isServerClosed && current == c.process {
			deliver()
		} else if current != nil {
			c.Close()
		}
	})
}

func (c *connection) sendToClient(byteCount int, deliver func()) {
	c.replies.send(byteCount, func() {
		if c.closure.Err == nil {
			deliver()
		}
	})
}

// Send implements transportclient.Connection.
func (c *connection) Send(request *wire.Request, attempt rpc.Attempt) error {
	if c.isRetired || attempt.QueuedAt-c.lastSendAt >= tlsconn.MaxIdleTime {
		return transportclient.ErrRetired
	}
	c.lastSendAt, c.lastDeadline = max(c.lastSendAt, attempt.QueuedAt), max(c.lastDeadline, attempt.Deadline)
	c.closure.FirstID = min(cmp.Or(c.closure.FirstID, attempt.ID), attempt.ID)
	c.closure.LastID = max(c.closure.LastID, attempt.ID)
	if request.Kind != wire.KindCommit {
		c.requestCount++
		c.unansweredCount++
		c.replyLimit = max(c.replyLimit, request.GetReplyLimit())
	}
	numbered := *request
	numbered.ID = attempt.ID
	c.unsent = wire.AppendRequest(c.unsent, &numbered)
	return nil
}

func (c *connection) Flush() {
	if frames := c.unsent; len(frames) > 0 && c.closure.Err == nil {
		c.unsent = nil
		c.sendToServer(len(frames), func() { serverEnd{c}.handleRequests(frames) })
	}
}

func (c *connection) Retire() {
	if c.isRetired {
		return
	}
	c.isRetired = true
	c.Flush()
	if c.unansweredCount <= 0 {
		c.Drain()
		return
	}
	c.workstation.scheduleAt(max(c.workstation.Now(), c.lastDeadline)+retirementTime, func() { c.Abort(rpc.ErrClosed) })
}

func (c *connection) Drain() {
	c.Flush()
	c.finish(rpc.ErrClosed)
}

func (c *connection) Abort(err error) {
	c.isAborted = c.isAborted || c.closure.Err == nil
	c.finish(err)
}

func (c *connection) handleReset() {
	if c.closure.Err == nil {
		c.closure.IsRefused = !c.isDialed
	}
	c.isServerClosed = true
	c.Abort(errReset)
}

// finish closes the client's end.
func (c *connection) finish(err error) {
	if c.closure.Err != nil {
		return
	}
	w := c.workstation
	w.sim.tracef("  %s closes its connection to %s: %v", w.name, c.endpoint.server.ID, err)
	c.closure.Err, c.isRetired = err, true
	if c.isDialed && !c.isServerClosed {
		c.requests.send(0, func() { c.isServerClosed = true })
	}
	w.Go(func() { c.handler.HandleClose(c.closure.Err, c.closure.IsRefused, c.closure.FirstID, c.closure.LastID) })
}

// handleInput passes the complete frames to the handler, and closes the connection at a malformed one or a flood.
func (c *connection) handleInput(data []byte) {
	c.input = append(c.input, data...)
	c.inputBudget.AddInput(len(data), 1+len(data)/tlsconn.MaxRecordBytes)
	body, frameBytes, err := wire.SplitFrame(c.input)
	for ; err == nil && body != nil && c.closure.Err == nil; body, frameBytes, err = wire.SplitFrame(c.input) {
		if c.handler.HoldReply(c.workstation.Now(), body) {
			c.unansweredCount--
			c.input = c.input[frameBytes:]
			c.inputBudget.AddFrame(len(body), false, false, c.requestCount)
			continue
		}
		var reply wire.Reply
		if err = wire.DecodeReply(body, &reply); err != nil {
			break
		}
		if reply.Kind != wire.KindFollowUp {
			c.unansweredCount--
		}
		c.input = c.input[frameBytes:]
		isExpected := c.handler.HandleReply(c.workstation.Now(), &reply)
		c.inputBudget.AddFrame(len(body), isExpected, reply.Kind == wire.KindFollowUp, c.requestCount)
	}
	c.handler.HandleBatchEnd()
	c.handler.HandleInput(c.workstation.Now(), len(data), frameBytes)
	isFlooded := c.inputBudget.SettleBatch(len(c.input))
	switch {
	case err != nil:
		c.Abort(fmt.Errorf("%w: %w", rpc.ErrMalformedReply, err))
	case isFlooded:
		c.Abort(transportclient.ErrFlooded)
	case frameBytes > max(rpc.MaxSmallBytes, c.replyLimit):
		c.Abort(fmt.Errorf("%w: frame has %d bytes, expected at most %d", rpc.ErrMalformedReply, frameBytes, c.replyLimit))
	case frameBytes > rpc.MaxSmallBytes:
		c.handler.HandleProgress(c.workstation.Now(), len(c.input))
	case c.isRetired && c.unansweredCount <= 0:
		c.Drain()
	}
}

// serverEnd implements transportserver.Responder.
type serverEnd struct{ *connection }

func (c serverEnd) handleRequests(frames []byte) {
	e := c.endpoint
	e.isInBatch = true
	err := control.VisitFrames(frames, func(body []byte) error {
		var request wire.Request
		if err := wire.DecodeRequest(body, &request); err != nil {
			return err
		}
		e.handleRequest(c, &request)
		return nil
	})
	if err != nil {
		e.server.sim.reportViolation(ViolationMalformed, "%s sent a malformed request: %v", c.workstation.name, err)
	}
	c.Flush()
	e.endBatch()
}

func (c serverEnd) Respond(reply *wire.Reply) { c.WriteRaw(wire.AppendReply(nil, reply)) }

func (c serverEnd) WriteRaw(data []byte) {
	if !c.isServerClosed {
		c.output = append(c.output, data...)
	}
}

func (c serverEnd) Flush() {
	for record := range slices.Chunk(c.output, maxRecordBytes) {
		c.sendToClient(len(record), func() { c.handleInput(record) })
	}
	c.output = nil
}

func (c serverEnd) Identity() pki.Identity { return c.workstation.identity }
func (c *connection) IsClosed() bool       { return c.isServerClosed }
func (c *connection) Close()               { c.closeWith(errReset) }

// closeWith closes the server's end. The client gets err after the replies that were sent.
func (c *connection) closeWith(err error) {
	if c.isServerClosed {
		return
	}
	c.isServerClosed = true
	c.sendToClient(0, func() {
		c.closure.IsRefused = !c.isDialed
		c.Abort(err)
	})
}

// closure holds the arguments of HandleClose.
type closure struct {
	Err             error
	IsRefused       bool
	FirstID, LastID uint64
}
