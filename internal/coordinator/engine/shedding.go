package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// This file is the client's part of overload control: it gives calls their priorities, ends
// those that the members shed, and keeps the others from adding load. See docs/transport.md.

const (
	// A caller keeps its priority for priorityPeriod, so that the read and the write of an edit are shed together.
	priorityPeriod = 2 * time.Second

	// Members whose cutoff is at most severeCutoff shed a tenth of the calls or more. A retry would then only add
	// load, so a call waits severeRefusalTime for the replies in flight. Otherwise it retries for mildRefusalTime.
	severeCutoff      = wire.MaxCallPriority - wire.MaxCallPriority/10
	severeRefusalTime = 150 * time.Millisecond
	mildRefusalTime   = 700 * time.Millisecond
	// refusalBackoff separates the retries of a call that over b members have refused.
	refusalBackoff = 500 * time.Millisecond

	// In an overload, the last member may take queueSpreadFactor times as long as the first b+1.
	queueSpreadFactor = 3
	// replyPollInterval is how often a postponed repetition checks for replies.
	replyPollInterval = 20 * time.Millisecond
)

var errMembersBusy = fmt.Errorf("%w: too many members answer that %w", register.ErrOverloaded, rpc.ErrBusy)

// shedding is the part of an execution that this file uses.
type shedding struct {
	priority wire.Priority
	// Of the members with an outcome, busy has those whose latest one is a refusal.
	answered, busy quorum.Set
	overloaded     quorum.Set    // those of busy that have reported wire.SustainedFlag
	pending        quorum.Set    // members with a request that has not failed
	answerTime     time.Duration // until over b members had answered
	refusedAt      time.Duration // since when over b members are overloaded, or 0
}

// getPriority returns the current priority of a caller's reads.
func (e *Engine) getPriority(now time.Duration, caller uint64) wire.Priority {
	seed := e.prioritySeed.Load() ^ caller
	// The offset keeps the periods of different callers from ending together.
	period := (now + time.Duration(seed%uint64(priorityPeriod))) / priorityPeriod
	var input [8]byte
	binary.LittleEndian.PutUint64(input[:], uint64(period))
	return 1 + wire.Priority(xxh3.HashSeed(input[:], seed)%uint64(wire.MaxCallPriority))
}

// GetReadPriority returns the priority of a Read that the caller sends with Call.
func (e *Engine) GetReadPriority(caller uint64) wire.Priority {
	if !e.options.Store.Map().RequiresRelease8() {
		return 0
	}
	e.prioritySeed.CompareAndSwap(0, e.options.Random())
	return e.getPriority(e.options.Clock.Now(), caller)
}

// startShedding precedes the first request in an epoch. seed is random.
//
// Servers never shed a repair, nor a write that has stored its value or met another writer. Those have used the servers already.
func (e *execution) startShedding(seed uint64) {
	e.shedding = shedding{}
	j := e.job.Load()
	hasBegun := j.storeOptions != nil || (j.prepareOptions != nil && j.prepareOptions.FailureCount > 0)
	if hasBegun || j.readOptions.CatchUp != nil || !e.view.clusterMap.RequiresRelease8() {
		return
	}
	if e.engine.prioritySeed.Load() == 0 {
		e.engine.prioritySeed.CompareAndSwap(0, seed)
	}
	e.updatePriority()
}

func (e *execution) updatePriority() {
	j := e.job.Load()
	e.priority = e.engine.getPriority(e.now, j.caller)
	if !j.isRead() {
		// A Prepare needs q members, so it gets a margin over the read that precedes it.
		e.priority -= e.priority / 3
	}
}

// setPriority precedes the transmission of request. x+b members answer a read whichever b are faulty,
// so its further first requests are redundant. Shedding those costs no call.
func (e *execution) setPriority(member int, request *wire.Request) {
	e.pending.Add(member)
	request.Priority, request.IsRedundant = 0, false
	if !request.Kind.IsLookup() || request.IsWriteBack || e.priority == 0 {
		return
	}
	if e.isRetrying && e.busy != 0 {
		e.updatePriority()
	}
	request.Priority = e.priority
	if request.Kind == wire.KindRead && e.answered == 0 && e.job.Load().isRead() {
		thresholds := e.view.clusterMap.Thresholds()
		request.IsRedundant = e.requestCount >= thresholds.Exclusion+thresholds.Faults && e.requestCount < len(e.members)
	}
}

// recordAdmission takes the error with which a request to member has ended, or nil for a reply.
func (e *execution) recordAdmission(member int, err error) {
	switch {
	case err == nil:
		e.busy.Remove(member)
		e.overloaded.Remove(member)
	case errors.Is(err, rpc.ErrBusy) && e.priority != 0:
		e.busy.Add(member)
		if e.members[member].peer.GetCutoff(e.now)&wire.SustainedFlag != 0 {
			e.overloaded.Add(member)
		}
	default:
		e.pending.Remove(member)
		return
	}
	if e.answered.Len() <= e.view.clusterMap.Faults {
		e.answerTime = e.now - e.startedAt
	}
	e.answered.Add(member)
	if e.overloaded == 0 || e.overloaded.Len() <= e.view.clusterMap.Faults {
		e.refusedAt = 0
	} else if e.refusedAt == 0 {
		e.refusedAt = e.now
	}
}

// getRefusalTime returns when the job fails with errMembersBusy, or 0. The refusals of b members never cause that.
func (e *execution) getRefusalTime() time.Duration {
	if e.refusedAt == 0 {
		return 0
	}
	retryTime := severeRefusalTime
	if !e.isCutoffReported(severeCutoff) {
		retryTime = mildRefusalTime
	} else if len(e.members)-e.busy.Len() < e.countRequiredMembers() {
		retryTime = 0
	}
	// A caller that allows more than the default time would rather wait.
	extraTime := e.job.Load().lastDeadline - e.startedAt - DefaultTimeout
	return e.refusedAt + max(retryTime, extraTime/2)
}

func (e *execution) isRefused(now time.Duration) bool {
	refusalTime := e.getRefusalTime()
	return refusalTime != 0 && now >= refusalTime
}

func (e *execution) countRequiredMembers() int {
	if e.job.Load().isRead() {
		return e.view.clusterMap.Thresholds().Exclusion
	}
	return e.view.clusterMap.Thresholds().WriteQuorum
}

// isCutoffReported reports whether a correct member sheds priority.
func (e *execution) isCutoffReported(priority wire.Priority) bool {
	memberCount := 0
	for _, s := range e.members {
		if priority.IsShedAt(s.peer.GetCutoff(e.now)) {
			memberCount++
		}
	}
	return memberCount > e.view.clusterMap.Faults
}

// isRetryPostponed spaces the retries to overloaded members by rpc.StallTime. It also holds if a retry would only ask the
// members that have answered again, although they are too few for a result. While a third of the sites are silent,
// such requests would double the load on the others.
func (e *execution) isRetryPostponed() bool {
	if e.priority == 0 {
		return false
	}
	elapsed := e.now - max(e.startedAt, e.retriedAt)
	if e.busy.Len() > e.view.clusterMap.Faults {
		return elapsed < refusalBackoff
	}
	return e.awaitsSilentMembers() || (elapsed < rpc.StallTime && e.isCutoffReported(wire.MaxCallPriority))
}

// awaitsSilentMembers does not count a member whose large reply lacks fragments, because a retry may ask it for less.
func (e *execution) awaitsSilentMembers() bool {
	if e.pending.Len() < len(e.members) || e.answered.Len() >= e.countRequiredMembers() {
		return false
	}
	for member := range (e.pending &^ e.answered).All {
		if e.members[member].peer.HasSentFragmentSince(e.startedAt) {
			return false
		}
	}
	return true
}

// postponeRepetition returns when to consider a repetition again, or 0 if one is allowed now.
//
// An idle client's timeouts date from before an overload, and only replies tell it of one. So until rpc.StallTime, a
// call repeats nothing before over b members have answered. If those shed, the other replies are probably
// in a queue too, and it waits longer. Such members get no probes either.
func (e *execution) postponeRepetition(repetition *rpc.Repetition) time.Duration {
	stallsAt := repetition.StallsAt
	if e.isCutoffReported(wire.MaxPriority) {
		repetition.StallsAt = 0
		allowedAt := e.startedAt + min(max(rpc.StallTime, queueSpreadFactor*e.answerTime), minRequestTimeout)
		if e.now < allowedAt || (e.busy.Len() > e.view.clusterMap.Faults && e.isCutoffReported(severeCutoff)) {
			return max(allowedAt, e.now+replyPollInterval)
		}
		return 0
	}
	if e.priority != 0 && e.answered.Len() <= e.view.clusterMap.Faults && e.now < stallsAt {
		return e.now + replyPollInterval
	}
	return 0
}
