package requesttable

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file makes the ages of a table's requests follow the members' uptimes, whatever their wall clocks do
// (docs/conditional-writes.md, "Clocks").

const (
	// clockTolerance is the difference from the members' wall clocks up to which a table keeps its times.
	clockTolerance = 2 * time.Second
	// stampInterval is the least age at which a stamp is replaced. Each replacement loses the duration of a Prepare.
	stampInterval = 10 * time.Second
	// expiryMargin covers the errors that the two limits above allow.
	expiryMargin = 2*clockTolerance + stampInterval
	// maxUnstoredShift exceeds the shift that a slow Prepare causes.
	maxUnstoredShift = time.Minute
	// maxLeadSeconds, 17 years, keeps a wrong time far from the point at which the future wraps into the past.
	maxLeadSeconds = 1 << 29

	// stampOutcome marks the group of evicted requests that encodes a Stamp. Release 0.6.0 keeps it like any other.
	stampOutcome Outcome = 4
	// The first byte of each ID in that group is a member's index plus 1, or one of these.
	writerTimeField = 0xfe
	lastEntryField  = 0xff
)

// Stamp has the members' uptimes at one of the table's times. The zero Stamp has none.
type Stamp struct {
	unixSeconds uint32
	// writerUnixSeconds is the wall clock of the writer that took the readings.
	writerUnixSeconds uint32
	readings          []stampReading // in the order of the members
	// lastEntryTag, unless 0, is the computeEntryTag of the last entry that the stamp covers.
	// A client of release 0.6.0 has added the later ones, and dated them by its own clock.
	lastEntryTag uint64
}

// computeEntryTag never returns id, which release 0.6.0 would then find among the evicted requests.
func computeEntryTag(id uint64) uint64 { return lastEntryField<<wire.UptimeBits | ^id }

func (t *Table) computeLastEntryTag() uint64 {
	if len(t.Entries) == 0 {
		return computeEntryTag(wildcardID)
	}
	return computeEntryTag(t.Entries[len(t.Entries)-1].ID)
}

type stampReading struct {
	member int
	uptime wire.Uptime
}

// ClockReadings is what one Prepare has shown of the time.
type ClockReadings struct {
	// Members has each member's reading, or zero. All were taken within RoundDuration.
	Members       []wire.Clocks
	RoundDuration time.Duration
	// VotedTime is the members' wall clock, and OwnTime the writer's.
	VotedTime, OwnTime time.Time
	VouchCount         int // b+1
}

// computeLead returns how far the members' wall clock is ahead of the writer's, or 0 within clockTolerance.
func (r *ClockReadings) computeLead() time.Duration {
	if lead := r.VotedTime.Sub(r.OwnTime); lead > clockTolerance {
		return lead
	}
	return 0
}

// AlignTimes shifts the times in t, so that no age at readings.VotedTime exceeds the time that has really passed.
// needsStoring means that evicted requests, which can refuse every write with an ID, may not age until t is stored.
func (t *Table) AlignTimes(readings ClockReadings) (needsStoring bool) {
	now, shift := readings.VotedTime, time.Duration(0)
	elapsed, isRecent, isMeasured := t.Stamp.measureElapsedTime(readings)
	tableTime := now
	if isMeasured {
		drift := computeAge(t.Stamp.unixSeconds, now) + time.Duration(now.Nanosecond()) - elapsed
		if drift.Abs() > clockTolerance {
			shift = drift.Truncate(time.Second)
		}
		tableTime = now.Add(shift - drift)
	} else if t.needsStamp() {
		shift = readings.computeLead() // A request then ages only as far as two independent wall clocks agree.
	}
	t.shiftTimes(shift, max(shift, readings.computeLead()), now)
	t.Stamp.lastEntryTag = 0
	if isRecent {
		t.Stamp.unixSeconds += uint32(shift / time.Second)
		return false
	}
	t.Stamp = newStamp(tableTime, readings)
	return shift > maxUnstoredShift && len(t.Stamp.readings) > 0 && t.Evicted.countSlots(now) > 0
}

// AlignRequests is AlignTimes for the requests of a backup, which has no Stamp.
func AlignRequests(requests []Request, readings ClockReadings) []Request {
	aligned := slices.Clone(requests)
	for index := range aligned {
		shiftTime(&aligned[index].UnixSeconds, readings.computeLead(), readings.VotedTime)
	}
	return aligned
}

// RemoveStamp dates the requests of t by the later of the members' and the writer's clock at the stamp.
// Without a stamp, the correction of the slower clock would otherwise expire them.
func (t *Table) RemoveStamp() {
	lead := int32(t.Stamp.writerUnixSeconds - t.Stamp.unixSeconds)
	t.Stamp = Stamp{}
	if lead <= int32(clockTolerance/time.Second) {
		return
	}
	t.Entries = slices.Clone(t.Entries)
	t.Evicted = slices.Clone(t.Evicted)
	for index := range t.Entries {
		t.Entries[index].UnixSeconds += uint32(min(lead, maxLeadSeconds))
	}
	for index := range t.Evicted {
		t.Evicted[index].unixSeconds += uint32(min(lead, maxLeadSeconds))
	}
}

// needsStamp is false if the horizon protects every request of t, whenever its entry expires.
func (t *Table) needsStamp() bool {
	return len(t.Evicted) > 0 || slices.ContainsFunc(t.Entries, func(entry Entry) bool { return !entry.IsAnchored })
}

// shiftTimes applies uncoveredShift to the entries that follow the last one of t.Stamp.
// If that one has been evicted, any request may follow it.
func (t *Table) shiftTimes(shift, uncoveredShift time.Duration, now time.Time) {
	coveredCount := len(t.Entries)
	if tag := t.Stamp.lastEntryTag; tag != 0 {
		coveredCount = 1 + slices.IndexFunc(t.Entries, func(entry Entry) bool { return computeEntryTag(entry.ID) == tag })
		if coveredCount == 0 {
			shift = uncoveredShift
		}
	}
	for index := range t.Entries[:coveredCount] {
		shiftTime(&t.Entries[index].UnixSeconds, shift, now)
	}
	for index := coveredCount; index < len(t.Entries); index++ {
		shiftTime(&t.Entries[index].UnixSeconds, uncoveredShift, now)
	}
	for index := range t.Evicted {
		shiftTime(&t.Evicted[index].unixSeconds, shift, now)
	}
}

// shiftTime advances no time beyond now.
func shiftTime(unixSeconds *uint32, shift time.Duration, now time.Time) {
	*unixSeconds += uint32(min(shift, max(computeAge(*unixSeconds, now), 0)) / time.Second)
}

// newStamp returns the zero Stamp if too few members report their uptimes.
func newStamp(tableTime time.Time, readings ClockReadings) Stamp {
	stamp := Stamp{unixSeconds: uint32(tableTime.Unix()), writerUnixSeconds: uint32(readings.OwnTime.Unix())}
	// A member may have answered at the start of the round, and unixSeconds lacks the fraction. Uptimes are rounded down.
	correction := readings.RoundDuration - time.Duration(tableTime.Nanosecond()) + 2*time.Millisecond
	for member, clocks := range readings.Members {
		if uptime := clocks.Uptime; uptime.RunID() != 0 {
			stamp.readings = append(stamp.readings, stampReading{member, wire.NewUptime(uptime.RunID(), uptime.Duration()+correction)})
		}
	}
	if len(stamp.readings) < 2*readings.VouchCount-1 {
		return Stamp{}
	}
	return stamp
}

// measureElapsedTime returns a time for which b+1 members, and so a correct one, have run since s.
// isRecent means that a correct member also shows that at most stampInterval has passed.
func (s *Stamp) measureElapsedTime(readings ClockReadings) (elapsed time.Duration, isRecent, isMeasured bool) {
	var votes []time.Duration
	recentCount := 0
	for _, stamped := range s.readings {
		if stamped.member >= len(readings.Members) || readings.Members[stamped.member].Uptime.RunID() == 0 {
			continue
		}
		current := readings.Members[stamped.member].Uptime
		vote := current.Duration()
		if current.RunID() == stamped.uptime.RunID() {
			vote -= stamped.uptime.Duration()
			if vote.Abs() <= stampInterval {
				recentCount++
			}
		} else {
			vote = s.boundVoteOfOtherRun(current, readings)
		}
		votes = append(votes, vote)
	}
	if len(votes) < max(readings.VouchCount, 1) {
		return 0, false, false
	}
	slices.Sort(votes)
	elapsed = votes[len(votes)-max(readings.VouchCount, 1)]
	return elapsed, recentCount >= readings.VouchCount && elapsed <= stampInterval, true
}

// boundVoteOfOtherRun returns the vote of a member that has restarted since s, or has taken its index in a membership change.
// The latter may have run for longer, so both wall clocks bound the vote. A reading of its run under another index
// only lowers the vote, because a liar may have reported that run's ID.
func (s *Stamp) boundVoteOfOtherRun(current wire.Uptime, readings ClockReadings) time.Duration {
	vote := min(current.Duration(), computeAge(s.unixSeconds, readings.VotedTime), computeAge(s.writerUnixSeconds, readings.OwnTime))
	for _, stamped := range s.readings {
		if stamped.uptime.RunID() == current.RunID() {
			vote = min(vote, current.Duration()-stamped.uptime.Duration())
		}
	}
	return max(vote, 0)
}

// listEncodedGroups returns t.Evicted, followed by the stamp if t needs it.
func (t *Table) listEncodedGroups() EvictedRequests {
	if len(t.Stamp.readings) == 0 || !t.needsStamp() {
		return t.Evicted
	}
	group := requestGroup{unixSeconds: t.Stamp.unixSeconds, outcome: stampOutcome}
	for _, reading := range t.Stamp.readings {
		encoded := uint64(reading.member+1)<<wire.UptimeBits | uint64(reading.uptime)
		group.ids = binary.BigEndian.AppendUint64(group.ids, encoded)
	}
	group.ids = binary.BigEndian.AppendUint64(group.ids, writerTimeField<<wire.UptimeBits|uint64(t.Stamp.writerUnixSeconds))
	group.ids = binary.BigEndian.AppendUint64(group.ids, cmp.Or(t.Stamp.lastEntryTag, t.computeLastEntryTag()))
	return append(slices.Clip(t.Evicted), group)
}

// decodeStamp returns the zero Stamp unless group has each member once, in order, and then the two other fields.
func decodeStamp(group requestGroup) Stamp {
	readingCount := group.countIDs() - 2
	if readingCount < 1 {
		return Stamp{}
	}
	writerTime, lastEntryTag := group.getID(readingCount), group.getID(readingCount+1)
	if writerTime>>wire.UptimeBits != writerTimeField || lastEntryTag>>wire.UptimeBits != lastEntryField {
		return Stamp{}
	}
	stamp, previousMember := Stamp{unixSeconds: group.unixSeconds, writerUnixSeconds: uint32(writerTime), lastEntryTag: lastEntryTag}, -1
	for index := range readingCount {
		encoded := group.getID(index)
		member := int(encoded>>wire.UptimeBits) - 1
		if member <= previousMember {
			return Stamp{}
		}
		uptime := wire.Uptime(encoded & (1<<wire.UptimeBits - 1))
		stamp.readings = append(stamp.readings, stampReading{member, uptime})
		previousMember = member
	}
	return stamp
}
