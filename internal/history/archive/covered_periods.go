package archive

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file derives the covered periods from the outages that coverage.go records. It does no I/O.

// missingPeriod is an outage, or the time since a journal's last checkpoint.
type missingPeriod struct {
	outage
	journalIndex int // equal for the periods of one journal
	// isGapForReads says that the archive has dropped or misdated reads, whatever the journals had.
	isGapForReads bool
}

func (o outage) hasPartition(partition uint32) bool {
	return partition == allPartitions || o.Partitions == nil || o.Partitions.Bit(int(partition)) == 1
}

// allPartitions selects the outages of every partition.
const allPartitions = math.MaxUint32

// listMissingPeriods omits those that have ended before since. The periods of one journal are adjacent.
func (c *coverage) listMissingPeriods(partition uint32, since, now time.Time) (periods []missingPeriod) {
	journalIndex := 0
	addOutages := func(name string) {
		for _, o := range c.outages[name] {
			if !o.To.Before(since) && o.hasPartition(partition) {
				periods = append(periods, missingPeriod{o, journalIndex, name == restartOutage || name == omittedReadsOutage})
			}
		}
		journalIndex++
	}
	for serverID, s := range c.sources {
		if unread := (outage{s.getReadTime(), now.Add(ackSpread), s.partitions}); unread.hasPartition(partition) {
			periods = append(periods, missingPeriod{outage: unread, journalIndex: journalIndex})
		}
		addOutages(serverID)
	}
	for name := range c.outages {
		if c.sources[name] == nil {
			addOutages(name)
		}
	}
	return periods
}

// listReadTimes returns a slice that is parallel to the map's servers.
func (c *coverage) listReadTimes() []time.Time {
	readTimes := make([]time.Time, len(c.clusterMap.Servers))
	for index, server := range c.clusterMap.Servers {
		readTimes[index] = c.sources[server.ID].getReadTime()
	}
	return readTimes
}

// findGroupReadTime returns the time until which all but toleratedCount journals of group have been read.
func findGroupReadTime(group []uint16, readTimes []time.Time, toleratedCount int) time.Time {
	sorted := append(make([]uint16, 0, 32), group...)
	slices.SortFunc(sorted, func(a, b uint16) int { return readTimes[a].Compare(readTimes[b]) })
	return readTimes[sorted[toleratedCount]]
}

// findReadTime returns the time until which every group's journals have been read well enough to show its writes.
func findReadTime(clusterMap *cluster.Map, readTimes []time.Time) time.Time {
	toleratedCount := countToleratedForWrites(clusterMap)
	earliest := slices.MaxFunc(readTimes, time.Time.Compare)
	for partition := range uint32(clusterMap.PartitionCount) {
		group, earlierCount := clusterMap.GetGroup(partition), 0
		for _, index := range group {
			if readTimes[index].Before(earliest) {
				earlierCount++
			}
		}
		if earlierCount > toleratedCount {
			earliest = findGroupReadTime(group, readTimes, toleratedCount)
		}
	}
	return earliest
}

func countToleratedForWrites(clusterMap *cluster.Map) int {
	return clusterMap.Thresholds().WriteQuorum - 2*clusterMap.Faults - 1
}

// coverageSnapshot shares no mutable state with its coverage, so its methods need no lock.
type coverageSnapshot struct {
	coverage // without sources and outages
	missing  []missingPeriod
	now      time.Time
}

// takeSnapshot returns a snapshot that is valid only for partition, and may cover nothing before since.
func (c *coverage) takeSnapshot(partition uint32, since, now time.Time) *coverageSnapshot {
	s := &coverageSnapshot{now: now, coverage: coverage{
		since: c.since, clusterMap: c.clusterMap, skews: slices.Clone(c.skews),
		exclusions: slices.Clone(c.exclusions), unconfirmedReadsSince: c.unconfirmedReadsSince,
	}}
	if len(c.skews) == 0 { // A skew can widen an earlier gap beyond since.
		s.since = selectLater(c.since, since)
	}
	s.missing = c.listMissingPeriods(partition, s.since, now)
	return s
}

// listTolerablePeriods returns the periods in which at most toleratedCount of the journals in missing are missing.
func (s *coverageSnapshot) listTolerablePeriods(missing []*missingPeriod, toleratedCount int) (covered []history.Interval) {
	type change struct {
		unixNano     int64
		journalIndex int
		count        int
	}
	changes := make([]change, 0, 64)
	for _, period := range missing {
		if period.From.Before(period.To) {
			changes = append(changes,
				change{period.From.UnixNano(), period.journalIndex, 1}, change{period.To.UnixNano(), period.journalIndex, -1})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.unixNano, b.unixNano) })
	outageCounts := make(map[int]int, 8) // by journalIndex
	from := s.since
	for _, next := range changes {
		at := time.Unix(0, next.unixNano).UTC()
		if len(outageCounts) <= toleratedCount && at.After(from) && from.Before(s.now) {
			covered = append(covered, history.Interval{From: from, To: at})
		}
		from = selectLater(from, at)
		if outageCounts[next.journalIndex] += next.count; outageCounts[next.journalIndex] == 0 {
			delete(outageCounts, next.journalIndex)
		}
	}
	return history.JoinIntervals(covered)
}

// coverageRule returns the covered periods of a partition whose missing periods are those given.
type coverageRule func(s *coverageSnapshot, missing []*missingPeriod) []history.Interval

func listPeriodsCoveredForWrites(s *coverageSnapshot, missing []*missingPeriod) []history.Interval {
	return s.listTolerablePeriods(missing, countToleratedForWrites(s.clusterMap))
}

// listPeriodsCoveredForReads holds only if writeLogs is called after the snapshot; see unconfirmed_reads.go.
func listPeriodsCoveredForReads(s *coverageSnapshot, missing []*missingPeriod) []history.Interval {
	covered := s.listTolerablePeriods(missing, 0) // A read may have reached only 2b+1 members.
	settled := history.Interval{From: s.unconfirmedReadsSince, To: s.now.Add(-readSettlingTime)}
	if settled.From.IsZero() {
		return covered
	}
	tolerable := history.IntersectIntervals(s.listTolerablePeriods(missing, s.clusterMap.Faults), []history.Interval{settled})
	for _, period := range missing {
		if period.isGapForReads {
			tolerable = s.subtractPeriod(tolerable, period.From, period.To)
		}
	}
	return history.JoinIntervals(append(covered, tolerable...))
}

// subtractPeriod takes a zero time to for a period that has not ended.
func (s *coverageSnapshot) subtractPeriod(covered []history.Interval, from, to time.Time) []history.Interval {
	outside := []history.Interval{{To: from}}
	if !to.IsZero() {
		outside = append(outside, history.Interval{From: to, To: s.now.Add(day)})
	}
	return history.IntersectIntervals(covered, outside)
}

// findSharedSince returns the start of the archive's knowledge if other archives have had the range since, or else zero.
func (s *coverageSnapshot) findSharedSince(rangeIndex int) time.Time {
	if slices.ContainsFunc(s.exclusions, func(e exclusion) bool { return e.Ranges.Contains(rangeIndex) }) {
		return s.since
	}
	return time.Time{}
}

// restrictToRange returns the part of a partition's covered periods that holds for its records in one range.
func (s *coverageSnapshot) restrictToRange(covered []history.Interval, rangeIndex int) []history.Interval {
	for _, e := range s.exclusions {
		if e.Ranges.Contains(rangeIndex) {
			covered = s.subtractPeriod(covered, e.From, e.To)
		}
	}
	return s.widenGaps(covered, s.now)
}

func (s *coverageSnapshot) selectMissing(partition uint32) (selected []*missingPeriod) {
	for index := range s.missing {
		if s.missing[index].hasPartition(partition) {
			selected = append(selected, &s.missing[index])
		}
	}
	return selected
}

// listRecordPeriods returns the covered periods of one record.
func (s *coverageSnapshot) listRecordPeriods(record wire.RecordID, rule coverageRule) []history.Interval {
	return s.restrictToRange(rule(s, s.selectMissing(s.clusterMap.GetPartition(record))), record.GetRange())
}

// groupByPartition has the result of selectMissing for every partition.
func groupByPartition(missing []missingPeriod, clusterMap *cluster.Map) [][]*missingPeriod {
	byPartition := make([][]*missingPeriod, clusterMap.PartitionCount)
	capacity := 1 + len(missing)*clusterMap.GroupSize/len(clusterMap.Servers)
	storage := make([]*missingPeriod, capacity*len(byPartition))
	for partition := range byPartition {
		byPartition[partition] = storage[partition*capacity:][:0:capacity]
	}
	for index := range missing {
		period := &missing[index]
		if period.Partitions == nil {
			for partition := range byPartition {
				byPartition[partition] = append(byPartition[partition], period)
			}
			continue
		}
		for wordIndex, word := range period.Partitions.Bits() {
			for ; word != 0; word &= word - 1 {
				partition := wordIndex*bits.UintSize + bits.TrailingZeros(uint(word))
				byPartition[partition] = append(byPartition[partition], period)
			}
		}
	}
	return byPartition
}

// listRangePeriods returns, by range index, the periods that are covered for every record of that range.
func (s *coverageSnapshot) listRangePeriods(rule coverageRule) map[int][]history.Interval {
	byPartition, byRange := groupByPartition(s.missing, s.clusterMap), map[int][]history.Interval{}
	for rangeIndex := range wire.RecordRangeCount {
		covered := s.restrictToRange([]history.Interval{{From: s.since, To: s.now}}, rangeIndex)
		last := s.clusterMap.GetPartition(wire.RecordID{byte(rangeIndex), 0xff, 0xff, 0xff})
		for partition := s.clusterMap.GetPartition(wire.RecordID{byte(rangeIndex)}); partition <= last && len(covered) > 0; partition++ {
			covered = history.IntersectIntervals(covered, s.restrictToRange(rule(s, byPartition[partition]), rangeIndex))
		}
		byRange[rangeIndex] = covered
	}
	return byRange
}

// listSubjectPeriods returns the covered periods of each range in which subjects can have an event.
func (s *coverageSnapshot) listSubjectPeriods(subjects []history.Subject) map[int][]history.Interval {
	rule := listPeriodsCoveredForWrites
	isRead := func(subject history.Subject) bool {
		return subject.Index == history.ReadsOfRecord || subject.Index == history.ReadsByClient
	}
	if slices.ContainsFunc(subjects, isRead) {
		rule = listPeriodsCoveredForReads
	}
	byRange := map[int][]history.Interval{}
	for _, subject := range subjects {
		var record wire.RecordID
		if subject.Index != history.ReadsOfRecord || record.UnmarshalText([]byte(subject.Name)) != nil {
			return s.listRangePeriods(rule)
		}
		covered := s.listRecordPeriods(record, rule)
		if others, hasOthers := byRange[record.GetRange()]; hasOthers {
			covered = history.IntersectIntervals(covered, others)
		}
		byRange[record.GetRange()] = covered
	}
	return byRange
}
