package provenance

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/records/envelope"
)

// A source's coverage of a list is encoded as marks, which the imports and edits of every release preserve. Each has
// envelope.CoverageTag as its SourceHash. The high half of its WriteID identifies the source, and the low half is a code.
// A list that is not complete also has an incomplete mark, which every release honors. See journal/list-coverage.md.
var coverageSourceHash = binary.BigEndian.Uint64([]byte(envelope.CoverageTag))

// Every other code is the hash of a criterion.
const (
	codeComplete = iota
	codeSubset
)

// Coverage says how much of one source's resources a list has. At most one of its flags is set.
type Coverage struct {
	IsComplete bool
	IsSubset   bool     // the list has some resources, whose state was right at an earlier export
	Criteria   []string // of a subset, the searches for which it is complete, each as PARAMETER=CODE
	IsUnknown  bool
}

func formatUnknownOwner(source string) string { return source + "/unknown" }

func formatSubsetOwner(source string) string { return source + "/subset" }

// newCoverageMark returns a mark that has the high half of subset, the source's incomplete mark for a subset.
func newCoverageMark(subset mark, code uint32) mark {
	return mark{SourceHash: coverageSourceHash, WriteID: subset.WriteID&^math.MaxUint32 | int64(code)}
}

func hashCriterion(criterion string) uint32 {
	return max(uint32(xxh3.HashString(criterion)), codeSubset+1)
}

// SetCoverage replaces the coverage of source, and reports whether that has changed p.
func (p *Provenance) SetCoverage(source string, coverage Coverage) (isChanged bool) {
	subset := newIncompleteMark(formatSubsetOwner(source))
	var marks []mark
	if coverage.IsComplete {
		marks = append(marks, newCoverageMark(subset, codeComplete))
	}
	if coverage.IsSubset {
		marks = append(marks, newCoverageMark(subset, codeSubset))
		for _, criterion := range coverage.Criteria {
			marks = append(marks, newCoverageMark(subset, hashCriterion(criterion)))
		}
	}
	isOwn := func(m mark) bool { return newCoverageMark(subset, uint32(m.WriteID)) == m }
	own := slices.DeleteFunc(slices.Clone(p.coverageMarks), func(m mark) bool { return !isOwn(m) })
	if slices.Equal(own, marks) && p.IsIncomplete(formatUnknownOwner(source)) == coverage.IsUnknown &&
		slices.Contains(p.incompleteMarks, subset) == coverage.IsSubset {
		return false
	}
	p.coverageMarks = append(slices.DeleteFunc(slices.Clone(p.coverageMarks), isOwn), marks...)
	p.SetIncomplete(formatUnknownOwner(source), coverage.IsUnknown)
	p.SetIncomplete(formatSubsetOwner(source), coverage.IsSubset)
	p.limitMarks()
	return true
}

// HasCoverage reports whether source has declared the list complete or a subset, and no mark says that this is unknown.
func (p Provenance) HasCoverage(source string) bool {
	subset := newIncompleteMark(formatSubsetOwner(source))
	isComplete := slices.Contains(p.coverageMarks, newCoverageMark(subset, codeComplete)) && !slices.Contains(p.incompleteMarks, subset)
	isSubset := slices.Contains(p.coverageMarks, newCoverageMark(subset, codeSubset))
	return (isComplete || isSubset) && !p.IsIncomplete(formatUnknownOwner(source))
}

// IsCovered reports whether any source has declared the list complete or a subset.
func (p Provenance) IsCovered() bool { return len(p.coverageMarks) > 0 }

// IsSubset reports whether the list has incomplete marks, and each only says that it is a subset.
func (p Provenance) IsSubset() bool {
	isOther := func(m mark) bool { return !slices.Contains(p.coverageMarks, newCoverageMark(m, codeSubset)) }
	return len(p.incompleteMarks) > 0 && !slices.ContainsFunc(p.incompleteMarks, isOther)
}

// IsCompleteFor reports whether no incomplete mark concerns a search. Each element of conditions is one of its
// parameters, with the alternatives in the form of Coverage.Criteria.
func (p Provenance) IsCompleteFor(conditions [][]string) bool {
	return !slices.ContainsFunc(p.incompleteMarks, func(subset mark) bool {
		isMissing := func(criterion string) bool {
			return !slices.Contains(p.coverageMarks, newCoverageMark(subset, hashCriterion(criterion)))
		}
		return !slices.ContainsFunc(conditions, func(alternatives []string) bool { return !slices.ContainsFunc(alternatives, isMissing) })
	})
}
