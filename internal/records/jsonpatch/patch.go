// Package jsonpatch applies RFC 6902 JSON Patches, one after another, to a document that is parsed once.
// Whatever a patch does not touch keeps its text, including whitespace and the digits of a number.
package jsonpatch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/sentinel"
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
	patch, err := decodeOperations(bytes.TrimPrefix(text, byteOrderMark))
	if err != nil {
		if syntaxError, isSyntax := errors.AsType[*jsontext.SyntacticError](err); isSyntax {
			return nil, fmt.Errorf("%w: invalid JSON, invalid UTF-8 or a repeated member name at byte %d",
				ErrInvalid, syntaxError.ByteOffset)
		}
		return nil, fmt.Errorf("%w: expected a JSON array of objects whose op, path and from are strings", ErrInvalid)
	}
	if len(patch) > MaxOperationCount {
		return nil, fmt.Errorf("%w: it has too many operations, expected at most %d", ErrInvalid, MaxOperationCount)
	}
	for index, next := range patch {
		if expected := next.findDefect(); expected != "" {
			return nil, fmt.Errorf("%w: the operation at index %d needs %s", ErrInvalid, index, expected)
		}
	}
	return patch, nil
}

// decodeOperations stops at the first operation over the limit, because a million empty ones take 20 times their text.
func decodeOperations(text []byte) (Patch, error) {
	decoder, patch := jsontext.NewDecoder(bytes.NewBuffer(text)), Patch{}
	if token, err := decoder.ReadToken(); token.Kind() != '[' {
		return nil, cmp.Or(err, ErrInvalid)
	}
	for decoder.PeekKind() != ']' {
		var next operation
		if err := json.UnmarshalDecode(decoder, &next); err != nil {
			return nil, err
		}
		if patch = append(patch, next); len(patch) > MaxOperationCount {
			return patch, nil
		}
	}
	if _, err := decoder.ReadToken(); err != nil {
		return nil, err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, ErrInvalid)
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

// CountCopies returns the number of copy operations, each of which can double a document's size.
func (p Patch) CountCopies() (count int) {
	for _, next := range p {
		if next.Op == "copy" {
			count++
		}
	}
	return count
}

// CountPathTokens returns the number of tokens in all pointers.
func (p Patch) CountPathTokens() (count int) {
	for _, next := range p {
		count += strings.Count(*next.Path, "/")
		if next.From != nil {
			count += strings.Count(*next.From, "/")
		}
	}
	return count
}
