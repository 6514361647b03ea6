package archive

import (
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file votes on the journals' reads and announcements, which name no version.

type access struct {
	event    wire.JournalEvent
	record   wire.RecordID
	clientID string
}

// addAccessReport reports whether the server's entry is the one that confirms its access.
// Further reports of a confirmed access count for nothing until its votes expire.
func (t *tally) addAccessReport(clusterMap *cluster.Map, serverID string, entry *wire.JournalEntry) (isConfirmed bool) {
	key := access{entry.Event, entry.Record, entry.ClientID}
	reporterIDs, isKnown := t.currentAccesses[key]
	if !isKnown {
		reporterIDs, isKnown = t.previousAccesses[key]
	}
	wasConfirmed := isKnown && reporterIDs == nil
	if wasConfirmed || slices.Contains(reporterIDs, serverID) || !isMember(clusterMap, entry.Record, serverID) {
		return false
	}
	memberCount := 1
	for _, reporterID := range reporterIDs {
		if isMember(clusterMap, entry.Record, reporterID) {
			memberCount++
		}
	}
	delete(t.previousAccesses, key)
	if memberCount > clusterMap.Faults {
		t.closeReports(reporterIDs)
		t.currentAccesses[key] = nil
		return true
	}
	t.currentAccesses[key] = append(reporterIDs, serverID)
	t.openReportCounts[serverID]++
	return false
}

func (t *tally) closeReports(reporterIDs []string) {
	for _, reporterID := range reporterIDs {
		t.openReportCounts[reporterID]--
	}
}

func (t *tally) expireAccesses() {
	for _, reporterIDs := range t.previousAccesses {
		t.closeReports(reporterIDs)
	}
	t.previousAccesses = t.currentAccesses
	t.currentAccesses = make(map[access][]string, len(t.previousAccesses))
}
