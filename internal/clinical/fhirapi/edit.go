package fhirapi

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

// editMerger gives each value that a client has sent back without editing it its stored bytes.
type editMerger struct {
	// preservesNumbers means that the client evidently does not reformat numbers.
	preservesNumbers bool
	// convertReference returns the stored form of a new reference.
	convertReference func(served string) string
}

func keepReference(reference string) string { return reference }

// mergeObjects is mergeValue for three objects.
func (m editMerger) mergeObjects(stored, served, sent rawjson.Object) (merged rawjson.Object, isEdited bool) {
	isEdited = len(sent) != len(served)
	merged = slices.Clone(sent)
	for index, member := range sent {
		value, isValueEdited := m.mergeValue(member.Name, stored.GetValue(member.Name), served.GetValue(member.Name), member.Value)
		merged[index].Value = value
		isEdited = isEdited || isValueEdited
	}
	return merged, isEdited
}

// mergeValue returns the value to store for sent, which is that of the member called name. stored and
// served are the value that sent replaces, or nil. They differ only in their references.
func (m editMerger) mergeValue(name string, stored, served, sent jsontext.Value) (merged jsontext.Value, isEdited bool) {
	kind := sent.Kind()
	switch {
	case served.Kind() != kind:
	case bytes.Equal(served, sent), kind == '"' && rawjson.DecodeString(served) == rawjson.DecodeString(sent):
		return stored, false
	case kind == '0' && !m.preservesNumbers && isReformattedNumber(served, sent):
		return stored, false
	case kind == '{':
		members, isEdited := m.mergeObjects(rawjson.SplitObject(stored), rawjson.SplitObject(served), rawjson.SplitObject(sent))
		if !isEdited {
			return stored, false
		}
		return members.Append(nil), true
	case kind == '[':
		return m.mergeArrays(stored, served, sent)
	}
	if name == referenceMember && kind == '"' {
		text := rawjson.DecodeString(sent)
		switch converted := m.convertReference(text); {
		case stored.Kind() == kind && converted == rawjson.DecodeString(stored): // it has several served forms
			return stored, false
		case converted != text:
			return rawjson.QuoteString(converted), true
		}
	}
	return replaceReferences(sent, m.convertReference), true
}

func (m editMerger) mergeArrays(stored, served, sent jsontext.Value) (merged jsontext.Value, isEdited bool) {
	storedItems := rawjson.SplitArray(stored)
	servedItems := rawjson.SplitArray(served)
	sentItems := rawjson.SplitArray(sent)
	isEdited = len(sentItems) != len(servedItems)
	values := make([]jsontext.Value, len(sentItems))
	for index, previousIndex := range alignElements(servedItems, sentItems) {
		storedItem, servedItem := getElement(storedItems, previousIndex), getElement(servedItems, previousIndex)
		value, isValueEdited := m.mergeValue("", storedItem, servedItem, sentItems[index])
		values[index] = value
		isEdited = isEdited || isValueEdited || previousIndex != index
	}
	if !isEdited {
		return stored, false
	}
	return rawjson.JoinArray(values), true
}

// isReformattedNumber reports whether sent is what JavaScript or Python writes after it has parsed the number served.
func isReformattedNumber(served, sent jsontext.Value) bool {
	if string(sent) == canonicalizeValue(served) { // RFC 8785 has JavaScript's format.
		return true
	}
	value, err := strconv.ParseFloat(string(served), 64)
	if err != nil || !bytes.ContainsAny(served, ".eE") { // Python keeps an integer as it is.
		return false
	}
	return string(sent) == formatPythonFloat(value)
}

func formatPythonFloat(value float64) string {
	scientific := strconv.FormatFloat(value, 'e', -1, 64)
	_, exponentText, _ := strings.Cut(scientific, "e")
	if exponent, _ := strconv.Atoi(exponentText); exponent < -4 || exponent >= 16 {
		return scientific
	}
	text := strconv.FormatFloat(value, 'f', -1, 64)
	if !strings.Contains(text, ".") {
		text += ".0"
	}
	return text
}

// canonicalizeValue returns the form of RFC 8785 of value, which is valid JSON.
func canonicalizeValue(value jsontext.Value) string {
	canonical := value.Clone()
	if canonical.Canonicalize() != nil {
		return string(value)
	}
	return string(canonical)
}
