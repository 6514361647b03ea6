package jsonpatch

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tailscale/hujson"
)

// transaction is one patch while it is applied.
type transaction struct {
	*Document
	// testedPaths follow their values when the patch's own operations shift an array.
	testedPaths []string
	// copiedBytes counts moves too. Without a limit, a short patch could keep every proposer busy for minutes.
	copiedBytes int
	// undoSteps restore the arrays and objects that the patch has changed. A copy of the whole
	// document would cost each patch of a batch as much as parsing it.
	undoSteps       map[hujson.ValueTrimmed]func()
	isLastOperation bool
}

// Apply applies all of patch, or leaves the document unchanged and returns why.
func (d *Document) Apply(patch Patch) Refusal {
	original := *d
	t := &transaction{Document: d, undoSteps: map[hujson.ValueTrimmed]func(){}}
	for index, next := range patch {
		t.isLastOperation = index == len(patch)-1
		if reason := t.applyOperation(next); reason != 0 {
			for _, undo := range t.undoSteps {
				undo()
			}
			*d = original
			return NewRefusal(reason, index)
		}
	}
	return 0
}

func (t *transaction) applyOperation(o operation) Reason {
	path, source := *o.Path, *o.Path
	if o.Op == "move" || o.Op == "copy" {
		source = *o.From
	}
	found := t.root.Find(source)
	switch {
	case found == nil && o.Op != "add":
		return MissingPath
	case o.Op == "test" && !isEqual(found.Value, parseValue(o.Value)):
		return FailedTest
	case o.Op == "test":
		t.testedPaths = append(t.testedPaths, path)
		return 0
	case o.Op == "remove":
		return t.removeValue(path)
	case o.Op == "add", o.Op == "replace":
		return t.storeValue(o.Op, path, o.Value)
	case o.Op == "move" && source == path:
		return 0
	}
	value := hujson.Value{Value: found.Value}.Pack()
	t.copiedBytes += len(value)
	if t.copiedBytes > t.maxBytes {
		return TooLarge
	}
	if o.Op == "move" {
		if reason := t.removeValue(source); reason != 0 {
			return reason
		}
	}
	return t.storeValue("add", path, value)
}

func (t *transaction) removeValue(path string) Reason {
	if !t.isTested(path) {
		return UntestedIndex
	}
	parent := t.saveParent(path)
	if t.runOperation("remove", path, []byte("null")) != nil {
		return MissingPath
	}
	removeTrailingComma(parent)
	t.shiftTests(path, -1)
	return 0
}

// storeValue runs op, which is add or replace.
func (t *transaction) storeValue(op, path string, value []byte) Reason {
	if path == "" {
		op = "add" // The library refuses to replace the whole document.
	}
	overwrites := op == "replace" || t.root.Find(path) != nil && !t.isArrayElement(path)
	if overwrites && !t.isTested(path) {
		return UntestedIndex
	}
	if strings.Count(path, "/")+getDepth(parseValue(value)) > maxDepth {
		return TooDeep
	}
	const maxEscapeBytes, punctuationBytes = 6, 4 // of a new member's name, and around it
	t.sizeBound += len(value) + maxEscapeBytes*len(path) + punctuationBytes
	// The common patch of one addition is not refused after its change, and so need not copy a long list.
	if !t.isLastOperation || t.sizeBound > t.maxBytes {
		t.saveParent(path)
	}
	if t.isPastArrayEnd(path) || t.runOperation(op, path, value) != nil {
		return MissingPath
	}
	if !overwrites {
		t.shiftTests(path, 1)
	}
	if t.sizeBound > t.maxBytes {
		t.sizeBound = len(t.Encode())
	}
	if t.sizeBound > t.maxBytes {
		return TooLarge
	}
	return 0
}

// saveParent returns the value that contains path, or nil, and records how to undo a change of its direct children.
func (t *transaction) saveParent(path string) hujson.ValueTrimmed {
	parent, _ := t.findParent(path)
	switch composite := parent.(type) {
	case *hujson.Array:
		if t.undoSteps[parent] == nil {
			saved := hujson.Array{Elements: slices.Clone(composite.Elements), AfterExtra: composite.AfterExtra}
			t.undoSteps[parent] = func() { *composite = saved }
		}
	case *hujson.Object:
		if t.undoSteps[parent] == nil {
			saved := hujson.Object{Members: slices.Clone(composite.Members), AfterExtra: composite.AfterExtra}
			t.undoSteps[parent] = func() { *composite = saved }
		}
	}
	return parent
}

// shiftTests follows the insertion (offset 1) or removal (offset -1) of path, if that is an array index.
// Otherwise the test of one element would permit the removal of its neighbor.
func (t *transaction) shiftTests(path string, offset int) {
	array, token := t.findParentArray(path)
	editedIndex, err := strconv.Atoi(token)
	if array == nil || err != nil {
		return
	}
	prefix := strings.TrimSuffix(path, token)
	var shifted []string
	for _, tested := range t.testedPaths {
		rest, isBelow := strings.CutPrefix(tested, prefix)
		testedToken, _, _ := strings.Cut(rest, "/")
		switch index, _ := strconv.Atoi(testedToken); {
		case !isBelow || index < editedIndex:
			shifted = append(shifted, tested)
		case index > editedIndex || offset > 0:
			shifted = append(shifted, prefix+strconv.Itoa(index+offset)+rest[len(testedToken):])
		}
	}
	t.testedPaths = shifted
}

// isTested reports whether path has no array index, or some test covers the innermost element on it:
// a test of that element, of a part of it, or of a value that contains it.
func (t *transaction) isTested(path string) bool {
	for ; path != ""; path = path[:strings.LastIndexByte(path, '/')] {
		if t.isArrayElement(path) {
			return slices.ContainsFunc(t.testedPaths, func(tested string) bool {
				return isWithin(tested, path) || isWithin(path, tested)
			})
		}
	}
	return true
}

// isWithin reports whether path is ancestor or lies below it.
func isWithin(path, ancestor string) bool { return strings.HasPrefix(path+"/", ancestor+"/") }
