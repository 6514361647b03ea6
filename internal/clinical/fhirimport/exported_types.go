package fhirimport

import (
	"fmt"
	"path"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file tells a reader whether an empty list is an answer. See journal/exported-types.md.

// PatientEvidence is what the sources of a chart's Patient have proven about one type.
type PatientEvidence struct {
	// SourcesWithoutType is nil if the Patient has no source, or if one exports the type and each that does has covered
	// the patient. Otherwise it has sources that have not.
	SourcesWithoutType []string
	// IsStated means that a source still has the patient, so that the entries which import has removed no longer exist.
	IsStated bool
	// IsActiveOnly means that a source's filter selects the status active, and may omit other current resources.
	// A caller whose search matches only that status may clear it.
	IsActiveOnly bool
}

// CheckList returns an error unless the list with key and the provenance marks is an answer, although it has no
// imported resource. The error names no source, because the reader may lack the right to read the Patient.
func (e PatientEvidence) CheckList(key string, marks provenance.Provenance) error {
	switch {
	case len(e.SourcesWithoutType) > 0:
		return fmt.Errorf("the imported exports do not cover this patient's %s resources; import a complete export of "+
			"that type with the Patients, or, if the source has none, run maskstore import --source NAME --empty-type %[1]s",
			path.Base(key))
	case e.IsActiveOnly:
		return fmt.Errorf("the imported exports may have only this patient's active %s resources; search for only that "+
			"status, or import a complete export whose _typeFilter excludes the ended statuses with :not", path.Base(key))
	case marks.HasImportedWrite() && !e.IsStated:
		return fmt.Errorf("%s has lost its imported entries, and no source is known to still have the patient; "+
			"import a complete export with the Patients, or review the list and store it without a condition", key)
	}
	return nil
}

// ReadPatientEvidence returns the evidence of patient, a chart's Patient list, for resourceType. readValue returns the
// value of a record, which is empty if that is absent.
func ReadPatientEvidence(
	patient envelope.Plaintext, resourceType string, readValue func(key string) ([]byte, error),
) (result PatientEvidence, err error) {
	bundle := fhir.ParseBundle(patient.Value)
	if bundle == nil {
		return result, nil
	}
	marks := provenance.Decode(patient)
	var sources []string
	isMarked := envelope.HasIncompleteMark(patient.Provenance)
	isStated := !isMarked
	isProven, isActiveOnly := false, false
	for _, entry := range bundle.Entries {
		source := entry.GetSourceName()
		if source == "" {
			continue
		}
		parts, err := readEvidence(source, readValue)
		if err != nil {
			return result, err
		}
		proofs := selectProofs(parts, resourceType)
		if len(proofs) == 0 {
			sources = append(sources, source)
			continue
		}
		for _, arrival := range listPossibleArrivals(parts, marks, source) {
			isCovered := coversPatient(proofs, arrival, fhir.FindLastUpdated(entry.GetResource()))
			if !isCovered || !wasMemberInExport(parts, resourceType, arrival, isMarked) {
				return PatientEvidence{SourcesWithoutType: []string{source}}, nil
			}
			isStated = isStated && isKnownMember(proofs, selectProofs(parts, "Patient"), arrival)
			chain, _ := findChain(proofs, arrival)
			isActiveOnly = isActiveOnly || chain.IsActiveOnly
		}
		isProven = true
	}
	if isProven {
		return PatientEvidence{IsStated: isStated, IsActiveOnly: isActiveOnly}, nil
	}
	return PatientEvidence{SourcesWithoutType: sources}, nil
}

// CoversChartWithoutPatient reports whether a list of resourceType has all resources of the sources of its entries,
// although its chart has no Patient. A source that exports Patients has omitted this one, or has not yet stated it.
// readValue is as in ReadPatientEvidence.
func CoversChartWithoutPatient(sources []string, resourceType string, readValue func(key string) ([]byte, error)) (bool, error) {
	for _, source := range sources {
		parts, err := readEvidence(source, readValue)
		if err != nil {
			return false, err
		}
		exportsPatients := slices.ContainsFunc(parts, func(part evidence) bool { return part.Arrival.RunNumber != 0 })
		chain, isUnbroken := findChain(selectProofs(parts, resourceType), provenance.Arrival{})
		if exportsPatients || !isUnbroken || chain.ScopeHash != serverScope || chain.IsActiveOnly {
			return false, nil
		}
	}
	return true, nil
}

// readEvidence returns the result of listEvidence for source.
func readEvidence(source string, readValue func(key string) ([]byte, error)) (parts []evidence, err error) {
	record := envelope.Plaintext{Key: formatSourceKey(source)}
	if record.Value, err = readValue(record.Key); err != nil {
		return nil, err
	}
	var state sourceState
	if len(record.Value) > 0 {
		if state, _, err = bulk.DecodeState[sourceState](record); err != nil {
			return nil, err
		}
	}
	return state.listEvidence(), nil
}

// isKnownMember reports whether a patient was still in the scope of the newest complete export of proofs, which are of
// one type. That export omits the resources of a Group's former members, whom only one of patientProofs removes.
func isKnownMember(proofs, patientProofs []proof, arrival provenance.Arrival) bool {
	newest, _ := chainProofs(proofs)
	if newest.ScopeHash == serverScope {
		return true
	}
	// A run removes Patients before it changes any other list.
	isPending := func(p proof) bool { return !p.IsFinished && p.End.RunNumber != newest.Complete.RunNumber }
	members, _ := chainProofs(slices.DeleteFunc(patientProofs, isPending))
	known := proofEnd{Time: arrival.Time, RunNumber: arrival.RunNumber}
	if members.ScopeHash == newest.ScopeHash {
		known = known.merge(members.Complete)
	}
	return known.follows(newest.Complete.convertToArrival())
}

// listPossibleArrivals returns the arrival in marks, the provenance of a Patient list. Without one, the patient may have
// come with any export of Patients: of an earlier release if that has written the list, and else after a blind write.
func listPossibleArrivals(parts []evidence, marks provenance.Provenance, source string) []provenance.Arrival {
	if arrival := marks.GetArrival(source); arrival.RunNumber != 0 {
		return []provenance.Arrival{arrival}
	}
	var all, legacy []provenance.Arrival
	for _, part := range parts {
		if part.Arrival.RunNumber != 0 {
			all = append(all, part.Arrival)
		}
		if part.LegacyArrival.RunNumber != 0 {
			legacy = append(legacy, part.LegacyArrival)
		}
	}
	switch {
	case len(legacy) > 0 && marks.GetMark(source) != 0:
		return legacy
	case len(all) > 0:
		return all
	}
	return []provenance.Arrival{{RunNumber: firstRunNumber, ScopeHash: irregularScope}}
}

// coversPatient reports whether an unbroken chain of proofs, which are of one type, has all resources of a patient, from
// the beginning until its arrival or later. updatedAt is the meta.lastUpdated of its Patient, or 0.
func coversPatient(proofs []proof, arrival provenance.Arrival, updatedAt int64) bool {
	chain, isUnbroken := findChain(proofs, arrival)
	switch {
	case !isUnbroken:
		return false
	case chain.IsEmptyType:
		return true
	case chain.ScopeHash == serverScope && arrival.ScopeHash == irregularScope:
		return chain.Complete.follows(arrival)
	case chain.ScopeHash == serverScope:
		return chain.End.follows(arrival) || (updatedAt != 0 && updatedAt <= chain.End.Time)
	}
	return chain.ScopeHash == arrival.ScopeHash && chain.Members.follows(arrival)
}

// findChain is chainProofs for the proofs that hold for a patient with the given arrival.
func findChain(proofs []proof, arrival provenance.Arrival) (chain proof, isUnbroken bool) {
	// A run writes the Patients that it adds after all other lists. An irregular arrival may be that of an undo.
	isPending := func(p proof) bool {
		return !p.IsFinished && (p.End.RunNumber != arrival.RunNumber || arrival.ScopeHash == irregularScope)
	}
	chain, detached := chainProofs(slices.DeleteFunc(slices.Clone(proofs), isPending))
	// An unfinished complete export may already have removed the entries that it does not select.
	newest, _ := chainProofs(proofs)
	isNarrowed := newest.ScopeHash != chain.ScopeHash && newest.ScopeHash != serverScope
	chain.IsActiveOnly = chain.IsActiveOnly || newest.IsActiveOnly
	return chain, chain.End.RunNumber != 0 && !chain.awaitsContinuation() && len(detached) == 0 && !isNarrowed
}
