package jsonpatch

import "slices"

// OverwritesUntested reports whether p sets or removes the whole value at pointer without a test of that value before.
func (p Patch) OverwritesUntested(pointer string) bool {
	for _, next := range p {
		if isWithin(pointer, *next.Path) || next.Op == "move" && isWithin(pointer, *next.From) {
			return next.Op != "test"
		}
	}
	return false
}

// TestsValue reports whether p tests the whole value at pointer, by itself or within an ancestor.
func (p Patch) TestsValue(pointer string) bool {
	return slices.ContainsFunc(p, func(next operation) bool { return next.Op == "test" && isWithin(pointer, *next.Path) })
}
