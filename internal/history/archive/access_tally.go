package archive

import (
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file votes on the journals' reads and announcements, which name no version.

// openAccess has at most b reporters. An element of accessTally.open without any is free.
type openAccess struct {
	key           accessKey
	record        wire.RecordID
	clientID      string
	reporters     [quorum.MaxGroupSize / 4]uint16 // indexes in tally.reporters
	reporterCount uint8
	event         wire.JournalEvent
	isRenewed     bool // since the last call of expireAccesses
	// isListed says that the event that was stored as unconfirmed at listedUnixNano stands for all reports.
	isListed          bool
	listedUnixNano    int64
	notBeforeUnixNano int64 // the earliest of all reports
}

func (v *openAccess) listReporters() []uint16 { return v.reporters[:v.reporterCount] }

type accessTally struct {
	table       accessTable
	open        []openAccess
	freeIndexes []int // in open
}

func newAccessTally() accessTally {
	return accessTally{table: accessTable{slots: make([]accessSlot, minAccessSlotCount)}}
}

// addAccessReport reports whether the server's entry, whose hash is key, is the one that confirms its access.
// Further reports of a confirmed access count for nothing for history.ArchiveMergePeriod.
func (t *tally) addAccessReport(origin *pageOrigin, key accessKey, entry *wire.JournalEntry) (isConfirmed bool) {
	accesses, present := &t.accesses, newConfirmedState(origin.now)
	if accesses.table.isFull() {
		accesses.rebuildTable(origin.now)
	}
	slot := accesses.table.findSlot(key)
	if slot.state.isConfirmedWithin(history.ArchiveMergePeriod, present) || !origin.isMemberFor(entry.Record) {
		return false
	}
	if slot.state.getPhase() != accessOpen {
		index := accesses.addOpenAccess(openAccess{
			key: key, record: entry.Record, event: entry.Event, notBeforeUnixNano: origin.notBefore.Time.UnixNano(),
			clientID: strings.Clone(entry.ClientID), // The original is a part of its page.
		})
		accesses.table.setState(slot, key, newAccessState(accessOpen, uint32(index)))
	}
	index := slot.state.getOpenIndex()
	votes, reporter := &accesses.open[index], t.getReporterIndex(origin.serverID)
	votes.isRenewed = true
	votes.isListed = votes.isListed && origin.now.Sub(time.Unix(0, votes.listedUnixNano)).Abs() < history.ArchiveMergePeriod
	votes.notBeforeUnixNano = min(votes.notBeforeUnixNano, origin.notBefore.Time.UnixNano())
	if slices.Contains(votes.listReporters(), reporter) {
		return false
	}
	if int(votes.reporterCount) >= origin.clusterMap.Faults {
		t.dropReporters(votes, func(serverID string) bool { return !isMember(origin.clusterMap, entry.Record, serverID) })
	}
	if int(votes.reporterCount) >= origin.clusterMap.Faults {
		t.closeAccess(index, present)
		return true
	}
	votes.reporters[votes.reporterCount] = reporter
	votes.reporterCount++
	t.reporters[reporter].openReportCount.Add(1)
	return false
}

func (a *accessTally) addOpenAccess(votes openAccess) (index int) {
	if last := len(a.freeIndexes) - 1; last >= 0 {
		index = a.freeIndexes[last]
		a.freeIndexes = a.freeIndexes[:last]
		a.open[index] = votes
		return index
	}
	a.open = append(a.open, votes)
	return len(a.open) - 1
}

func (t *tally) dropReporters(votes *openAccess, isDropped func(serverID string) bool) {
	votes.reporterCount = uint8(len(slices.DeleteFunc(votes.listReporters(), func(index uint16) bool {
		reporter := &t.reporters[index]
		if !isDropped(reporter.serverID) {
			return false
		}
		reporter.openReportCount.Add(-1)
		return true
	})))
}

func (t *tally) closeAccess(index int, state accessState) {
	accesses := &t.accesses
	votes := &accesses.open[index]
	t.dropReporters(votes, func(string) bool { return true })
	accesses.table.findSlot(votes.key).state = state
	*votes = openAccess{}
	accesses.freeIndexes = append(accesses.freeIndexes, index)
}

func (a *accessTally) rebuildTable(now time.Time) {
	present := newConfirmedState(now)
	a.table.rebuild(func(state accessState) bool {
		return state.getPhase() == accessOpen || state.isConfirmedWithin(history.ArchiveMergePeriod, present)
	})
}

func (t *tally) expireAccesses(now time.Time) {
	accesses := &t.accesses
	for index := range accesses.open {
		if votes := &accesses.open[index]; votes.isRenewed {
			votes.isRenewed = false
		} else if votes.reporterCount > 0 {
			t.closeAccess(index, newAccessState(accessClosed, 0))
		}
	}
	if len(accesses.freeIndexes) == len(accesses.open) {
		accesses.open = nil // frees the memory of a burst
		accesses.freeIndexes = nil
	}
	accesses.rebuildTable(now)
}
