package engine

import (
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

// callbackHandler adapts a function to rpc.ReplyHandler.
type callbackHandler func(*wire.Reply, error)

func (h callbackHandler) HandleReply(_ uint64, reply *wire.Reply) { h(reply.Clone(), nil) }
func (h callbackHandler) HandleFailure(_ uint64, err error)       { h(nil, err) }

// Enqueue queues one request for any server, and returns the connection, which the caller flushes.
// Unless it returns an error or the request is a Commit, callback is called exactly once, on a
// connection's goroutine, which callback must not block.
func (e *Engine) Enqueue(description cluster.Server, request *wire.Request, callback func(*wire.Reply, error)) (*rpc.Peer, error) {
	peer := e.GetPeer(description)
	if request.Kind == wire.KindCommit {
		return peer, peer.Send(request, nil, 0, DefaultTimeout)
	}
	return peer, peer.Send(request, callbackHandler(callback), 0, DefaultTimeout)
}

// Call is Enqueue with a flush. It passes every error to callback, also from inside Call, and nil for a Commit.
func (e *Engine) Call(description cluster.Server, request *wire.Request, callback func(*wire.Reply, error)) {
	peer, err := e.Enqueue(description, request, callback)
	if peer.Flush(); err != nil || request.Kind == wire.KindCommit {
		callback(nil, err)
	}
}
