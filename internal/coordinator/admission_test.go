package coordinator

import (
	"context"
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func requireErrors(t *testing.T, err error, expected ...error) {
	t.Helper()
	for _, target := range expected {
		if !errors.Is(err, target) {
			t.Fatalf("error is %v, expected it to wrap %q", err, target)
		}
	}
}

func TestEveryOutcomeReleasesTheSlot(t *testing.T) {
	operations := map[wire.Kind]func(*fixture, context.Context) error{
		wire.KindRead:  func(f *fixture, ctx context.Context) error { return (<-f.startRead(ctx)).err },
		wire.KindQuery: (*fixture).writeValue,
	}
	for kind, runOperation := range operations {
		t.Run(kind.String(), func(t *testing.T) {
			f := startFixture(t)
			requireEqual(t, "error", runOperation(f, f.ctx), nil)
			f.requireReleased(0)

			f.setServerState("old", true)
			interruptOperation := func(ctx context.Context, interrupt func(), cause error) {
				requestCount, outcome := f.getRequestCount(kind), make(chan error, 1)
				go func() { outcome <- runOperation(f, ctx) }()
				f.waitForRequests(kind, requestCount+1)
				interrupt()
				requireErrors(t, <-outcome, register.ErrUnavailable, cause)
				f.requireReleased(0)
				requireErrors(t, runOperation(f, ctx), register.ErrUnavailable, cause)
				f.requireReleased(0)
			}
			ctx, cancel := context.WithCancel(f.ctx)
			interruptOperation(ctx, cancel, context.Canceled)
			interruptOperation(f.ctx, func() { _ = f.Close() }, ErrClosed)
		})
	}
}

func TestRetryingOperationReleasesItsSlotOnce(t *testing.T) {
	f := startFixture(t)
	f.setServerState("old", true)
	read := f.startRead(f.ctx)
	f.waitForRequests(wire.KindRead, 1)
	f.waitUntil("the slot is free", func() bool { return len(f.slots) == 0 })
	f.slots <- struct{}{} // another operation's
	f.sendHeldReplies()
	f.requireValue(read, "old")
	requireEqual(t, "number of slots in use", len(f.slots), 1)
}

func TestOperationAboveTheLimitIsRefused(t *testing.T) {
	f := startFixture(t)
	f.batcher.operationCount.Store(maxOperationCount)
	requireErrors(t, (<-f.startRead(f.ctx)).err, register.ErrUnavailable, errTooManyOperations)
	requireErrors(t, f.writeValue(f.ctx), register.ErrUnavailable, errTooManyOperations)
	f.requireReleased(maxOperationCount)
	f.batcher.operationCount.Add(-1)
	f.requireValue(f.startRead(f.ctx), "old")
}

// expiringContext reports a deadline that is always near, and never ends.
type expiringContext struct{ context.Context }

func (expiringContext) Deadline() (time.Time, bool) { return time.Now().Add(time.Millisecond), true }

func TestOperationWithoutASlotIsRefused(t *testing.T) {
	f := startFixture(t)
	for range slotCount {
		f.slots <- struct{}{}
	}
	ctx := expiringContext{f.ctx}
	requireErrors(t, (<-f.startRead(ctx)).err, register.ErrUnavailable, errNoSlot)
	requireErrors(t, f.writeValue(ctx), register.ErrUnavailable, errNoSlot)
	requireEqual(t, "number of slots in use", len(f.slots), slotCount)
	requireEqual(t, "operationCount", f.batcher.operationCount.Load(), 0)
	<-f.slots
	f.requireValue(f.startRead(f.ctx), "old")
	requireEqual(t, "number of Reads", f.getRequestCount(wire.KindRead), 1)
}
