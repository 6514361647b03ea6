package fhir

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	maxListedProblemCount = 20
	lineNumberBits        = 40
)

// position is a file's index above lineNumberBits and a line number below, so it sorts in input order.
type position uint64

func newPosition(fileIndex, lineNumber int) position {
	return position(fileIndex)<<lineNumberBits | position(lineNumber)
}

func (p position) format(paths []string) string {
	return fmt.Sprintf("%s:%d", paths[p>>lineNumberBits], p&(1<<lineNumberBits-1))
}

type problem struct {
	position position
	cause    error
}

// InputError lists the first problems in the input, each with its file and line number.
type InputError struct {
	paths        []string
	problems     []problem
	problemCount int
}

func (e *InputError) add(at position, cause error) {
	e.problemCount++
	index, _ := slices.BinarySearchFunc(e.problems, at, func(p problem, target position) int { return cmp.Compare(p.position, target) })
	e.problems = slices.Insert(e.problems, index, problem{at, cause})
	e.problems = e.problems[:min(len(e.problems), maxListedProblemCount)]
}

func (e *InputError) Error() string {
	var text strings.Builder
	text.WriteString("invalid input, so no record was written:")
	for _, p := range e.problems {
		fmt.Fprintf(&text, "\n%s: %v", p.position.format(e.paths), p.cause)
	}
	if unlistedCount := e.problemCount - len(e.problems); unlistedCount > 0 {
		fmt.Fprintf(&text, "\nand %d more", unlistedCount)
	}
	return text.String()
}
