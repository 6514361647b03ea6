package fhir

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

// This file compares two copies of one order or allergy, which have different IDs but a common business identifier.

// ListIdentifiers returns SYSTEM|VALUE for each identifier of resource that has both.
func ListIdentifiers(resource []byte) (identifiers []string) {
	for element := range rawjson.IterateElements(rawjson.FindValue(resource, "identifier")) {
		identifier := rawjson.SplitObject(element)
		if system, value := identifier.GetString("system"), identifier.GetString("value"); system != "" && value != "" {
			identifiers = append(identifiers, system+"|"+value)
		}
	}
	return identifiers
}

// IsEnteredInError reports whether the status of resource withdraws it.
func IsEnteredInError(resource []byte) bool {
	return slices.Contains(listStatuses(rawjson.SplitObject(resource)), "entered-in-error")
}

// HasEnded reports whether a status of resource says that it no longer applies.
func HasEnded(resource []byte) bool {
	isEnded := func(status string) bool { return slices.Contains(endedStatuses, status) }
	return slices.ContainsFunc(listStatuses(rawjson.SplitObject(resource)), isEnded)
}

// copyMembers differ between two copies without a contradiction.
var copyMembers = []string{"id", "meta", "text", "identifier"}

// HasContradiction reports whether two resources have a member with different values, apart from copyMembers.
func HasContradiction(first, second []byte) bool {
	firstMembers := rawjson.SplitObject(first)
	return slices.ContainsFunc(rawjson.SplitObject(second), func(member rawjson.Member) bool {
		value := firstMembers.GetValue(member.Name)
		return value != nil && !slices.Contains(copyMembers, member.Name) && !isEqualJSON(value, member.Value)
	})
}

func isEqualJSON(first, second jsontext.Value) bool {
	first, second = first.Clone(), second.Clone()
	return first.Canonicalize() == nil && second.Canonicalize() == nil && bytes.Equal(first, second)
}
