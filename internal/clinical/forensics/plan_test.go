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
		"0.6 archive-2: earlier version precedes the coverage": {OutcomeConflict, func(_, earlier *records.HistoryEntry, found *records.History, _ *suspicion) {
			earlier.Time = found.Since.Add(-time.Second)
		}},
		"linked version precedes the coverage": {OutcomeRestored, func(own, earlier *records.HistoryEntry, found *records.History, _ *suspicion) {
			earlier.Time = found.Since.Add(-time.Second)
			own.Base = earlier.Version
		}},
		"0.6 user-2: later rewrite": {OutcomeRestored, func(own, _ *records.HistoryEntry, found *records.History, s *suspicion) {
			rewrite := records.HistoryEntry{Version: own.Version, Effect: records.EffectApplied, Writer: "importer", IsRewrite: true}
			own.Version = wire.Version{Counter: 1, Sequence: 2}
			rewrite.Base = own.Version
			s.actions = map[string]Action{own.Version.String(): ActionWrite}
			found.Entries = append([]records.HistoryEntry{rewrite}, found.Entries...)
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
		"revert-of-lost-version: the client has replaced a lower version": {OutcomeConflict,
			func(own, _ *records.HistoryEntry, _ *records.History, _ *suspicion) {
				own.Base = wire.Version{Sequence: 1}
			}},
		"revert-of-lost-version: a lower version has a later epoch": {OutcomeConflict,
			func(_, earlier *records.HistoryEntry, found *records.History, _ *suspicion) {
				restored := *earlier
				restored.Version, restored.CommitEpoch, restored.Time = wire.Version{Sequence: 1}, 3, writtenAt.Add(time.Second)
				found.Entries = append(found.Entries, restored)
			}},
		"announcement": {OutcomeConflict, func(_, _ *records.HistoryEntry, _ *records.History, s *suspicion) { s.hasAnnouncement = true }},
		// 0.6 listed-8
		"another client's announcement": {OutcomeConflict, func(own, _ *records.HistoryEntry, _ *records.History, s *suspicion) {
			s.otherAnnouncedAt = own.Time.Add(-time.Second)
		}},
		"another client's announcement before the earlier version": {OutcomeRestored,
			func(_, earlier *records.HistoryEntry, _ *records.History, s *suspicion) {
				s.otherAnnouncedAt = earlier.Time.Add(-2 * time.Minute)
			}},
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
		found := records.History{Since: writtenAt.Add(-time.Hour)}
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
