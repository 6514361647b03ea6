package fhirimport

import (
	"slices"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/envelope"
)

// This file tells a reader whether an empty list is an answer. See journal/exported-types.md.

// ListSourcesWithoutType returns nil if an empty list of resourceType is an answer for patient, a chart's Patient list:
// a source of its entries exports that type, and each that does has covered the patient. Otherwise it returns sources
// that have not. readValue returns the value of a record, which is empty if that is absent.
func ListSourcesWithoutType(
	patient envelope.Plaintext, resourceType string, readValue func(key string) ([]byte, error),
) (sources []string, err error) {
	bundle := fhir.ParseBundle(patient.Value)
	if bundle == nil {
		return nil, nil
	}
	marks := provenance.Decode(patient)
	isProven := false
	for _, entry := range bundle.Entries {
		source := entry.GetSourceName()
		if source == "" {
			continue
		}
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
		parts := state.listEvidence()
		proofs := selectProofs(parts, resourceType)
		if len(proofs) == 0 {
			sources = append(sources, source)
			continue
		}
		for _, arrival := range listPossibleArrivals(parts, marks, source) {
			if !coversPatient(proofs, arrival, fhir.FindLastUpdated(entry.GetResource())) {
				return []string{source}, nil
			}
		}
		isProven = true
	}
	if isProven {
		return nil, nil
	}
	return sources, nil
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
	// A run writes the Patients that it adds after all other lists.
	isPending := func(p proof) bool { return !p.IsFinished && p.End.RunNumber != arrival.RunNumber }
	chain, detached := chainProofs(slices.DeleteFunc(slices.Clone(proofs), isPending))
	// An unfinished complete export may already have removed the entries that it does not select.
	newest, _ := chainProofs(proofs)
	isNarrowed := newest.ScopeHash != chain.ScopeHash && newest.ScopeHash != serverScope
	return chain, chain.End.RunNumber != 0 && len(detached) == 0 && !isNarrowed
}
