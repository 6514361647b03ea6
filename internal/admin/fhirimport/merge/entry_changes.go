package merge

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
)

// Snapshot has the source's entries as a run first read them. Writing the record first completes an
// interrupted write, if that was proposed, and the run reports the changes of both.
type Snapshot struct {
	writeID int64 // that the record reflected, or 0
	digests map[fhir.Name]fhir.Digest
}

// hasCompletedWrite reports whether an interrupted write has taken effect since Input.Snapshot.
func (m *merger) hasCompletedWrite() bool {
	writeID := provenance.Decode(m.Record).GetMark(m.Name)
	return writeID != m.Snapshot.writeID && m.Ledger.findIntent(writeID) >= 0
}

// getSnapshot returns Result.Snapshot. It requires the record's own entries and bases.
func (m *merger) getSnapshot() *Snapshot {
	if len(m.Ledger.Intents) == 0 {
		return nil
	}
	if m.Snapshot != nil && m.hasCompletedWrite() {
		return m.Snapshot
	}
	snapshot := &Snapshot{m.provenance.GetMark(m.Name), map[fhir.Name]fhir.Digest{}}
	for name := range m.rows {
		snapshot.digests[name] = getDigest(m.findEntry(newRemoval(name)))
	}
	return snapshot
}

// listEntryChanges returns the differences between the entries that the run first read and the merged ones.
func (m *merger) listEntryChanges() (changes []EntryChange) {
	rewrites := maps.Clone(m.rewrites)
	if m.Snapshot != nil && m.hasCompletedWrite() {
		for name, original := range m.Snapshot.digests {
			rewrites[name] = rewrite{original: original, current: getDigest(m.findEntry(newRemoval(name)))}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rewrites)) {
		_, isOwn := m.rewrites[name]
		change := EntryChange{Action: ActionUpdate, Key: m.Key, Resource: name, IsPending: !isOwn}
		switch original, current := rewrites[name].original, rewrites[name].current; {
		case original == current:
			continue
		case original.IsZero():
			change.Action = ActionAdd
		case current.IsZero():
			change.Action = ActionRemove
		}
		changes = append(changes, change)
	}
	return changes
}
