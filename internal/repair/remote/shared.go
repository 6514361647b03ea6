package remote

import (
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// SharedCalls lets several fan-outs with equal requests send each of them once. A fan-out
// may then get a reply that is as old as the SharedCalls, and must not modify it. The key is a server ID.
type SharedCalls map[string]*sharedCall

type sharedCall struct {
	reply   *wire.Reply
	err     error
	waiters []func(*wire.Reply, error)
}

// sendShared is Send, unless shared already has a call to server. shared may be nil.
func (c *Caller) sendShared(shared SharedCalls, server cluster.Server, request *wire.Request, done func(*wire.Reply, error)) {
	switch call := shared[server.ID]; {
	case shared == nil:
		c.Send(server, request, done)
	case call == nil:
		call = &sharedCall{}
		shared[server.ID], call.waiters = call, append(call.waiters, done)
		c.Send(server, request, call.finish)
	case call.waiters != nil:
		call.waiters = append(call.waiters, done)
	default:
		done(call.reply, call.err)
	}
}

func (c *sharedCall) finish(reply *wire.Reply, err error) {
	waiters := c.waiters
	*c = sharedCall{reply: reply, err: err}
	for _, done := range waiters {
		done(reply, err)
	}
}
