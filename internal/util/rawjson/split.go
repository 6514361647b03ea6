package rawjson

import (
	"bytes"
	"iter"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// The functions of this file require JSON that has been validated once. They only find the boundaries of its values,
// which is several times as fast as a decoder that validates each level again. Other input gives an unspecified result.

// SplitObject returns the members of value, which they alias. It returns nil if value is not an object.
func SplitObject(value jsontext.Value) Object {
	if value.Kind() != '{' {
		return nil
	}
	members := make(Object, 0, 32) // on the stack, so that the result has no spare capacity
	for quotedName, memberValue := range iterateMembers(value) {
		members = append(members, Member{DecodeString(quotedName), memberValue})
	}
	return append(Object{}, members...)
}

// FindValue is SplitObject(value).GetValue(name) without an allocation.
func FindValue(value jsontext.Value, name string) jsontext.Value {
	for quotedName, memberValue := range iterateMembers(value) {
		if isString(quotedName, name) {
			return memberValue
		}
	}
	return nil
}

// iterateMembers yields the quoted name and the value of each member, if value is an object.
func iterateMembers(value jsontext.Value) iter.Seq2[jsontext.Value, jsontext.Value] {
	return func(yield func(quotedName, memberValue jsontext.Value) bool) {
		if value.Kind() != '{' {
			return
		}
		index := skipSeparators(value, bytes.IndexByte(value, '{')+1)
		for index < len(value) && value[index] == '"' {
			nameEnd := skipString(value, index)
			start := skipSeparators(value, nameEnd)
			end := skipValue(value, start)
			if !yield(value[index:nameEnd], value[start:end:end]) {
				return
			}
			index = skipSeparators(value, end)
		}
	}
}

// SplitArray returns the result of IterateElements.
func SplitArray(value jsontext.Value) []jsontext.Value { return slices.Collect(IterateElements(value)) }

// IterateElements yields the elements of value, which they alias. A value that is not
// an array counts as one element, and null or an empty value as none.
func IterateElements(value jsontext.Value) iter.Seq[jsontext.Value] {
	return func(yield func(jsontext.Value) bool) {
		switch value.Kind() {
		case 0, 'n':
		case '[':
			start := skipSeparators(value, bytes.IndexByte(value, '[')+1)
			for end := skipValue(value, start); end > start; end = skipValue(value, start) {
				if !yield(value[start:end:end]) {
					return
				}
				start = skipSeparators(value, end)
			}
		default:
			yield(value)
		}
	}
}

// ReplaceMemberStrings returns text with the result of replace in place of each string, at any depth, that is the value
// of a member called name. All other bytes stay. The result aliases text if replace changes nothing.
func ReplaceMemberStrings(text []byte, name string, replace func(value string) string) []byte {
	var rewritten []byte
	copiedBytes := 0
	for index := 0; index < len(text); {
		if text[index] != '"' {
			index++
			continue
		}
		quoted := text[index:skipString(text, index)]
		index += len(quoted)
		if !isString(quoted, name) {
			continue
		}
		start := skipSeparators(text, index)
		if !slices.Contains(text[index:start], ':') || jsontext.Value(text[start:]).Kind() != '"' {
			continue
		}
		index = skipString(text, start)
		original := DecodeString(text[start:index])
		if replacement := replace(original); replacement != original {
			rewritten, _ = jsontext.AppendQuote(append(rewritten, text[copiedBytes:start]...), replacement)
			copiedBytes = index
		}
	}
	if rewritten == nil {
		return text
	}
	return append(rewritten, text[copiedBytes:]...)
}

// isString reports whether quoted decodes to expected.
func isString(quoted []byte, expected string) bool {
	if len(quoted) < len(expected)+len(`""`) {
		return false
	}
	if bytes.IndexByte(quoted, '\\') >= 0 {
		return DecodeString(quoted) == expected
	}
	return string(quoted[1:len(quoted)-1]) == expected
}

func isSeparator(character byte) bool {
	return character <= ' ' || character == ',' || character == ':'
}

// skipSeparators returns the first index from start that has no white space, comma or colon.
func skipSeparators(text []byte, start int) int {
	for start < len(text) && isSeparator(text[start]) {
		start++
	}
	return start
}

// skipString returns the index after the string that begins at start.
func skipString(text []byte, start int) int {
	for index := start + 1; ; index++ {
		offset := bytes.IndexByte(text[index:], '"')
		if offset < 0 {
			return len(text)
		}
		index += offset
		backslashCount := 0
		for text[index-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return index + 1
		}
	}
}

// skipValue returns the index after the value that begins at start, or start if an object or array ends there.
func skipValue(text []byte, start int) int {
	depth := 0
	for index := start; index < len(text); index++ {
		switch character := text[index]; character {
		case '"':
			index = skipString(text, index) - 1
		case '{', '[':
			depth++
		case '}', ']':
			if depth == 0 {
				return index
			}
			depth--
		default:
			if depth == 0 && isSeparator(character) {
				return index
			}
		}
	}
	return len(text)
}
