package register

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides when an attempt in one ballot has failed, and which ballot the next attempt needs.
// It affects termination and speed, never a result.

const (
	// maxRoundJump limits how far a client follows a round that fewer than b+1 members report.
	maxRoundJump = 1024
	// A call's first quickAttemptCount attempts do not wait for the members that are silent or failing.
	quickAttemptCount = 2
	// maxWaitDoublings bounds the growth of the wait for slow members.
	maxWaitDoublings = 16
	// maxSlowMemberWait bounds that wait itself. Acknowledgements that take longer have expired.
	maxSlowMemberWait = quorum.EvidenceWindow
)

// Contention summarizes the promises that made an attempt fail. Byzantine members cannot
// raise its terms, and can raise its rounds by at most maxRoundJump.
type Contention struct {
	// Vouched has the (b+1)th highest term and the (b+1)th highest round, and no nonce.
	Vouched wire.RecordBallot
	// Highest is the highest promise of that term.
	Highest wire.RecordBallot
	// RoundTime is the time within which a write quorum is expected to answer. It is the unit of a backoff.
	RoundTime time.Duration
	// These are the fields of the Plan.
	QuorumRoundTrip time.Duration
	LossPercent     int
}

func (o *operation) recordPromise(member int, promise wire.RecordBallot) {
	if len(o.promises) == 0 {
		o.promises = resizeAndClear(o.promises, o.thresholds.GroupSize)
	}
	o.promises[member] = promise
}

func (o *operation) computeContention(own wire.RecordBallot) Contention {
	contention := ComputeContention(o.promises, own, o.thresholds)
	contention.RoundTime = o.group.Plan.HedgeDelay
	contention.QuorumRoundTrip = o.group.Plan.QuorumRoundTrip
	contention.LossPercent = o.group.Plan.LossPercent
	return contention
}

// ComputeContention takes at most one promise of each member. The result has no RoundTime, and
// has at least the term and round of the caller's own ballot.
//
// Term and round have separate votes, because the (b+1)th highest ballot can be a
// Byzantine member's, with a low term and any round.
func ComputeContention(promises []wire.RecordBallot, own wire.RecordBallot, thresholds quorum.Thresholds) Contention {
	var terms, rounds []uint64
	for _, promise := range promises {
		terms = append(terms, promise.Term)
		rounds = append(rounds, promise.Round)
	}
	vouched := wire.RecordBallot{
		Term:  max(selectVouchedNumber(terms, thresholds), own.Term),
		Round: max(selectVouchedNumber(rounds, thresholds), own.Round),
	}
	return Contention{Vouched: vouched, Highest: findHighestPromise(promises, vouched)}
}

// findHighestPromise returns the highest promise in the term of vouched, with its round limited by maxRoundJump.
func findHighestPromise(promises []wire.RecordBallot, vouched wire.RecordBallot) wire.RecordBallot {
	highest := vouched
	for _, promise := range promises {
		if promise.Term == vouched.Term {
			promise.Round = min(promise.Round, vouched.Round+maxRoundJump)
			highest = wire.SelectHigherBallot(highest, promise)
		}
	}
	return highest
}

// selectVouchedNumber sorts numbers, and returns the (b+1)th highest, or 0 if there are fewer.
func selectVouchedNumber(numbers []uint64, thresholds quorum.Thresholds) uint64 {
	if len(numbers) < thresholds.Vouch {
		return 0
	}
	slices.Sort(numbers)
	return numbers[len(numbers)-thresholds.Vouch]
}

// isDeclined reports whether a member's queue of writers has declined a Query or a Prepare.
func (o *operation) isDeclined(reply *wire.Reply) bool {
	asksForPromise := reply.Kind == wire.KindQuery || reply.Kind == wire.KindPrepare
	return asksForPromise && reply.Status == wire.StatusDeclined
}

func (o *operation) isPreemption(request *sentRequest, err error) bool {
	return request.kind == wire.KindStore && errors.Is(err, refusalError(wire.StatusPreempted))
}

// recordPreemption does not back off from the member, which still answers other requests.
func (o *operation) recordPreemption(request *sentRequest, promise wire.RecordBallot) {
	request.target.requested.preempted.Add(request.member)
	o.recordPromise(request.member, promise)
	o.lastErrors[request.member] = refusalError(wire.StatusPreempted)
	o.round = max(o.round, request.round)
}

// isPreempted reports whether the operation should give up storing c at a write quorum.
func (o *operation) isPreempted(c *candidate, failureCount int) bool {
	if c.requested.preempted == 0 {
		return false
	}
	holders := c.holders | o.findClaimants(c)
	preempted := c.requested.preempted &^ holders
	switch {
	case preempted.Len() > o.thresholds.GroupSize-o.thresholds.WriteQuorum:
		return true
	case o.isTransferring(c):
		return false
	}
	missingCount := o.thresholds.WriteQuorum - holders.Len()
	return o.hasWaitExpired(holders|preempted, missingCount, failureCount, &c.requested.quorumAnsweredAt)
}

// hasWaitExpired reports whether to give up an attempt that needs missingCount members besides those that have answered.
// It keeps the start of the wait in quorumAnsweredAt.
//
// Until a write quorum has answered, a correct member's reply is still to come. After that the remaining members may
// be silent for good, or else the refusals may be lies and the remaining members slow. The wait therefore doubles
// with each failed attempt.
func (o *operation) hasWaitExpired(answered quorum.Set, missingCount, failureCount int, quorumAnsweredAt *time.Duration) bool {
	if answered.Len() < o.thresholds.WriteQuorum {
		return false
	}
	unexpected := answered
	if failureCount < quickAttemptCount {
		unexpected |= o.group.Plan.Silent | o.backingOff
	}
	expectedCount := 0
	for member := range o.thresholds.GroupSize {
		if !unexpected.Contains(member) {
			expectedCount++
		}
	}
	if expectedCount < missingCount {
		return true
	}
	if *quorumAnsweredAt == 0 {
		*quorumAnsweredAt = o.now
	}
	doublingCount := min(max(failureCount-quickAttemptCount, 0), maxWaitDoublings)
	return !o.isPostponed(*quorumAnsweredAt + min(o.group.Plan.HedgeDelay<<doublingCount, maxSlowMemberWait))
}
