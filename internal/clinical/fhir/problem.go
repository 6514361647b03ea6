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

// Position is a file's index above lineNumberBits and a line number below, so it sorts in input order.
type Position uint64

func newPosition(fileIndex, lineNumber int) Position {
	return Position(fileIndex)<<lineNumberBits | Position(lineNumber)
}

func (p Position) getFileIndex() int { return int(p >> lineNumberBits) }

type problem struct {
	position Position
	cause    error
}

// InputError lists the first problems in the input, each with its file and line number.
type InputError struct {
	paths        []string
	problems     []problem
	problemCount int
}

// NewInputError returns an InputError without problems, for the files of options.
func NewInputError(options Options) *InputError {
	return &InputError{paths: slices.Concat(options.Paths, options.DeletedPaths)}
}

// GetError returns e if it has a problem, and otherwise nil.
func (e *InputError) GetError() error {
	if e.problemCount == 0 {
		return nil
	}
	return e
}

// FormatPosition returns path:line.
func (e *InputError) FormatPosition(at Position) string {
	return fmt.Sprintf("%s:%d", e.paths[at.getFileIndex()], at&(1<<lineNumberBits-1))
}

// AddProblem records that the line at a position is invalid.
func (e *InputError) AddProblem(at Position, cause error) {
	e.problemCount++
	index, _ := slices.BinarySearchFunc(e.problems, at, func(p problem, target Position) int { return cmp.Compare(p.position, target) })
	e.problems = slices.Insert(e.problems, index, problem{at, cause})
	e.problems = e.problems[:min(len(e.problems), maxListedProblemCount)]
}

func (e *InputError) Error() string {
	var text strings.Builder
	text.WriteString("invalid input, so no record was written:")
	for _, p := range e.problems {
		fmt.Fprintf(&text, "\n%s: %v", e.FormatPosition(p.position), p.cause)
	}
	if unlistedCount := e.problemCount - len(e.problems); unlistedCount > 0 {
		fmt.Fprintf(&text, "\nand %d more", unlistedCount)
	}
	return text.String()
}
