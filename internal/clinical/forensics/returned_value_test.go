package forensics

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// s4ops-3: a recovery has lost the revert, and a restore has stored the client's value as the record's first version.
func TestRevertThatARecoveryHasLostDoesNotCount(t *testing.T) {
	startedAt := time.Unix(1000, 0)
	newEntry := func(version wire.Version, second time.Duration, writer string, author records.Author) records.HistoryEntry {
		return records.HistoryEntry{
			Version: version, Time: startedAt.Add(second * time.Second), Effect: records.EffectApplied, CommitEpoch: 1,
			Writer: writer, IsWriterVerified: true, Authors: []records.Author{author}, Content: records.ContentValue,
		}
	}
	original := newEntry(wire.Version{Counter: 2}, 1, "ward", records.Author{Client: "ward"})
	forged := newEntry(wire.Version{Counter: 3}, 2, "stolen", records.Author{Client: "stolen"})
	s := suspicion{clientID: "stolen", adminID: "admin", actions: map[string]Action{forged.Version.String(): ActionWrite}}
	reverted := newEntry(forged.Version.NextSlot(), 3, "admin", records.Author{Client: "admin", Actor: s.formatRevertActor(original.Version.String())})
	restored := newEntry(wire.Version{}.NextSlot(), 4, "admin", records.Author{Client: "stolen"})
	restored.CommitEpoch = 3

	found := records.History{Since: startedAt, Entries: []records.HistoryEntry{reverted, forged, original, restored}}
	if p := s.planRevert(restored.Version, found); p.outcome == OutcomeAlreadyReverted {
		t.Errorf("the outcome is %q, expected a conflict or a restored value", p.outcome)
	}
}
