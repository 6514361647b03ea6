package archive

import (
	"hash/maphash"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file votes on the journals' reads and announcements, which name no version.

type access struct {
	event    wire.JournalEvent
	record   wire.RecordID
	clientID string
}

// accessKey and accessVotes have no pointers, so the garbage collector skips the maps, which have an entry for each read.
type accessKey struct {
	record wire.RecordID
	// clientHash covers the event too. Its seed is secret, and only two clients of one record could collide.
	clientHash uint64
}

type accessVotes struct {
	confirmedUnixNano int64 // 0 until the confirmation
	reporterCount     uint8
	reporters         [quorum.MaxGroupSize / 4]uint16 // at most b indexes in accessTally.serverIDs
}

type accessTally struct {
	seed              maphash.Seed
	current, previous map[accessKey]accessVotes
	serverIDs         []string // of every server that has reported, in any map
	serverIndexes     map[string]uint16
}

func newAccessTally() accessTally {
	return accessTally{seed: maphash.MakeSeed(), current: map[accessKey]accessVotes{}, serverIndexes: map[string]uint16{}}
}

func (a *accessTally) getServerIndex(serverID string) uint16 {
	index, isKnown := a.serverIndexes[serverID]
	if !isKnown {
		index = uint16(len(a.serverIDs))
		a.serverIndexes[serverID] = index
		a.serverIDs = append(a.serverIDs, serverID)
	}
	return index
}

// addAccessReport reports whether the server's entry is the one that confirms its access.
// Further reports of a confirmed access count for nothing for history.ArchiveMergePeriod.
func (t *tally) addAccessReport(clusterMap *cluster.Map, serverID string, entry *wire.JournalEntry, now time.Time) (isConfirmed bool) {
	accesses := &t.accesses
	key := accessKey{entry.Record, maphash.String(accesses.seed, entry.ClientID) + uint64(entry.Event)}
	earlier, isCurrent := accesses.current[key]
	if !isCurrent {
		earlier = accesses.previous[key]
	}
	isMerged := earlier.confirmedUnixNano != 0 && now.Sub(time.Unix(0, earlier.confirmedUnixNano)).Abs() < history.ArchiveMergePeriod
	if isMerged || !isMember(clusterMap, entry.Record, serverID) {
		return false
	}
	reporter := accesses.getServerIndex(serverID)
	if slices.Contains(earlier.listReporters(), reporter) {
		return false
	}
	var votes accessVotes
	for _, index := range earlier.listReporters() {
		if earlierID := accesses.serverIDs[index]; isMember(clusterMap, entry.Record, earlierID) {
			votes.addReporter(index)
		} else {
			t.openReportCounts[earlierID]--
		}
	}
	if int(votes.reporterCount) < clusterMap.Faults {
		votes.addReporter(reporter)
		t.openReportCounts[serverID]++
	} else {
		t.closeReports(&votes)
		votes = accessVotes{confirmedUnixNano: now.UnixNano()}
	}
	if !isCurrent {
		delete(accesses.previous, key)
	}
	accesses.current[key] = votes
	return votes.confirmedUnixNano != 0
}

func (v *accessVotes) listReporters() []uint16 { return v.reporters[:v.reporterCount] }

func (v *accessVotes) addReporter(index uint16) {
	v.reporters[v.reporterCount] = index
	v.reporterCount++
}

func (t *tally) closeReports(votes *accessVotes) {
	for _, index := range votes.listReporters() {
		t.openReportCounts[t.accesses.serverIDs[index]]--
	}
}

func (t *tally) expireAccesses() {
	for _, votes := range t.accesses.previous {
		t.closeReports(&votes)
	}
	t.accesses.previous = t.accesses.current
	t.accesses.current = make(map[accessKey]accessVotes, len(t.accesses.previous))
}
