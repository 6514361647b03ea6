package fhir

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"pickett.example/maskstore/internal/util/csvtable"
)

// maxPatientMapBytes is enough for 1.8 million pairs of UUIDs.
const maxPatientMapBytes = 128 << 20

// floatPattern matches an integer that a program has saved as a floating-point number, such as 1001.0 or 1.23E+11.
var floatPattern = regexp.MustCompile(`^\d+([.,]0+|[.,]\d+[Ee]\+?\d+|[Ee]\+\d+)$`)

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
			return m, m.checkDuplicates(duplicateRows)
		} else if err != nil {
			return nil, err
		}
		GetID := func(column string) string {
			return strings.TrimPrefix(table.GetField(fields, column), patientType+"/")
		}
		row := mapRow{line, GetID("source_id"), GetID("patient_id"), GetID("same_as")}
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
	if floatPattern.MatchString(row.patientID) {
		return fmt.Errorf("patient_id is %.64q, which looks like an ID that a spreadsheet has saved as a number; "+
			"format the column as text, and fill it again", row.patientID)
	}
	if err := cmp.Or(ValidateID("source_id", row.sourceID), ValidateID("patient_id", row.patientID)); err != nil {
		return err
	}
	patient, target := HashPatientID(row.sourceID), HashPatientID(row.patientID)
	switch other := m.GetPatientID(patient); {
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
		m.duplicates[patient] = HashPatientID(row.sameAs)
	case targetLines[target] != 0:
		return fmt.Errorf("source_id %q has the patient_id %q, and so has another on line %d; "+
			"if they are one person, put the other's source_id in the column same_as",
			row.sourceID, row.patientID, targetLines[target])
	default:
		targetLines[target] = uint32(row.line)
	}
	start := uint32(len(m.patientIDs))
	m.patientIDs = append(m.patientIDs, row.patientID...)
	m.ranges[patient] = [2]uint32{start, start + uint32(len(row.patientID))}
	return nil
}

func (m *PatientMap) checkDuplicates(rows []mapRow) error {
	for _, row := range rows {
		if m.GetPatientID(HashPatientID(row.sameAs)) != row.patientID || m.IsDuplicate(row.sameAs) {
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
