package fhirimport

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file derives the evidence of the runs of release 0.6.0 and earlier. Those have recorded only the types of which
// an export had a file or a _type, so they prove no other.

func (s *sourceState) deriveRunEvidence(r run) evidence {
	completeExports := map[string]order.Export{}
	for _, resourceType := range r.CompleteTypes {
		completeExports[resourceType] = r.Export
	}
	isDated := r.Export.Time != 0 && !r.Export.IsMisdated()
	return deriveEvidence(r.Coverage, completeExports, r.Number, isDated, func(string) bool { return !s.isInterrupted(r.Number) })
}

func (s *sourceState) deriveExpiredEvidence() evidence {
	isFinished := func(resourceType string) bool {
		return !slices.ContainsFunc(s.listInterruptedImports(), func(problem sourceProblem) bool {
			return s.findRun(problem.RunNumber) == nil && slices.Contains(problem.Types, resourceType)
		})
	}
	derived := deriveEvidence(s.Coverage, s.LastComplete, firstRunNumber, true, isFinished)
	derived.Proofs = slices.DeleteFunc(derived.Proofs, func(p proof) bool { return !p.IsFinished })
	return derived
}

// deriveEvidence returns the evidence of the run with runNumber. completeExports has its last complete export of each type.
func deriveEvidence(
	covered coverage, completeExports map[string]order.Export, runNumber int64, isDated bool, isFinished func(resourceType string) bool,
) evidence {
	derived := evidence{IsRecorded: true}
	newEnd := func(until int64) proofEnd {
		if until == 0 || !isDated {
			return proofEnd{Time: until, RunNumber: runNumber, UndatedRun: runNumber}
		}
		return proofEnd{Time: until, RunNumber: runNumber}
	}
	for _, resourceType := range chart.ResourceTypes {
		periods := covered[resourceType]
		complete, hasComplete := completeExports[resourceType]
		completeEnd := newEnd(min(getPlausibleDate(complete), cmp.Or(complete.Time, complete.MinTime)))
		if hasComplete && len(periods) == 0 {
			periods = []period{{Until: completeEnd.Time}}
		}
		for _, past := range periods {
			// A filter of the Patients may have restricted the other types too.
			scopeHash := cmp.Or(normalizeScope(past.SelectionHash), normalizeScope(covered.findSelection("Patient")))
			next := proof{ScopeHash: scopeHash, Since: past.Since, End: newEnd(past.Until)}
			next.IsFinished = isFinished(resourceType)
			if hasComplete && past.Since == 0 {
				next.Complete, next.Members = completeEnd, completeEnd
			}
			derived.addProof(resourceType, next)
			if resourceType == "Patient" {
				derived.Arrival = provenance.Arrival{RunNumber: runNumber, ScopeHash: next.ScopeHash}
				if next.End.UndatedRun == 0 {
					derived.Arrival.Time = past.Until
				}
			}
		}
	}
	derived.LegacyArrival = derived.Arrival
	return derived
}
