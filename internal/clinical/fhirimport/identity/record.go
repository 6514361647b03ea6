package identity

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// PatientRecord is what the Patient record of a chart shows.
type PatientRecord struct {
	// WasWritten is true also of a deleted or unreadable record, which may have described somebody.
	WasWritten bool
	IsEdited   bool // a client has written the record; ParsePatientRecord does not set it
	Entries    []ListedPerson
}

// ListedPerson is an entry of a PatientRecord that has a name or a birth date.
type ListedPerson struct {
	Person   Person
	MemberID // of the entry's fullUrl; zero for a client's entry
}

// ParsePatientRecord returns the PatientRecord of a value that was written. A client may have stored a bare Patient.
func ParsePatientRecord(value []byte) PatientRecord {
	record := PatientRecord{WasWritten: true}
	addEntry := func(resource []byte, id MemberID) {
		if person := ParsePerson(resource); !person.isZero() {
			record.Entries = append(record.Entries, ListedPerson{Person: person, MemberID: id})
		}
	}
	if bundle := fhir.ParseBundle(value); bundle != nil {
		for _, entry := range bundle.Entries {
			addEntry(entry.GetResource(), parseMemberID(entry))
		}
	} else if jsontext.Value(value).IsValid() {
		addEntry(value, MemberID{})
	}
	return record
}

func parseMemberID(entry *fhir.Entry) MemberID {
	source := entry.GetSourceName()
	if source == "" {
		return MemberID{}
	}
	sourceID := strings.TrimPrefix(entry.GetSourceURL(), fhir.FormatFullURL(source, "Patient/"))
	return MemberID{Source: source, Patient: fhir.HashPatientID(sourceID)}
}

// Contradicts reports whether two Patient records are about different persons.
func (r PatientRecord) Contradicts(other PatientRecord) bool {
	isAny := func(ListedPerson) bool { return true }
	return areDifferentPersons(Request{Record: r}.listEntries(isAny), Request{Record: other}.listEntries(isAny))
}

// areDifferentPersons reports whether some descriptions of the two lists contradict each other, and none match.
func areDifferentPersons(first, second []Person) bool {
	hasContradiction := false
	for _, person := range first {
		if slices.ContainsFunc(second, person.matchesOrEquals) {
			return false
		}
		hasContradiction = hasContradiction || slices.ContainsFunc(second, person.Contradicts)
	}
	return hasContradiction
}
