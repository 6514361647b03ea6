package merge

import (
	"maps"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// This file finds the entries that a client has created, and that the source exports too under its own ID.
// No import changes the client's copy, so it would stay active after the source has stopped the order.

// checkClientCopies reports a conflict for each resource of the source that shares an identifier with a client's entry.
func (m *merger) checkClientCopies() {
	if !m.isPatientList() || chart.IsPatientKey(m.Key) {
		return
	}
	for _, entry := range m.entries.unmarked {
		identifiers := fhir.ListIdentifiers(entry.GetResource())
		if len(identifiers) == 0 || fhir.IsEnteredInError(entry.GetResource()) {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(m.rows)) {
			if name.IsMedication() || name.GetType() != entry.GetDescription().Name.GetType() {
				continue
			}
			prefix := getDigest(entry).String() + "-"
			if detail := m.compareClientCopy(entry, identifiers, name, prefix); detail != "" {
				digests := prefix + m.rows[name].State.Digest.String()
				m.reportCondition(Conflict{Resource: string(name), Reason: ReasonDuplicateEntry, Digests: digests, Detail: detail})
			}
		}
	}
}

// compareClientCopy returns the Detail of the conflict between entry, which has identifiers, and the resource called
// name, or "" if they have none. digestPrefix begins the Digests of that conflict.
func (m *merger) compareClientCopy(entry *fhir.Entry, identifiers []string, name fhir.Name, digestPrefix string) string {
	isCommon := func(identifier string) bool { return slices.Contains(identifiers, identifier) }
	if imported := m.getMarkedEntry(name); imported != nil {
		switch {
		case !slices.ContainsFunc(fhir.ListIdentifiers(imported.GetResource()), isCommon):
			return ""
		case fhir.HasContradiction(entry.GetResource(), imported.GetResource()):
			return DetailDifferentCopy
		}
		return DetailEqualCopy
	}
	// Only the conflict remembers the identifiers of a resource that has left the list.
	wasReported := slices.ContainsFunc(slices.Concat(m.Ledger.Conflicts, m.Ledger.Accepted), func(earlier Conflict) bool {
		isOfResource := earlier.Reason == ReasonDuplicateEntry && earlier.Resource == string(name)
		return isOfResource && strings.HasPrefix(earlier.Digests, digestPrefix)
	})
	isCopy := wasReported || slices.ContainsFunc(m.ExcludedIdentifiers[name], isCommon)
	presence := m.rows[name].State.Presence
	if isCopy && presence != order.NeverSeen && presence != order.Present && !fhir.HasEnded(entry.GetResource()) {
		return DetailDifferentCopy
	}
	return ""
}
