package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file gives the archive the servers' time, because its gaps and reads are compared with the times of versions.

const (
	// clockTolerance is the difference up to which the host's clock counts as right, and as unchanged.
	clockTolerance = time.Second
	clockTimeout   = 2 * time.Second
)

var errClocksUnknown = errors.New("too few servers have reported their clocks")

// serverClock is safe for concurrent use.
type serverClock struct {
	mutex      sync.Mutex
	measuredAt time.Time     // on both clocks of the host
	offset     time.Duration // from the host's wall clock at measuredAt
}

// getTime has no monotonic reading, so that it compares with stored times as with others. It is only a lower bound,
// and not current, if the host's wall clock has been stepped, or the host suspended, since the last measurement.
func (c *serverClock) getTime() (at time.Time, isCurrent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	expected := c.measuredAt.Round(0).Add(now.Sub(c.measuredAt))
	if now.Round(0).Sub(expected).Abs() > clockTolerance {
		return expected.Add(c.offset).UTC(), false
	}
	return now.Round(0).Add(c.offset).UTC(), true
}

// measureOffset takes the median of 2b+1 members of a random group, which lies between two correct clocks.
func (c *serverClock) measureOffset(ctx context.Context, network Network) (offset time.Duration, err error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	clusterMap, startedAt := network.Map(), time.Now()
	group := clusterMap.GetGroup(rand.Uint32N(uint32(clusterMap.PartitionCount)))
	replies := make(chan time.Duration, len(group))
	for _, index := range group {
		requests.Go(func() {
			if offset, err := fetchOffset(ctx, network, clusterMap, index, startedAt); err == nil {
				replies <- offset
			}
		})
	}
	var offsets []time.Duration
	for len(offsets) <= 2*clusterMap.Faults {
		select {
		case offset := <-replies:
			offsets = append(offsets, offset)
		case <-ctx.Done():
			return 0, errClocksUnknown
		}
	}
	slices.Sort(offsets)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.measuredAt = startedAt
	c.offset = offsets[clusterMap.Faults]
	return c.offset, nil
}

// fetchOffset returns how far the server's clock is ahead of the host's wall clock at startedAt.
// That is 0 within clockTolerance, and for a server of release 0.6.0, which reports no clock.
func fetchOffset(ctx context.Context, network Network, clusterMap *cluster.Map, index uint16, startedAt time.Time) (time.Duration, error) {
	request := &wire.Request{Kind: wire.KindReadJournal, Map: clusterMap.ID(), Journal: &wire.JournalCursor{}, AsksClocks: true}
	reply, err := network.Call(ctx, clusterMap.Servers[index], request)
	if err != nil || reply.Status != wire.StatusOK {
		return 0, errClocksUnknown
	}
	halfRoundTrip := time.Since(startedAt) / 2
	offset := time.UnixMicro(int64(reply.Clocks.UnixMicro)).Sub(startedAt.Add(halfRoundTrip))
	if reply.Clocks.UnixMicro == 0 || offset.Abs() <= halfRoundTrip+clockTolerance {
		return 0, nil
	}
	return offset, nil
}

// waitForClock returns once the servers' time is known, or ctx has ended.
func waitForClock(ctx context.Context, network Network) (*serverClock, error) {
	c := &serverClock{}
	for {
		if _, err := c.measureOffset(ctx, network); err == nil || !clock.Sleep(ctx, pollInterval) {
			return c, err
		}
	}
}

func (a *Archive) getTime() time.Time {
	at, _ := a.clock.getTime()
	return at
}

// synchronizeClock reports whether enough servers have answered.
func (a *Archive) synchronizeClock(ctx context.Context) (isMeasured bool) {
	offset, err := a.clock.measureOffset(ctx, a.network)
	if err != nil {
		return false
	}
	if offset != 0 {
		a.options.Logger.Warn("the archive uses the servers' time, from which this host's clock differs", "servers_ahead_by", offset)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.coverage.forgetAfter(a.getTime())
	return true
}

// expireOldVersions deletes only what has expired both by the servers' clocks and by the host's.
func (a *Archive) expireOldVersions(ctx context.Context) error {
	if !a.synchronizeClock(ctx) {
		return nil // The next call tries again.
	}
	now := slices.MinFunc([]time.Time{a.getTime(), time.Now().UTC().Round(0)}, time.Time.Compare)
	return a.expireVersions(ctx, now.Add(-a.options.Retention))
}
