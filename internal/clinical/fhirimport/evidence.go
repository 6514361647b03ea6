package fhirimport

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file keeps what a source's exports have proven. In contrast to its coverage, that has no accepted gap.
// See journal/exported-types.md.

// A ScopeHash is one of the following, or the fhir.Request.HashScope of a Group or a filter.
const (
	serverScope    uint64 = 0 // all of the source's resources
	irregularScope uint64 = 1 // of Patients from outside the regular exports
)

// firstRunNumber also stands for the expired runs of an earlier release.
const firstRunNumber = 1

// evidence is that of one run, or of all expired runs.
type evidence struct {
	IsRecorded    bool // false if an earlier release has written it; see deriveEvidence
	Proofs        []proof
	Arrival       provenance.Arrival // of the last export with a Patient, or zero
	LegacyArrival provenance.Arrival // of the last one that an earlier release has imported, or zero
}

// proof says that the lists have every change of some types in one scope, from Since to End.
type proof struct {
	Types     envelope.ListTypes // with the bit of Patient too
	ScopeHash uint64
	Since     int64 // Unix microseconds, or 0 from the beginning
	End       proofEnd
	Complete  proofEnd // the last export from the beginning
	Members   proofEnd // the last export that has the whole history of a Group's new members
	// Membership is zero, except in the chain of the expired runs of a Group or a filter.
	Membership membership
	// IsFinished means that the run has merged all of its lists.
	IsFinished bool
	// IsEmptyType means that an operator has stated that the source keeps no resources of Types, for later patients too.
	IsEmptyType bool
	// IsActiveOnly is the fhir.Request.SelectsOnlyActive of the last export from the beginning.
	IsActiveOnly bool
	// Until is the end of the exports with _until, or 0. They lack each resource that has changed between that time and
	// UntilExportedAt, so they do not extend End. An export without _until may continue from Until.
	Until, UntilExportedAt int64
}

// awaitsContinuation reports whether p has only exports with _until.
func (p proof) awaitsContinuation() bool {
	return p.Until != 0 && p.End.Time == 0 && p.End.UndatedRun == 0
}

// proofEnd is the newest of some exports.
type proofEnd struct {
	Time       int64 // that the source's clock is known to have reached
	RunNumber  int64
	UndatedRun int64 // the number of the last run whose export has no plausible time, or 0
}

func (e proofEnd) merge(other proofEnd) proofEnd {
	return proofEnd{max(e.Time, other.Time), max(e.RunNumber, other.RunNumber), max(e.UndatedRun, other.UndatedRun)}
}

// follows reports whether an export is at least as new as that of arrival. Without a time, the runs give the order.
func (e proofEnd) follows(arrival provenance.Arrival) bool {
	if arrival.Time == 0 {
		return arrival.RunNumber <= e.RunNumber
	}
	return arrival.Time <= e.Time || arrival.RunNumber <= e.UndatedRun
}

// convertToArrival returns the newest export of e as an argument of follows.
func (e proofEnd) convertToArrival() provenance.Arrival {
	if e.UndatedRun == e.RunNumber {
		return provenance.Arrival{RunNumber: e.RunNumber}
	}
	return provenance.Arrival{RunNumber: e.RunNumber, Time: e.Time}
}

// getTypeBit returns the set of only resourceType, which is empty unless a chart can have that type.
func getTypeBit(resourceType string) (types envelope.ListTypes) {
	if index, isFound := slices.BinarySearch(chart.ResourceTypes, resourceType); isFound {
		return types.Add(index)
	}
	return types
}

// addProof adds next for resourceType, in one element with the other types that have an equal proof.
func (e *evidence) addProof(resourceType string, next proof) {
	for index, stored := range e.Proofs {
		if next.Types = stored.Types; next == stored {
			e.Proofs[index].Types = stored.Types.Merge(getTypeBit(resourceType))
			return
		}
	}
	next.Types = getTypeBit(resourceType)
	e.Proofs = append(e.Proofs, next)
}

// selectProofs returns the proofs of resourceType in parts.
func selectProofs(parts []evidence, resourceType string) (proofs []proof) {
	index, isFound := slices.BinarySearch(chart.ResourceTypes, resourceType)
	for _, part := range parts {
		for _, next := range part.Proofs {
			if isFound && next.Types.Has(index) {
				proofs = append(proofs, next)
			}
		}
	}
	return proofs
}

// chainProofs returns the newest of proofs from the beginning, extended by those of its scope that follow it without a
// gap, and the ones that follow a gap. chain is zero if no proof is from the beginning.
func chainProofs(proofs []proof) (chain proof, detached []proof) {
	proofs = slices.SortedStableFunc(slices.Values(proofs), func(a, b proof) int { return cmp.Compare(a.Since, b.Since) })
	for _, next := range proofs {
		order := cmp.Or(cmp.Compare(next.Complete.Time, chain.Complete.Time), cmp.Compare(next.Complete.RunNumber, chain.Complete.RunNumber))
		if next.Since == 0 && order >= 0 {
			chain = next
		}
	}
	if chain.End.RunNumber == 0 {
		return chain, proofs
	}
	for _, next := range proofs {
		chain.IsEmptyType = chain.IsEmptyType && next.End.RunNumber <= chain.Complete.RunNumber
		switch {
		case next.ScopeHash != chain.ScopeHash:
			continue
		case next.Since > max(chain.End.Time, chain.Until):
			detached = append(detached, next)
			continue
		case next.awaitsContinuation(), next.Since > chain.End.Time && next.End.Time < chain.UntilExportedAt:
			chain.Until = max(chain.Until, next.End.Time)
		default:
			chain.End, chain.Complete = chain.End.merge(next.End), chain.Complete.merge(next.Complete)
			chain.Members = chain.Members.merge(next.Members)
		}
		chain.Until, chain.UntilExportedAt = max(chain.Until, next.Until), max(chain.UntilExportedAt, next.UntilExportedAt)
	}
	return chain, detached
}

// mergeEvidence returns what the finished runs of parts have proven, in a bounded size.
func mergeEvidence(parts []evidence) evidence {
	merged := evidence{IsRecorded: true}
	for _, part := range parts {
		merged.Arrival = mergeArrivals(merged.Arrival, part.Arrival)
		merged.LegacyArrival = mergeArrivals(merged.LegacyArrival, part.LegacyArrival)
	}
	for _, resourceType := range chart.ResourceTypes {
		chain, detached := chainProofs(slices.DeleteFunc(selectProofs(parts, resourceType), func(p proof) bool { return !p.IsFinished }))
		if chain.ScopeHash != serverScope {
			chain.Membership = findMembership(parts, resourceType, chain.ScopeHash)
		}
		if chain.End.RunNumber != 0 {
			merged.addProof(resourceType, chain)
		}
		for _, next := range detached[max(0, len(detached)-maxRunCount):] { // The last one suffices to show the gap.
			merged.addProof(resourceType, next)
		}
	}
	return merged
}

// mergeArrivals returns an arrival that is as late as both. next belongs to the later run.
func mergeArrivals(previous, next provenance.Arrival) provenance.Arrival {
	if next.Time != 0 {
		next.Time = max(next.Time, previous.Time)
	}
	return cmp.Or(next, previous)
}

// listEvidence returns the evidence of the expired runs, and of each later run that was not undone.
func (s *sourceState) listEvidence() []evidence { return s.listEvidenceOfRuns(s.Runs) }

func (s *sourceState) listEvidenceOfRuns(runs []run) []evidence {
	parts := []evidence{s.Evidence}
	if !s.Evidence.IsRecorded {
		parts[0] = s.deriveExpiredEvidence()
	}
	for _, r := range runs {
		if !r.isUndone() {
			parts = append(parts, s.getRunEvidence(r))
		}
	}
	return parts
}

func (s *sourceState) getRunEvidence(r run) evidence {
	if r.Evidence.IsRecorded {
		return r.Evidence
	}
	return s.deriveRunEvidence(r)
}

// addEvidence extends the evidence of a run, whose repetition may have other flags.
func (s *sourceState) addEvidence(runNumber int64, added evidence) {
	current := s.findRun(runNumber)
	current.Evidence = s.getRunEvidence(*current)
	current.Evidence.Arrival = mergeArrivals(current.Evidence.Arrival, added.Arrival)
	current.Evidence.Proofs = slices.Clone(current.Evidence.Proofs)
	for _, next := range added.Proofs {
		finished := next
		finished.IsFinished = true
		if !slices.Contains(current.Evidence.Proofs, next) && !slices.Contains(current.Evidence.Proofs, finished) {
			current.Evidence.Proofs = append(current.Evidence.Proofs, next)
		}
	}
}

// finishProofs sets IsFinished in the proofs of the run with runNumber, unless that must be repeated.
func (s *sourceState) finishProofs(runNumber int64) {
	if current := s.findRun(runNumber); !s.isInterrupted(runNumber) {
		for index := range current.Evidence.Proofs {
			current.Evidence.Proofs[index].IsFinished = true
		}
	}
}

func (s *sourceState) isInterrupted(runNumber int64) bool {
	return slices.ContainsFunc(s.Problems, func(problem sourceProblem) bool {
		return problem.Kind == problemInterruptedImport && problem.RunNumber == runNumber
	})
}

// normalizeScope returns the ScopeHash for a result of fhir.Request.HashScope or HashSelection, or for 0.
func normalizeScope(hash uint64) uint64 {
	if hash == (fhir.Request{}).HashSelection("") {
		return serverScope
	}
	return hash
}
