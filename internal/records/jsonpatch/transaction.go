package jsonpatch

import (
	"bytes"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// maxTestedSizeRatio limits the stored text that the tests of one patch compare, as a multiple of the
// largest value. A patch contains what it tests, so only repeated tests of padded text reach that.
const maxTestedSizeRatio = 4

// transaction is one patch while it is applied.
type transaction struct {
	*Document
	coverage
	// copiedBytes counts moves too. Without a limit, a short patch could keep every proposer busy for minutes.
	copiedBytes int
	testedBytes int
	// undoSteps revert the changes, in reverse order. A copy of the whole
	// document would cost each patch of a batch as much as parsing it.
	undoSteps []func()
}

// Apply applies all of patch, or leaves the document unchanged and returns why.
func (d *Document) Apply(patch Patch) Refusal {
	defer d.compactNodes()
	t := &transaction{Document: d, coverage: coverage{marks: map[*node]mark{}}}
	for index, next := range patch {
		t.step = index + 1
		if reason := t.applyOperation(next); reason != 0 {
			for _, undo := range slices.Backward(t.undoSteps) {
				undo()
			}
			return NewRefusal(reason, index)
		}
	}
	return 0
}

func (t *transaction) applyOperation(o operation) Reason {
	if o.Op == "add" || o.Op == "replace" {
		value := parseValue(o.Value)
		return t.storeValue(o, newNode(value), value.source.depth)
	}
	pointer := *o.Path
	if o.Op == "move" || o.Op == "copy" {
		pointer = *o.From
	}
	switch found := t.findLocation(pointer); {
	case found == nil || found.target == nil:
		return MissingPath
	case o.Op == "test":
		return t.testValue(found, parseValue(o.Value))
	case o.Op == "remove":
		return t.removeValue(found)
	case o.Op == "move" && pointer == *o.Path:
		return 0
	default:
		return t.transferValue(o, found)
	}
}

func (t *transaction) testValue(l *location, expected span) Reason {
	if t.testedBytes += l.target.value.byteCount; t.testedBytes > maxTestedSizeRatio*t.maxBytes {
		return TooLarge
	}
	actual := l.target.value.original
	if l.target.value.entries != nil {
		actual = parseValue(l.target.value.encodeText())
	}
	if !isEqual(actual, expected) {
		return FailedTest
	}
	t.recordTest(l)
	return 0
}

// transferValue runs a move or a copy.
func (t *transaction) transferValue(o operation, from *location) Reason {
	t.copiedBytes += from.target.value.byteCount
	if t.copiedBytes > t.maxCopiedBytes {
		return TooLarge
	}
	copied := parseValue(from.target.value.encodeText())
	value := newNode(copied)
	if o.Op == "move" {
		if reason := t.removeValue(from); reason != 0 {
			return reason
		}
		value = from.target.value // with the marks of its parts
	}
	t.recordTransfer(from, value)
	return t.storeValue(o, value, copied.source.depth)
}

func (t *transaction) removeValue(l *location) Reason {
	if !t.isTested(l) {
		return UntestedIndex
	}
	parent := l.getParent()
	removed := parent.entries.removeEntry(l.index)
	commaCount := min(parent.entries.count, 1)
	t.recordChange(l, -l.target.countBytes()-commaCount, func() { parent.entries.insertEntry(l.index, removed) })
	if l.index > 0 && l.index == parent.entries.count { // The whitespace before the last comma goes with it.
		last := parent.getMember(l.index - 1)
		suffix := last.suffix
		last.suffix = nil
		t.recordChange(l, -len(suffix), func() { last.suffix = suffix })
	}
	return 0
}

// storeValue puts value, which has depth levels, at the path of o.
func (t *transaction) storeValue(o operation, value *node, depth int) Reason {
	l := t.findLocation(*o.Path)
	if l == nil || o.Op == "replace" && l.target == nil {
		return MissingPath
	}
	switch overwrites := o.Op == "replace" || l.target != nil && !l.isArrayElement(); {
	case overwrites && !t.isTested(l):
		return UntestedIndex
	case len(l.ancestors)+depth > maxDepth:
		return TooDeep
	case overwrites:
		t.replaceValue(l, value)
	default:
		t.insertValue(l, value)
	}
	if t.root.countBytes() > t.maxBytes {
		return TooLarge
	}
	return 0
}

func (t *transaction) replaceValue(l *location, value *node) {
	if l.isArrayElement() {
		t.marks[value] = mark{hasTestedPart: true} // It is still the element that the patch has tested.
	}
	previous := l.target.value
	if testStep := t.marks[previous].testStep; testStep > 0 && t.marks[value].arrivalStep == 0 {
		t.marks[value] = mark{testStep: testStep}
	}
	if isOtherNotation(previous.original, value.original) {
		t.notationCount++
		t.undoSteps = append(t.undoSteps, func() { t.notationCount-- })
	}
	l.target.value = value
	t.recordChange(l, value.byteCount-previous.byteCount, func() { l.target.value = previous })
}

func isOtherNotation(a, b span) bool {
	return a.getKind() == '0' && !bytes.Equal(a.getText(), b.getText()) && isEqual(a, b)
}

func (t *transaction) insertValue(l *location, value *node) {
	parent, inserted := l.getParent(), &member{name: l.name, value: value}
	if !parent.isArray() {
		quotedName, _ := jsontext.AppendQuote(nil, l.name) // Parse has refused invalid UTF-8.
		inserted.prefix = slices.Concat(quotedName, []byte(":"))
	}
	commaCount := min(parent.entries.count, 1)
	parent.entries.insertEntry(l.index, parent.registerMember(inserted))
	t.recordChange(l, inserted.countBytes()+commaCount, func() {
		parent.entries.removeEntry(l.index)
		inserted.value = nil
	})
}

// recordChange accounts for a change at l that has added addedBytes, and that revert reverts.
func (t *transaction) recordChange(l *location, addedBytes int, revert func()) {
	resizeAncestors := func(byteCount int) {
		for _, ancestor := range l.ancestors {
			ancestor.byteCount += byteCount
		}
	}
	resizeAncestors(addedBytes)
	t.undoSteps = append(t.undoSteps, revert, func() { resizeAncestors(-addedBytes) })
}

// isWithin reports whether path is ancestor or lies below it.
func isWithin(path, ancestor string) bool { return strings.HasPrefix(path+"/", ancestor+"/") }
