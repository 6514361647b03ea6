package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// lastKnownGracePeriod is how long a downtime read waits for further members, which may have a later version.
	lastKnownGracePeriod = 500 * time.Millisecond
	// lastKnownRoundTimeout ends a round in which the members that have answered disagree, as during a write.
	lastKnownRoundTimeout = 2 * time.Second
	lastKnownRetryDelay   = 100 * time.Millisecond
)

// ErrNoLastKnownValue does not say why, because a downtime read cannot prove that a record is absent.
var ErrNoLastKnownValue = fmt.Errorf("%w: no value of the record is known, but it may exist", register.ErrUnavailable)

// LastKnownResult is the result of ReadLastKnown.
type LastKnownResult struct {
	register.LastKnown
	Value []byte // the stored bytes; owned by the caller
}

// lastKnownRead is one call of ReadLastKnown.
type lastKnownRead struct {
	*Coordinator
	record        wire.RecordID
	requireMemory func(valueBytes int) error
	// mayBeLarge is set once the value has not arrived in a reply that is limited to small values.
	mayBeLarge bool
}

// ReadLastKnown is the downtime read, which needs only b+1 members. It writes nothing.
// requireMemory may refuse the transfer of a large value. Every error wraps register.ErrUnavailable.
func (c *Coordinator) ReadLastKnown(
	ctx context.Context, record wire.RecordID, requireMemory func(valueBytes int) error,
) (LastKnownResult, error) {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	defer context.AfterFunc(c.background, cancel)()
	read := lastKnownRead{Coordinator: c, record: record, requireMemory: requireMemory}
	for {
		if err := c.ensureMapConfirmed(ctx, &record); err != nil {
			return LastKnownResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
		}
		result, err := read.runRound(ctx)
		if err == nil || errors.Is(err, register.ErrUnavailable) {
			return result, err
		}
		if !clock.Sleep(ctx, lastKnownRetryDelay) {
			return LastKnownResult{}, fmt.Errorf("%w: %w: %w", register.ErrUnavailable, err, ctx.Err())
		}
	}
}

// runRound asks every member once. Another round may succeed unless the error wraps register.ErrUnavailable.
func (r *lastKnownRead) runRound(ctx context.Context) (result LastKnownResult, err error) {
	clusterMap, revocations := r.Map(), r.options.Store.Revocations()
	var members []cluster.Server
	for _, index := range clusterMap.GetGroup(clusterMap.GetPartition(r.record)) {
		members = append(members, clusterMap.Servers[index])
	}
	replies := r.collectPages(ctx, clusterMap, members)
	if r.Map() != clusterMap || r.options.Store.Revocations().GetVersion() != revocations.GetVersion() {
		return result, errors.New("the cluster map or the revocation list has changed during the read")
	}
	if register.HasErasure(clusterMap, r.record, replies) {
		return result, ErrNoLastKnownValue
	}
	var isFound bool
	result.LastKnown, isFound = register.FindLastKnown(clusterMap.Thresholds(), replies)
	switch {
	case !isFound:
		return result, fmt.Errorf("%d of %d members have answered, and fewer than %d of them agree on a version",
			result.ConfirmingCount+result.DisputingCount, len(members), clusterMap.Thresholds().Vouch)
	case result.Version.ETag().IsZero():
		return result, ErrNoLastKnownValue
	}
	result.Value, err = r.fetchValue(ctx, clusterMap, members, result.LastKnown)
	return result, err
}

// collectPages returns the argument of register.FindLastKnown.
func (r *lastKnownRead) collectPages(ctx context.Context, clusterMap *cluster.Map, members []cluster.Server) []*wire.Reply {
	type outcome struct {
		member int
		reply  *wire.Reply
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(members))
	for member, server := range members {
		go func() { outcomes <- outcome{member, r.fetchPage(ctx, clusterMap, server)} }()
	}
	startedAt, gracePeriod := time.Now(), lastKnownGracePeriod
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		gracePeriod = min(gracePeriod, time.Until(deadline)/2)
	}
	timer := time.NewTimer(quorum.EvidenceWindow)
	defer timer.Stop()
	replies := make([]*wire.Reply, len(members))
	for range members {
		select {
		case received := <-outcomes:
			replies[received.member] = received.reply
		case <-timer.C:
			return replies
		}
		switch found, isFound := register.FindLastKnown(clusterMap.Thresholds(), replies); {
		case found.IsCurrent, r.Map() != clusterMap:
			return replies
		case isFound:
			timer.Reset(gracePeriod - time.Since(startedAt))
		case found.ConfirmingCount+found.DisputingCount >= clusterMap.Thresholds().Vouch:
			timer.Reset(lastKnownRoundTimeout - time.Since(startedAt))
		}
	}
	return replies
}

// fetchPage returns nil unless the server is active for the record. Until this client has learned the current
// revocation list from x members, it first asks each server for that list.
func (r *lastKnownRead) fetchPage(ctx context.Context, clusterMap *cluster.Map, server cluster.Server) *wire.Reply {
	caller, _ := ctx.Value(callerKey{}).(uint64)
	for needsExchange := r.firstRefresh.isDue.Load(); ; needsExchange = true {
		if needsExchange {
			if _, err := r.ExchangeWithoutSaving(ctx, server); err != nil {
				return nil
			}
		}
		request := &wire.Request{Kind: wire.KindRead, Map: clusterMap.ID(), Record: r.record, Priority: r.GetReadPriority(caller)}
		reply, err := r.Call(ctx, server, request)
		if err == nil && reply.Status == wire.StatusOK && reply.State == wire.StateActive {
			return reply
		}
		if err != nil || reply.Status != wire.StatusWrongMap || needsExchange {
			return nil
		}
	}
}

// fetchValue asks b+1 holders, of which one is correct, and returns the first value that matches the version.
func (r *lastKnownRead) fetchValue(
	ctx context.Context, clusterMap *cluster.Map, members []cluster.Server, found register.LastKnown,
) ([]byte, error) {
	request := wire.Request{
		Kind: wire.KindFetch, Map: clusterMap.ID(), Record: r.record,
		Versions: []wire.Version{found.Version}, ValueChoice: wire.ValueHighest, SmallValueOnly: !r.mayBeLarge,
	}
	timeout := lastKnownRoundTimeout
	if r.mayBeLarge {
		if err := r.requireMemory(wire.MaxValueBytes); err != nil {
			return nil, err
		}
		request.ExpectedValueBytes, timeout = wire.MaxStoredBytes, maxTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	replies, askedCount := make(chan *wire.Reply, len(members)), 0
	for member := range found.Holders.All {
		if askedCount < clusterMap.Thresholds().Vouch {
			askedCount++
			go func() {
				reply, _ := r.Call(ctx, members[member], new(request))
				replies <- reply
			}()
		}
	}
	for range askedCount {
		if reply := <-replies; reply != nil && found.Version.MatchesValue(reply.Value) {
			return reply.Value, nil
		}
	}
	r.mayBeLarge = true
	return nil, fmt.Errorf("none of %d members has sent the value of its version", askedCount)
}
