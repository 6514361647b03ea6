package merge

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
)

// entryIndex finds the entries of a Bundle.
type entryIndex struct {
	byFullURL map[string]*fhir.Entry // those whose fullUrl names a source
	// unmarked are the others: those of clients and of release 0.1.0, and those whose fullUrl a client has dropped.
	unmarked []*fhir.Entry
	removed  map[*fhir.Entry]bool
}

func newEntryIndex(bundle *fhir.Bundle) entryIndex {
	index := entryIndex{byFullURL: map[string]*fhir.Entry{}, removed: map[*fhir.Entry]bool{}}
	for _, entry := range bundle.Entries {
		if fullURL := entry.GetSourceURL(); fullURL != "" && index.byFullURL[fullURL] == nil {
			index.byFullURL[fullURL] = entry
		} else {
			index.unmarked = append(index.unmarked, entry)
		}
	}
	return index
}

// isVersion reports whether stored is the given version of a resource, or both are zero.
// Many programs drop meta or reformat numbers when they save a resource, which is not an edit.
func isVersion(stored, version fhir.Digest) bool {
	if stored.IsZero() || version.IsZero() {
		return stored == version
	}
	return stored.Content == version.Content && (stored.Meta == version.Meta || stored.Meta == [4]byte{})
}

// getDigest returns zero if entry is nil.
func getDigest(entry *fhir.Entry) fhir.Digest {
	if entry == nil {
		return fhir.Digest{}
	}
	return entry.GetDescription().Digest
}

func newRemoval(name fhir.Name) Change { return Change{Description: fhir.Description{Name: name}} }

func findDigest(entries []*fhir.Entry, digest fhir.Digest) int {
	if digest.IsZero() {
		return -1
	}
	return slices.IndexFunc(
		entries,
		func(entry *fhir.Entry) bool { return isVersion(entry.GetDescription().Digest, digest) },
	)
}

func (m *merger) getMarkedEntry(name fhir.Name) *fhir.Entry {
	return m.entries.byFullURL[fhir.FormatFullURL(m.Name, name)]
}

func (m *merger) hasUneditedEntry(name fhir.Name) bool {
	if entry := m.getMarkedEntry(name); entry != nil {
		return isVersion(entry.GetDescription().Digest, m.bases[name])
	}
	return findDigest(m.entries.unmarked, m.bases[name]) >= 0
}

// findEntry returns the entry that holds some version of the changed resource, or nil.
func (m *merger) findEntry(change Change) *fhir.Entry {
	if entry := m.getMarkedEntry(change.Name); entry != nil {
		return entry
	}
	base := m.bases[change.Name]
	var candidates []*fhir.Entry
	for _, entry := range m.entries.unmarked {
		// The digest finds a Patient whose id the patient map has replaced.
		if description := entry.GetDescription(); description.Name == change.Name ||
			!base.IsZero() && isVersion(description.Digest, base) {
			candidates = append(candidates, entry)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	for _, claim := range m.listOtherClaims(change.Name) {
		if index := findDigest(candidates, claim); index >= 0 {
			candidates = slices.Delete(candidates, index, index+1)
		} else if base.IsZero() && len(candidates) > 0 {
			candidates = candidates[1:] // a client has edited the other source's resource
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	// An entry that equals a version of this source takes precedence over an edited one, which may be another source's.
	versions := []fhir.Digest{base, change.Digest}
	for _, revision := range slices.Backward(m.rows[change.Name].History) {
		versions = append(versions, revision.Base)
	}
	for _, version := range versions {
		if index := findDigest(candidates, version); index >= 0 {
			return candidates[index]
		}
	}
	return candidates[0]
}

// excludeForeignEntry returns the entry that TakeSource may replace with change. That is nil if the resource has no
// known base, and entry may be another source's resource with the same id.
func (m *merger) excludeForeignEntry(entry *fhir.Entry, change Change) *fhir.Entry {
	base, stored := m.bases[change.Name], getDigest(entry)
	if entry == nil || entry.HasSource() || isVersion(stored, change.Digest) || !base.IsZero() && base != unknownBase {
		return entry
	}
	if base.IsZero() && !m.OwnsLegacyLists || m.mayBelongToOtherSource(change.Name, stored) {
		return nil
	}
	return entry
}

// listOtherClaims returns the digests of the other sources' resources that are also called name,
// and have no marked entry.
func (m *merger) listOtherClaims(name fhir.Name) (claims []fhir.Digest) {
	ledgers := m.GetOtherLedgers()
	for _, source := range slices.Sorted(maps.Keys(ledgers)) {
		row, claim := ledgers[source].Rows[name], selectBases(ledgers[source], m.provenance, source)[name]
		if row.Edit != nil && !row.Edit.IsZero() {
			claim = *row.Edit
		}
		// After an interrupted import and a blind write, only the entry itself shows that the write took effect.
		isUncertain := claim == unknownBase || len(ledgers[source].Intents) > 0
		if isUncertain && findDigest(m.entries.unmarked, row.State.Digest) >= 0 {
			claim = row.State.Digest
		}
		// If the base is unknown, the entry may also be any version that was merged before.
		for _, revision := range slices.Backward(row.History) {
			if claim == unknownBase && findDigest(m.entries.unmarked, revision.Base) >= 0 {
				claim = revision.Base
			}
		}
		isGuess := claim == unknownBase && row.IsLegacy
		if !claim.IsZero() && !isGuess && m.entries.byFullURL[fhir.FormatFullURL(source, name)] == nil {
			claims = append(claims, claim)
		}
	}
	return claims
}

// mayBelongToOtherSource reports whether the unmarked entry with the digest stored may be a client's edit of another
// source's resource that is also called name.
func (m *merger) mayBelongToOtherSource(name fhir.Name, stored fhir.Digest) bool {
	isStored := func(revision Revision) bool { return isVersion(stored, revision.Base) }
	if slices.ContainsFunc(m.rows[name].History, isStored) {
		return false
	}
	for source, ledger := range m.GetOtherLedgers() {
		row := ledger.Rows[name]
		if len(row.History) > 0 && !row.IsLegacy && m.entries.byFullURL[fhir.FormatFullURL(source, name)] == nil {
			return true
		}
	}
	return false
}

// rewrite is what one merge has done to an entry.
type rewrite struct {
	originalText      []byte // nil if the list lacked the resource
	original, current fhir.Digest
}

// applyChange makes the list agree with change. entry is nil if the list lacks the resource.
func (m *merger) applyChange(entry *fhir.Entry, change Change) {
	stored := getDigest(entry)
	if stored == change.Digest || change.Text == nil && !change.Digest.IsZero() {
		if entry != nil && !entry.HasSource() {
			m.markEntry(entry, change.Name)
		}
		return
	}
	record, ok := m.rewrites[change.Name]
	if !ok && entry != nil {
		record = rewrite{originalText: entry.GetResource(), original: stored}
	}
	m.updateRow(change.Name, func(row *Row) { row.IsRetracted = false })
	record.current = change.Digest
	m.rewrites[change.Name] = record
	switch {
	case change.Digest.IsZero():
		m.entries.removed[entry] = true
	case entry == nil:
		entry = new(fhir.Entry)
		m.bundle.Entries = append(m.bundle.Entries, entry)
		fallthrough
	default:
		entry.SetResource(change.Text, change.Description)
	}
	m.markEntry(entry, change.Name)
}

// isWritten reports whether this merge has put new content of the resource into the list.
func (m *merger) isWritten(name fhir.Name) bool {
	record := m.rewrites[name]
	return !record.current.IsZero() && record.current.Content != record.original.Content
}

// markEntry makes entry the source's resource called name.
func (m *merger) markEntry(entry *fhir.Entry, name fhir.Name) {
	fullURL := fhir.FormatFullURL(m.Name, name)
	entry.SetSource(m.Name, name)
	m.entries.unmarked = slices.DeleteFunc(m.entries.unmarked, func(other *fhir.Entry) bool { return other == entry })
	m.entries.byFullURL[fullURL], m.result.IsChanged = entry, true
	if m.entries.removed[entry] {
		delete(m.entries.byFullURL, fullURL)
	}
}

// listEntryChanges returns the differences between the record's entries and the merged ones.
func (m *merger) listEntryChanges() (changes []EntryChange) {
	for _, name := range slices.Sorted(maps.Keys(m.rewrites)) {
		change := EntryChange{Action: ActionUpdate, Key: m.Key, Resource: name}
		switch record := m.rewrites[name]; {
		case record.original == record.current:
			continue
		case record.original.IsZero():
			change.Action = ActionAdd
		case record.current.IsZero():
			change.Action = ActionRemove
		}
		changes = append(changes, change)
	}
	return changes
}
