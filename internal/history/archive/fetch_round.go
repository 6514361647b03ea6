package archive

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file asks a record's members for one value.

const (
	// fetchHedgeDelay lets the archive pass b silent members within the 5 s for which servers keep a replaced value.
	fetchHedgeDelay = 500 * time.Millisecond
	// Members whose delays are equal in multiples of delayResolution share the fetches.
	delayResolution = 100 * time.Millisecond
	delayLifetime   = time.Minute
	// A round repeats one refused request after an eighth of its age, and at least minRepetitionDelay.
	minRepetitionDelay     = 50 * time.Millisecond
	repetitionDelayDivisor = 8
)

type fetchDelay struct {
	duration   time.Duration
	measuredAt time.Time
}

// fetchDelays has each server's latest delay, and the number of its open requests.
// A liar can lower its delay by delivering one value, but not that number without freeing the workers.
type fetchDelays struct {
	mutex      sync.Mutex
	delays     map[string]fetchDelay
	openCounts map[string]int
}

func (f *fetchDelays) getDelayLocked(serverID string) time.Duration {
	if delay := f.delays[serverID]; time.Since(delay.measuredAt) < delayLifetime {
		return delay.duration
	}
	return 0
}

func (f *fetchDelays) recordDelay(serverID string, duration time.Duration, hasDelivered bool) {
	duration = duration.Truncate(delayResolution)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if hasDelivered || duration > f.getDelayLocked(serverID) {
		f.delays[serverID] = fetchDelay{duration, time.Now()}
	}
}

// beginRequest returns the first of the fastest servers among those whose open requests are the lowest multiple of shareSize.
func (f *fetchDelays) beginRequest(serverIDs []string, shareSize int) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	serverID := slices.MinFunc(serverIDs, func(a, b string) int {
		return cmp.Or(cmp.Compare(f.openCounts[a]/shareSize, f.openCounts[b]/shareSize), cmp.Compare(f.getDelayLocked(a), f.getDelayLocked(b)))
	})
	f.openCounts[serverID]++
	return serverID
}

func (f *fetchDelays) endRequest(serverID string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.openCounts[serverID]--
}

type fetchReply struct {
	serverID  string
	value     []byte
	isLacking bool // an active member has said that it does not have the value
}

// fetchRound asks each member: the fastest first, and among equal ones those that have reported the version.
// While a request is open, it repeats those that have ended without a result, as by a refusal of the archive's map.
type fetchRound struct {
	archive    *Archive
	id         versionID
	versions   []wire.Version // A liar may have reported a wrong ballot.
	unaskedIDs []string
	refusedIDs []string // in the order of their replies
	startedAt  time.Time
	// shareSize is the number of workers for each member if only the correct ones answer.
	shareSize int
	replies   chan fetchReply
	openCount int
	// holderAllowance is the number of members that may still lack the value, if a write quorum has it.
	holderAllowance int
}

func (a *Archive) newFetchRound(stored confirmation) *fetchRound {
	clusterMap := a.network.Map()
	r := &fetchRound{archive: a, id: stored.versionID, startedAt: time.Now()}
	r.shareSize = fetchConcurrency / (clusterMap.GroupSize - clusterMap.Faults)
	r.holderAllowance = clusterMap.GroupSize - clusterMap.Thresholds().WriteQuorum + clusterMap.Faults
	for _, index := range clusterMap.GetGroup(clusterMap.GetPartition(stored.record)) {
		r.unaskedIDs = append(r.unaskedIDs, clusterMap.Servers[index].ID)
	}
	for _, report := range slices.Backward(stored.reports) {
		if !slices.Contains(r.versions, report.Version) {
			r.versions = append(r.versions, report.Version)
		}
		if report.serverID != "" {
			others := slices.DeleteFunc(r.unaskedIDs, func(serverID string) bool { return serverID == report.serverID })
			r.unaskedIDs = slices.Insert(others, 0, report.serverID)
		}
	}
	r.replies = make(chan fetchReply, len(r.unaskedIDs))
	return r
}

// isGone reports whether too many members lack the value for a write quorum to have it.
func (r *fetchRound) isGone() bool { return r.holderAllowance < 0 }

func (r *fetchRound) hasEnded() bool { return len(r.unaskedIDs) == 0 && r.openCount == 0 }

// waitForValue returns bytes with the version's digest, or nil once isDone returns true or the round has ended.
func (r *fetchRound) waitForValue(ctx context.Context, isDone func() bool) []byte {
	for !r.hasEnded() && !isDone() {
		var serverID string
		var hedge, repetition <-chan time.Time
		if len(r.unaskedIDs) > 0 {
			serverID = r.startRequest(ctx, r.unaskedIDs)
			r.unaskedIDs = slices.DeleteFunc(r.unaskedIDs, func(other string) bool { return other == serverID })
			hedge = time.After(fetchHedgeDelay)
		}
		if len(r.refusedIDs) > 0 && ctx.Err() == nil {
			repetition = time.After(max(minRepetitionDelay, time.Since(r.startedAt)/repetitionDelayDivisor))
		}
		select {
		case reply := <-r.replies:
			r.openCount--
			if reply.value != nil {
				return reply.value
			}
			if reply.isLacking {
				r.holderAllowance--
			} else {
				r.refusedIDs = append(r.refusedIDs, reply.serverID)
			}
		case <-repetition:
			r.startRequest(ctx, r.refusedIDs[:1])
			r.refusedIDs = r.refusedIDs[1:]
		case <-hedge:
			r.archive.fetchDelays.recordDelay(serverID, fetchHedgeDelay, false)
		}
	}
	return nil
}

// startRequest asks one of candidateIDs.
func (r *fetchRound) startRequest(ctx context.Context, candidateIDs []string) (serverID string) {
	serverID = r.archive.fetchDelays.beginRequest(candidateIDs, r.shareSize)
	r.openCount++
	go func() {
		reply := r.fetchFrom(ctx, serverID)
		reply.serverID = serverID
		r.archive.fetchDelays.endRequest(serverID)
		r.replies <- reply
	}()
	return serverID
}

func (r *fetchRound) fetchFrom(ctx context.Context, serverID string) (result fetchReply) {
	startedAt := time.Now()
	defer func() { r.archive.fetchDelays.recordDelay(serverID, time.Since(startedAt), result.value != nil) }()
	var committed wire.Version
	for versions := range slices.Chunk(r.versions, wire.MaxFetchCount) {
		if result, committed = r.sendFetch(ctx, serverID, versions); !result.isLacking {
			return result
		}
	}
	// A later ballot may have repeated the value, as the refusal of a conditional write does.
	if committed.ETag() == r.id.etag && !slices.Contains(r.versions, committed) {
		result, _ = r.sendFetch(ctx, serverID, []wire.Version{committed})
	}
	return result
}

func (r *fetchRound) sendFetch(ctx context.Context, serverID string, versions []wire.Version) (result fetchReply, committed wire.Version) {
	clusterMap := r.archive.network.Map()
	index, isListed := clusterMap.FindServer(serverID)
	if !isListed {
		return result, committed
	}
	reply, err := r.archive.network.Call(ctx, clusterMap.Servers[index], &wire.Request{
		Kind: wire.KindFetch, Map: clusterMap.ID(), Record: r.id.record, Versions: versions, ValueChoice: wire.ValueHighest,
	})
	if err != nil || reply.Status != wire.StatusOK {
		return result, committed
	}
	if len(reply.Value) > 0 && r.id.etag.MatchesValue(reply.Value) {
		return fetchReply{value: reply.Value}, committed
	}
	return fetchReply{isLacking: reply.State == wire.StateActive}, reply.Committed
}
