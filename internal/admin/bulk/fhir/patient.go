package fhir

import (
	"bytes"
	"strings"
)

// AreOtherPatients reports whether two Patient resources have neither their name nor their birth date in common.
func AreOtherPatients(first, second []byte) bool {
	firstMembers, _, _ := canonicalizeResource(first)
	secondMembers, _, _ := canonicalizeResource(second)
	isComparable := false
	for _, name := range []string{"name", "birthDate"} {
		if a, b := firstMembers.getValue(name), secondMembers.getValue(name); a != nil && b != nil {
			if isComparable = true; bytes.Equal(a, b) {
				return false
			}
		}
	}
	return isComparable
}

// ListMergedPatients returns the references of a Patient's links by which its source has merged it with another.
func ListMergedPatients(patient []byte) (references []string) {
	members := splitObject(patient)
	for _, element := range splitArray(members.getValue("link")) {
		link := splitObject(element)
		other := splitObject(link.getValue("other")).getString("reference")
		// A patient map can give both patients one ID, and then they have one chart.
		if strings.HasPrefix(link.getString("type"), "replace") && other != patientType+"/"+members.getString("id") {
			references = append(references, other)
		}
	}
	return references
}
