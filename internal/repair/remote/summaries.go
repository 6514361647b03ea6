package remote

import (
	"cmp"
	"errors"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The summaries of all partitions take longer than CallTimeout on a slow link. So they
// are requested in consecutive batches, each as large as the link carries in batchDuration.
const (
	batchDuration    = SilenceTimeout
	initialBatchSize = 1024
	minBatchSize     = 256
	maxBatchGrowth   = 4
)

var errRestarted = errors.New("the server's boot ID changed between two batches of summaries")

// summaryTransfer is a Summarize request of which some batches remain.
type summaryTransfer struct {
	caller    *Caller
	server    cluster.Server
	mapID     wire.MapID
	remaining []uint32
	merged    *wire.Reply
	mayRepeat bool // the previous batch succeeded
	isNeeded  func() bool
	done      func(*wire.Reply, error)
}

// startCall is sendShared, and splits a large Summarize request. Once isNeeded returns false, it may not call done.
func (c *Caller) startCall(shared SharedCalls, server cluster.Server, request *wire.Request, isNeeded func() bool, done func(*wire.Reply, error)) {
	if request.Kind != wire.KindSummarize || len(request.Control.Partitions) <= minBatchSize {
		c.sendShared(shared, server, request, done)
		return
	}
	transfer := &summaryTransfer{caller: c, server: server, mapID: request.Map, remaining: request.Control.Partitions, isNeeded: isNeeded, done: done}
	transfer.sendBatch()
}

func (t *summaryTransfer) sendBatch() {
	env, peer := t.caller.env, t.caller.getPeer(t.server.ID)
	limit, sentAt := cmp.Or(peer.batchSize, initialBatchSize), env.Now()
	batch := t.remaining[:min(limit, len(t.remaining))]
	request := &wire.Request{Kind: wire.KindSummarize, Map: t.mapID, Control: &wire.ControlRequest{Partitions: batch}}
	t.caller.Send(t.server, request, func(reply *wire.Reply, err error) {
		if elapsed := env.Now() - sentAt; elapsed > batchDuration || err == nil && len(batch) == limit {
			peer.batchSize = max(minBatchSize, int(time.Duration(len(batch))*batchDuration/max(elapsed, batchDuration/maxBatchGrowth)))
		}
		// Connections share a full link unevenly, so one timeout must not discard the batches so far.
		isRepeated := err != nil && t.mayRepeat && env.Now()-sentAt > batchDuration && t.isNeeded()
		if t.mayRepeat = err == nil; isRepeated {
			t.sendBatch()
			return
		}
		t.remaining = t.remaining[len(batch):]
		t.handleBatch(reply, err)
	})
}

func (t *summaryTransfer) handleBatch(reply *wire.Reply, err error) {
	switch {
	case err != nil:
	case t.merged == nil:
		t.merged = reply
	case reply.Control.BootID != t.merged.Control.BootID:
		err = errRestarted
	default:
		t.merged.Control.Summaries = append(t.merged.Control.Summaries, reply.Control.Summaries...)
	}
	switch {
	case err != nil:
		t.done(nil, err)
	case len(t.remaining) == 0:
		t.done(t.merged, nil)
	case t.isNeeded():
		t.sendBatch()
	}
}
