package fhir

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/admin/csvtable"
)

// maxPatientMapBytes is enough for 1.8 million pairs of UUIDs.
const maxPatientMapBytes = 128 << 20

// PatientMap gives the cluster's patient ID for each patient ID of a source. A nil PatientMap keeps every ID.
// It has no pointer per patient, which halves its memory and spares the garbage collector from scanning it.
type PatientMap struct {
	ranges     map[sourceIDHash][2]uint32 // in patientIDs
	patientIDs []byte
}

type sourceIDHash [16]byte

func hashSourceID(sourceID string) sourceIDHash {
	sum := sha256.Sum256([]byte(sourceID))
	return sourceIDHash(sum[:])
}

// getPatientID returns "" if the map lacks sourceID.
func (m *PatientMap) getPatientID(sourceID string) string {
	bounds := m.ranges[hashSourceID(sourceID)]
	return string(m.patientIDs[bounds[0]:bounds[1]])
}

// LoadPatientMap reads a CSV file with the columns source_id and patient_id.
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

func parsePatientMap(input io.Reader) (*PatientMap, error) {
	table, err := csvtable.Open(input, csvtable.Format{RequiredColumns: []string{"source_id", "patient_id"}, MaxBytes: maxPatientMapBytes})
	if err != nil {
		return nil, err
	}
	patientMap := &PatientMap{ranges: map[sourceIDHash][2]uint32{}}
	for {
		row, line, err := table.ReadRow()
		if errors.Is(err, io.EOF) {
			return patientMap, nil
		} else if err != nil {
			return nil, err
		}
		getID := func(column string) string { return strings.TrimPrefix(table.GetField(row, column), patientType+"/") }
		sourceID, patientID := getID("source_id"), getID("patient_id")
		if err := cmp.Or(validateID("source_id", sourceID), validateID("patient_id", patientID)); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if other := patientMap.getPatientID(sourceID); other != "" && other != patientID {
			return nil, fmt.Errorf("line %d: source_id %q has the patient_id %q, and %q on an earlier line", line, sourceID, patientID, other)
		}
		start := uint32(len(patientMap.patientIDs))
		patientMap.patientIDs = append(patientMap.patientIDs, patientID...)
		patientMap.ranges[hashSourceID(sourceID)] = [2]uint32{start, start + uint32(len(patientID))}
	}
}

// formatKeys returns the sorted keys of the patients' lists of resourceType.
func (m *PatientMap) formatKeys(patients []reference, resourceType string) (keys []string, err error) {
	for _, patient := range patients {
		id := patient.getID()
		if m != nil {
			if id = m.getPatientID(id); id == "" {
				return nil, fmt.Errorf("the patient map has no source_id %q", patient.getID())
			}
		}
		keys = append(keys, patientType+"/"+id+"/"+resourceType)
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// rewriteIDs returns text, which is valid JSON, with the cluster's IDs in its references to the
// patients of the server at baseURL, and in its own id if isPatient. All other bytes stay.
func (m *PatientMap) rewriteIDs(text []byte, source, baseURL string, isPatient bool) []byte {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	rewritten, copiedBytes := make([]byte, 0, len(text)), 0
	for {
		token, err := decoder.ReadToken()
		if err != nil { // the end of text
			return append(rewritten, text[copiedBytes:]...)
		}
		depth := decoder.StackDepth()
		if kind, length := decoder.StackIndex(depth); kind != '{' || length%2 == 0 {
			continue // token is not a member name
		}
		name := token.String()
		isOwnID := isPatient && depth == 1 && name == "id"
		if name != "reference" && !isOwnID || decoder.PeekKind() != '"' {
			continue
		}
		value, _ := decoder.ReadValue()
		original, _ := jsontext.AppendUnquote(nil, value)
		replacement := m.rewriteReference(string(original), source, baseURL)
		if isOwnID {
			replacement = m.getPatientID(string(original))
		}
		if end := int(decoder.InputOffset()); replacement != string(original) {
			rewritten = append(append(rewritten, text[copiedBytes:end-len(value)]...), quoteString(replacement)...)
			copiedBytes = end
		}
	}
}

// rewriteReference makes a reference to an unmapped patient absolute, because
// its ID may belong to another person in the cluster.
func (m *PatientMap) rewriteReference(text, source, baseURL string) string {
	target := parseReference(text)
	if !target.isPatient() || target.baseURL != "" && target.baseURL != baseURL {
		return text
	}
	if id := m.getPatientID(target.getID()); id != "" {
		return patientType + "/" + id
	}
	return FormatFullURL(source, target.name)
}
