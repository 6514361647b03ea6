package engine

import (
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// callbackHandler adapts a function to rpc.ReplyHandler.
type callbackHandler struct{ callback func(*wire.Reply, error) }

func (h *callbackHandler) HandleReply(_ uint64, reply *wire.Reply) { h.callback(reply.Clone(), nil) }
func (h *callbackHandler) HandleFailure(_ uint64, err error)       { h.callback(nil, err) }

// Enqueue queues one request for any server, and returns the connection, which the caller flushes.
// Unless it returns an error or the request is a Commit, callback is called exactly once, on a
// connection's goroutine, which callback must not block.
func (e *Engine) Enqueue(description cluster.Server, request *wire.Request, callback func(*wire.Reply, error)) (*rpc.Peer, error) {
	peer := e.GetPeer(description)
	return peer, peer.Send(request, &callbackHandler{callback}, 0, DefaultTimeout)
}

// Call sends one request that has a reply, and passes that or any error to callback, also from inside Call.
// If the request may have been lost, it is repeated as long as isNeeded, which may be nil, returns true.
func (e *Engine) Call(description cluster.Server, request *wire.Request, isNeeded func() bool, callback func(*wire.Reply, error)) {
	e.callWithStallTime(description, request, rpc.StallTime, false, isNeeded, callback)
}

func (e *Engine) callWithStallTime(description cluster.Server, request *wire.Request, stallTime time.Duration, hasReplies bool, isNeeded func() bool, callback func(*wire.Reply, error)) {
	peer, handler := e.GetPeer(description), &callbackHandler{callback}
	if err := peer.Send(request, handler, 0, DefaultTimeout); err != nil {
		callback(nil, err)
		return
	}
	peer.Flush()
	if isNeeded != nil {
		peer.RepeatWhile(handler, rpc.Repetition{Budget: e.retries, StallsAt: e.options.Clock.Now() + stallTime, HasReplies: hasReplies}, isNeeded)
	}
}
