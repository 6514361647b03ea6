package fhir

import "pickett.example/maskstore/internal/util/rawjson"

// ChangesOnlyNotation reports whether the resource next differs from previous in the notation of a number, and
// otherwise at most in meta and note.
func ChangesOnlyNotation(previous, next []byte) bool {
	getDigest := func(resource []byte) Digest {
		return ParseDescription(replaceNotes(rawjson.SplitObject(resource), nil)).Digest
	}
	first, second := getDigest(previous), getDigest(next)
	return first.Content == second.Content && first.Notation != second.Notation
}
