package rpc

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

type abandonedHandler struct {
	ReplyHandler
	abandonedAt time.Duration
}

func (h abandonedHandler) GetAbandonmentTime() time.Duration { return h.abandonedAt }

// 0.6 stress-2
func TestAbandonedUploadIsAbortedOnlyIfNoAwaitedTransferIsLost(t *testing.T) {
	store := wire.Request{Kind: wire.KindStore, Value: make([]byte, 1<<20)}
	for name, test := range map[string]struct {
		delay         time.Duration
		startTransfer func(*fixture)
		expectedCount int
	}{
		"overdue":          {abandonmentGracePeriod, func(*fixture) {}, 1},
		"recent":           {abandonmentGracePeriod / 2, func(*fixture) {}, 0},
		"awaited upload":   {abandonmentGracePeriod, func(f *fixture) { f.sendRequest(store, time.Minute) }, 0},
		"awaited download": {abandonmentGracePeriod, func(f *fixture) { f.receiver.HandleProgress(f.now, 1<<20) }, 0},
	} {
		f := newFixture(t)
		if err := f.peer.Send(&store, abandonedHandler{f, f.now}, 0, time.Minute); err != nil {
			t.Fatal(err)
		}
		f.sendRead(time.Minute)
		test.startTransfer(f)
		f.advanceClock(test.delay)
		f.peer.PreemptAbandoned(f.now, f)
		if f.abortCount != test.expectedCount {
			t.Errorf("%s: Abort was called %d times, expected %d", name, f.abortCount, test.expectedCount)
		}
	}
}
