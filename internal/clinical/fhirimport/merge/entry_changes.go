package merge

import (
	"cmp"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// Snapshot has the source's entries as a run first read them. If a write with an unknown outcome then takes effect,
// whether an interrupted run's or the run's own, the run's next merge also reports the changes of that write.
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

// addRewritesToSnapshot extends Result.Snapshot by the entries that this merge changes.
func (m *merger) addRewritesToSnapshot(writeID int64) {
	if len(m.rewrites) == 0 {
		return
	}
	snapshot := &Snapshot{writeID, make(map[fhir.Name]fhir.Digest, len(m.rewrites))}
	for name, rewrite := range m.rewrites {
		snapshot.digests[name] = rewrite.original
	}
	if earlier := m.result.Snapshot; earlier != nil {
		snapshot.writeID = earlier.writeID
		maps.Copy(snapshot.digests, earlier.digests)
	}
	m.result.Snapshot = snapshot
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
		if action := selectAction(rewrites[name].original, rewrites[name].current); action != "" {
			changes = append(changes, EntryChange{Action: action, Key: m.Key, Resource: name, IsPending: !isOwn})
		}
	}
	for _, name := range m.pinnedNames {
		changes = append(changes, EntryChange{Action: ActionUpdate, Key: m.Key, Resource: name})
	}
	return changes
}

// ListForeignChanges returns the changes of an interrupted write of another source or a client, which the next write of
// source completes first. current is the record with key, and proposed that write's value.
func ListForeignChanges(source, key string, current, proposed envelope.Plaintext) (changes []EntryChange) {
	if provenance.Decode(proposed).GetMark(source) > provenance.Decode(current).GetMark(source) {
		return nil // the write is the source's own, whose changes a merge lists
	}
	before, after := indexEntries(current.Value), indexEntries(proposed.Value)
	entries := maps.Clone(before)
	maps.Copy(entries, after)
	for _, id := range slices.Sorted(maps.Keys(entries)) {
		if action := selectAction(before[id].Digest, after[id].Digest); action != "" {
			change := EntryChange{Action: action, Key: key, Resource: entries[id].Name, IsPending: true, IsForeign: true}
			changes = append(changes, change)
		}
	}
	return changes
}

// indexEntries describes the entries of a list by their source and name.
func indexEntries(value []byte) map[string]fhir.Description {
	descriptions := map[string]fhir.Description{}
	for _, entry := range cmp.Or(fhir.ParseBundle(value), fhir.NewBundle()).Entries {
		description := entry.GetDescription()
		descriptions[cmp.Or(entry.GetSourceURL(), string(description.Name))] = description
	}
	return descriptions
}

// selectAction returns "" if an entry is unchanged.
func selectAction(original, current fhir.Digest) Action {
	switch {
	case original == current:
		return ""
	case original.IsZero():
		return ActionAdd
	case current.IsZero():
		return ActionRemove
	}
	return ActionUpdate
}
