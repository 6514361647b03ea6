package requesttable

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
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
	cutoffField    = 0xfc
	epochField     = 0xfd
	offsetField    = 0xfe
	lastEntryField = 0xff
	fieldValueMask = 1<<wire.UptimeBits - 1
)

// Stamp has the members' uptimes at one of the table's times. The zero Stamp has none.
type Stamp struct {
	unixSeconds uint32
	epoch       uint64         // within which each index names one server
	readings    []stampReading // in the order of the members
	// offsetSeconds is added to the covered times when they are encoded. No writer's clock was further ahead of the members'.
	// A client of release 0.6.0 compares the encoded times with its own clock.
	offsetSeconds uint32
	// lastEntryTag, unless 0, is the computeEntryTag of the last entry that the stamp covers.
	// A client of release 0.6.0 has added the later ones, and dated them by its own clock.
	lastEntryTag uint64
	// cutoffSeconds, unless 0, is the time up to which tags and wildcards have expired (cutoff.go).
	cutoffSeconds uint32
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
	// Members has each member's reading, or zero. All were taken within RoundDuration, unless the writer's clock stood still.
	Members       []wire.Clocks
	RoundDuration time.Duration
	// VotedTime is the members' wall clock, and OwnTime the writer's.
	VotedTime, OwnTime time.Time
	VouchCount         int // b+1
	Epoch              uint64
	// EarlyMembers may have taken their readings before the table was stored.
	EarlyMembers quorum.Set
}

// computeLead returns how far the members' wall clock is ahead of the writer's, or 0 within clockTolerance.
func (r *ClockReadings) computeLead() time.Duration {
	if lead := r.VotedTime.Sub(r.OwnTime); lead > clockTolerance {
		return lead
	}
	return 0
}

// computeUnstampedShift returns the shift for times without a stamp, of which the newest has minAge. Nothing
// proves that any time has passed since that one. A writer of release 0.6.0 may have dated them by its own clock.
func (r *ClockReadings) computeUnstampedShift(minAge time.Duration) time.Duration {
	return max(r.computeLead(), minAge)
}

// AlignTimes shifts the times in t, so that no age at readings.VotedTime exceeds the time that has really passed.
// needsStoring means that evicted requests, which can refuse every write with an ID, may not age until t is stored.
func (t *Table) AlignTimes(readings ClockReadings) (needsStoring bool) {
	now, shift := readings.VotedTime, time.Duration(0)
	elapsed, isRecent, isMeasured := t.Stamp.measureElapsedTime(readings)
	tableTime, offset := now, time.Duration(t.Stamp.offsetSeconds)*time.Second
	switch {
	case isMeasured:
		drift := computeAge(t.Stamp.unixSeconds, now) + time.Duration(now.Nanosecond()) - elapsed
		if drift.Abs() > clockTolerance {
			shift = drift.Truncate(time.Second)
		}
		tableTime = now.Add(shift - drift)
	case !t.needsStamp(): // Its entries age only once it has grown.
		for unixSeconds := range t.iterateTimes(len(t.Entries)) {
			*unixSeconds = uint32(now.Unix())
		}
	case slices.ContainsFunc(readings.Members, func(clocks wire.Clocks) bool { return clocks.Uptime.RunID() != 0 }):
		shift = readings.computeUnstampedShift(t.computeMinAge(now))
	}
	// No stamp will undo this shift. Members of release 0.6.0 report no uptimes, so a request ages as far as two wall clocks agree.
	if !isRecent && len(newStamp(now, readings).readings) == 0 {
		shift = max(shift, readings.computeLead(), offset)
	}
	cutoffSeconds := t.prepareCutoff(readings, shift)
	t.shiftTimes(shift, max(shift, readings.computeLead()), now)
	t.Stamp.lastEntryTag = 0
	if isRecent {
		t.Stamp.unixSeconds += uint32(shift / time.Second)
	} else {
		t.Stamp = t.Stamp.newNextStamp(tableTime, readings, elapsed)
	}
	t.Stamp.cutoffSeconds = cutoffSeconds
	if len(t.Stamp.readings) == 0 {
		return false
	}
	t.Stamp.offsetSeconds = readings.computeOffsetSeconds(offset - shift)
	return !isRecent && shift > maxUnstoredShift && t.Evicted.countSlots(now) > 0
}

// computeOffsetSeconds returns at least minOffset, so that no encoded time falls.
func (r *ClockReadings) computeOffsetSeconds(minOffset time.Duration) uint32 {
	offset := max(minOffset, 0)
	if lag := r.OwnTime.Sub(r.VotedTime); lag > offset+clockTolerance {
		offset = lag
	}
	return uint32(min(offset/time.Second, maxLeadSeconds))
}

// computeMinAge returns the age of the newest request of t, which must have one.
func (t *Table) computeMinAge(now time.Time) time.Duration {
	minAge := time.Duration(math.MaxInt64)
	for unixSeconds := range t.iterateTimes(len(t.Entries)) {
		minAge = min(minAge, computeAge(*unixSeconds, now))
	}
	return minAge
}

// iterateTimes yields the times of the first entryCount entries, and those of the evicted requests.
func (t *Table) iterateTimes(entryCount int) iter.Seq[*uint32] {
	return func(yield func(*uint32) bool) {
		for index := range entryCount {
			if !yield(&t.Entries[index].UnixSeconds) {
				return
			}
		}
		for index := range t.Evicted {
			if !yield(&t.Evicted[index].unixSeconds) {
				return
			}
		}
	}
}

// RaiseTimesToLatest gives all requests of t the time of the newest, so that a forged time shortens no other's retention.
// referenceTime is within 68 years of the times.
func (t *Table) RaiseTimesToLatest(referenceTime time.Time) {
	latest := uint32(referenceTime.Add(-t.computeMinAge(referenceTime)).Unix())
	for unixSeconds := range t.iterateTimes(len(t.Entries)) {
		*unixSeconds = latest
	}
}

// AlignRequests is AlignTimes for the requests of a backup, which has no Stamp.
func AlignRequests(requests []Request, readings ClockReadings) []Request {
	minAge := time.Duration(math.MaxInt64)
	for _, request := range requests {
		minAge = min(minAge, computeAge(request.UnixSeconds, readings.VotedTime))
	}
	aligned := slices.Clone(requests)
	for index := range aligned {
		shift := readings.computeUnstampedShift(minAge)
		if aligned[index].ID == wildcardID { // It refuses new requests too, which an old backup must not do.
			shift = readings.computeLead()
		}
		shiftTime(&aligned[index].UnixSeconds, shift, readings.VotedTime)
	}
	return aligned
}

// RemoveStamp gives the requests of t their encoded times, which are right by the later of the members' and the writers' clocks.
func (t *Table) RemoveStamp() {
	*t = t.addOffset()
	t.Stamp = Stamp{}
}

// addOffset returns t with its encoded times.
func (t *Table) addOffset() Table {
	shifted := *t
	if t.Stamp.offsetSeconds != 0 {
		shifted.Entries = slices.Clone(t.Entries)
		shifted.Evicted = slices.Clone(t.Evicted)
		shifted.addToCoveredTimes(t.Stamp.offsetSeconds)
	}
	return shifted
}

// addToCoveredTimes adds seconds, modulo 2^32, to the time of t.Stamp and to those that it covers.
func (t *Table) addToCoveredTimes(seconds uint32) {
	t.Stamp.unixSeconds += seconds
	if coveredCount, isKnown := t.countCoveredEntries(); isKnown {
		for unixSeconds := range t.iterateTimes(coveredCount) {
			*unixSeconds += seconds
		}
	}
}

// countCoveredEntries returns the number of entries up to the last one of t.Stamp.
// If that one has been evicted, isKnown is false, and any request may follow it.
func (t *Table) countCoveredEntries() (count int, isKnown bool) {
	tag := t.Stamp.lastEntryTag
	if tag == 0 {
		return len(t.Entries), true
	}
	count = 1 + slices.IndexFunc(t.Entries, func(entry Entry) bool { return computeEntryTag(entry.ID) == tag })
	return count, count > 0
}

// needsStamp is false if the age of no request of t matters.
func (t *Table) needsStamp() bool {
	return len(t.Evicted) > 0 || len(t.Entries) > MinEntryCount ||
		slices.ContainsFunc(t.Entries, func(entry Entry) bool { return !entry.IsAnchored })
}

// shiftTimes applies uncoveredShift to the requests that may follow the last one of t.Stamp.
func (t *Table) shiftTimes(shift, uncoveredShift time.Duration, now time.Time) {
	coveredCount, isKnown := t.countCoveredEntries()
	if !isKnown {
		shift = uncoveredShift
	}
	for unixSeconds := range t.iterateTimes(coveredCount) {
		shiftTime(unixSeconds, shift, now)
	}
	for index := coveredCount; index < len(t.Entries); index++ {
		shiftTime(&t.Entries[index].UnixSeconds, uncoveredShift, now)
	}
}

// shiftTime advances no time beyond now.
func shiftTime(unixSeconds *uint32, shift time.Duration, now time.Time) {
	*unixSeconds += uint32(min(shift, max(computeAge(*unixSeconds, now), 0)) / time.Second)
}

// newStamp returns the zero Stamp if too few members report their uptimes.
func newStamp(tableTime time.Time, readings ClockReadings) Stamp {
	stamp := Stamp{unixSeconds: uint32(tableTime.Unix()), epoch: readings.Epoch & fieldValueMask}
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
		vote := current.Duration() // A member that has restarted did so after s.
		switch {
		case current.RunID() == stamped.uptime.RunID():
			vote -= stamped.uptime.Duration()
			if vote.Abs() <= stampInterval {
				recentCount++
			}
		case s.epoch != readings.Epoch&fieldValueMask:
			vote = 0 // Another server may have taken the index, and may have started before s.
		case readings.EarlyMembers.Contains(stamped.member):
			vote = 0 // The reading may be of an earlier run than s.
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
	if t.Stamp.cutoffSeconds != 0 {
		group.ids = binary.BigEndian.AppendUint64(group.ids, cutoffField<<wire.UptimeBits|uint64(t.Stamp.cutoffSeconds))
	}
	group.ids = binary.BigEndian.AppendUint64(group.ids, epochField<<wire.UptimeBits|t.Stamp.epoch)
	group.ids = binary.BigEndian.AppendUint64(group.ids, offsetField<<wire.UptimeBits|uint64(t.Stamp.offsetSeconds))
	group.ids = binary.BigEndian.AppendUint64(group.ids, cmp.Or(t.Stamp.lastEntryTag, t.computeLastEntryTag()))
	return append(slices.Clip(t.Evicted), group)
}

// decodeStamp returns the zero Stamp unless group has each member once, in order, and then the other fields, of which the cutoff is optional.
func decodeStamp(group requestGroup) Stamp {
	readingCount := group.countIDs() - 3
	if readingCount < 1 {
		return Stamp{}
	}
	epoch, offset, lastEntryTag := group.getID(readingCount), group.getID(readingCount+1), group.getID(readingCount+2)
	if epoch>>wire.UptimeBits != epochField || offset>>wire.UptimeBits != offsetField || lastEntryTag>>wire.UptimeBits != lastEntryField {
		return Stamp{}
	}
	stamp := Stamp{unixSeconds: group.unixSeconds, epoch: epoch & fieldValueMask, offsetSeconds: uint32(offset), lastEntryTag: lastEntryTag}
	if cutoff := group.getID(readingCount - 1); cutoff>>wire.UptimeBits == cutoffField && readingCount > 1 {
		stamp.cutoffSeconds = uint32(cutoff)
		readingCount--
	}
	previousMember := -1
	for index := range readingCount {
		encoded := group.getID(index)
		member := int(encoded>>wire.UptimeBits) - 1
		if member <= previousMember {
			return Stamp{}
		}
		uptime := wire.Uptime(encoded & fieldValueMask)
		stamp.readings = append(stamp.readings, stampReading{member, uptime})
		previousMember = member
	}
	return stamp
}
