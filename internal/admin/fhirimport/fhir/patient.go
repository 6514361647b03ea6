package fhir

import (
	"strings"

	"github.com/zeebo/xxh3"
)

// Person has the hashes of a Patient's name and birth date, each 0 if it is absent. It is part of the stored format.
type Person [2]uint64

var personMembers = [...]string{"name", "birthDate"}

// ParsePerson returns the zero Person if patient is not JSON.
func ParsePerson(patient []byte) (person Person) {
	members, _, _ := canonicalizeResource(patient)
	for index, name := range personMembers {
		if value := members.getValue(name); value != nil {
			person[index] = xxh3.Hash(value)
		}
	}
	return person
}

// IsOther reports whether p and other can be compared, and have neither their name nor their birth date in common.
func (p Person) IsOther(other Person) bool {
	isComparable := false
	for index, hash := range p {
		if hash != 0 && other[index] != 0 {
			if isComparable = true; hash == other[index] {
				return false
			}
		}
	}
	return isComparable
}

// IsSame reports whether p and other have their name or their birth date in common.
func (p Person) IsSame(other Person) bool {
	return p[0] != 0 && p[0] == other[0] || p[1] != 0 && p[1] == other[1]
}

// AreOtherPatients is Person.IsOther for two Patient resources.
func AreOtherPatients(first, second []byte) bool {
	return ParsePerson(first).IsOther(ParsePerson(second))
}

// CopyPerson returns the Patient target with the name and the birth date that source has.
func CopyPerson(target, source []byte) []byte {
	members := splitObject(target)
	for _, name := range personMembers {
		if value := splitObject(source).getValue(name); value != nil {
			members.setValue(name, value)
		}
	}
	return append(members.appendMembers([]byte{'{'}), '}')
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
