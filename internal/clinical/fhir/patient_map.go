package fhir

import (
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"
)

// SourcePatient is the hash of a source's patient ID, or UnmappedPatient. It is part of the stored format.
type SourcePatient uint64

// UnmappedPatient means that the source's patient ID is the one in the list's key.
const UnmappedPatient SourcePatient = 1

// HashPatientID returns the SourcePatient of the patient with the given ID at its source.
func HashPatientID(id string) SourcePatient { return SourcePatient(xxh3.HashString(id)) }

// PatientMap gives the cluster's patient ID for each patient ID of a source. A nil PatientMap keeps every ID.
// It has no pointer per patient, which halves its memory and spares the garbage collector from scanning it.
type PatientMap struct {
	ranges     map[SourcePatient][2]uint32 // in patientIDs
	patientIDs []byte
	duplicates map[SourcePatient]SourcePatient // the same_as of the rows that have one
}

// GetPatientID returns the cluster's ID of patient, or "" if the map lacks the patient.
func (m *PatientMap) GetPatientID(patient SourcePatient) string {
	bounds := m.ranges[patient]
	return string(m.patientIDs[bounds[0]:bounds[1]])
}

// GetSourcePatient returns what a ledger stores for the patient with sourceID. m may be nil.
func (m *PatientMap) GetSourcePatient(sourceID string) SourcePatient {
	if m == nil {
		return UnmappedPatient
	}
	return HashPatientID(sourceID)
}

// IsDuplicate reports whether the row of sourceID has a same_as. m may be nil.
func (m *PatientMap) IsDuplicate(sourceID string) bool {
	return m.GetSameAs(HashPatientID(sourceID)) != 0
}

// GetSameAs returns the patient in the column same_as of patient's row, or 0.
func (m *PatientMap) GetSameAs(patient SourcePatient) SourcePatient {
	if m == nil {
		return 0
	}
	return m.duplicates[patient]
}

// GetChartID returns the cluster's ID of the patient with sourceID, or "" if the map has no such row.
func (m *PatientMap) GetChartID(sourceID string) string {
	if m == nil {
		return sourceID
	}
	return m.GetPatientID(HashPatientID(sourceID))
}

// formatKeys returns the sorted keys of the patients' lists of resourceType, and the source's ID of the patient of each.
func (m *PatientMap) formatKeys(patients []Reference, resourceType string) (keys []string, owners []string, err error) {
	for _, patient := range patients {
		id := m.GetChartID(patient.GetID())
		if id == "" {
			return nil, nil, fmt.Errorf("the patient map has no source_id %q", patient.GetID())
		}
		key := FormatListKey(id, resourceType)
		if index, isRepeated := slices.BinarySearch(keys, key); !isRepeated {
			keys, owners = slices.Insert(keys, index, key), slices.Insert(owners, index, patient.GetID())
		}
	}
	return keys, owners, nil
}

// rewriteIDs returns text, which is valid JSON, with the cluster's IDs in its references to the
// patients of the server at baseURL, and in its own id if isPatient. mappedIDs has the source's ID of each reference
// that now names a chart, in the order of text.
func (m *PatientMap) rewriteIDs(text []byte, source, baseURL string, isPatient bool) (rewritten []byte, mappedIDs []string) {
	rewritten = ReplaceStrings(text, func(pointer jsontext.Pointer, value string) string {
		switch {
		case pointer.LastToken() == "reference":
			reference, mappedID := m.rewriteReference(value, source, baseURL)
			if mappedID != "" {
				mappedIDs = append(mappedIDs, mappedID)
			}
			return reference
		case pointer == "/id" && isPatient:
			return m.GetPatientID(HashPatientID(value))
		}
		return value
	})
	return rewritten, mappedIDs
}

// rewriteReference gives a reference to an unmapped patient another base URL, because
// its ID may belong to another person in the cluster.
func (m *PatientMap) rewriteReference(text, source, baseURL string) (reference, mappedID string) {
	target := ParseReference(text)
	if !target.isPatient() || target.BaseURL != "" && target.BaseURL != baseURL {
		return text, ""
	}
	if id := m.GetPatientID(HashPatientID(target.GetID())); id != "" {
		return patientType + "/" + id, target.GetID()
	}
	return FormatUnmappedPatient(source, target.GetID()), ""
}
