package fhir

import (
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

// LacksSecurityLabel reports whether meta.security of source has a system and code that resource lacks.
func LacksSecurityLabel(resource, source []byte) bool {
	labels := rawjson.SplitObject(resource).CollectValues("meta.security")
	return slices.ContainsFunc(rawjson.SplitObject(source).CollectValues("meta.security"), func(label jsontext.Value) bool {
		expected := rawjson.SplitObject(label)
		return !slices.ContainsFunc(labels, func(other jsontext.Value) bool {
			actual := rawjson.SplitObject(other)
			return actual.GetString("system") == expected.GetString("system") && actual.GetString("code") == expected.GetString("code")
		})
	})
}
