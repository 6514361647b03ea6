package archive

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/history"
)

// This file widens the gaps around which clocks have disagreed. A gap is compared with the times of versions and of
// administrators, so it must contain its writes by every clock that may be right. It does no I/O.

const (
	// skewValidity is the time after a measurement for which its result is assumed to hold.
	skewValidity = 2 * expiryInterval
	// maxSkewCount bounds the stored periods. Beyond it, the two oldest become one.
	maxSkewCount = 64
)

// skewedPeriod is a period in which another clock was up to Behind earlier, or Ahead later, than the archive's time.
type skewedPeriod struct {
	From   time.Time     `json:"from"`
	To     time.Time     `json:"to"`
	Behind time.Duration `json:"behind"`
	Ahead  time.Duration `json:"ahead"`
	// IsHost means that the other clock is the host's. Otherwise it is that of b+1 servers, or the archive's before a step.
	IsHost bool `json:"is_host"`
}

func (p skewedPeriod) overlaps(from, to time.Time) bool {
	return !p.To.Before(from) && !to.Before(p.From)
}

func (p skewedPeriod) join(other skewedPeriod) skewedPeriod {
	return skewedPeriod{
		From: selectEarlier(p.From, other.From), To: selectLater(p.To, other.To),
		Behind: max(p.Behind, other.Behind), Ahead: max(p.Ahead, other.Ahead), IsHost: p.IsHost && other.IsHost,
	}
}

// recordMeasurement takes the result of a measurement that has just ended.
func (c *coverage) recordMeasurement(measured measurement, now time.Time) {
	from := selectEarlier(c.measuredAt, now)
	if measured.step.Abs() > 2*clockTolerance {
		// The time since the previous measurement may have been wrong by that much.
		c.addSkew(skewedPeriod{From: c.measuredAt, To: now.Add(-measured.step), Behind: max(-measured.step, 0), Ahead: max(measured.step, 0)})
	} else if measured.offset == 0 && measured.isHostStepped {
		// The host's clock was the wrong one.
		c.skews = slices.DeleteFunc(c.skews, func(p skewedPeriod) bool { return p.IsHost && p.overlaps(from, now) })
	}
	to := now.Add(skewValidity)
	c.addSkew(skewedPeriod{From: from, To: to, Behind: measured.offset - measured.lowOffset, Ahead: measured.highOffset - measured.offset})
	c.addSkew(skewedPeriod{From: from, To: to, Behind: max(measured.offset, 0), Ahead: max(-measured.offset, 0), IsHost: true})
	c.measuredAt = now
	c.forgetAfter(now)
}

func (c *coverage) addSkew(added skewedPeriod) {
	if max(added.Behind, added.Ahead) <= clockTolerance {
		return
	}
	index := slices.IndexFunc(c.skews, func(p skewedPeriod) bool {
		isSimilar := max((p.Behind-added.Behind).Abs(), (p.Ahead-added.Ahead).Abs()) <= clockTolerance
		return p.IsHost == added.IsHost && isSimilar && p.overlaps(added.From, added.To)
	})
	if index >= 0 {
		c.skews[index] = c.skews[index].join(added)
		return
	}
	c.skews = append(c.skews, added)
	if len(c.skews) > maxSkewCount {
		c.skews = slices.Replace(c.skews, 0, 2, c.skews[0].join(c.skews[1]))
	}
}

// widenGaps returns what remains of the ascending periods covered.
func (c *coverage) widenGaps(covered []history.Interval, now time.Time) (remaining []history.Interval) {
	if len(covered) == 0 || len(c.skews) == 0 {
		return covered
	}
	gaps := []history.Interval{{From: c.since, To: covered[0].From}}
	for index := 1; index < len(covered); index++ {
		gaps = append(gaps, history.Interval{From: covered[index-1].To, To: covered[index].From})
	}
	if end := covered[len(covered)-1].To; now.Sub(end) > maxReadDelay { // A shorter delay is no gap yet.
		gaps = append(gaps, history.Interval{From: end, To: now})
	}
	remaining = covered
	for _, gap := range gaps {
		widened := c.widenGap(gap)
		outside := []history.Interval{{To: widened.From}, {From: widened.To, To: covered[len(covered)-1].To}}
		remaining = history.IntersectIntervals(remaining, outside)
	}
	// A gap must not pass for the time before the archive's start, which is no reason to call a history incomplete.
	if len(gaps) > 1 && (len(remaining) == 0 || remaining[0].From.After(covered[0].To)) {
		remaining = slices.Insert(remaining, 0, history.Interval{From: covered[0].From, To: covered[0].From.Add(time.Nanosecond)})
	}
	return remaining
}

// widenGap adds the times that the other clocks have shown during gap.
func (c *coverage) widenGap(gap history.Interval) history.Interval {
	widened := gap
	for _, p := range c.skews {
		if p.overlaps(gap.From, gap.To) {
			widened.From = selectEarlier(widened.From, selectLater(gap.From, p.From).Add(-p.Behind))
			widened.To = selectLater(widened.To, selectEarlier(gap.To, p.To).Add(p.Ahead))
		}
	}
	return widened
}

func selectEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}

func selectLater(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}
