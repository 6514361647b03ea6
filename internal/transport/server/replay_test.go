package server

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestClockStepDoesNotReviveAnExpiredMessage(t *testing.T) {
	executedCount := 0
	f := newDatagramFixture(func(Responder, *wire.Request) { executedCount++ })
	recorded := f.newMessage(1, 1, &wire.Request{Kind: wire.KindQuery})
	f.elapsed = time.Minute
	f.server.environment.GetWallTime = func() time.Time { return startTime }
	if f.exchange(recorded); executedCount != 0 {
		t.Fatal("a message was executed a minute after its time")
	}
	if f.exchange(f.newMessage(1, 2, &wire.Request{Kind: wire.KindQuery})); executedCount != 1 {
		t.Errorf("a new message was executed %d times, expected 1", executedCount)
	}
}
