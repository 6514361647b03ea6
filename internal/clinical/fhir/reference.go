package fhir

import (
	"bytes"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

// Reference is a literal reference. The zero Reference means that a text is not one.
type Reference struct {
	BaseURL string // empty if the reference is relative
	Name    Name
}

func (r Reference) isPatient() bool { return r.Name.GetType() == patientType }

// isExternal reports whether r names another server than that at baseURL, which is empty if it is unknown.
func (r Reference) isExternal(baseURL string) bool {
	return baseURL != "" && r.BaseURL != "" && r.BaseURL != baseURL
}

// GetID returns the id of the target.
func (r Reference) GetID() string {
	_, id := cutLastSegment(string(r.Name))
	return id
}

// IsBaseURL reports whether text can be the base of an absolute reference.
func IsBaseURL(text string) bool {
	return strings.HasPrefix(text, "https://") || strings.HasPrefix(text, "http://")
}

// ParseReference parses [base URL/]Type/id[/_history/version].
func ParseReference(text string) Reference {
	path, _, _ := strings.Cut(text, "/_history/")
	path, id := cutLastSegment(path)
	baseURL, targetType := cutLastSegment(path)
	isBaseValid := baseURL == "" || IsBaseURL(baseURL)
	if !isBaseValid || !IsValidType(targetType) || strings.ContainsAny(text, "?#") || ValidateID("id", id) != nil {
		return Reference{}
	}
	return Reference{baseURL, Name(targetType + "/" + id)}
}

func cutLastSegment(path string) (prefix, segment string) {
	index := strings.LastIndexByte(path, '/')
	return path[:max(index, 0)], path[index+1:]
}

// ReplaceStrings returns text, which is valid JSON, with the result of replace in place of each
// member called reference or id that is a string. All other bytes stay.
func ReplaceStrings(text []byte, replace func(pointer jsontext.Pointer, value string) string) []byte {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	rewritten, copiedBytes := make([]byte, 0, len(text)), 0
	for {
		token, err := decoder.ReadToken()
		if err != nil { // the end of text
			return append(rewritten, text[copiedBytes:]...)
		}
		if kind, length := decoder.StackIndex(decoder.StackDepth()); kind != '{' || length%2 == 0 {
			continue // token is not a member name
		}
		if name := token.String(); name != "reference" && name != "id" || decoder.PeekKind() != '"' {
			continue
		}
		value, _ := decoder.ReadValue()
		original, _ := jsontext.AppendUnquote(nil, value)
		replacement := replace(decoder.StackPointer(), string(original))
		if end := int(decoder.InputOffset()); replacement != string(original) {
			rewritten = append(append(rewritten, text[copiedBytes:end-len(value)]...), rawjson.QuoteString(replacement)...)
			copiedBytes = end
		}
	}
}
