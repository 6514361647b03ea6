package chart

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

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

// maxResourceDepth bounds the work of listPersons, which treats a deeper value as invalid JSON. A Bundle has four levels.
const maxResourceDepth = 8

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

// listPersons describes each Patient in value. It reads as leniently as common JSON libraries, which ignore the case of
// member names, and also finds a resource outside a Bundle or in a nested one.
func listPersons(value []byte) (persons []string, isJSON bool) {
	value = bytes.TrimPrefix(value, []byte("\uFEFF"))
	if !jsontext.Value(value).IsValid() {
		return nil, false
	}
	level := []jsontext.Value{bytes.TrimSpace(value)}
	for range maxResourceDepth {
		var children []jsontext.Value
		for _, parent := range level {
			object := rawjson.SplitObject(parent)
			if person := describePerson(object); person != "" {
				persons = append(persons, person)
			}
			if parent.Kind() == '[' {
				children = append(children, rawjson.SplitArray(parent)...)
			}
			children = append(children, selectValues(object, "entry")...)
			children = append(children, selectValues(object, "resource")...)
		}
		level = children
	}
	return persons, len(level) == 0
}

// describePerson ignores what JSON libraries change: white space, escapes, the order of members, and empty members.
// It returns "" unless resource is a Patient, or is no Bundle and has one of identifyingMembers.
func describePerson(resource rawjson.Object) (description string) {
	hasType := func(resourceType string) bool {
		return slices.ContainsFunc(selectValues(resource, "resourceType"), func(value jsontext.Value) bool {
			return rawjson.DecodeString(value) == resourceType
		})
	}
	if hasType("Bundle") && !hasType("Patient") { // It may have an identifier of its own.
		return ""
	}
	for _, name := range identifyingMembers {
		for _, member := range selectValues(resource, name) {
			member = member.Clone()
			if member.Canonicalize() == nil && !slices.Contains([]string{"null", "[]", `""`}, string(member)) {
				description += name + string(member)
			}
		}
	}
	if description == "" && hasType("Patient") {
		return "unidentified"
	}
	return description
}

// selectValues returns the values of the members that have name in any letter case.
func selectValues(object rawjson.Object, name string) (values []jsontext.Value) {
	for _, member := range object {
		if strings.EqualFold(member.Name, name) {
			values = append(values, member.Value)
		}
	}
	return values
}
