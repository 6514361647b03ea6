package requesttable

import (
	"slices"
	"time"
)

// Members that have restarted prove too little time, so AlignTimes makes old requests recent. That is harmless for an ID,
// which matches only its copies. A tag and the wildcard also match new requests, so the wall clocks then decide their expiry
// (journal/bugs/restart-renews-expired-requests.md).

// prepareCutoff precedes a shift of t's times. It removes the expired wildcards, and returns the cutoff for the shifted times.
// The cutoff precedes readings.VotedTime, so that it includes no later request.
func (t *Table) prepareCutoff(readings ClockReadings, shift time.Duration) (cutoffSeconds uint32) {
	now, cutoff := readings.VotedTime, t.Stamp.cutoffSeconds
	if shift > 0 && t.Stamp.hasRestartedMembers(readings) {
		offset := time.Duration(t.Stamp.offsetSeconds) * time.Second
		// The clocks of the members, of this writer and of the earlier writers must all show the expiry.
		lead := max(now.Sub(readings.OwnTime)+offset, 0)
		expired := uint32(now.Add(-min(lead, maxLeadSeconds*time.Second) - Retention - expiryMargin - time.Second).Unix())
		if cutoff == 0 || isAfter(expired, cutoff) {
			cutoff = expired
		}
	}
	if cutoff == 0 {
		return 0
	}
	t.Evicted.removeWildcards(cutoff)
	cutoffSeconds = cutoff + uint32(shift/time.Second)
	if limit := uint32(now.Unix()) - 1; isAfter(cutoffSeconds, limit) {
		lowered := cutoff - (cutoffSeconds - limit)
		for unixSeconds := range t.iterateTimes(len(t.Entries)) {
			if isAfter(*unixSeconds, lowered) && !isAfter(*unixSeconds, cutoff) {
				*unixSeconds = lowered // The shift would stop at now, which is 1 s later.
			}
		}
		cutoffSeconds = limit
	}
	if isExpired(cutoffSeconds, now) {
		return 0
	}
	return cutoffSeconds
}

// isAfter is correct across the wrap of the times.
func isAfter(unixSeconds, otherUnixSeconds uint32) bool {
	return int32(unixSeconds-otherUnixSeconds) > 0
}

// hasRestartedMembers reports whether b+1 members of s report their uptimes, but fewer have run since s.
func (s *Stamp) hasRestartedMembers(readings ClockReadings) bool {
	continuedCount, reportedCount := 0, 0
	for _, stamped := range s.readings {
		if stamped.member >= len(readings.Members) || readings.Members[stamped.member].Uptime.RunID() == 0 {
			continue
		}
		reportedCount++
		if readings.Members[stamped.member].Uptime.RunID() == stamped.uptime.RunID() {
			continuedCount++
		}
	}
	return reportedCount >= max(readings.VouchCount, 1) && continuedCount < readings.VouchCount
}

// hasExpiredTag takes the time of a request.
func (s *Stamp) hasExpiredTag(unixSeconds uint32, now time.Time) bool {
	return isExpired(unixSeconds, now) || (s.cutoffSeconds != 0 && !isAfter(unixSeconds, s.cutoffSeconds))
}

func (e *EvictedRequests) removeWildcards(cutoffSeconds uint32) {
	for index := range *e {
		if group := &(*e)[index]; group.getID(0) == wildcardID && !isAfter(group.unixSeconds, cutoffSeconds) {
			group.ids = group.ids[idBytes:]
		}
	}
	*e = slices.DeleteFunc(*e, func(group requestGroup) bool { return group.countIDs() == 0 })
}
