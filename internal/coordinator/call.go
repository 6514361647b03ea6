package coordinator

import (
	"context"
	"fmt"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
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
func (c *Coordinator) Enqueue(description cluster.Server, request *wire.Request, callback func(*wire.Reply, error)) (*rpc.Peer, error) {
	peer := c.getServer(description).peer
	if request.Kind == wire.KindCommit {
		return peer, peer.Send(request, nil, 0, DefaultTimeout)
	}
	return peer, peer.Send(request, callbackHandler(callback), 0, DefaultTimeout)
}

// GetServerIdentity returns the identity in a server's certificate, if the server is connected.
func (c *Coordinator) GetServerIdentity(description cluster.Server) (pki.Identity, bool) {
	return c.getServer(description).peer.Identity()
}

// Call sends one request to any server and returns its reply, or nil for a Commit.
// It does not retry. The caller sets request.Map and checks the reply's status.
func (c *Coordinator) Call(ctx context.Context, description cluster.Server, request *wire.Request) (*wire.Reply, error) {
	type outcome struct {
		reply *wire.Reply
		err   error
	}
	outcomes := make(chan outcome, 1)
	peer, err := c.Enqueue(description, request, func(reply *wire.Reply, err error) { outcomes <- outcome{reply, err} })
	peer.Flush()
	if err != nil || request.Kind == wire.KindCommit {
		return nil, err
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	select {
	case result := <-outcomes:
		return result.reply, result.err
	case <-ctx.Done():
		return nil, fmt.Errorf("no reply: %w", context.Cause(ctx))
	}
}
