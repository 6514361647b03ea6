package byzantine

import (
	"math"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

// alterQueueReply lies about a record's queue of writers. The behaviors that aim at latency leave the reply as it is.
func (e *exchange) alterQueueReply(reply *wire.Reply) {
	queue := *reply.Queue
	switch e.behavior {
	case Stale, NotFound, WithholdValue, WrongRecord:
		// Every waiting writer is told that it is first, and no patch or receipt is passed on.
		queue = wire.QueueReply{HasPatch: true}
	case Forge, FalseCommit, Inflate, Equivocate:
		queue = wire.QueueReply{
			TurnCount: math.MaxUint32,
			Receipts:  e.forgeMessages(queue.Receipts, conditional.MessageVersion),
			Patches:   e.forgeMessages(queue.Patches, conditional.MessageVersion),
		}
		reply.Committed = wire.MaxETag
	}
	reply.Queue = &queue
	e.send(reply)
}
