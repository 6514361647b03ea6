package requesttable

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// newNextStamp is newStamp for a table whose ages have grown by elapsed since s.
//
// A writer can be suspended between two replies without noticing that, and the earlier readings would then prove the
// suspension a second time. So each reading grows by at least elapsed. None is omitted, because a table without a stamp
// loses its offset and does not age (journal/request-ages.md).
func (s *Stamp) newNextStamp(tableTime time.Time, readings ClockReadings, elapsed time.Duration) Stamp {
	next := newStamp(tableTime, readings)
	for index, reading := range next.readings {
		stamped, hasSameRun := s.findUptime(reading.member, reading.uptime.RunID())
		if !hasSameRun {
			continue
		}
		minGrowth := elapsed
		if readings.EarlyMembers.Contains(reading.member) { // Otherwise only a forged s can be ahead of the reading.
			minGrowth = max(elapsed, 0)
		}
		minUptime := stamped.Duration() + minGrowth - time.Duration(tableTime.Nanosecond())
		next.readings[index].uptime = wire.NewUptime(stamped.RunID(), max(reading.uptime.Duration(), minUptime))
	}
	return next
}

// findUptime returns the uptime of member in s, if that is of the run with runID.
func (s *Stamp) findUptime(member int, runID uint16) (uptime wire.Uptime, isFound bool) {
	for _, stamped := range s.readings {
		if stamped.member == member && stamped.uptime.RunID() == runID {
			return stamped.uptime, true
		}
	}
	return 0, false
}
