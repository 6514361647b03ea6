package engine

import (
	"context"
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

var oneSlot = Limits{BatchingCount: 100, SaturationCount: 100, SlotCount: 1, MaxCount: 100}

func requireErrors(t *testing.T, err error, expected ...error) {
	t.Helper()
	for _, target := range expected {
		if !errors.Is(err, target) {
			t.Fatalf("error is %v, expected it to wrap %q", err, target)
		}
	}
}

func TestEveryOutcomeReleasesTheSlot(t *testing.T) {
	for startedErr, start := range map[error]func(*fixture, time.Duration) *testOperation{
		register.ErrUnavailable: (*fixture).startRead, register.ErrOutcomeUnknown: (*fixture).startWrite,
	} {
		f := newFixture(t, DefaultLimits)
		requireEqual(t, "error", f.waitFor(start(f, time.Second)), nil)
		f.requireReleased()
		f.alterAllLinks(dropEveryReply)
		requireErrors(t, f.waitFor(start(f, time.Second)), startedErr, context.DeadlineExceeded)
		f.requireReleased()
		canceled := start(f, time.Second)
		f.Cancel(&canceled.Operation, context.Canceled)
		f.Cancel(&canceled.Operation, context.Canceled)
		requireErrors(t, f.waitFor(canceled), startedErr, context.Canceled)
		f.requireReleased()
		stopped := start(f, time.Second)
		f.Stop()
		requireErrors(t, f.waitFor(stopped), startedErr, ErrClosed)
		requireErrors(t, f.waitFor(start(f, time.Second)), register.ErrUnavailable, ErrClosed)
		f.requireReleased()
	}
}

func TestCanceledWriteHasAnUnknownOutcomeOnlyIfItSentAStore(t *testing.T) {
	f := newFixture(t, oneSlot)
	storing, queued := f.startWrite(time.Second), f.startWrite(time.Second)
	f.Cancel(&queued.Operation, context.Canceled)
	f.runFor(4 * time.Millisecond) // The seventh reply takes 23 ms.
	f.Cancel(&storing.Operation, context.Canceled)
	requireErrors(t, f.waitFor(queued), register.ErrUnavailable)
	requireErrors(t, f.waitFor(storing), register.ErrOutcomeUnknown)
	f.runFor(time.Minute)
	requireEqual(t, "number of Stores", f.requestCounts[wire.KindStore], len(f.links))
	f.requireReleased()
}

func TestRetryingOperationReleasesItsSlotOnce(t *testing.T) {
	f := newFixture(t, oneSlot)
	f.alterAllLinks(dropEveryReply)
	stalled := f.startRead(DefaultTimeout)
	f.alterAllLinks(nil)
	f.requireValue(f.startRead(DefaultTimeout), "old")
	requireEqual(t, "number of OnDone calls of the stalled read", stalled.doneCount, 0)
	f.requireValue(stalled, "old")
	f.requireReleased()
}

func TestOverloadedClientRefusesWithoutSending(t *testing.T) {
	f := newFixture(t, oneSlot)
	requestCount := 0
	f.links[0].alter = func(*wire.Request, *wire.Reply) time.Duration {
		requestCount++
		return 0
	}
	var reads []*testOperation
	for index := range oneSlot.MaxCount + 1 {
		reads = append(reads, f.startOperation(&testOperation{Operation: Operation{Record: wire.RecordID{byte(index)}}}, DefaultTimeout))
	}
	requireErrors(t, reads[oneSlot.MaxCount].Err, register.ErrUnavailable, errTooManyOperations)
	requireErrors(t, f.waitFor(reads[oneSlot.MaxCount-1]), register.ErrUnavailable, errNoSlot)
	successCount := 0
	for _, read := range reads {
		if f.waitFor(read) == nil {
			successCount++
		}
	}
	requireEqual(t, "number of requests to the nearest server", requestCount, successCount)
	f.requireReleased()
}

func TestWithheldSlotsCauseNoRefusal(t *testing.T) {
	f := newFixture(t, Limits{BatchingCount: 100, SaturationCount: 100, SlotCount: 4, MaxCount: 100})
	f.scheduler.queueingDelay.Store(int64(maxBatchDelay))
	var reads []*testOperation
	for index := range byte(4) {
		reads = append(reads, f.startOperation(&testOperation{Operation: Operation{Record: wire.RecordID{index}}}, DefaultTimeout))
		reads[index].calledAt -= maxQueueTime
	}
	requireEqual(t, "number of queued jobs", len(f.scheduler.queue), 3)
	for _, read := range reads {
		requireEqual(t, "error", f.waitFor(read), nil)
	}
	f.requireReleased()
}
