package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// This file gives the archive the servers' time, because its gaps and reads are compared with the times of versions.

const (
	// clockTolerance is the difference up to which the host's clock counts as right, and as unchanged.
	clockTolerance = time.Second
	clockTimeout   = 2 * time.Second
	// lateReplyTimeout is the wait for the members that have not answered with the write quorum.
	lateReplyTimeout = 250 * time.Millisecond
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

// agreesWithHost reports whether the last measurement has confirmed the host's clock.
func (c *serverClock) agreesWithHost() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.offset == 0
}

// measurement has offsets from the host's wall clock.
type measurement struct {
	// offset is the median. b+1 members are at or below lowOffset, and as many at or above highOffset.
	offset, lowOffset, highOffset time.Duration
	// step is the resulting change of the archive's time.
	step          time.Duration
	isHostStepped bool // since the previous measurement
}

// measureOffset takes the median of a random group, which lies between two correct clocks.
// Only the replies of a write quorum can overrule the host's clock.
func (c *serverClock) measureOffset(ctx context.Context, network Network) (measurement, error) {
	clusterMap, startedAt := network.Map(), time.Now()
	offsets := askRandomGroup(ctx, clusterMap, func(ctx context.Context, index uint16) (time.Duration, bool) {
		offset, err := fetchOffset(ctx, network, clusterMap, index, startedAt)
		return offset, err == nil
	})
	if len(offsets) <= 2*clusterMap.Faults {
		return measurement{}, errClocksUnknown
	}
	slices.Sort(offsets)
	last := len(offsets) - 1
	measured := measurement{
		offset:    min(max(0, offsets[last/2]), offsets[(last+1)/2]), // The host's clock selects between two middle ones.
		lowOffset: offsets[clusterMap.Faults], highOffset: offsets[last-clusterMap.Faults],
	}
	if measured.offset != 0 && len(offsets) < clusterMap.Thresholds().WriteQuorum {
		return measurement{}, errClocksUnknown
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.measuredAt.IsZero() {
		hostStep := startedAt.Round(0).Sub(c.measuredAt.Round(0)) - startedAt.Sub(c.measuredAt)
		measured.step = hostStep + measured.offset - c.offset
		measured.isHostStepped = hostStep.Abs() > clockTolerance
	}
	c.measuredAt = startedAt
	c.offset = measured.offset
	return measured, nil
}

// askRandomGroup returns the valid results of askMember for those members of a random group that answer in time.
func askRandomGroup[Result any](
	ctx context.Context, clusterMap *cluster.Map, askMember func(ctx context.Context, index uint16) (Result, bool),
) (results []Result) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for _, index := range clusterMap.GetGroup(rand.Uint32N(uint32(clusterMap.PartitionCount))) {
		requests.Go(func() {
			result, isValid := askMember(ctx, index)
			if !isValid {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			results = append(results, result)
			if len(results) == clusterMap.Thresholds().WriteQuorum {
				time.AfterFunc(lateReplyTimeout, cancel)
			}
		})
	}
	requests.Wait()
	return results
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
func waitForClock(ctx context.Context, network Network) (*serverClock, measurement, error) {
	c := &serverClock{}
	for {
		if measured, err := c.measureOffset(ctx, network); err == nil || !clock.Sleep(ctx, pollInterval) {
			return c, measured, err
		}
	}
}

func (a *Archive) getTime() time.Time {
	at, _ := a.clock.getTime()
	return at
}

// synchronizeClock reports whether enough servers have answered.
func (a *Archive) synchronizeClock(ctx context.Context) (isMeasured bool) {
	measured, err := a.clock.measureOffset(ctx, a.network)
	if err != nil {
		return false
	}
	if measured.offset != 0 {
		a.options.Logger.Warn("the archive uses the servers' time, from which this host's clock differs", "servers_ahead_by", measured.offset)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.coverage.recordMeasurement(measured, a.getTime())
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
