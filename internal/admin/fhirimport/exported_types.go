package fhirimport

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/envelope"
)

// This file tells a reader whether an empty list is an answer. See journal/exported-types.md.

// ListSourcesWithoutType returns the sources of the entries of patient, a chart's Patient list, unless one of them has
// exported its resources of resourceType. readValue returns the value of a record, which is empty if that is absent.
func ListSourcesWithoutType(
	patient envelope.Plaintext, resourceType string, readValue func(key string) ([]byte, error),
) (sources []string, err error) {
	bundle := fhir.ParseBundle(patient.Value)
	if bundle == nil {
		return nil, nil
	}
	for _, entry := range bundle.Entries {
		source := entry.GetSourceName()
		if source == "" || slices.Contains(sources, source) {
			continue
		}
		record := envelope.Plaintext{Key: formatSourceKey(source)}
		if record.Value, err = readValue(record.Key); err != nil || len(record.Value) == 0 {
			return nil, err
		}
		state, _, err := bulk.DecodeState[sourceState](record)
		if err != nil || state.hasExportedType(resourceType, getPatientAge(patient, entry)) {
			return nil, err
		}
		sources = append(sources, source)
	}
	return sources, nil
}

// patientAge has the latest times at which a source's patient may have been new, in Unix microseconds, or 0.
type patientAge struct {
	updatedAt  int64 // by the source's clock
	importedAt int64 // by the importing host's clock
}

// getPatientAge returns the age of entry, which is in the Patient list patient.
func getPatientAge(patient envelope.Plaintext, entry *fhir.Entry) patientAge {
	return patientAge{
		updatedAt:  fhir.FindLastUpdated(entry.GetResource()),
		importedAt: provenance.Decode(patient).GetMark(entry.GetSourceName()),
	}
}

// mayPrecede reports whether the export that ends p may precede a patient of the given age. lastPatients is the period
// of the source's last export of Patients. Only manifests date two exports reliably.
func (p period) mayPrecede(age patientAge, lastPatients period) bool {
	if p.ScopeHash == 0 || lastPatients.ScopeHash == 0 || lastPatients.Until <= p.Until {
		return false
	}
	if age.updatedAt != 0 {
		return age.updatedAt > p.Until
	}
	return p.ImportedAt != 0 && age.importedAt > p.ImportedAt
}

// hasExportedType reports whether the lists have all resources of resourceType that the source had at some time when
// it had a patient of the given age.
func (s *sourceState) hasExportedType(resourceType string, age patientAge) bool {
	recordsTypes := func(r run) bool { return r.Coverage[otherTypes] != nil }
	if s.Coverage[otherTypes] == nil && !slices.ContainsFunc(s.Runs, recordsTypes) {
		return true // see otherTypes
	}
	runs := slices.DeleteFunc(slices.Clone(s.Runs), run.isUndone)
	// A source's only run writes each Patient after its lists. A later one may add a type to charts that have one.
	if len(runs) > 1 || len(s.Coverage) > 0 {
		runs = slices.DeleteFunc(runs, func(r run) bool {
			return slices.ContainsFunc(s.Problems, func(problem sourceProblem) bool {
				return problem.Kind == problemInterruptedImport && problem.RunNumber == r.Number
			})
		})
	}
	// The coverage of an expired run can no longer be told from that of the others.
	if slices.ContainsFunc(s.listInterruptedImports(), func(problem sourceProblem) bool {
		return s.findRun(problem.RunNumber) == nil && slices.Contains(problem.Types, resourceType)
	}) {
		return false
	}
	imported := s.getCoverage(runs)
	complete, hasComplete := s.getLastComplete(runs)[resourceType]
	if periods := imported[resourceType]; !hasComplete && (len(periods) == 0 || periods[0].Since != 0) {
		resourceType = otherTypes
		if imported.findEnd(otherTypes) == 0 {
			return false
		}
	}
	last := imported.findLastPeriod(resourceType)
	if last.ImportedAt != 0 && complete.Time == 0 && complete.ModifiedAt > last.ImportedAt {
		return true // --empty-type has followed the last export
	}
	return imported.selectsAllPatients(resourceType) && !last.mayPrecede(age, s.getCoverage(s.Runs).findLastPeriod("Patient"))
}

// selectsAllPatients reports whether the last export of resourceType had at most a _typeFilter on a status, and no
// Group other than that of the source's Patients. Without a manifest, the operator vouches for that.
func (c coverage) selectsAllPatients(resourceType string) bool {
	hash, patientHash := c.findLastPeriod(resourceType).ScopeHash, c.findLastPeriod("Patient").ScopeHash
	// Release 0.6.0 has stored only the SelectionHash of the Patients.
	patientHash = cmp.Or(patientHash, c.findSelection("Patient"))
	return hash == 0 || hash == (fhir.Request{}).HashScope(resourceType) || hash == patientHash
}
