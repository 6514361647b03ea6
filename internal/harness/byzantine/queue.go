package byzantine

import (
	"crypto/sha256"
	"math"
	"slices"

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
			TurnCount: math.MaxUint32, Receipts: e.forgeMessages(queue.Receipts), Patches: e.forgeMessages(queue.Patches),
		}
		reply.Committed = wire.MaxETag
	}
	reply.Queue = &queue
	e.send(reply)
}

// forgeMessages encrypts each message again with one byte changed: a patch then has a
// new ID, under which it would apply twice, and a receipt has another version.
func (e *exchange) forgeMessages(messages [][]byte) (forgeries [][]byte) {
	keyring, record, version := e.liar.options.Keyring, e.request.Record, conditional.MessageVersion
	for _, sealed := range messages {
		plaintext, err := keyring.Open(record, version, sealed)
		if err != nil || len(plaintext.Value) < 2 {
			continue
		}
		plaintext.Value = slices.Clone(plaintext.Value)
		plaintext.Value[1]++
		nonce := sha256.Sum256(sealed)
		_, forgery := keyring.SealWithNonce(record, version.Counter, version.UnixNano, plaintext, [24]byte(nonce[:]))
		forgeries = append(forgeries, forgery)
	}
	return forgeries
}
