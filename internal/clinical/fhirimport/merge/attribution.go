package merge

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// Two sources can have resources with one name in a list, and a client can drop the fullUrl that tells them apart.
// An unmarked entry that equals a version which a source may have written belongs to that source. The source of any
// other entry is a guess, which selects the conflicts to report, but on which TakeSource does not act.

// collision is another source's resource that has the same name as one of this source's, and no marked entry.
type collision struct {
	claim    fhir.Digest   // of the entry that its source expects, or zero if it expects none
	versions []fhir.Digest // see Ledger.listVersions
}

// listOwnVersions returns the base, if the resource has a known one, and then its other versions.
func (m *merger) listOwnVersions(name fhir.Name) []fhir.Digest {
	return append(appendVersion(nil, m.bases[name]), m.result.Ledger.listVersions(name)...)
}

func (m *merger) listCollisions(name fhir.Name, ownVersions []fhir.Digest) (collisions []collision) {
	ledgers := m.GetOtherLedgers()
	for _, source := range slices.Sorted(maps.Keys(ledgers)) {
		if m.entries.byFullURL[fhir.FormatFullURL(source, name)] != nil {
			continue
		}
		row, claim := ledgers[source].Rows[name], selectBases(ledgers[source], m.provenance, source)[name]
		if row.Edit != nil && !row.Edit.IsZero() && !isVersion(*row.Edit, ownVersions...) {
			claim = *row.Edit
		} else if claim == unknownBase && row.Status == Legacy { // nothing shows that the entry is that source's
			claim = fhir.Digest{}
		}
		collisions = append(collisions, collision{claim, ledgers[source].listVersions(name)})
	}
	return collisions
}

// findEntry returns the entry that holds some version of the changed resource, or nil.
func (m *merger) findEntry(change Change) *fhir.Entry {
	if entry := m.getMarkedEntry(change.Name); entry != nil || len(m.entries.unmarked) == 0 {
		return entry
	}
	base, versions := m.bases[change.Name], m.listOwnVersions(change.Name)
	// The digest finds a Patient whose id the patient map has replaced.
	candidates := slices.DeleteFunc(slices.Clone(m.entries.unmarked), func(entry *fhir.Entry) bool {
		if entry.HasForeignURL() && (base.IsZero() || len(versions) == 0 || base == unknownBase && !change.Digest.IsZero()) {
			return !hasVersion(entry, appendVersion(versions, change.Digest)...)
		}
		return entry.GetDescription().Name != change.Name && !hasVersion(entry, versions...)
	})
	if len(candidates) == 0 {
		return nil
	}
	unmatchedClaimCount := 0
	for _, other := range m.listCollisions(change.Name, versions) {
		index := findDigest(candidates, other.claim)
		if index < 0 {
			index = slices.IndexFunc(candidates, func(entry *fhir.Entry) bool {
				return hasVersion(entry, other.versions...) && !hasVersion(entry, versions...)
			})
		}
		if index >= 0 {
			candidates = slices.Delete(candidates, index, index+1)
		} else if !other.claim.IsZero() {
			unmatchedClaimCount++
		}
	}
	for _, version := range append([]fhir.Digest{base, change.Digest}, versions...) {
		if index := findDigest(candidates, version); index >= 0 {
			return candidates[index]
		}
	}
	if base.IsZero() { // clients have edited the other sources' resources
		candidates = candidates[min(unmatchedClaimCount, len(candidates)):]
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[0]
}

// findReplaceableEntry returns the entry that TakeSource replaces with change, or nil if it replaces none.
// isAmbiguous means that the list has an edited entry which may be this source's or another's.
func (m *merger) findReplaceableEntry(change Change) (entry *fhir.Entry, isAmbiguous bool) {
	entry, versions := m.findEntry(change), m.listOwnVersions(change.Name)
	if entry != nil && (entry.HasSource() || hasVersion(entry, change.Digest) || hasVersion(entry, versions...)) {
		return entry, false
	}
	if entry != nil && entry.HasForeignURL() {
		return nil, false // in FHIR, that is another resource
	}
	if len(versions) == 0 && (entry == nil || m.bases[change.Name].IsZero() && !m.OwnsLegacyLists) {
		return nil, false // the source has never had an entry
	}
	lacksEntry := false // another source has had an entry, and none equals a version of it
	for _, other := range m.listCollisions(change.Name, versions) {
		isOthers := func(entry *fhir.Entry) bool { return hasVersion(entry, other.versions...) }
		lacksEntry = lacksEntry || len(other.versions) > 0 && !slices.ContainsFunc(m.entries.unmarked, isOthers)
		versions = append(versions, other.versions...)
	}
	return entry, lacksEntry && slices.ContainsFunc(m.entries.unmarked, func(entry *fhir.Entry) bool {
		return entry.GetDescription().Name == change.Name && !hasVersion(entry, versions...)
	})
}
