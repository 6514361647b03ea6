package timer

import (
	"context"
	"testing"
	"time"
)

func TestSleepUntilIsNeverEarly(t *testing.T) {
	for _, duration := range []time.Duration{-time.Second, 1, 100 * time.Microsecond, 2 * maxPreciseDuration, 300 * time.Microsecond} {
		deadline := time.Now().Add(duration)
		if err := SleepUntil(t.Context(), deadline); err != nil || time.Now().Before(deadline) {
			t.Fatalf("a sleep of %v returned %v with %v remaining", duration, err, time.Until(deadline))
		}
	}
}

func TestSleepUntilEndsWithContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if SleepUntil(ctx, time.Now().Add(time.Hour)) == nil {
		t.Fatal("the error is nil, expected that of the context")
	}
}

// BenchmarkSleep sleeps for 200 µs; the excess of ns/op is the lateness.
func BenchmarkSleep(b *testing.B) {
	const duration = 200 * time.Microsecond
	b.Run("SleepUntil", func(b *testing.B) {
		for b.Loop() {
			_ = SleepUntil(b.Context(), time.Now().Add(duration))
		}
	})
	b.Run("time.Sleep", func(b *testing.B) {
		for b.Loop() {
			time.Sleep(duration)
		}
	})
}
