package coordinator

import (
	"context"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// waitForLatestRead returns the record's shareable read once it exists and, if needsFollower, another read waits for it.
func (f *fixture) waitForLatestRead(needsFollower bool) (e *execution) {
	f.Helper()
	f.waitUntil("the read is submitted", func() bool {
		f.batcher.mutex.Lock()
		defer f.batcher.mutex.Unlock()
		e = f.batcher.reads[wire.RecordID{}]
		return e != nil && (e.shared != nil || !needsFollower)
	})
	return e
}

// openBatch makes the client busy and the test the leader, which must call startBatch.
func (f *fixture) openBatch() {
	f.batcher.operationCount.Store(batchingOperationCount)
	f.batcher.hasLeader.Store(true)
}

func TestReadsOfOneBatchShareRequestsButNoBuffer(t *testing.T) {
	f := startFixture(t)
	f.openBatch()
	first, second := f.startRead(f.ctx), f.startRead(f.ctx)
	shared := f.waitForLatestRead(true).shared
	f.batcher.startBatch()
	clear(f.requireValue(first, "old"))
	clear(f.requireValue(second, "old"))
	requireEqual(t, "shared value", string(shared.result.Value), "old")
	requireEqual(t, "number of Reads", f.getRequestCount(wire.KindRead), 1)
	f.requireReleased(batchingOperationCount)
}

func TestReadNeverSharesAnEarlierRequest(t *testing.T) {
	for name, operationCount := range map[string]int64{"busy": batchingOperationCount, "saturated": saturatedOperationCount} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.batcher.operationCount.Store(operationCount)
			f.setServerState("old", true)
			first := f.startRead(f.ctx)
			f.waitForRequests(wire.KindRead, 1)
			f.setServerState("new", false)
			firstExecution, second := f.waitForLatestRead(false), f.startRead(f.ctx)
			f.waitUntil("the second read waits or is sent", func() bool {
				isSent := f.getRequestCount(wire.KindRead) > 1
				f.batcher.mutex.Lock()
				defer f.batcher.mutex.Unlock()
				return isSent || firstExecution.shared != nil
			})
			f.sendHeldReplies()
			f.requireValue(first, "old")
			f.requireValue(second, "new")
			f.requireReleased(operationCount)
		})
	}
}

func TestJoinedReadOutlivesTheCanceledRead(t *testing.T) {
	f := startFixture(t)
	f.openBatch()
	ctx, cancel := context.WithCancel(f.ctx)
	canceled := f.startRead(ctx)
	f.waitForLatestRead(false)
	joined := f.startRead(f.ctx)
	f.waitForLatestRead(true)
	cancel()
	requireErrors(t, (<-canceled).err, register.ErrUnavailable, context.Canceled)
	f.batcher.startBatch()
	f.requireValue(joined, "old")
	requireEqual(t, "number of Reads", f.getRequestCount(wire.KindRead), 1)
	f.requireReleased(batchingOperationCount)
}

func TestEarlierOperationsTimerAndReplyAreIgnored(t *testing.T) {
	f := startFixture(t)
	f.setServerState("new", true)
	f.openBatch()
	read := f.startRead(f.ctx)
	e := f.waitForLatestRead(false)
	e.handleTimer()
	requireEqual(t, "the timer started the read", e.view != nil, false)
	f.batcher.startBatch()
	f.waitForRequests(wire.KindRead, 1)
	stale := &wire.Reply{Kind: wire.KindRead, Committed: getVersion("old"), ValueVersion: getVersion("old"), Value: []byte("old")}
	for tag := range uint64(1000) { // a reused execution continues its sequence of tags
		e.HandleReply(uint64(e.generation-1)<<generationShift|tag, stale)
	}
	f.sendHeldReplies()
	f.requireValue(read, "new")
}

func TestCommitIsFlushedWithoutALaterOperation(t *testing.T) {
	for name, delay := range map[string]time.Duration{"at once": 0, "after the batch delay": maxBatchDelay} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.batcher.operationCount.Store(saturatedOperationCount)
			f.batcher.queueingDelay.Store(int64(delay))
			s := f.listServers()[0]
			requireEqual(t, "error of Send", s.peer.Send(&wire.Request{Kind: wire.KindCommit, Version: getVersion("old")}, nil, 0, DefaultTimeout), nil)
			f.batcher.markUnflushed(s)
			f.batcher.requestFlush()
			f.waitForRequests(wire.KindCommit, 1)
			requireEqual(t, "error of Write", f.writeValue(f.ctx), nil)
			f.waitForRequests(wire.KindCommit, 2)
		})
	}
}

func TestOnlyASaturatedClientDelaysItsBatches(t *testing.T) {
	for _, test := range []struct {
		operationCount          int64
		queueingDelay, expected time.Duration
	}{
		{saturatedOperationCount - 1, time.Second, 0},
		{saturatedOperationCount, minBatchDelay - 1, 0},
		{saturatedOperationCount, minBatchDelay, minBatchDelay},
		{saturatedOperationCount, time.Second, maxBatchDelay},
	} {
		var b batcher
		b.operationCount.Store(test.operationCount)
		b.queueingDelay.Store(int64(test.queueingDelay))
		if actual := b.getBatchDelay(); actual != test.expected {
			t.Errorf("batch delay is %v for %+v", actual, test)
		}
	}
}
