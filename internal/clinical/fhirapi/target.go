package fhirapi

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// Two sources can use one id, and a read names no patient. So the API serves a resource with the id PATIENT.HASH, which
// names its list and its entry. Clients store these ids, so their derivation must not change.

const (
	patientType    = "Patient"
	medicationType = "Medication"

	hashDigitCount = 16
	// A Medication is in the list of the resource that references it, so its id ends in a hash of that list's type.
	listTagDigitCount = 4
)

var listTypesByTag = func() map[string]string {
	types := map[string]string{}
	for _, listType := range fhir.ListPatientTypes() {
		types[hashText(listType, listTagDigitCount)] = listType
	}
	return types
}()

func hashText(text string, digitCount int) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:digitCount/2])
}

// ListName identifies the list of one patient's resources of one type.
type ListName struct{ PatientID, Type string }

// Key returns the key of the list's record.
func (n ListName) Key() string { return fhir.FormatListKey(n.PatientID, n.Type) }

// PatientList returns the name of the list that has the chart's Patient resource.
func (n ListName) PatientList() ListName { return ListName{n.PatientID, patientType} }

// formatID returns the id that this list uses for the resource with the given identity, which is normally its fullUrl.
func (n ListName) formatID(resourceType, identity string) string {
	id := n.PatientID + "." + hex.EncodeToString(binary.BigEndian.AppendUint64(nil, fhir.HashIdentity(identity)))
	if resourceType == medicationType {
		id += hashText(n.Type, listTagDigitCount)
	}
	return id
}

// Target identifies one served resource.
type Target struct {
	List     ListName
	Type, ID string
}

// getEntryHash returns the fhir.HashIdentity in the ID of a resource that is neither a Patient nor a Medication.
func (t Target) getEntryHash() uint64 {
	hash, _ := strconv.ParseUint(t.ID[max(0, len(t.ID)-hashDigitCount):], 16, 64) // ParseTarget has checked the digits.
	return hash
}

// ParseTarget returns the Target that has the path resourceType/id.
func ParseTarget(resourceType, id string) (Target, error) {
	if err := checkServedType(resourceType); err != nil {
		return Target{}, err
	}
	if err := fhir.ValidateID("the id", id); err != nil {
		return Target{}, newError(ErrInvalidRequest, "%v", err)
	}
	list, isServed := findList(resourceType, id)
	if !isServed {
		return Target{}, newError(ErrInvalidRequest, "the id is %.128q, expected one that this server has returned; "+
			"it does not serve the ids of the exporting systems, so search by patient", id)
	}
	return Target{List: list, Type: resourceType, ID: id}, nil
}

// findList returns the list that id names, if id has the form of a served one.
func findList(resourceType, id string) (list ListName, isServed bool) {
	if resourceType == patientType {
		return ListName{id, patientType}, true
	}
	dotIndex := strings.LastIndexByte(id, '.')
	digits := id[dotIndex+1:]
	if dotIndex <= 0 || len(digits) < hashDigitCount || strings.Trim(digits, "0123456789abcdef") != "" {
		return ListName{}, false
	}
	if resourceType == medicationType {
		listType, isKnown := listTypesByTag[digits[hashDigitCount:]]
		return ListName{id[:dotIndex], listType}, isKnown
	}
	return ListName{id[:dotIndex], resourceType}, len(digits) == hashDigitCount
}

func checkServedType(resourceType string) error {
	if !fhir.MayBeListed(resourceType) {
		return newError(ErrNotSupported, "the resource type is %.64q, expected one that belongs to a patient; see metadata", resourceType)
	}
	return nil
}
