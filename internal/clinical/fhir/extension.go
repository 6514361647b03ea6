package fhir

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

// GetExtensionValues returns the values of the last SetExtensionValues with url.
func (b *Bundle) GetExtensionValues(url string) []string {
	for _, value := range b.members.CollectValues("meta.extension") {
		if extension := rawjson.SplitObject(value); extension.GetString("url") == url {
			return strings.Fields(extension.GetString("valueString"))
		}
	}
	return nil
}

// SetExtensionValues stores values, which have no white space, in an extension of the Bundle's own meta.
func (b *Bundle) SetExtensionValues(url string, values []string) {
	var extension rawjson.Object
	extension.SetValue("url", rawjson.QuoteString(url))
	extension.SetValue("valueString", rawjson.QuoteString(strings.Join(values, " ")))
	meta := rawjson.SplitObject(b.members.GetValue("meta"))
	others := slices.DeleteFunc(meta.CollectValues("extension"), func(value jsontext.Value) bool {
		return rawjson.SplitObject(value).GetString("url") == url
	})
	meta.SetValue("extension", rawjson.JoinArray(append(others, extension.Append(nil))))
	b.members.SetValue("meta", meta.Append(nil))
}
