package requesttable

import (
	"slices"
	"time"
)

// A writer can be suspended between two replies without noticing that. In a new stamp, the earlier readings would
// prove the suspension a second time (journal/request-ages.md).

// newNextStamp returns the stamp for t, whose ages have grown by elapsed since t.Stamp, or the zero Stamp.
// It has no reading that may be older than those ages by more than clockTolerance, once newStamp has corrected it.
func (t *Table) newNextStamp(tableTime time.Time, readings ClockReadings, elapsed time.Duration) Stamp {
	tolerance := clockTolerance + min(readings.RoundDuration, stampInterval)
	// Beyond the retention, it does not matter by how much an age is too high.
	minElapsed := min(max(elapsed, 0), Retention+expiryMargin+2*stampInterval) - tolerance
	followsTable := func(member int) bool { return minElapsed <= 0 && !readings.EarlyMembers.Contains(member) }
	latestMicros := readings.selectLatestMicros()
	followsRequests := t.computeMinAge(time.UnixMicro(int64(latestMicros))) >= -tolerance
	hasLatestWallClock := func(member int) bool {
		micros := readings.Members[member].UnixMicro
		isLatest := max(micros, latestMicros)-min(micros, latestMicros) <= uint64(tolerance.Microseconds())
		runTime, hasSameRun := t.Stamp.measureRunTime(member, readings)
		if hasSameRun {
			return isLatest && (runTime >= minElapsed || followsTable(member))
		}
		return isLatest && (followsRequests || !readings.EarlyMembers.Contains(member))
	}
	hasRunForElapsed := func(member int) bool {
		runTime, hasSameRun := t.Stamp.measureRunTime(member, readings)
		return hasSameRun && runTime >= minElapsed && (runTime-elapsed).Abs() <= tolerance
	}
	for _, isSimultaneous := range []func(int) bool{hasLatestWallClock, hasRunForElapsed} {
		if next := newStamp(tableTime, readings, isSimultaneous); len(next.readings) > 0 {
			return next
		}
	}
	next := newStamp(tableTime, readings, followsTable)
	next.isProvisional = len(next.readings) > 0
	return next
}

// measureRunTime returns the growth of member's uptime since s, if both have the same run.
func (s *Stamp) measureRunTime(member int, readings ClockReadings) (runTime time.Duration, hasSameRun bool) {
	current := readings.Members[member].Uptime
	for _, stamped := range s.readings {
		if stamped.member == member && stamped.uptime.RunID() == current.RunID() {
			return current.Duration() - stamped.uptime.Duration(), true
		}
	}
	return 0, false
}

// selectLatestMicros returns the highest wall clock that b+1 members have reached.
func (r *ClockReadings) selectLatestMicros() uint64 {
	times := make([]uint64, 0, len(r.Members))
	for _, clocks := range r.Members {
		times = append(times, clocks.UnixMicro)
	}
	slices.Sort(times)
	if index := len(times) - max(r.VouchCount, 1); index >= 0 {
		return times[index]
	}
	return 0
}
