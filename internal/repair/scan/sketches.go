package scan

import (
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file limits a scan to the records that differ (docs/recovery.md, "Sketches").

// getFirstCellCount is smaller with small pages, so that a simulation's few records can exceed a sketch.
func (s *Pager) getFirstCellCount() int {
	return min(s.PageSize*wire.MinSketchCellCount, wire.FirstSketchCellCount)
}

// compareSketches enlarges the sketches until judge has a complete verdict, or listings are cheaper.
// It also returns the last sketches. The target must be a member.
func (s *Pager) compareSketches(judge func(verdict.SketchRow) verdict.SketchVerdict) (verdict.SketchVerdict, verdict.SketchRow) {
	for cellCount := s.getFirstCellCount(); ; {
		row := s.collectSketches(cellCount)
		result := judge(row)
		if result.NextCellCount < 2*cellCount { // It is 0, unless a lying target has sent fewer cells than requested.
			return result, row
		}
		cellCount = result.NextCellCount
	}
}

// collectSketches waits for the members as long as collectListings does.
func (s *Pager) collectSketches(cellCount int) verdict.SketchRow {
	row := make(verdict.SketchRow, len(s.Servers))
	arguments := &wire.SketchRequest{Partition: s.Partition, CellCount: uint32(cellCount)}
	var replied verdict.Tally
	hasTargetAnswered := false
	s.replicator.RunFanOut(remote.FanOut{
		Servers: s.Servers,
		Shared:  s.Shared.getSketchCalls(cellCount),
		GetRequest: func(int) *wire.Request {
			return &wire.Request{Kind: wire.KindSketch, Map: s.clusterMap.ID(), Sketch: arguments}
		},
		HandleReply: func(member int, reply *wire.Reply) {
			hasTargetAnswered = hasTargetAnswered || member == s.Target
			if reply != nil {
				row[member] = reply
				replied.Add(reply.State, true)
			}
		},
		IsSufficient: func() bool { return hasTargetAnswered && s.Rule.IsEnough(replied) },
		GracePeriod:  s.GracePeriod,
	})
	return row
}

func (s *Pager) findUnprovenRecords(row verdict.SketchRow) verdict.SketchVerdict {
	return row.FindUnprovenRecords(s.Target, s.Rule)
}

// selectDisputedRecords limits the scan, which has not begun, to the records in which more than b sources differ from its target.
func (s *Pager) selectDisputedRecords() {
	disputed, _ := s.compareSketches(func(row verdict.SketchRow) verdict.SketchVerdict {
		return row.FindDisputedRecords(s.Target, s.Rule.Faults)
	})
	s.applySelection(disputed)
}

func (s *Pager) applySelection(selected verdict.SketchVerdict) {
	if selected.IsComplete {
		s.selection = selected.IDs
		s.IsFinished = len(selected.IDs) == 0
	}
}
