package repair

import (
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// bucketSummaries holds the summaries of one partition's buckets from each member, or nil where a member did not reply.
// The rules for the summaries of a partition apply to each bucket by itself.
type bucketSummaries [][]wire.Summary

// summarizeBuckets waits for the members as long as collectListings does. The target must be one of them.
func (s *scan) summarizeBuckets(shared remote.SharedCalls) bucketSummaries {
	summaries := make(bucketSummaries, len(s.servers))
	var replied tally
	hasTargetAnswered := false
	s.replicator.RunFanOut(remote.FanOut{
		Servers: s.servers, Shared: shared,
		GetRequest: func(int) *wire.Request {
			request := newSummarizeRequest(s.clusterMap, []uint32{s.partition})
			request.Control.IsByBucket = true
			return request
		},
		HandleReply: func(member int, reply *wire.Reply) {
			if hasTargetAnswered = hasTargetAnswered || member == s.target; reply != nil {
				summaries[member] = reply.Control.Summaries
				replied.add(summaries[member][0].State, true)
			}
		},
		IsSufficient: func() bool { return hasTargetAnswered && s.rule.isEnough(replied) },
		GracePeriod:  s.gracePeriod,
	})
	return summaries
}

func (b bucketSummaries) countRecords(member int) (count uint64) {
	for _, summary := range b[member] {
		count += uint64(summary.RecordCount)
	}
	return count
}

// selectBuckets returns the buckets whose row isSelected accepts, or none if the member target did not reply.
func (b bucketSummaries) selectBuckets(target int, isSelected func(row summaryRow, own *wire.Summary) bool) (selected wire.BucketSet) {
	row := make(summaryRow, len(b))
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
func (b bucketSummaries) findCurrentBuckets(s *scan) wire.BucketSet {
	return b.selectBuckets(s.target, func(row summaryRow, own *wire.Summary) bool {
		equal, _ := row.compareWith(own)
		return own.UndecidedCount == 0 && (own.State == wire.StateActive || s.rule.isEnough(equal))
	})
}

// findUndisputedBuckets returns the buckets in which at most b sources differ from the target of s.
// They have neither a missed record nor an excluded version.
func (b bucketSummaries) findUndisputedBuckets(s *scan) wire.BucketSet {
	return b.selectBuckets(s.target, func(row summaryRow, own *wire.Summary) bool {
		equal, _ := row.compareWith(own)
		return equal.differingCount <= s.rule.Faults
	})
}

// skipBuckets leaves buckets out of the scan, which has not begun.
func (s *scan) skipBuckets(buckets wire.BucketSet) {
	s.skippedBuckets, s.isFinished = buckets, buckets.Len() == wire.BucketCount
}
