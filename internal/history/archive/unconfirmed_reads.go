package archive

import (
	"math/big"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps the list of reads complete while up to b journals of a group are missing.
//
// At least b+1 correct members answer a read. If m journals are missing, b+1-m of those members report it, which proves
// nothing, because liars can do the same. The archive stores such a read as unconfirmed.

const (
	// readSettlingTime is how long a journal may stay unread before it counts as missing.
	readSettlingTime = 3 * pollInterval
	// maxUnconfirmedReadCount bounds the events of one call of writeLogs, because liars can invent any number.
	maxUnconfirmedReadCount = 64
	// omittedReadsOutage names the periods in which the archive has omitted further ones.
	omittedReadsOutage = "too many unconfirmed reads"
)

// unconfirmedReads selects the open reads that the missing journals could have confirmed.
type unconfirmedReads struct {
	clusterMap *cluster.Map
	now        time.Time
	readTimes  []time.Time // parallel to clusterMap.Servers
	missing    []missingPeriod
	// The following are computed on demand, and indexed by partition.
	groupMissing [][]*missingPeriod
	groups       map[uint32]groupOutages

	events  []history.Event
	omitted outage
}

// groupOutages says which journals of one partition are missing.
type groupOutages struct {
	settledUntil time.Time   // All but b journals have been read until then.
	endTimes     []time.Time // for each journal with an earlier outage, the end of the last one
}

func (a *Archive) newUnconfirmedReads(now time.Time) *unconfirmedReads {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	u := &unconfirmedReads{clusterMap: a.coverage.clusterMap, now: now, groups: map[uint32]groupOutages{}}
	if !u.clusterMap.RequiresRelease8() { // Commands of release 0.7.0 would list them as confirmed.
		return u
	}
	if a.coverage.unconfirmedReadsSince.IsZero() {
		a.coverage.unconfirmedReadsSince = now
	}
	u.readTimes = a.coverage.listReadTimes()
	oldest := slices.MinFunc(u.readTimes, time.Time.Compare)
	u.missing = a.coverage.listMissingPeriods(allPartitions, selectEarlier(oldest, now.Add(-2*resolutionTime)), now)
	u.missing = slices.DeleteFunc(u.missing, func(period missingPeriod) bool {
		return period.isGapForReads || !period.From.Before(now.Add(-readSettlingTime))
	})
	return u
}

func (u *unconfirmedReads) getGroupOutages(partition uint32) groupOutages {
	if group, isKnown := u.groups[partition]; isKnown {
		return group
	}
	readUntil := findGroupReadTime(u.clusterMap.GetGroup(partition), u.readTimes, u.clusterMap.Faults)
	group := groupOutages{settledUntil: selectEarlier(readUntil, u.now.Add(-readSettlingTime))}
	if u.groupMissing == nil {
		u.groupMissing = groupByPartition(u.missing, u.clusterMap)
	}
	journalIndex := -1
	for _, period := range u.groupMissing[partition] {
		if !period.From.Before(group.settledUntil) {
			continue
		}
		if period.journalIndex != journalIndex {
			journalIndex = period.journalIndex
			group.endTimes = append(group.endTimes, period.To)
		}
		endTime := &group.endTimes[len(group.endTimes)-1]
		*endTime = selectLater(*endTime, period.To)
	}
	u.groups[partition] = group
	return group
}

// mayHaveHappened reports whether the reporters of votes and the missing journals together exceed the liars.
func (u *unconfirmedReads) mayHaveHappened(partition uint32, votes *openAccess) bool {
	group := u.getGroupOutages(partition)
	possibleCount, notBefore := int(votes.reporterCount), time.Unix(0, votes.notBeforeUnixNano)
	for _, endTime := range group.endTimes {
		if endTime.After(notBefore) {
			possibleCount++
		}
	}
	return notBefore.Before(group.settledUntil) && possibleCount > u.clusterMap.Faults
}

func (u *unconfirmedReads) collectFrom(t *tally) {
	if len(u.missing) == 0 {
		return
	}
	settledUnixNano := u.now.Add(-readSettlingTime).UnixNano()
	for openIndex := range t.accesses.open {
		votes := &t.accesses.open[openIndex]
		if votes.isListed || votes.event != wire.EventRead || votes.notBeforeUnixNano >= settledUnixNano {
			continue
		}
		partition := u.clusterMap.GetPartition(votes.record)
		if !u.mayHaveHappened(partition, votes) {
			continue
		}
		votes.isListed = true
		votes.listedUnixNano = u.now.UnixNano()
		if len(u.events) >= 2*maxUnconfirmedReadCount {
			u.omitRead(partition, time.Unix(0, votes.notBeforeUnixNano).UTC())
			continue
		}
		for _, index := range []history.Index{history.ReadsByClient, history.ReadsOfRecord} {
			u.events = append(u.events, history.Event{
				Index: index, Time: u.now, ClientID: votes.clientID, Record: votes.record, IsUnconfirmed: true,
			})
		}
	}
}

func (u *unconfirmedReads) omitRead(partition uint32, notBefore time.Time) {
	if u.omitted.Partitions == nil {
		// The omitted event would also have stood for the repetitions of the read.
		u.omitted = outage{From: notBefore, To: u.now.Add(history.ArchiveMergePeriod), Partitions: new(big.Int)}
	}
	u.omitted.From = selectEarlier(u.omitted.From, notBefore)
	u.omitted.Partitions.SetBit(u.omitted.Partitions, int(partition), 1)
}

func (a *Archive) recordOmittedReads(u *unconfirmedReads) {
	if u.omitted.Partitions != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.coverage.addOutage(omittedReadsOutage, u.omitted)
	}
}
