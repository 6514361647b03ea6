package fhirimport

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file decides what one export proves. See journal/exported-types.md.

// getExportEvidence returns the evidence of export, which the run with runNumber imports. earlier is that of the source.
func (r *importRun) getExportEvidence(export order.Export, runNumber int64, earlier []evidence) evidence {
	added := evidence{IsRecorded: true}
	end := r.getProofEnd(export, runNumber, earlier)
	for _, resourceType := range chart.ResourceTypes {
		chain, _ := chainProofs(selectProofs(earlier, resourceType))
		next := proof{ScopeHash: chain.ScopeHash, IsActiveOnly: chain.IsActiveOnly, End: end} // Files without a manifest continue the regular exports.
		if r.options.Request != nil {
			next.ScopeHash = normalizeScope(r.options.Request.HashScope(resourceType))
			next.IsActiveOnly = r.options.Request.SelectsOnlyActive(resourceType)
		}
		isProven := true
		switch {
		case r.plan.RequiresEmptyType(resourceType):
			next = proof{End: end, Complete: end, Members: end, IsEmptyType: true}
		case !r.hasWholeType(resourceType, chain):
			isProven = false
		case r.options.Since.UnixMicro() > 0:
			next.Since = r.options.Since.UnixMicro()
			next.End = newIncrementEnd(export, end, next.Since)
			if r.options.HasMemberHistory {
				next.Members = next.End
			}
		case r.isFromBeginning():
			next.Complete, next.Members = end, end
		default:
			isProven = false
		}
		switch {
		case isProven:
			added.addProof(resourceType, r.applyUntil(next, export))
		case chain.IsEmptyType && r.plan.Types[resourceType]: // This proof extends no chain, but ends IsEmptyType.
			added.addProof(resourceType, proof{ScopeHash: irregularScope, Since: 1, End: proofEnd{RunNumber: runNumber}})
		}
		if resourceType == "Patient" && r.plan.Types[resourceType] {
			added.Arrival = provenance.Arrival{RunNumber: runNumber, ScopeHash: irregularScope}
			if isProven {
				added.Arrival.ScopeHash = next.ScopeHash
			}
			if end.UndatedRun == 0 {
				added.Arrival.Time = end.Time
			}
		}
	}
	return added
}

// applyUntil returns what remains of next if a resource may have changed between the request's _until and export.
// A server that selects by meta.lastUpdated exports no version of such a resource.
func (r *importRun) applyUntil(next proof, export order.Export) proof {
	request := r.options.Request
	if request == nil || request.Until.IsZero() || request.Until.UnixMicro() >= export.Time || next.IsEmptyType {
		return next
	}
	return proof{
		ScopeHash: next.ScopeHash, Since: next.Since, End: proofEnd{RunNumber: next.End.RunNumber},
		Until: max(next.End.Time, 1), UntilExportedAt: getPlausibleDate(export),
	}
}

// getProofEnd returns the end of an export from the beginning. Without a plausible time, that counts as being as new
// as the exports that were imported before it.
func (r *importRun) getProofEnd(export order.Export, runNumber int64, earlier []evidence) proofEnd {
	end := proofEnd{Time: export.Time, RunNumber: runNumber}
	if export.Time == 0 || export.IsMisdated() {
		end = proofEnd{Time: getPlausibleDate(export), RunNumber: runNumber, UndatedRun: runNumber}
		for _, part := range earlier {
			for _, past := range part.Proofs {
				end.Time = max(end.Time, past.End.Time)
			}
		}
	}
	if request := r.options.Request; request != nil && !request.Until.IsZero() {
		end.Time = min(end.Time, request.Until.UnixMicro())
	}
	return end
}

// newIncrementEnd returns end, a result of getProofEnd, for an export of the changes after since.
func newIncrementEnd(export order.Export, end proofEnd, since int64) proofEnd {
	if end.UndatedRun != 0 {
		end.Time = max(since, min(end.Time, getPlausibleDate(export)))
	}
	return end
}

func getPlausibleDate(export order.Export) int64 {
	if export.IsMisdated() {
		return 0
	}
	return export.GetDate()
}

// isFromBeginning reports whether an export without a positive _since is known to have none. The manifest of a POST
// request omits all parameters, so it has no _until either.
func (r *importRun) isFromBeginning() bool {
	hasUntil := r.options.Request != nil && !r.options.Request.Until.IsZero()
	return r.plan.Options.IsComplete || hasUntil || !r.options.Since.IsZero()
}

// hasWholeType reports whether the export has every change of resourceType in its period and scope. chain is the
// result of chainProofs for the earlier exports of that type.
func (r *importRun) hasWholeType(resourceType string, chain proof) bool {
	requestedTypes := r.plan.Options.RequestedTypes
	switch {
	case !r.plan.HasFiles() || r.plan.MayOmitType(resourceType):
		return false
	case len(requestedTypes) > 0:
		return slices.Contains(requestedTypes, resourceType)
	case r.plan.ExportedTypes[resourceType]:
		return true
	case r.options.Request != nil: // A complete export that lacks another type has had a _type after all.
		return len(r.result.OtherTypes) == 0
	}
	// --since states that no file of the regular exports is missing.
	return !r.options.Since.IsZero() && chain.End.RunNumber != 0 && !chain.IsEmptyType
}

// getArrival returns merge.Source.Arrival, once the run is recorded. A run without Patients can only add one that an
// earlier export has had.
func (s *sourceState) getArrival(runNumber int64) provenance.Arrival {
	if current := s.findRun(runNumber); current != nil && current.Evidence.Arrival.RunNumber != 0 {
		return current.Evidence.Arrival
	}
	arrival := mergeEvidence(s.listEvidence()).Arrival
	arrival.RunNumber = max(runNumber, s.LastRunNumber)
	return arrival
}

// getReturnArrival returns merge.Source.ReturnArrival for an undo of the run with firstNumber, and perhaps of later ones.
// A later run that remains may have omitted the resources of an absent patient, so only a new complete export has them.
func (s *sourceState) getReturnArrival(firstNumber int64) provenance.Arrival {
	arrival := provenance.Arrival{RunNumber: s.LastRunNumber + 1, ScopeHash: irregularScope}
	hasLaterProof := false
	for _, part := range s.listEvidence() {
		for _, next := range part.Proofs {
			arrival.Time = max(arrival.Time, next.End.Time+1, next.Until+1)
			isOfLists := next.Types != getTypeBit("Patient") && !next.IsEmptyType
			hasLaterProof = hasLaterProof || (isOfLists && next.End.RunNumber > firstNumber)
		}
	}
	if !hasLaterProof {
		return provenance.Arrival{}
	}
	return arrival
}
