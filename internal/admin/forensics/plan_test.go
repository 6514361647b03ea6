package forensics

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

func TestRevertRestoresOnlyBeneathTheClientsOwnVersions(t *testing.T) {
	type change func(own, earlier *records.HistoryEntry, found *records.History, s *suspicion)
	writtenAt := time.Unix(1000, 0)
	for name, c := range map[string]struct {
		expected Outcome
		change   change
	}{
		"unchanged": {OutcomeRestored, func(_, _ *records.HistoryEntry, _ *records.History, _ *suspicion) {}},
		"only another's patch": {OutcomeConflict, func(own, _ *records.HistoryEntry, _ *records.History, _ *suspicion) {
			own.Authors = []records.Author{{Client: "ward"}}
		}},
		"junk": {OutcomeRestored, func(own, _ *records.HistoryEntry, _ *records.History, _ *suspicion) {
			own.Authors, own.Content = nil, records.ContentUndecryptable
		}},
		"earlier gap": {OutcomeRestored, func(_, _ *records.HistoryEntry, found *records.History, _ *suspicion) {
			found.Gaps = []history.Interval{{To: writtenAt.Add(-time.Second)}}
		}},
		"later gap": {OutcomeConflict, func(_, _ *records.HistoryEntry, found *records.History, _ *suspicion) {
			found.Gaps = []history.Interval{{To: writtenAt.Add(time.Second)}}
		}},
		"batch with another's patch": {OutcomeConflict, func(own, _ *records.HistoryEntry, _ *records.History, _ *suspicion) {
			own.Authors = append(own.Authors, records.Author{Client: "ward"})
		}},
		"unknown authors": {OutcomeConflict, func(own, _ *records.HistoryEntry, _ *records.History, _ *suspicion) {
			own.Authors, own.Content = nil, records.ContentMissing
		}},
		"unverified": {OutcomeConflict, func(own, _ *records.HistoryEntry, _ *records.History, s *suspicion) {
			own.IsWriterVerified = false
			s.actions[own.Version.String()] = ActionUnverifiedWrite
		}},
		"unknown time": {OutcomeConflict, func(own, _ *records.HistoryEntry, _ *records.History, _ *suspicion) { own.Time = time.Time{} }},
		"lost in a recovery": {OutcomeConflict, func(own, earlier *records.HistoryEntry, _ *records.History, s *suspicion) {
			own.Version.Counter, earlier.Version.Counter = 9, 8
			s.actions[own.Version.String()] = ActionWrite
		}},
		"announcement": {OutcomeConflict, func(_, _ *records.HistoryEntry, _ *records.History, s *suspicion) { s.hasAnnouncement = true }},
		"missing base": {OutcomeConflict, func(own, _ *records.HistoryEntry, _ *records.History, _ *suspicion) { own.IsBaseMissing = true }},
		"erased earlier value": {OutcomeConflict, func(_, earlier *records.HistoryEntry, _ *records.History, _ *suspicion) {
			earlier.Content = records.ContentErased
		}},
		"uncertain earlier version": {OutcomeConflict, func(_, earlier *records.HistoryEntry, _ *records.History, _ *suspicion) {
			earlier.Effect = records.EffectUncertain
		}},
		"imitated revert": {OutcomeConflict, func(own, _ *records.HistoryEntry, _ *records.History, s *suspicion) {
			own.Authors = []records.Author{{Client: "admin", Actor: s.formatRevertActor("")}}
		}},
	} {
		var found records.History
		for index, writer := range []string{"stolen", "ward"} {
			found.Entries = append(found.Entries, records.HistoryEntry{
				Version: wire.Version{Counter: uint64(2 - index)}, Time: writtenAt, Effect: records.EffectApplied,
				Writer: writer, IsWriterVerified: true, Authors: []records.Author{{Client: writer}}, Content: records.ContentValue,
			})
		}
		s := suspicion{clientID: "stolen", adminID: "admin", actions: map[string]Action{found.Entries[0].Version.String(): ActionWrite}}
		c.change(&found.Entries[0], &found.Entries[1], &found, &s)
		if p := s.planRevert(wire.Version{Counter: 2}, found); p.outcome != c.expected || (p.outcome == OutcomeRestored && p.target.Writer != "ward") {
			t.Errorf("%s: the plan is %+v, expected %s", name, p, c.expected)
		}
	}
}
