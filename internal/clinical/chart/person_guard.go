package chart

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/rawjson"
	"pickett.example/maskstore/internal/util/sentinel"
)

// This file keeps a client's write from giving a chart another person (journal/fixed-person.md).

// ErrPersonChange is maskstore.ErrPersonChange.
var ErrPersonChange = sentinel.New("the write may give the chart another person")

// identifyingMembers are those of a Patient that only a correction may change.
var identifyingMembers = []string{"name", "birthDate", "gender", "identifier"}

var personGuard = records.ValueGuard{
	Allows: keepsPerson,
	Err: fmt.Errorf("%w: the chart has no Patient with this name, birthDate, gender and identifier; "+
		"declare a correction if it is the same person, and otherwise use a new chart", ErrPersonChange),
}

// GuardWrite returns a client's request with the guard that its key needs.
// isCorrection declares that the request's Patient is the chart's person.
func GuardWrite(request records.WriteRequest, isCorrection bool) records.WriteRequest {
	_, isDeletion := request.Change.(records.Delete)
	switch {
	case request.Key != FormatPatientKey(ParsePatientID(request.Key)):
		request.ValueGuard = newMedicationGuard(request)
	case isDeletion:
	case !isCorrection:
		request.ValueGuard = &personGuard
	case request.RequestID != "": // The record may remember the refusal of the same request without the declaration.
		request.RequestID += "\x00correction"
	}
	return request
}

// keepsPerson lets the first write of a record name any person. After that, each Patient needs an equal predecessor.
// So a deletion or an empty Bundle, after which the chart's lists are still that person's, admits nobody.
func keepsPerson(current records.Record, next envelope.Plaintext) bool {
	if current.Version.IsZero() {
		return true
	}
	known, _ := listPersons(current.Value)
	persons, isJSON := listPersons(next.Value)
	if !isJSON && len(next.Value) > 0 { // A more lenient parser may find anybody in it.
		return bytes.Equal(next.Value, current.Value) || len(known) == 0 && !bytes.Contains(next.Value, []byte("Patient"))
	}
	return !slices.ContainsFunc(persons, func(person string) bool { return !slices.Contains(known, person) })
}

// listPersons describes each resource of a Bundle, or else value itself, that has one of identifyingMembers.
func listPersons(value []byte) (persons []string, isJSON bool) {
	value = bytes.TrimPrefix(value, []byte("\uFEFF"))
	if !jsontext.Value(value).IsValid() {
		return nil, false
	}
	object := rawjson.SplitObject(bytes.TrimSpace(value))
	resources := []rawjson.Object{object}
	for _, entry := range rawjson.SplitArray(object.GetValue("entry")) {
		resources = append(resources, rawjson.SplitObject(rawjson.SplitObject(entry).GetValue("resource")))
	}
	for _, resource := range resources {
		if person := describePerson(resource); person != "" {
			persons = append(persons, person)
		}
	}
	return persons, true
}

// describePerson ignores what JSON libraries change: white space, escapes, the order of members, and empty members.
func describePerson(resource rawjson.Object) (description string) {
	if resource.GetString("resourceType") == "Bundle" { // It may have an identifier of its own.
		return ""
	}
	for _, name := range identifyingMembers {
		member := jsontext.Value(bytes.Clone(resource.GetValue(name)))
		if member.Canonicalize() == nil && !slices.Contains([]string{"null", "[]", `""`}, string(member)) {
			description += name + string(member)
		}
	}
	return description
}
