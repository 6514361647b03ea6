// Package rawjson reads and edits JSON without changing the bytes or the order of what it does not edit.
package rawjson

import (
	"bytes"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Member is one member of a JSON object. Its value has the original bytes.
type Member struct {
	Name  string
	Value jsontext.Value
}

// Object is a JSON object whose members keep their order and their bytes.
type Object []Member

var decoderPool = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// SplitObject returns the members of value, which is valid JSON and which they alias.
// It returns nil if value is not an object.
func SplitObject(value jsontext.Value) Object {
	if value.Kind() != '{' {
		return nil
	}
	decoder := decoderPool.Get().(*jsontext.Decoder)
	defer decoderPool.Put(decoder)
	decoder.Reset(bytes.NewBuffer(value), jsontext.AllowDuplicateNames(true))
	members := make(Object, 0, 16)
	for _, _ = decoder.ReadToken(); decoder.PeekKind() == '"'; {
		token, _ := decoder.ReadToken()
		name := token.String()
		text, _ := decoder.ReadValue()
		end := int(decoder.InputOffset())
		members = append(members, Member{name, value[end-len(text) : end]})
	}
	return members
}

// SplitArray returns the elements of value, which is valid JSON or empty. A value that is not
// an array counts as one element, and null as none.
func SplitArray(value jsontext.Value) (elements []jsontext.Value) {
	switch value.Kind() {
	case 0, 'n':
		return nil
	case '[':
		_ = json.Unmarshal(value, &elements) // value is valid
		return elements
	}
	return []jsontext.Value{value}
}

// FindMember returns the index of the member, or -1.
func (o Object) FindMember(name string) int {
	return slices.IndexFunc(o, func(m Member) bool { return m.Name == name })
}

// GetValue returns nil if the member is absent.
func (o Object) GetValue(name string) jsontext.Value {
	if index := o.FindMember(name); index >= 0 {
		return o[index].Value
	}
	return nil
}

// GetString returns "" if the member is absent or is not a string.
func (o Object) GetString(name string) string { return DecodeString(o.GetValue(name)) }

// DecodeString returns "" unless value is a string.
func DecodeString(value jsontext.Value) string {
	if value.Kind() != '"' {
		return ""
	}
	text, _ := jsontext.AppendUnquote(nil, value)
	return string(text)
}

// IsOptionalString reports whether the member is a string, null or absent.
func (o Object) IsOptionalString(name string) bool {
	kind := o.GetValue(name).Kind()
	return kind == 0 || kind == '"' || kind == 'n'
}

// SetValue replaces a member, or appends it.
func (o *Object) SetValue(name string, value jsontext.Value) {
	if index := o.FindMember(name); index >= 0 {
		(*o)[index].Value = value
	} else {
		*o = append(*o, Member{name, value})
	}
}

// AppendMembers appends the members without the enclosing braces.
func (o Object) AppendMembers(text []byte) []byte {
	for index, m := range o {
		if index > 0 {
			text = append(text, ',')
		}
		text, _ = jsontext.AppendQuote(text, m.Name)
		text = append(append(text, ':'), m.Value...)
	}
	return text
}

// QuoteString returns text as a JSON string.
func QuoteString(text string) jsontext.Value {
	quoted, _ := jsontext.AppendQuote(nil, text) // text comes from valid JSON, and so is UTF-8
	return quoted
}
