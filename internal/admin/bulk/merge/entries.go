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
		if fullURL := entry.GetFullURL(); entry.HasSource() && index.byFullURL[fullURL] == nil {
			index.byFullURL[fullURL] = entry
		} else {
			index.unmarked = append(index.unmarked, entry)
		}
	}
	return index
}

// isVersion reports whether stored is the given version of a resource, or both are zero.
// Many programs drop meta when they save a resource, which is not an edit.
func isVersion(stored, version fhir.Digest) bool {
	return version != unknownBase && (stored == version || stored == fhir.Digest{Content: version.Content})
}

func findDigest(entries []*fhir.Entry, digest fhir.Digest) int {
	if digest.IsZero() {
		return -1
	}
	return slices.IndexFunc(entries, func(entry *fhir.Entry) bool { return isVersion(entry.GetDescription().Digest, digest) })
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
		if description := entry.GetDescription(); description.Name == change.Name || !base.IsZero() && isVersion(description.Digest, base) {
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
	index := findDigest(candidates, base)
	if index < 0 {
		index = max(findDigest(candidates, change.Digest), 0)
	}
	return candidates[index]
}

// listOtherClaims returns the bases of the other sources' resources that are also called name, and have no marked entry.
func (m *merger) listOtherClaims(name fhir.Name) (claims []fhir.Digest) {
	ledgers := m.GetOtherLedgers()
	for _, source := range slices.Sorted(maps.Keys(ledgers)) {
		base := selectBases(ledgers[source], m.provenance, source)[name]
		if !base.IsZero() && m.entries.byFullURL[fhir.FormatFullURL(source, name)] == nil {
			claims = append(claims, base)
		}
	}
	return claims
}

// applyChange makes the list agree with change. entry is nil if the list lacks the resource.
func (m *merger) applyChange(entry *fhir.Entry, change Change) {
	switch {
	case change.Digest.IsZero() && entry == nil:
		return
	case change.Digest.IsZero():
		m.entries.removed[entry] = true
		m.result.Counts.Removed++
	case entry == nil:
		entry = new(fhir.Entry)
		entry.SetResource(change.Text, change.Description)
		m.bundle.Entries, m.written[change.Name] = append(m.bundle.Entries, entry), true
		m.result.Counts.Added++
	case entry.GetDescription().Digest != change.Digest:
		m.written[change.Name] = entry.GetDescription().Digest.Content != change.Digest.Content
		entry.SetResource(change.Text, change.Description)
		m.result.Counts.Updated++
	case entry.HasSource():
		return
	}
	m.markEntry(entry, change.Name)
}

// markEntry makes entry the source's resource called name.
func (m *merger) markEntry(entry *fhir.Entry, name fhir.Name) {
	fullURL := fhir.FormatFullURL(m.Name, name)
	entry.AddFullURL(fullURL)
	m.entries.unmarked = slices.DeleteFunc(m.entries.unmarked, func(other *fhir.Entry) bool { return other == entry })
	m.entries.byFullURL[fullURL], m.result.IsChanged = entry, true
	if m.entries.removed[entry] {
		delete(m.entries.byFullURL, fullURL)
	}
}
