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

// Apply applies all of patch, or leaves the document unchanged and returns why.
func (d *Document) Apply(patch Patch) Refusal {
	var (
		original    *Document
		testedPaths []string
	)
	for index, next := range patch {
		change, reason := d.prepareEdit(next, testedPaths)
		if next.Op == "test" {
			testedPaths = append(testedPaths, *next.Path)
		} else if reason == 0 {
			// A copy costs as much as the whole document, and the common patch of one change needs none.
			canFailLater := index < len(patch)-1 || next.Op == "move" || d.sizeBound+change.addedBytes > d.maxBytes
			if original == nil && canFailLater {
				original = &Document{prefix: d.prefix, root: d.root.Clone(), maxBytes: d.maxBytes, sizeBound: d.sizeBound}
			}
			reason = d.applyEdit(change)
		}
		if reason != 0 {
			if original != nil {
				*d = *original
			}
			return NewRefusal(reason, index)
		}
	}
	return 0
}

// edit is an operation as a removal, an addition or both.
type edit struct {
	removedPath *string
	op, path    string // op is add or replace
	value       []byte // nil if nothing is added
	addedBytes  int
}

// prepareEdit changes nothing. It evaluates a test completely.
func (d *Document) prepareEdit(o operation, testedPaths []string) (edit, Reason) {
	e, source := edit{op: "add", path: *o.Path, value: o.Value}, *o.Path
	if o.Op == "move" || o.Op == "copy" {
		source = *o.From
	}
	found := d.root.Find(source)
	switch {
	case found == nil && o.Op != "add":
		return e, MissingPath
	case o.Op == "test" && !isEqual(found.Value, parseValue(o.Value)):
		return e, FailedTest
	case o.Op == "test":
		return e, 0
	case o.Op == "remove":
		e.removedPath, e.value = o.Path, nil
	case o.Op == "replace" && e.path != "":
		e.op = o.Op
	case o.Op == "move" && source == e.path:
		return edit{}, 0
	case o.Op == "move":
		e.removedPath, e.value = o.From, hujson.Value{Value: found.Value}.Pack()
	case o.Op == "copy":
		e.value = hujson.Value{Value: found.Value}.Pack()
	}
	overwrites := e.op == "replace" || d.root.Find(e.path) != nil && !d.isArrayElement(e.path)
	if e.removedPath != nil && !d.isTested(source, testedPaths) || overwrites && !d.isTested(e.path, testedPaths) {
		return e, UntestedIndex
	}
	if e.value != nil && strings.Count(e.path, "/")+getDepth(parseValue(e.value)) > maxDepth {
		return e, TooDeep
	}
	const maxEscapeBytes, punctuationBytes = 6, 4 // of a new member's name, and around it
	e.addedBytes = len(e.value) + maxEscapeBytes*len(e.path) + punctuationBytes
	return e, 0
}

func (d *Document) applyEdit(e edit) Reason {
	if e.removedPath != nil {
		path := *e.removedPath
		if d.runOperation("remove", path, []byte("null")) != nil {
			return MissingPath
		}
		removeTrailingComma(d.root.Find(path[:strings.LastIndexByte(path, '/')]).Value)
	}
	if e.value != nil && (d.isPastArrayEnd(e.path) || d.runOperation(e.op, e.path, e.value) != nil) {
		return MissingPath
	}
	d.sizeBound += e.addedBytes
	if d.sizeBound > d.maxBytes {
		d.sizeBound = len(d.Encode())
	}
	if d.sizeBound > d.maxBytes {
		return TooLarge
	}
	return 0
}

func (d *Document) runOperation(op, path string, value []byte) error {
	text := slices.Concat([]byte(`[{"op":"`+op+`","path":`), hujson.String(path), []byte(`,"value":`), value, []byte("}]"))
	return d.root.Patch(text)
}

// findParentArray returns the array that the last token of path indexes, or nil, and that token.
func (d *Document) findParentArray(path string) (*hujson.Array, string) {
	separator := strings.LastIndexByte(path, '/')
	if separator < 0 {
		return nil, ""
	}
	parent := d.root.Find(path[:separator])
	if parent == nil {
		return nil, ""
	}
	array, _ := parent.Value.(*hujson.Array)
	return array, path[separator+1:]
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

// isTested reports whether path has no array index, or some test covers the innermost element on it:
// a test of that element, of a part of it, or of a value that contains it.
func (d *Document) isTested(path string, testedPaths []string) bool {
	for ; path != ""; path = path[:strings.LastIndexByte(path, '/')] {
		if d.isArrayElement(path) {
			return slices.ContainsFunc(testedPaths, func(tested string) bool {
				return isWithin(tested, path) || isWithin(path, tested)
			})
		}
	}
	return true
}

// isWithin reports whether path is ancestor or lies below it.
func isWithin(path, ancestor string) bool { return strings.HasPrefix(path+"/", ancestor+"/") }
