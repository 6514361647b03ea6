package identity

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// maxGapCount bounds the open gaps of one type. Beyond it, only a complete export closes the oldest ones.
const maxGapCount = 8

// GapCause says how a Gap arose. Its values are stored.
type GapCause uint8

// The values of GapCause.
const (
	Skipped      GapCause = iota // the chart was blocked during the import of the export
	Removed                      // the export's entries have left a chart whose binding has ended
	Unrepeatable                 // the gap is for several exports, or for an export that predates the person
	// Only release 0.7.0 has opened gaps with the following causes.
	Joined          // the patient has joined a Group or has returned, in an export without its history
	SkippedOmission // Skipped, for a Group's complete export that would have removed the Patient
)

// absenceType is the Type of a Gap with which release 0.7.0 has recorded the omission of a duplicate. It affects no list.
const absenceType = ""

// Gap is an export whose resources of one type a patient's chart may lack.
type Gap struct {
	Export      order.Export
	Type        string
	IsComplete  bool // the export would have removed the resources of Type that it lacks
	Cause       GapCause
	RunNumber   int64   // of the run that opened the gap
	ClosingRuns []int64 // the numbers of the runs that have supplied the resources since
}

// Coverage is what one import supplies. It is zero if the import has no export.
type Coverage struct {
	Export        order.Export
	Sequences     []int64 // Export.Sequence, and those of the imports of the same files with other flags
	CompleteTypes []string
}

// Position returns the age of the export.
func (c Coverage) Position() Position {
	position := Position{Sequence: slices.Min(append([]int64{c.Export.Sequence}, c.Sequences...))}
	if !c.Export.IsMisdated() {
		position.Time = c.Export.Time
	}
	return position
}

func (g Gap) isOpen() bool { return len(g.ClosingRuns) == 0 }

func (g Gap) lacksResources() bool { return g.isOpen() && g.Type != absenceType }

func (g Gap) isRepeatable() bool { return g.isSkipped() || g.Cause == Removed }

func (g Gap) isSkipped() bool { return g.Cause == Skipped || g.Cause == SkippedOmission }

func (g Gap) isFollowedBy(export order.Export) bool {
	return export.OrderOmission(order.SourceState{Export: g.Export}) == order.Newer
}

// IsAbsent reports whether a gap records an omission of the patient, and no return since.
func (b Binding) IsAbsent() bool {
	return slices.ContainsFunc(b.Gaps, func(gap Gap) bool { return gap.isOpen() && gap.Type == absenceType })
}

// IsClosedBy reports whether coverage is the same export, or a newer one with the history of the gap's type.
func (g Gap) IsClosedBy(coverage Coverage) bool {
	isComplete := slices.Contains(coverage.CompleteTypes, g.Type)
	if slices.Contains(coverage.Sequences, g.Export.Sequence) && g.isRepeatable() {
		return isComplete || !g.IsComplete
	}
	return isComplete && g.isFollowedBy(coverage.Export)
}

// HasOpenGap reports whether the patient's chart may lack resources of an export.
func (b Binding) HasOpenGap() bool { return slices.ContainsFunc(b.Gaps, Gap.lacksResources) }

// ListIncompleteKeys returns the sorted keys of the bound chart's lists that may lack resources of an export.
// The Patient list is not among them, because it may not exist, and writing it would change what the chart admits.
func (b Binding) ListIncompleteKeys() (keys []string) {
	types, _ := b.SummarizeGaps()
	for _, resourceType := range types {
		if b.ChartID != "" && resourceType != "Patient" && resourceType != "Medication" {
			keys = append(keys, "Patient/"+b.ChartID+"/"+resourceType)
		}
	}
	return keys
}

// SummarizeGaps returns the types of the open gaps. If repeating some runs closes all, it also returns their numbers.
func (b Binding) SummarizeGaps() (types []string, runNumbers []int64) {
	isRepeatable := true
	for _, gap := range b.Gaps {
		if gap.lacksResources() {
			types = append(types, gap.Type)
			runNumbers = append(runNumbers, gap.RunNumber)
			isRepeatable = isRepeatable && gap.isSkipped() && gap.Export.Sequence >= b.PersonStart.Sequence
		}
	}
	if !isRepeatable {
		runNumbers = nil
	}
	slices.Sort(types)
	slices.Sort(runNumbers)
	return slices.Compact(types), slices.Compact(runNumbers)
}

// AddGap returns gaps with next. It does not modify gaps, and adding a gap twice has no further effect.
func AddGap(gaps []Gap, next Gap) []Gap {
	gaps = slices.Clone(gaps)
	var openIndexes []int
	for index, gap := range gaps {
		switch {
		case gap.Type != next.Type:
		case gap.RunNumber == next.RunNumber && gap.Export.Sequence == next.Export.Sequence:
			gaps[index].ClosingRuns = nil
			return gaps
		case gap.isOpen():
			openIndexes = append(openIndexes, index)
		}
	}
	if len(openIndexes) >= maxGapCount {
		first, second := openIndexes[0], openIndexes[1]
		gaps[second] = mergeGaps(gaps[first], gaps[second])
		gaps = slices.Delete(gaps, first, first+1)
	}
	return append(gaps, next)
}

// mergeGaps returns a gap that stands for both arguments. No undo removes it unless one run has opened both.
func mergeGaps(first, second Gap) Gap {
	newer := order.SelectNewerState(order.SourceState{Export: first.Export}, order.SourceState{Export: second.Export})
	merged := Gap{Export: newer.Export, Type: first.Type, Cause: Unrepeatable}
	if first.RunNumber == second.RunNumber {
		merged.RunNumber = first.RunNumber
	}
	return merged
}

// CloseGaps records that the run with runNumber imports coverage into the patient's chart.
func (b *Binding) CloseGaps(coverage Coverage, runNumber int64) {
	b.Gaps = slices.Clone(b.Gaps)
	for index, gap := range b.Gaps {
		if gap.IsClosedBy(coverage) && !slices.Contains(gap.ClosingRuns, runNumber) {
			b.Gaps[index].ClosingRuns = append(slices.Clip(gap.ClosingRuns), runNumber)
		}
	}
}

func (b *Binding) revertGaps(isUndone func(runNumber int64) bool) {
	b.Gaps = slices.DeleteFunc(slices.Clone(b.Gaps), func(gap Gap) bool { return isUndone(gap.RunNumber) })
	for index, gap := range b.Gaps {
		b.Gaps[index].ClosingRuns = slices.DeleteFunc(slices.Clone(gap.ClosingRuns), isUndone)
	}
}
