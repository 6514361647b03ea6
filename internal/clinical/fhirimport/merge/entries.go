package merge

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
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

// isVersion reports whether stored is one of the given versions of a resource. Zero matches only zero.
// Many programs drop meta or reformat numbers when they save a resource, which is not an edit.
func isVersion(stored fhir.Digest, versions ...fhir.Digest) bool {
	return slices.ContainsFunc(versions, func(version fhir.Digest) bool {
		if stored.IsZero() || version.IsZero() {
			return stored == version
		}
		return stored.Content == version.Content && (stored.Meta == version.Meta || stored.Meta == [4]byte{})
	})
}

// hasOtherEdit reports whether a change of entry from base to target would lose an edit that isVersion ignores.
func (m *merger) hasOtherEdit(entry *fhir.Entry, base, target fhir.Digest) bool {
	return entry != nil && target.IsZero() && entry.EncodeOtherMembers() != nil || m.hasOwnPrecision(entry, base)
}

// hasOwnPrecision reports whether entry differs from each of versions, and its writer has chosen the precision of its numbers.
func (m *merger) hasOwnPrecision(entry *fhir.Entry, versions ...fhir.Digest) bool {
	if entry == nil || slices.ContainsFunc(versions, getDigest(entry).HasSameContent) {
		return false
	}
	return m.provenance.HasNotationEdit || fhir.HasPaddedNumber(entry.GetResource())
}

// getDigest returns zero if entry is nil.
func getDigest(entry *fhir.Entry) fhir.Digest {
	if entry == nil {
		return fhir.Digest{}
	}
	return entry.GetDescription().Digest
}

func hasVersion(entry *fhir.Entry, versions ...fhir.Digest) bool {
	return isVersion(getDigest(entry), versions...)
}

func newRemoval(name fhir.Name) Change { return Change{Description: fhir.Description{Name: name}} }

func findDigest(entries []*fhir.Entry, digest fhir.Digest) int {
	if digest.IsZero() {
		return -1
	}
	return slices.IndexFunc(entries, func(entry *fhir.Entry) bool { return hasVersion(entry, digest) })
}

func (m *merger) getMarkedEntry(name fhir.Name) *fhir.Entry {
	return m.entries.byFullURL[fhir.FormatFullURL(m.Name, name)]
}

func (m *merger) hasUneditedEntry(name fhir.Name) bool {
	if entry := m.getMarkedEntry(name); entry != nil {
		return hasVersion(entry, m.bases[name])
	}
	return findDigest(m.entries.unmarked, m.bases[name]) >= 0
}

// rewrite is what one merge has done to an entry.
type rewrite struct {
	originalText      []byte // nil if the list lacked the resource
	removedMembers    []byte // see Step
	hasMergedNotes    bool   // see Step
	original, current fhir.Digest
	revertedRun       int64 // the earliest run whose step an undo has applied to the entry, or 0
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
	m.updateRow(change.Name, func(row *Row) { row.setRetracted(false) })
	record.current = change.Digest
	if change.Digest.IsZero() {
		record.removedMembers = entry.EncodeOtherMembers()
	}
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

// recordRemovals lets the FHIR API tell a resource that its source has removed from one in another chart.
func (m *merger) recordRemovals() {
	for _, name := range slices.Sorted(maps.Keys(m.rewrites)) {
		if m.rewrites[name].current.IsZero() && m.rows[name].IsRemovedAtSource() && m.isPatientList() && !name.IsMedication() {
			m.provenance.AddRemoval(fhir.HashIdentity(fhir.FormatFullURL(m.Name, name)))
		}
	}
}
