package jsonpatch

// coverage records which values the tests of one patch have covered. It
// marks values and not paths, because the patch's own operations change the paths.
type coverage struct {
	marks map[*node]mark
	step  int // the index of the current operation, plus 1
	// hasUntestedTransfer means that a move or a copy may have put an untested value into a tested one.
	hasUntestedTransfer bool
}

type mark struct {
	testStep      int  // of the last test that covered the whole value, or 0
	arrivalStep   int  // of the last move or copy; earlier tests of the new ancestors did not cover the value
	hasTestedPart bool // which identifies it as an array element
}

func (c *coverage) recordTest(tested *location) {
	for _, enclosing := range tested.listNodes() {
		updated := c.marks[enclosing]
		updated.hasTestedPart = true
		if enclosing == tested.target.value {
			updated.testStep = c.step
		}
		c.marks[enclosing] = updated
	}
}

// recordTransfer marks value, which is the value at from or a copy of it, before it is stored elsewhere.
func (c *coverage) recordTransfer(from *location, value *node) {
	testStep := c.getTestStep(from.listNodes())
	if value != from.target.value && c.hasUntestedTransfer {
		testStep = 0 // A copy lacks the marks of its parts.
	}
	c.hasUntestedTransfer = c.hasUntestedTransfer || testStep == 0
	c.marks[value] = mark{testStep, c.step, c.marks[from.target.value].hasTestedPart}
}

// getTestStep returns the step of the last test that covered all of the last of nodes, or 0.
func (c *coverage) getTestStep(nodes []*node) (testStep int) {
	for _, next := range nodes {
		if c.marks[next].arrivalStep > testStep {
			testStep = 0
		}
		testStep = max(testStep, c.marks[next].testStep)
	}
	return testStep
}

// isTested reports whether the path of l has no array index, or some test covers the innermost element on it:
// a test of that element, of a part of it, or of a value that contains its array.
func (c *coverage) isTested(l *location) bool {
	nodes := l.listNodes()
	for index := len(nodes) - 1; index > 0; index-- {
		if element := c.marks[nodes[index]]; nodes[index-1].isArray() {
			return element.hasTestedPart || element.testStep > 0 || c.getTestStep(nodes[:index]) > 0
		}
	}
	return true
}
