// Package rawjson reads and edits JSON without changing the bytes or the order of what it does not edit.
package rawjson

import (
	"bytes"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Member is one member of a JSON object. Its value has the original bytes.
type Member struct {
	Name  string
	Value jsontext.Value
}

// Object is a JSON object whose members keep their order and their bytes.
type Object []Member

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

// DecodeString returns "" unless value is a string. It must have no surrounding white space.
func DecodeString(value jsontext.Value) string {
	if value.Kind() != '"' {
		return ""
	}
	if last := len(value) - 1; last > 0 && value[0] == value[last] && bytes.IndexByte(value, '\\') < 0 {
		return string(value[1:last])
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

// CollectValues returns the values at path, which has dots between member names. It takes each element of an array.
func (o Object) CollectValues(path string) (values []jsontext.Value) {
	name, remainingPath, isNested := strings.Cut(path, ".")
	elements := SplitArray(o.GetValue(name))
	if !isNested {
		return elements
	}
	for _, element := range elements {
		values = append(values, SplitObject(element).CollectValues(remainingPath)...)
	}
	return values
}

// Append appends the object as JSON.
func (o Object) Append(text []byte) []byte { return append(o.AppendMembers(append(text, '{')), '}') }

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

// JoinArray returns the JSON array of elements.
func JoinArray(elements []jsontext.Value) jsontext.Value {
	text := []byte{'['}
	for index, element := range elements {
		if index > 0 {
			text = append(text, ',')
		}
		text = append(text, element...)
	}
	return append(text, ']')
}

// QuoteString returns text as a JSON string.
func QuoteString(text string) jsontext.Value {
	quoted, _ := jsontext.AppendQuote(nil, text) // text comes from valid JSON, and so is UTF-8
	return quoted
}
