package scan

import (
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/verdict"
)

// bucketSummaries holds the summaries of one partition's buckets from each member, or nil where a member did not reply.
// The rules for the summaries of a partition apply to each bucket by itself.
type bucketSummaries [][]wire.Summary

// summarizeBuckets waits for the members as long as collectListings does. The target must be one of them.
func (s *Pager) summarizeBuckets(shared remote.SharedCalls) bucketSummaries {
	summaries := make(bucketSummaries, len(s.Servers))
	var replied verdict.Tally
	hasTargetAnswered := false
	s.replicator.RunFanOut(remote.FanOut{
		Servers: s.Servers, Shared: shared,
		GetRequest: func(int) *wire.Request {
			request := NewSummarizeRequest(s.clusterMap, []uint32{s.Partition})
			request.Control.IsByBucket = true
			return request
		},
		HandleReply: func(member int, reply *wire.Reply) {
			if hasTargetAnswered = hasTargetAnswered || member == s.Target; reply != nil {
				summaries[member] = reply.Control.Summaries
				replied.Add(summaries[member][0].State, true)
			}
		},
		IsSufficient: func() bool { return hasTargetAnswered && s.Rule.IsEnough(replied) },
		GracePeriod:  s.GracePeriod,
	})
	return summaries
}

// selectBuckets returns the buckets whose row isSelected accepts, or none if the member target did not reply.
func (b bucketSummaries) selectBuckets(target int, isSelected func(row verdict.SummaryRow, own *wire.Summary) bool) (selected wire.BucketSet) {
	row := make(verdict.SummaryRow, len(b))
	for bucket := range b[target] {
		for member := range b {
			if b[member] != nil {
				row[member] = &b[member][bucket]
			}
		}
		if isSelected(row, row[target]) {
			selected.Add(bucket)
		}
	}
	return selected
}

// findCurrentBuckets returns the buckets that the catch-up of the target of s need not list.
func (b bucketSummaries) findCurrentBuckets(s *Pager) wire.BucketSet {
	return b.selectBuckets(s.Target, func(row verdict.SummaryRow, own *wire.Summary) bool {
		equal, _ := row.CompareWith(own)
		return own.UndecidedCount == 0 && (own.State == wire.StateActive || s.Rule.IsEnough(equal))
	})
}

// findUndisputedBuckets returns the buckets in which at most b sources differ from the target of s.
// They have neither a missed record nor an excluded version.
func (b bucketSummaries) findUndisputedBuckets(s *Pager) wire.BucketSet {
	return b.selectBuckets(s.Target, func(row verdict.SummaryRow, own *wire.Summary) bool {
		equal, _ := row.CompareWith(own)
		return equal.DifferingCount <= s.Rule.Faults
	})
}

// skipBuckets leaves buckets out of the scan, which has not begun.
func (s *Pager) skipBuckets(buckets wire.BucketSet) {
	s.skippedBuckets, s.IsFinished = buckets, buckets.Len() == wire.BucketCount
}
