package jsonpatch

import (
	"bytes"
	"iter"

	"github.com/go-json-experiment/json/jsontext"
)

const whitespace = " \t\r\n"

// source is an immutable JSON text with an index that skips any value in one step.
// The index takes four times the text, whereas a syntax tree of small values takes a hundred times.
type source struct {
	text  []byte
	ends  []int32 // at the offset of each value and member name, the offset after it
	depth int     // how many arrays and objects enclose the innermost value
}

// span is one value or member name in a source.
type span struct {
	source *source
	start  int
}

// sourceItem is an element or a member in a source. From start to end it includes the whitespace around it,
// except that after the last item, which stays before the closing bracket.
type sourceItem struct {
	start, end  int
	name, value span // name is zero for an element
}

// parseValue returns the value of text, which must be valid JSON.
func parseValue(text []byte) span {
	s := &source{text: text, ends: make([]int32, len(text))}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	var openOffsets []int
	for end := 0; ; {
		start := s.skipBytes(end, whitespace+",:")
		token, err := decoder.ReadToken()
		if err != nil {
			return span{s, s.skipBytes(0, whitespace)}
		}
		end = int(decoder.InputOffset())
		if kind := token.Kind(); kind == '[' || kind == '{' {
			openOffsets = append(openOffsets, start)
			s.depth = max(s.depth, len(openOffsets))
		} else if kind == ']' || kind == '}' {
			start, openOffsets = openOffsets[len(openOffsets)-1], openOffsets[:len(openOffsets)-1]
		}
		s.ends[start] = int32(end)
	}
}

// skipBytes returns the first offset from offset on whose byte is not in skipped.
func (s *source) skipBytes(offset int, skipped string) int {
	return len(s.text) - len(bytes.TrimLeft(s.text[offset:], skipped))
}

func (v span) getKind() jsontext.Kind { return jsontext.Value(v.getText()).Kind() }

func (v span) isComposite() bool { return v.getKind() == '[' || v.getKind() == '{' }

func (v span) getEnd() int { return int(v.source.ends[v.start]) }

func (v span) getText() []byte { return v.source.text[v.start:v.getEnd()] }

// decodeString requires a string or a member name.
func (v span) decodeString() string {
	decoded, _ := jsontext.AppendUnquote(nil, v.getText())
	return string(decoded)
}

// getClosingText returns the closing bracket of a composite, with the whitespace before it.
func (v span) getClosingText() []byte {
	text := v.getText()
	return text[len(bytes.TrimRight(text[:len(text)-1], whitespace)):]
}

// readItem returns the item of a composite that begins at start, after a bracket or a comma.
func (v span) readItem(start int) sourceItem {
	s := v.source
	item := sourceItem{start: start, value: span{s, s.skipBytes(start, whitespace)}}
	if v.getKind() == '{' {
		item.name, item.value = item.value, span{s, s.skipBytes(item.value.getEnd(), whitespace+":")}
	}
	if item.end = s.skipBytes(item.value.getEnd(), whitespace); s.text[item.end] != ',' {
		item.end = item.value.getEnd()
	}
	return item
}

// listItems requires a composite.
func (v span) listItems() iter.Seq[sourceItem] {
	return func(yield func(sourceItem) bool) {
		for start, end := v.start+1, v.getEnd()-len(v.getClosingText()); start < end; {
			item := v.readItem(start)
			if !yield(item) {
				return
			}
			start = item.end + 1
		}
	}
}

func (v span) countItems() (count int) {
	for range v.listItems() {
		count++
	}
	return count
}
