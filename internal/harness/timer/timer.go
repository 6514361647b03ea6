// Package timer sleeps with sub-millisecond precision. On Linux, time.Sleep in an idle
// process is up to 1 ms late, which is more than the latency that the harness measures.
package timer

import (
	"context"
	"time"
)

// maxPreciseDuration is the final part of a sleep, which is precise and cannot be canceled.
const maxPreciseDuration = 40 * time.Millisecond

// SleepUntil returns nil at deadline, or the error of ctx if that ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	if remaining := time.Until(deadline); remaining > maxPreciseDuration {
		select {
		case <-time.After(remaining - maxPreciseDuration/2):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if remaining := time.Until(deadline); remaining > 0 && sleep(remaining) != nil {
		time.Sleep(time.Until(deadline))
	}
	return ctx.Err()
}
