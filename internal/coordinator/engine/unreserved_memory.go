package engine

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// This file bounds the memory that no caller has reserved, with one budget for the whole client. Running operations
// use it for further downloads of a value and for content that may be forged. What they leave is for the transfers
// of the operations that have ended. See journal/abandoned-transfers.md.

const (
	unreservedBudgetBytes = 40 << 20
	// Running operations may fill the budget up to these levels. The lower one keeps liars from preventing downloads.
	maxUnvouchedBytes     = 8 << 20
	maxExtraDownloadBytes = 32 << 20
	// sweepIntervalBytes is how much may be abandoned between two checks of the budget, each of which visits every server.
	sweepIntervalBytes = 2 << 20
	// preemptionDelay is the age from which an operation displaces the abandoned requests to the members that it lacks.
	preemptionDelay = time.Second
)

var errTooManyDownloads = fmt.Errorf("%w: the client is downloading too many second copies of values", rpc.ErrQueueFull)

// unreservedMemory is the state of the budget.
type unreservedMemory struct {
	runningBytes atomic.Int64 // held by running operations
	unsweptBytes atomic.Int64 // an estimate of what has been abandoned since the last sweep
	sweepMutex   sync.Mutex   // acquired after a job's mutex, and before a Peer's
}

// tryAcquire adds byteCount to runningBytes, unless that would exceed maxBytes.
func (m *unreservedMemory) tryAcquire(byteCount, maxBytes int) bool {
	if m.runningBytes.Add(int64(byteCount)) > int64(maxBytes) {
		m.runningBytes.Add(-int64(byteCount))
		return false
	}
	return true
}

// memoryUse is what an execution has to do with the budget.
type memoryUse struct {
	unansweredCount    int
	transferBytes      int // the largest value of a request, or of the reply that it expects
	unvouchedBytes     int
	extraDownloadBytes int
}

// TryReserveUnvouched implements register.UnvouchedMemory.
func (e *execution) TryReserveUnvouched(byteCount int) bool {
	if !e.engine.memory.tryAcquire(byteCount, maxUnvouchedBytes) {
		return false
	}
	e.unvouchedBytes += byteCount
	return true
}

func isDownload(request *wire.Request) bool { return request.GetValueLimit() > wire.MaxSmallValueBytes }

// admitDownload returns an error if request asks for a large value that the operation is already downloading, and the budget
// has no room. An operation is admitted for b further copies at once, so that it can finish whichever members lie.
func (e *execution) admitDownload(request *wire.Request) error {
	isExtra := request.ExpectedValueBytes > wire.MaxSmallValueBytes && len(e.downloadTags) > 0
	options := &e.job.Load().readOptions
	if !isExtra || e.extraDownloadBytes > 0 || options.Audit || options.CatchUp != nil { // An agent bounds its own load.
		return nil
	}
	byteCount := min(e.view.clusterMap.Faults*request.ExpectedValueBytes, maxExtraDownloadBytes-maxUnvouchedBytes)
	if !e.engine.memory.tryAcquire(byteCount, maxExtraDownloadBytes) {
		return errTooManyDownloads
	}
	e.extraDownloadBytes = byteCount
	return nil
}

// recordRequest follows a successful Send.
func (e *execution) recordRequest(peerTag uint64, request *wire.Request) {
	if request.Kind == wire.KindCommit {
		return
	}
	e.unansweredCount++
	e.transferBytes = max(e.transferBytes, request.GetPayloadBytes(), request.ExpectedValueBytes)
	if isDownload(request) {
		e.downloadTags = append(e.downloadTags, peerTag)
	}
}

// recordOutcome follows the reply to the request with peerTag, or its failure.
func (e *execution) recordOutcome(peerTag uint64) {
	e.unansweredCount--
	e.downloadTags = slices.DeleteFunc(e.downloadTags, func(tag uint64) bool { return tag == peerTag })
	if len(e.downloadTags) == 0 && e.extraDownloadBytes > 0 {
		e.engine.memory.runningBytes.Add(-int64(e.extraDownloadBytes))
		e.extraDownloadBytes = 0
	}
}

// preemptAbandoned keeps the copies of finished writes from delaying the operation for longer than a few seconds.
func (e *execution) preemptAbandoned(now time.Duration) {
	if now-e.startedAt < preemptionDelay {
		return
	}
	for _, failure := range e.operation.Failures() {
		e.members[failure.Member].peer.PreemptAbandoned(now, e.job.Load())
	}
}

// GetAbandonmentTime implements rpc.AbandonableHandler.
func (j *job) GetAbandonmentTime() time.Duration { return time.Duration(j.endedAt.Load()) }

// abandonRequests follows the end of the job. It returns what the job holds of the budget, and charges its unanswered requests.
func (e *execution) abandonRequests(now time.Duration) {
	m := &e.engine.memory
	e.job.Load().endedAt.Store(int64(max(now, 1)))
	e.downloadTags = e.downloadTags[:0]
	if heldBytes := e.unvouchedBytes + e.extraDownloadBytes; heldBytes > 0 {
		m.runningBytes.Add(-int64(heldBytes))
	}
	if byteCount := e.unansweredCount * e.transferBytes; byteCount > 0 && m.unsweptBytes.Add(int64(byteCount)) >= sweepIntervalBytes {
		m.unsweptBytes.Store(0)
		e.engine.sweepAbandoned()
	}
}

// sweepAbandoned frees abandoned transfers until they fit in the budget, beginning with the server that has the most.
// It closes connections only if the transfers in progress exceed the budget by themselves.
func (e *Engine) sweepAbandoned() {
	e.memory.sweepMutex.Lock()
	defer e.memory.sweepMutex.Unlock()
	type backlog struct {
		peer      *rpc.Peer
		byteCount int
	}
	// A large group has so many members outside a write quorum that their copies of one value need more.
	thresholds := e.options.Store.Map().Thresholds()
	budgetBytes := max(unreservedBudgetBytes, (thresholds.GroupSize-thresholds.WriteQuorum+1)*wire.MaxStoredBytes)
	excessBytes := int(e.memory.runningBytes.Load()) - budgetBytes
	var backlogs []backlog
	for _, s := range e.listServers() {
		if byteCount := s.peer.CountAbandonedBytes(); byteCount > 0 {
			backlogs = append(backlogs, backlog{s.peer, byteCount})
			excessBytes += byteCount
		}
	}
	abortConnections := func(peer *rpc.Peer) { peer.Abort(rpc.ErrAbandoned) }
	for _, freeMemory := range []func(*rpc.Peer){(*rpc.Peer).DiscardAbandoned, abortConnections} {
		slices.SortStableFunc(backlogs, func(a, b backlog) int { return cmp.Compare(b.byteCount, a.byteCount) })
		for index := 0; index < len(backlogs) && backlogs[index].byteCount > 0 && excessBytes > 0; index++ {
			b := &backlogs[index]
			freeMemory(b.peer)
			remainingBytes := b.peer.CountAbandonedBytes()
			excessBytes -= b.byteCount - remainingBytes
			b.byteCount = remainingBytes
		}
	}
}
