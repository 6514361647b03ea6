package fhir

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

// maxAddedNoteCount bounds the candidates that FindAddedNotes hashes: base or the clients have at most so many notes.
const maxAddedNoteCount = 100

// FindAddedNotes reports whether resource has the content of base apart from elements at the end of its member note,
// and returns those. A ledger has only the digest of base, so the function tries each number of such elements.
// hasNotationEdit means that any other notation of a number may be a client's choice.
func FindAddedNotes(resource []byte, base Digest, hasNotationEdit bool) (added []jsontext.Value, isFound bool) {
	members := rawjson.SplitObject(resource)
	notes := rawjson.SplitArray(members.GetValue("note"))
	for count := len(notes); count >= 0; count-- {
		if count > maxAddedNoteCount && len(notes)-count > maxAddedNoteCount {
			continue
		}
		candidate := resource
		if count < len(notes) {
			candidate = replaceNotes(members, notes[:count])
		}
		digest := ParseDescription(candidate).Digest
		// As in any other comparison, a reformatted number is no edit, but a chosen precision is one.
		isReformatted := digest.Content == base.Content && !hasNotationEdit && !HasPaddedNumber(candidate)
		if digest.HasSameContent(base) || isReformatted {
			return notes[count:], true
		}
	}
	return nil, false
}

// AppendNotes returns resource with those of added that it lacks, or nil if its member note is no array.
func AppendNotes(resource []byte, added []jsontext.Value) []byte {
	members := rawjson.SplitObject(resource)
	ownNotes := rawjson.SplitArray(members.GetValue("note"))
	added = slices.DeleteFunc(slices.Clone(added), func(note jsontext.Value) bool { return containsNote(ownNotes, note) })
	switch {
	case len(added) == 0:
		return resource
	case members.FindMember("note") >= 0 && members.GetValue("note").Kind() != '[':
		return nil
	}
	return replaceNotes(members, slices.Concat(ownNotes, added))
}

// RemoveDeletedNotes returns resource without those of the notes appended to the version base that current lacks.
func RemoveDeletedNotes(resource []byte, base Digest, current []byte) []byte {
	added, _ := FindAddedNotes(resource, base, false)
	currentNotes := rawjson.SplitArray(rawjson.FindValue(current, "note"))
	remaining := slices.DeleteFunc(slices.Clone(added), func(note jsontext.Value) bool { return !containsNote(currentNotes, note) })
	if len(remaining) == len(added) {
		return resource
	}
	members := rawjson.SplitObject(resource)
	notes := rawjson.SplitArray(members.GetValue("note"))
	return replaceNotes(members, slices.Concat(notes[:len(notes)-len(added)], remaining))
}

func containsNote(notes []jsontext.Value, note jsontext.Value) bool {
	return slices.ContainsFunc(notes, func(other jsontext.Value) bool { return isSameJSON(other, note) })
}

// replaceNotes omits the member if notes is empty, because FHIR has no empty arrays.
func replaceNotes(members rawjson.Object, notes []jsontext.Value) []byte {
	members = slices.Clone(members)
	if len(notes) == 0 {
		return slices.DeleteFunc(members, func(m rawjson.Member) bool { return m.Name == "note" }).Append(nil)
	}
	members.SetValue("note", rawjson.JoinArray(notes))
	return members.Append(nil)
}

// HasSameLabels reports whether the members meta of two resources differ at most in lastUpdated and versionId,
// which every server sets by itself.
func HasSameLabels(first, second []byte) bool {
	return isSameJSON(getLabels(first).Append(nil), getLabels(second).Append(nil))
}

func isSameJSON(first, second jsontext.Value) bool {
	first, second = first.Clone(), second.Clone()
	return first.Canonicalize() == nil && second.Canonicalize() == nil && bytes.Equal(first, second)
}
