package jsonpatch

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tailscale/hujson"
)

// maxDepth keeps every result within the nesting that parsers accept, since each copy can double it.
const maxDepth = 1000

// Document is a JSON value that patches change.
type Document struct {
	prefix   []byte // a byte order mark, or nothing
	root     hujson.Value
	maxBytes int
	// sizeBound is at least the length of the text. It saves encoding the document after each operation.
	sizeBound int
}

// NewDocument returns false unless text is JSON with unique member names. With a repeated name,
// a patch would change one member and most parsers would read the other. The result aliases text.
func NewDocument(text []byte, maxBytes int) (*Document, bool) {
	body := bytes.TrimPrefix(text, byteOrderMark)
	if !jsontext.Value(body).IsValid() {
		return nil, false
	}
	root, err := hujson.Parse(body)
	if err != nil {
		return nil, false
	}
	return &Document{prefix: text[:len(text)-len(body)], root: root, maxBytes: maxBytes, sizeBound: len(text)}, true
}

// Encode returns the document's text.
func (d *Document) Encode() []byte { return slices.Concat(d.prefix, d.root.Pack()) }

func (d *Document) runOperation(op, path string, value []byte) error {
	text := slices.Concat([]byte(`[{"op":"`+op+`","path":`), hujson.String(path), []byte(`,"value":`), value, []byte("}]"))
	return d.root.Patch(text)
}

// findParent returns the value that the last token of path refers into, or nil, and that token.
func (d *Document) findParent(path string) (hujson.ValueTrimmed, string) {
	separator := strings.LastIndexByte(path, '/')
	if separator < 0 {
		return nil, ""
	}
	parent := d.root.Find(path[:separator])
	if parent == nil {
		return nil, ""
	}
	return parent.Value, path[separator+1:]
}

// findParentArray is findParent, but returns nil for a parent that is no array.
func (d *Document) findParentArray(path string) (*hujson.Array, string) {
	parent, token := d.findParent(path)
	array, _ := parent.(*hujson.Array)
	return array, token
}

func (d *Document) isArrayElement(path string) bool {
	array, _ := d.findParentArray(path)
	return array != nil
}

// isPastArrayEnd finds the index that the RFC refuses, and at which the library would append.
func (d *Document) isPastArrayEnd(path string) bool {
	array, token := d.findParentArray(path)
	index, err := strconv.ParseUint(token, 10, 64)
	return array != nil && err == nil && index > uint64(len(array.Elements))
}
