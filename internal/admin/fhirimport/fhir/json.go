package fhir

import (
	"bytes"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// member is one member of a JSON object. Its value has the original bytes.
type member struct {
	name  string
	value jsontext.Value
}

// object is a JSON object whose members keep their order and their bytes.
type object []member

var decoderPool = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// splitObject returns the members of value, which is valid JSON and which they alias.
// It returns nil if value is not an object.
func splitObject(value jsontext.Value) object {
	if value.Kind() != '{' {
		return nil
	}
	decoder := decoderPool.Get().(*jsontext.Decoder)
	defer decoderPool.Put(decoder)
	decoder.Reset(bytes.NewBuffer(value), jsontext.AllowDuplicateNames(true))
	members := make(object, 0, 16)
	for _, _ = decoder.ReadToken(); decoder.PeekKind() == '"'; {
		token, _ := decoder.ReadToken()
		name := token.String()
		text, _ := decoder.ReadValue()
		end := int(decoder.InputOffset())
		members = append(members, member{name, value[end-len(text) : end]})
	}
	return members
}

// splitArray returns the elements of value, which is valid JSON or empty. A value that is not
// an array counts as one element, and null as none.
func splitArray(value jsontext.Value) (elements []jsontext.Value) {
	switch value.Kind() {
	case 0, 'n':
		return nil
	case '[':
		_ = json.Unmarshal(value, &elements) // value is valid
		return elements
	}
	return []jsontext.Value{value}
}

func (o object) findMember(name string) int {
	return slices.IndexFunc(o, func(m member) bool { return m.name == name })
}

// getValue returns nil if the member is absent.
func (o object) getValue(name string) jsontext.Value {
	if index := o.findMember(name); index >= 0 {
		return o[index].value
	}
	return nil
}

// getString returns "" if the member is absent or is not a string.
func (o object) getString(name string) string { return decodeString(o.getValue(name)) }

// decodeString returns "" unless value is a string.
func decodeString(value jsontext.Value) string {
	if value.Kind() != '"' {
		return ""
	}
	text, _ := jsontext.AppendUnquote(nil, value)
	return string(text)
}

// isOptionalString reports whether the member is a string, null or absent.
func (o object) isOptionalString(name string) bool {
	kind := o.getValue(name).Kind()
	return kind == 0 || kind == '"' || kind == 'n'
}

// setValue replaces a member, or appends it.
func (o *object) setValue(name string, value jsontext.Value) {
	if index := o.findMember(name); index >= 0 {
		(*o)[index].value = value
	} else {
		*o = append(*o, member{name, value})
	}
}

// appendMembers appends the members without the enclosing braces.
func (o object) appendMembers(text []byte) []byte {
	for index, m := range o {
		if index > 0 {
			text = append(text, ',')
		}
		text, _ = jsontext.AppendQuote(text, m.name)
		text = append(append(text, ':'), m.value...)
	}
	return text
}

func quoteString(text string) jsontext.Value {
	quoted, _ := jsontext.AppendQuote(nil, text) // text comes from valid JSON, and so is UTF-8
	return quoted
}

// replaceStrings returns text, which is valid JSON, with the result of replace in place of each
// member called reference or id that is a string. All other bytes stay.
func replaceStrings(text []byte, replace func(pointer jsontext.Pointer, value string) string) []byte {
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
			rewritten = append(append(rewritten, text[copiedBytes:end-len(value)]...), quoteString(replacement)...)
			copiedBytes = end
		}
	}
}
