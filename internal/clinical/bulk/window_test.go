package bulk

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/records"
)

// linkStore answers reads over a link with a queue of 50 ms, and repeats each request whose reply was dropped.
type linkStore struct {
	RecordStore
	roundTrip, replyDuration time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
	dropCount int
}

func (s *linkStore) Read(context.Context, string) (records.Record, error) {
	for {
		s.mutex.Lock()
		queueDelay := max(time.Until(s.busyUntil), 0)
		if queueDelay <= 50*time.Millisecond {
			s.busyUntil = time.Now().Add(queueDelay + s.replyDuration)
			s.mutex.Unlock()
			time.Sleep(queueDelay + s.replyDuration + s.roundTrip)
			return records.Record{}, nil
		}
		s.dropCount++
		s.mutex.Unlock()
		time.Sleep(s.roundTrip + 300*time.Millisecond)
	}
}

func TestConcurrencyAdaptsToTheLink(t *testing.T) {
	const readCount = 20_000
	for name, test := range map[string]struct {
		store       *linkStore
		maxDuration time.Duration
	}{
		"slow":    {&linkStore{roundTrip: time.Millisecond, replyDuration: 2 * time.Millisecond}, 50 * time.Second},
		"distant": {&linkStore{roundTrip: 500 * time.Millisecond, replyDuration: time.Microsecond}, 15 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			readRecord := func(ctx context.Context) error {
				_, err := StorePool{test.store}.Read(ctx, "key")
				return err
			}
			err := RunTasks(t.Context(), Options{}, func(_ context.Context, submit SubmitFunc) (err error) {
				for index := 0; index < readCount && err == nil; index++ {
					err = submit(Task{Run: readRecord})
				}
				return err
			})
			if err != nil {
				t.Fatal(err)
			}
			if duration := time.Since(startedAt); test.store.dropCount > readCount/5 || duration > test.maxDuration {
				t.Errorf("%s link: %d reads lost %d replies and took %v, expected at most %d and %v",
					name, readCount, test.store.dropCount, duration, readCount/5, test.maxDuration)
			}
		})
	}
}
