package chart

import "pickett.example/maskstore/internal/util/rawjson"

// HasEntries reports whether value is a Bundle with an entry. It needs no memory for the entries.
func HasEntries(value []byte) bool {
	entries := rawjson.FindValue(value, "entry")
	return IsBundle(value) && entries.Kind() == '[' && entries[1:].Kind() == '{'
}

// IsBundle reports whether value declares itself a Bundle. It validates nothing.
func IsBundle(value []byte) bool {
	return rawjson.DecodeString(rawjson.FindValue(value, "resourceType")) == "Bundle"
}
