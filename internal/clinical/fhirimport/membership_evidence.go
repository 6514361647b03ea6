package fhirimport

import (
	"slices"

	"pickett.example/maskstore/internal/records/provenance"
)

// This file proves that a patient was in a Group when an export of that Group had all of its members' resources of a
// type. An export that only follows the patient's arrival may also follow its departure. See journal/group-membership.md.

// membership summarizes the exports of one type and scope.
type membership struct {
	// Confirmed is the last export with the members' whole history that a complete export of the Patients includes or follows.
	Confirmed proofEnd
	// LastPartial is the last export with Patients that lacks their history of the type.
	LastPartial proofEnd
}

// findMembership returns the membership of resourceType in the scope with scopeHash.
func findMembership(parts []evidence, resourceType string, scopeHash uint64) (result membership) {
	isUnfinished := func(p proof) bool { return !p.IsFinished }
	patients, _ := chainProofs(slices.DeleteFunc(selectScopeProofs(parts, "Patient", scopeHash), isUnfinished))
	for index, part := range parts {
		proofs := selectScopeProofs(parts[index:index+1], resourceType, scopeHash)
		if part.Arrival.RunNumber != 0 && !hasHistoryInExport(proofs, part.Arrival) {
			result.LastPartial = result.LastPartial.merge(proofEnd{Time: part.Arrival.Time, RunNumber: part.Arrival.RunNumber})
		}
		for _, next := range slices.DeleteFunc(proofs, isUnfinished) {
			result.LastPartial = result.LastPartial.merge(next.Membership.LastPartial)
			result.Confirmed = result.Confirmed.merge(next.Membership.Confirmed)
			for _, export := range []proofEnd{next.Complete, next.Members} {
				if patients.Complete.RunNumber != 0 && patients.Complete.follows(export.convertToArrival()) {
					result.Confirmed = result.Confirmed.merge(export)
				}
			}
		}
	}
	return result
}

// wasMemberInExport reports whether a patient with arrival was a member in an export with its history of resourceType.
// isMarked means that the chart's Patient is incomplete, so that it may have outlasted an export that omits the patient.
func wasMemberInExport(parts []evidence, resourceType string, arrival provenance.Arrival, isMarked bool) bool {
	if chain, _ := findChain(selectProofs(parts, resourceType), arrival); chain.ScopeHash == serverScope {
		return true
	}
	known := findMembership(parts, resourceType, arrival.ScopeHash)
	followsPartialExports := arrival.RunNumber > known.LastPartial.RunNumber && !known.LastPartial.follows(arrival)
	return followsPartialExports || hasHistoryInExport(selectScopeProofs(parts, resourceType, arrival.ScopeHash), arrival) ||
		(!isMarked && known.Confirmed.follows(arrival))
}

// hasHistoryInExport reports whether proofs show that the export of arrival had the whole history of its Patients.
func hasHistoryInExport(proofs []proof, arrival provenance.Arrival) bool {
	return slices.ContainsFunc(proofs, func(p proof) bool {
		export := provenance.Arrival{RunNumber: arrival.RunNumber, Time: arrival.Time}
		return p.Complete.convertToArrival() == export || p.Members.convertToArrival() == export
	})
}

// selectScopeProofs returns the proofs of resourceType in parts that have scopeHash.
func selectScopeProofs(parts []evidence, resourceType string, scopeHash uint64) []proof {
	return slices.DeleteFunc(selectProofs(parts, resourceType), func(p proof) bool { return p.ScopeHash != scopeHash })
}
