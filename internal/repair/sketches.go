package repair

import (
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/sketch"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

// This file copies missed records without listing their buckets (docs/recovery.md, "Sketches").
// Sketches prove nothing. Whatever they miss still differs in the summaries that follow, and is then listed.

const (
	// Each round copies the writes that the target has missed during the previous one.
	maxSketchRoundCount = 6
	minSketchCellCount  = 32
	// A record adds two elements of about 1.3 cells each. The rest allows for a low estimate.
	cellsPerDifference = 4
	sketchGrowthFactor = 3
)

// copyBySketches calls copyRecord for the records in which more than b sources differ from the target of s,
// for as long as finding them costs much less than listings. It returns newer summaries, or nil if it did nothing.
func (c *copier) copyBySketches(s *scan, summaries bucketSummaries, copyRecord func(difference) error) (latest bucketSummaries, err error) {
	if !c.clusterMap.UsesBallots() { // Servers of release 0.4.0 cannot decode the request.
		return nil, nil
	}
	previousCount := math.MaxInt
	for range maxSketchRoundCount {
		differences := s.compareSketches(summaries)
		if len(differences) == 0 {
			break
		}
		err = task.RunEach(c.copySlots, differences, copyRecord)
		summaries = s.summarizeBuckets(nil)
		latest = summaries
		if err != nil || len(differences) >= previousCount {
			break
		}
		previousCount = len(differences)
	}
	return latest, err
}

// compareSketches enlarges the sketches until they decode, or have as many cells as a listing would have records.
func (s *scan) compareSketches(summaries bucketSummaries) []difference {
	var sources []int
	for member, buckets := range summaries {
		if buckets != nil && member != s.target && buckets[0].State == wire.StateActive {
			sources = append(sources, member)
		}
	}
	if len(sources) < s.rule.Exclusion || summaries[s.target] == nil {
		return nil
	}
	disputedCount := wire.BucketCount - summaries.findUndisputedBuckets(s).Len()
	maxCellCount := min(summaries.countRecords(s.target)*uint64(disputedCount)/wire.BucketCount, wire.MaxSketchCellCount)
	cellCount := minSketchCellCount + cellsPerDifference*estimateDifferenceCount(disputedCount)
	for ; cellCount <= int(maxCellCount); cellCount *= sketchGrowthFactor {
		// Any x sources include b+1 correct ones.
		selected := task.RotateRandomly(s.replicator.env, sources)[:s.rule.Exclusion]
		own, others := s.fetchSketches(selected, cellCount)
		if len(own) != cellCount || len(others) < s.rule.Vouch {
			return nil
		}
		if differences, isDecided := voteOnDifferences(own, others, s.rule.Vouch); isDecided {
			return differences
		}
	}
	return nil
}

// estimateDifferenceCount returns how many random records it typically takes to hit bucketCount buckets.
func estimateDifferenceCount(bucketCount int) int {
	expected := 0.0
	for hitCount := range bucketCount {
		expected += wire.BucketCount / float64(wire.BucketCount-hitCount)
	}
	return int(expected)
}

// fetchSketches returns that of the target, or nil, and those of sources that arrive in time.
func (s *scan) fetchSketches(sources []int, cellCount int) (own sketch.Sketch, others []sketch.Sketch) {
	s.replicator.RunFanOut(remote.FanOut{
		Servers: s.servers,
		GetRequest: func(member int) *wire.Request {
			if member != s.target && !slices.Contains(sources, member) {
				return nil
			}
			control := &wire.ControlRequest{Partitions: []uint32{s.partition}, Limit: uint32(cellCount)}
			return &wire.Request{Kind: wire.KindSketch, Map: s.clusterMap.ID(), Control: control}
		},
		HandleReply: func(member int, reply *wire.Reply) {
			switch {
			case reply == nil:
			case member == s.target:
				own = reply.Sketch
			default:
				others = append(others, reply.Sketch)
			}
		},
		IsSufficient: func() bool { return own != nil && len(others) >= s.rule.Vouch },
		GracePeriod:  listGracePeriod,
	})
	return own, others
}

// voteOnDifferences returns the records in which voteCount of others differ from own, if that many of them decode.
func voteOnDifferences(own sketch.Sketch, others []sketch.Sketch, voteCount int) (differences []difference, isDecided bool) {
	votes := map[wire.RecordID]int{}
	decodedCount := 0
	for _, other := range others {
		records, isComplete := own.FindDifferences(other)
		if !isComplete {
			continue
		}
		decodedCount++
		for _, record := range records {
			votes[record]++
			if votes[record] == voteCount {
				differences = append(differences, difference{record: record})
			}
		}
	}
	return differences, decodedCount >= voteCount
}

// skipCurrentBuckets limits the scan of a catch-up to the buckets that still differ after the copies by sketches.
func (p *catchUpPass) skipCurrentBuckets(s *scan) {
	summaries := s.summarizeBuckets(s.shared.summaries)
	// After an error, the listings find the remaining records.
	latest, _ := p.copyBySketches(s, summaries, func(found difference) error {
		p.catchUp.getRefillBudget().waitForCopy(p.env, s.partition)
		if p.catchUp.isCanceled {
			return errCanceled
		}
		timeout := p.getReadTimeout(summaries[s.target][0].State, found.record, 0)
		result, err := p.readRecord(found.record, newCatchUpRule(p.clusterMap, s.partition, noMember), timeout)
		if err != nil {
			return err
		}
		return p.storeResult(found.record, result)
	})
	if latest != nil { // The shared listings may be from before these copies.
		summaries = latest
		p.joinScan(newSharedScan(), s)
	}
	s.shared.skipCurrentBuckets(s, summaries)
}
