package engine

import (
	"context"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

var (
	alwaysBatching  = Limits{BatchingCount: 1, SaturationCount: 100, SlotCount: 100, MaxCount: 100}
	alwaysSaturated = Limits{BatchingCount: 1, SlotCount: 100, MaxCount: 100}
)

func TestReadsOfOneBatchShareRequestsButNoBuffer(t *testing.T) {
	f := newFixture(t, alwaysBatching)
	first, second := f.startRead(time.Second), f.startRead(time.Second)
	clear(f.requireValue(first, "old"))
	f.requireValue(second, "old")
	requireEqual(t, "number of Reads", f.requestCounts[wire.KindRead], len(f.links))
	f.requireReleased()
}

func TestReadNeverSharesAnEarlierRequest(t *testing.T) {
	for _, limits := range []Limits{alwaysBatching, alwaysSaturated} {
		f := newFixture(t, limits)
		first := f.startRead(time.Second)
		f.runFor(time.Millisecond)
		f.setValue([]byte("new"))
		second := f.startRead(time.Second)
		f.requireValue(first, "old")
		f.requireValue(second, "new")
		f.requireReleased()
	}
}

func TestSharedReadOutlivesTheCallersThatGiveUp(t *testing.T) {
	f := newFixture(t, alwaysBatching)
	canceled, expiring, remaining := f.startRead(time.Second), f.startRead(5*time.Millisecond), f.startRead(time.Second)
	f.runFor(time.Millisecond)
	f.Cancel(&canceled.Operation, context.Canceled)
	requireErrors(t, f.waitFor(canceled), register.ErrUnavailable, context.Canceled)
	requireErrors(t, f.waitFor(expiring), register.ErrUnavailable, context.DeadlineExceeded)
	f.requireValue(remaining, "old")
	requireEqual(t, "number of Reads", f.requestCounts[wire.KindRead], len(f.links))
	f.requireReleased()
}

func TestStalledReadsOfOneRecordShareTheLatestJob(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.alterAllLinks(dropEveryReply)
	expiring := f.startRead(time.Second)
	var reads []*testOperation
	for range 5 {
		reads = append(reads, f.startRead(DefaultTimeout))
		f.runFor(time.Second)
	}
	requireErrors(t, expiring.Err, register.ErrUnavailable, context.DeadlineExceeded)
	requireEqual(t, "job of the first read", reads[0].job, reads[4].job)
	f.Cancel(&reads[0].Operation, context.Canceled)
	requireErrors(t, f.waitFor(reads[0]), context.Canceled)
	f.alterAllLinks(nil)
	for _, read := range reads[1:] {
		f.requireValue(read, "old")
	}
	f.requireReleased()
}

func TestOperationCanceledInItsBatchSendsNothing(t *testing.T) {
	f := newFixture(t, alwaysBatching)
	f.Cancel(&f.startWrite(time.Second).Operation, context.Canceled)
	f.requireReleased()
	requireEqual(t, "number of kinds of request", len(f.requestCounts), 0)
}

func TestCommitIsFlushedWithoutALaterOperation(t *testing.T) {
	for _, timeout := range []time.Duration{0, maxBatchDelay} {
		f := newFixture(t, alwaysSaturated)
		write := f.startWrite(time.Second)
		f.runFor(time.Millisecond)
		f.scheduler.roundTimeout.Store(int64(timeout))
		requireEqual(t, "error", f.waitFor(write), nil)
		f.runFor(timeout)
		requireEqual(t, "number of Commits", f.requestCounts[wire.KindCommit], len(f.links))
	}
}
