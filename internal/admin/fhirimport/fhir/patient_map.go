package fhir

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/admin/csvtable"
)

// maxPatientMapBytes is enough for 1.8 million pairs of UUIDs.
const maxPatientMapBytes = 128 << 20

// SourcePatient is the hash of a source's patient ID, or UnmappedPatient. It is part of the stored format.
type SourcePatient uint64

// UnmappedPatient means that the source's patient ID is the one in the list's key.
const UnmappedPatient SourcePatient = 1

func hashPatientID(id string) SourcePatient { return SourcePatient(xxh3.HashString(id)) }

// PatientMap gives the cluster's patient ID for each patient ID of a source. A nil PatientMap keeps every ID.
// It has no pointer per patient, which halves its memory and spares the garbage collector from scanning it.
type PatientMap struct {
	ranges     map[SourcePatient][2]uint32 // in patientIDs
	patientIDs []byte
	duplicates map[SourcePatient]SourcePatient // the same_as of the rows that have one
	targets    []SourcePatient                 // the sorted hashes of the patient IDs
}

// getPatientID returns "" if the map lacks the patient.
func (m *PatientMap) getPatientID(patient SourcePatient) string {
	bounds := m.ranges[patient]
	return string(m.patientIDs[bounds[0]:bounds[1]])
}

func (m *PatientMap) getSourcePatient(sourceID string) SourcePatient {
	if m == nil {
		return UnmappedPatient
	}
	return hashPatientID(sourceID)
}

// IsDuplicate reports whether the row of sourceID has a same_as. m may be nil.
func (m *PatientMap) IsDuplicate(sourceID string) bool {
	return m.GetSameAs(hashPatientID(sourceID)) != 0
}

// GetSameAs returns the patient in the column same_as of patient's row, or 0.
func (m *PatientMap) GetSameAs(patient SourcePatient) SourcePatient {
	if m == nil {
		return 0
	}
	return m.duplicates[patient]
}

func getListPatientID(key string) string {
	id, _, _ := strings.Cut(strings.TrimPrefix(key, patientType+"/"), "/")
	return id
}

// HasPatient reports whether the map gives an ID to patient, who has a resource in the list with key.
func (m *PatientMap) HasPatient(patient SourcePatient, key string) bool {
	return m == nil || m.GetTargetID(patient, key) != ""
}

// GetTargetID returns the ID of patient, who has a resource in the list with key, or "" if the map has no such row.
func (m *PatientMap) GetTargetID(patient SourcePatient, key string) string {
	if m == nil {
		return ""
	}
	if patient == UnmappedPatient {
		patient = hashPatientID(getListPatientID(key))
	}
	return m.getPatientID(patient)
}

// GetChartID returns the cluster's ID of the patient with sourceID, or "" if the map has no such row.
func (m *PatientMap) GetChartID(sourceID string) string {
	if m == nil {
		return sourceID
	}
	return m.getPatientID(hashPatientID(sourceID))
}

// HasTarget reports whether the map gives the ID of the list with key to any patient.
func (m *PatientMap) HasTarget(key string) bool {
	if m == nil {
		return true
	}
	_, isTarget := slices.BinarySearch(m.targets, hashPatientID(getListPatientID(key)))
	return isTarget
}

// ContradictsKey reports whether a resource about patient no longer belongs in the list with key:
// the map gives the patient another ID, or gives the list's ID to another patient.
func (m *PatientMap) ContradictsKey(patient SourcePatient, key string) bool {
	listID := getListPatientID(key)
	listPatient := hashPatientID(listID)
	if patient == UnmappedPatient {
		patient = listPatient
	}
	if patient == 0 || m == nil {
		return patient != 0 && patient != listPatient
	}
	if id := m.getPatientID(patient); id != "" {
		return id != listID
	}
	return m.HasTarget(key)
}

// LoadPatientMap reads a CSV file with the columns source_id, patient_id and, optionally, same_as.
func LoadPatientMap(path string) (*PatientMap, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	patientMap, err := parsePatientMap(file)
	if err != nil {
		return nil, fmt.Errorf("patient map %s: %w", path, err)
	}
	return patientMap, nil
}

// mapRow is a row of a patient map.
type mapRow struct {
	line                        int
	sourceID, patientID, sameAs string
}

func parsePatientMap(input io.Reader) (*PatientMap, error) {
	table, err := csvtable.Open(input, csvtable.Format{
		RequiredColumns: []string{"source_id", "patient_id"},
		OptionalColumns: []string{"same_as"},
		MaxBytes:        maxPatientMapBytes,
	})
	if err != nil {
		return nil, err
	}
	m := &PatientMap{ranges: map[SourcePatient][2]uint32{}, duplicates: map[SourcePatient]SourcePatient{}}
	targetLines := map[SourcePatient]uint32{}
	var duplicateRows []mapRow
	for {
		fields, line, err := table.ReadRow()
		if errors.Is(err, io.EOF) {
			slices.Sort(m.targets)
			return m, m.checkDuplicates(duplicateRows)
		} else if err != nil {
			return nil, err
		}
		getID := func(column string) string {
			return strings.TrimPrefix(table.GetField(fields, column), patientType+"/")
		}
		row := mapRow{line, getID("source_id"), getID("patient_id"), getID("same_as")}
		if err := m.addRow(row, targetLines); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if row.sameAs != "" {
			duplicateRows = append(duplicateRows, row)
		}
	}
}

// addRow refuses a second patient with one patient_id, because a placeholder such as NULL would join their charts.
func (m *PatientMap) addRow(row mapRow, targetLines map[SourcePatient]uint32) error {
	if err := cmp.Or(validateID("source_id", row.sourceID), validateID("patient_id", row.patientID)); err != nil {
		return err
	}
	patient, target := hashPatientID(row.sourceID), hashPatientID(row.patientID)
	switch other := m.getPatientID(patient); {
	case other == row.patientID:
		return nil
	case other != "":
		return fmt.Errorf(
			"source_id %q has the patient_id %q, and %q on an earlier line",
			row.sourceID,
			row.patientID,
			other,
		)
	case row.sameAs != "":
		m.duplicates[patient] = hashPatientID(row.sameAs)
	case targetLines[target] != 0:
		return fmt.Errorf("source_id %q has the patient_id %q, and so has another on line %d; "+
			"if they are one person, put the other's source_id in the column same_as",
			row.sourceID, row.patientID, targetLines[target])
	default:
		targetLines[target], m.targets = uint32(row.line), append(m.targets, target)
	}
	start := uint32(len(m.patientIDs))
	m.patientIDs = append(m.patientIDs, row.patientID...)
	m.ranges[patient] = [2]uint32{start, start + uint32(len(row.patientID))}
	return nil
}

func (m *PatientMap) checkDuplicates(rows []mapRow) error {
	for _, row := range rows {
		if m.getPatientID(hashPatientID(row.sameAs)) != row.patientID || m.IsDuplicate(row.sameAs) {
			return fmt.Errorf(
				"line %d: same_as is %.64q, expected the source_id of a row with the patient_id %q and no same_as",
				row.line,
				row.sameAs,
				row.patientID,
			)
		}
	}
	return nil
}

// formatKeys returns the sorted keys of the patients' lists of resourceType, and the patient of each.
func (m *PatientMap) formatKeys(patients []reference, resourceType string) (keys []string, owners []SourcePatient, err error) {
	for _, patient := range patients {
		id := m.GetChartID(patient.getID())
		if id == "" {
			return nil, nil, fmt.Errorf("the patient map has no source_id %q", patient.getID())
		}
		key := patientType + "/" + id + "/" + resourceType
		if index, isRepeated := slices.BinarySearch(keys, key); !isRepeated {
			keys, owners = slices.Insert(keys, index, key), slices.Insert(owners, index, m.getSourcePatient(patient.getID()))
		}
	}
	return keys, owners, nil
}

// rewriteIDs returns text, which is valid JSON, with the cluster's IDs in its references to the
// patients of the server at baseURL, and in its own id if isPatient.
func (m *PatientMap) rewriteIDs(text []byte, source, baseURL string, isPatient bool) []byte {
	return replaceStrings(text, func(pointer jsontext.Pointer, value string) string {
		switch {
		case pointer.LastToken() == "reference":
			return m.rewriteReference(value, source, baseURL)
		case pointer == "/id" && isPatient:
			return m.getPatientID(hashPatientID(value))
		}
		return value
	})
}

// rewriteReference gives a reference to an unmapped patient another base URL, because
// its ID may belong to another person in the cluster.
func (m *PatientMap) rewriteReference(text, source, baseURL string) string {
	target := parseReference(text)
	if !target.isPatient() || target.baseURL != "" && target.baseURL != baseURL {
		return text
	}
	if id := m.getPatientID(hashPatientID(target.getID())); id != "" {
		return patientType + "/" + id
	}
	return FormatFullURL(source, unmappedSegment+"/"+target.name)
}
