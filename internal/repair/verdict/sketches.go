package verdict

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/sketch"
	"pickett.example/maskstore/internal/protocol/wire"
)

// SketchRow holds each member's reply to a Sketch request for one partition, or nil where a member did not reply.
// The rules for the summaries of a partition apply to each short ID by itself.
type SketchRow []*wire.Reply

// SketchVerdict says which records of a partition need a listing.
type SketchVerdict struct {
	// IsComplete means that only the records with IDs need one. Otherwise any record may.
	IsComplete bool
	IDs        []wire.ShortID // ascending
	// NextCellCount is the size of the sketches that may give a complete verdict, or 0 if listings are cheaper.
	NextCellCount int
}

// FindUnprovenRecords returns the records that the catch-up of the member target must list:
// its undecided ones and, unless it is active, those in which too few sources equal it.
func (r SketchRow) FindUnprovenRecords(target int, rule SourceRule) SketchVerdict {
	if !r.hasCells(target) {
		return SketchVerdict{}
	}
	result := SketchVerdict{IsComplete: true}
	if r[target].State != wire.StateActive {
		result = r.selectRecords(target, rule.Faults, rule.IsEnough)
	}
	if result.IsComplete {
		result.IDs = MergeShortIDs(result.IDs, r[target].Control.Sketch.UndecidedIDs)
	}
	return result
}

// FindDisputedRecords returns the records in which more than faults sources differ from the member target.
// No other record has a version that the target has missed, or that the sources exclude.
func (r SketchRow) FindDisputedRecords(target, faults int) SketchVerdict {
	if !r.hasCells(target) {
		return SketchVerdict{}
	}
	return r.selectRecords(target, faults, func(t Tally) bool { return t.DifferingCount <= faults })
}

// MergeShortIDs returns the union of a and b, in ascending order.
func MergeShortIDs(a, b []wire.ShortID) []wire.ShortID {
	merged := slices.Concat(a, b)
	slices.Sort(merged)
	return slices.Compact(merged)
}

func (r SketchRow) hasCells(member int) bool {
	return r[member] != nil && len(r[member].Control.Sketch.Cells) > 0
}

// dissent has the members that do not confirm the target's versions of one short ID.
type dissent struct{ differing, abstaining quorum.Set }

// selectRecords returns the IDs whose tally isSettled rejects.
func (r SketchRow) selectRecords(target, faults int, isSettled func(Tally) bool) SketchVerdict {
	dissents, undecodable := r.findDissents(target)
	// A member whose differences are unknown may differ in every record.
	if !isSettled(r.countSources(dissent{differing: undecodable})) {
		if !isSettled(r.countSources(dissent{})) {
			return SketchVerdict{}
		}
		return SketchVerdict{NextCellCount: r.selectCellCount(target, faults)}
	}
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(dissents)), func(id wire.ShortID) bool {
		return isSettled(r.countSources(dissent{dissents[id].differing | undecodable, dissents[id].abstaining}))
	})
	return SketchVerdict{IsComplete: true, IDs: ids}
}

func (r SketchRow) findDissents(target int) (dissents map[wire.ShortID]dissent, undecodable quorum.Set) {
	dissents = map[wire.ShortID]dissent{}
	for member, reply := range r {
		if reply == nil || reply.State == wire.StateIncomplete {
			continue
		}
		differingIDs, isComplete := sketch.FindDifferences(r[target].Control.Sketch, reply.Control.Sketch)
		if !isComplete {
			undecodable.Add(member)
			continue
		}
		for _, id := range differingIDs {
			updated := dissents[id]
			updated.differing.Add(member)
			dissents[id] = updated
		}
		// A source abstains on its undecided records, so their equality proves nothing. Its listing still counts.
		for _, id := range reply.Control.Sketch.UndecidedIDs {
			updated := dissents[id]
			updated.abstaining.Add(member)
			dissents[id] = updated
		}
	}
	return dissents, undecodable
}

func (r SketchRow) countSources(d dissent) (sources Tally) {
	for member, reply := range r {
		if differs := d.differing.Contains(member); reply != nil && (differs || !d.abstaining.Contains(member)) {
			sources.Add(reply.State, !differs)
		}
	}
	return sources
}

// selectCellCount ignores the highest estimates of faults members, so that liars cannot enlarge the sketches.
// It at least doubles the size, so that they cannot cause many rounds either.
func (r SketchRow) selectCellCount(target, faults int) int {
	own := r[target].Control.Sketch
	var estimates []int
	for _, reply := range r {
		if reply != nil && reply.State != wire.StateIncomplete {
			estimates = append(estimates, sketch.EstimateDifferenceCount(own, reply.Control.Sketch))
		}
	}
	slices.Sort(estimates)
	cellCount := max(2*len(own.Cells), sketch.ComputeCellCount(estimates[max(0, len(estimates)-1-faults)]))
	if cellCount > int(min(own.RecordCount, wire.MaxSketchCellCount)) {
		return 0
	}
	return cellCount
}
