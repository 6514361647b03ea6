package distributed

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/timer"
)

const (
	probeInterval     = time.Second
	probeTimeout      = 2 * time.Second
	initialProbeCount = 5
	// maxDriftRate bounds the rate difference of two monotonic clocks: NTP's slew limit.
	maxDriftRate = 500e-6
)

// clockSample says that the reference clock showed reference between two local times.
type clockSample struct {
	sentAt, receivedAt time.Time
	reference          time.Time
}

// Clock relates this process's monotonic clock to the collector's.
type Clock struct {
	address string
	mutex   sync.Mutex
	samples []clockSample
}

// TrackClock waits until the collector at address answers or setupDeadline passes,
// and then keeps measuring until ctx ends.
func TrackClock(ctx context.Context, address string, setupDeadline time.Time) (*Clock, error) {
	clock := &Clock{address: address}
	for successCount := 0; successCount < initialProbeCount; {
		if err := clock.probe(ctx); err == nil {
			successCount++
		} else if time.Now().After(setupDeadline) || timer.SleepUntil(ctx, time.Now().Add(probeInterval/4)) != nil {
			return nil, fmt.Errorf("read the clock of collector %s: %w", address, err)
		}
	}
	go func() {
		for timer.SleepUntil(ctx, time.Now().Add(probeInterval)) == nil {
			_ = clock.probe(ctx) // a missing sample only widens the error bound
		}
	}()
	return clock, nil
}

func (c *Clock) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	sample := clockSample{sentAt: time.Now()}
	body, err := callCollector(ctx, http.MethodGet, c.address, clockPath, nil)
	sample.receivedAt = time.Now()
	if err != nil {
		return err
	}
	if len(body) != 8 {
		return fmt.Errorf("clock reply has %d bytes, expected 8", len(body))
	}
	sample.reference = time.Unix(0, int64(binary.BigEndian.Uint64(body)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samples = append(c.samples, sample)
	return nil
}

// getOffset returns what to add to a time since localStart to get the time since referenceStart,
// and the bound of its error. Every sample limits the offset, more loosely the farther it is from at.
func (c *Clock) getOffset(localStart, referenceStart time.Time, at time.Duration) (offset, errorBound time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lowest, highest := time.Duration(math.MinInt64), time.Duration(math.MaxInt64)
	for _, sample := range c.samples {
		sent, received, reference := sample.sentAt.Sub(localStart), sample.receivedAt.Sub(localStart), sample.reference.Sub(referenceStart)
		drift := getMaxDrift(max((at - sent).Abs(), (at - received).Abs()))
		lowest, highest = max(lowest, reference-received-drift), min(highest, reference-sent+drift)
	}
	return lowest + (highest-lowest)/2, (highest - lowest).Abs() / 2
}

func getMaxDrift(elapsed time.Duration) time.Duration {
	return time.Duration(maxDriftRate * float64(elapsed))
}

// ToLocalTime returns the local time at which the collector's clock shows reference.
func (c *Clock) ToLocalTime(reference time.Time) time.Time {
	now := time.Now()
	offset, _ := c.getOffset(now, reference, 0)
	return now.Add(-offset)
}

// ConvertHistory changes times since localStart to times since referenceStart, in place, and
// sets each operation's clock error. One offset applies to a whole operation, so latencies stay exact.
func (c *Clock) ConvertHistory(operations history.History, localStart, referenceStart time.Time) {
	const step = 100 * time.Millisecond
	type correction struct{ offset, errorBound time.Duration }
	corrections := map[time.Duration]correction{}
	for operation := range operations.All {
		at := operation.Call.Truncate(step)
		current, ok := corrections[at]
		if !ok {
			current.offset, current.errorBound = c.getOffset(localStart, referenceStart, at)
			corrections[at] = current
		}
		operation.ClockErrorMicroseconds = uint32((current.errorBound + getMaxDrift(operation.Return-at)).Microseconds() + 1)
		operation.Scheduled += current.offset
		operation.Call += current.offset
		operation.Return += current.offset
	}
}
