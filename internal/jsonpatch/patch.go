// Package jsonpatch applies RFC 6902 JSON Patches, one after another, to a document that is parsed once.
// Whatever a patch does not touch keeps its text, including whitespace and the digits of a number.
//
// The syntax tree and its edits are those of hujson. This package adds the limits, the rollback of a
// refused patch, and the cases in which that library departs from the RFC.
package jsonpatch

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/sentinel"
)

// MaxOperationCount bounds the work that one patch causes for the writer that applies it.
const MaxOperationCount = 1000

// ErrInvalid means that a patch is malformed, or changes an array element that it has not tested.
var ErrInvalid = sentinel.New("invalid patch")

var (
	byteOrderMark  = []byte("\ufeff")
	pointerPattern = regexp.MustCompile(`^(/([^~]|~[01])*)?$`)
)

// Patch is a valid sequence of operations.
type Patch []operation

type operation struct {
	Op    string         `json:"op"`
	Path  *string        `json:"path"`
	From  *string        `json:"from,omitzero"`
	Value jsontext.Value `json:"value,omitzero"`
}

// Parse returns an error that wraps ErrInvalid and quotes nothing of text, which is patient data.
func Parse(text []byte) (Patch, error) {
	var patch Patch
	if err := json.Unmarshal(bytes.TrimPrefix(text, byteOrderMark), &patch); err != nil || patch == nil {
		if syntaxError, isSyntax := errors.AsType[*jsontext.SyntacticError](err); isSyntax {
			return nil, fmt.Errorf("%w: invalid JSON, invalid UTF-8 or a repeated member name at byte %d",
				ErrInvalid, syntaxError.ByteOffset)
		}
		return nil, fmt.Errorf("%w: expected a JSON array of objects whose op, path and from are strings", ErrInvalid)
	}
	if len(patch) > MaxOperationCount {
		return nil, fmt.Errorf("%w: it has %d operations, expected at most %d", ErrInvalid, len(patch), MaxOperationCount)
	}
	for index, next := range patch {
		if expected := next.findDefect(); expected != "" {
			return nil, fmt.Errorf("%w: the operation at index %d needs %s", ErrInvalid, index, expected)
		}
	}
	return patch, nil
}

// findDefect names what the operation lacks, or returns "".
func (o operation) findDefect() string {
	hasValue, hasFrom := slices.Contains([]string{"add", "replace", "test"}, o.Op), o.Op == "move" || o.Op == "copy"
	switch {
	case !hasValue && !hasFrom && o.Op != "remove":
		return `an "op" of add, remove, replace, move, copy or test`
	case !isPointer(o.Path):
		return `a "path" that is a JSON Pointer, such as "/allergies/-"`
	case hasFrom && !isPointer(o.From):
		return `a "from" that is a JSON Pointer, such as "/allergies/0"`
	case hasValue && len(o.Value) == 0:
		return `a "value"`
	case o.Op == "remove" && *o.Path == "":
		return `a "path" other than the whole document`
	case o.Op == "move" && *o.From != *o.Path && isWithin(*o.Path, *o.From):
		return `a "path" outside its "from"`
	}
	return ""
}

func isPointer(text *string) bool { return text != nil && pointerPattern.MatchString(*text) }
