package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// An expired confirmation asks all missing sites at once, at intervals that double up to maxRoundInterval.
	minRoundInterval         = 250 * time.Millisecond
	maxRoundInterval         = 8 * time.Second
	confirmationPollInterval = 5 * time.Millisecond
)

// roundSchedule paces the rounds of an expired confirmation. confirmation.mutex guards it.
type roundSchedule struct {
	askedMap                   *cluster.Map
	hasAskedAllServers         bool
	nextRoundAt, roundInterval time.Duration
}

// confirmationRequest is what one caller waits for.
type confirmationRequest struct {
	needsTrust   bool
	record       *wire.RecordID // nil for all records
	schedule     *roundSchedule
	agentTimeout time.Duration // set by askUntilConfirmed
}

func (c *Coordinator) isConfirmed(request confirmationRequest) bool {
	c.confirmation.mutex.Lock()
	defer c.confirmation.mutex.Unlock()
	return c.isConfirmedLocked(request)
}

func (c *Coordinator) isConfirmedLocked(request confirmationRequest) bool {
	f, clusterMap := &c.confirmation, c.Map()
	if f.isValid() && (!request.needsTrust || f.isTrusted()) {
		return true
	}
	if !f.hasMajorityLocked(clusterMap) || !f.attempt.isCurrent(clusterMap) {
		return false
	}
	if request.record == nil && request.agentTimeout < agentTimeout { // confirmIfDueLocked waits longer.
		return c.checkQuorumLocked(request.agentTimeout, f.attempt.hasWriteQuorum)
	}
	return request.record != nil && c.checkQuorumLocked(request.agentTimeout, func(hasAnswered []bool) bool {
		return f.attempt.countSurplus(hasAnswered, clusterMap.GetPartition(*request.record)) >= 0
	})
}

// startRoundIfDue returns the servers to ask now.
func (c *Coordinator) startRoundIfDue(request confirmationRequest) (clusterMap *cluster.Map, missing []cluster.Server) {
	f, s := &c.confirmation, request.schedule
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clusterMap = c.Map()
	lacksTrust := request.needsTrust && !f.isTrusted()
	asksAllServers := lacksTrust && c.advanceTrustAttemptLocked(clusterMap, request.agentTimeout)
	if c.isConfirmedLocked(request) || (s.askedMap == clusterMap && s.hasAskedAllServers == asksAllServers && clock.Now() < s.nextRoundAt) {
		return clusterMap, nil
	}
	s.roundInterval = min(max(2*s.roundInterval, minRoundInterval), maxRoundInterval)
	s.askedMap, s.hasAskedAllServers, s.nextRoundAt = clusterMap, asksAllServers, clock.Now()+clock.AddJitter(s.roundInterval, rand.Uint64())
	f.discardOldAnswersLocked(clusterMap)
	if asksAllServers {
		c.repeatAgentRequestsLocked()
	}
	missing = f.listMissingServersLocked(request.record, lacksTrust)
	for _, server := range missing {
		f.failures[server.ID] = cmp.Or(f.failures[server.ID], fmt.Errorf("%s: no reply", server.ID))
	}
	return clusterMap, missing
}

// listMissingServersLocked returns one server of each site that has no recent answer, and those that a write quorum may need.
// The record's group comes first, because a client dials only a few servers at once.
func (f *confirmation) listMissingServersLocked(record *wire.RecordID, lacksTrust bool) (missing []cluster.Server) {
	if lacksTrust && record != nil {
		for _, index := range f.clusterMap.GetGroup(f.clusterMap.GetPartition(*record)) {
			if !f.attempt.hasAnswered[index] {
				missing = append(missing, f.clusterMap.Servers[index])
			}
		}
	}
	for _, site := range groupBySite(f.clusterMap) {
		if f.askedAt[site[0].Site] == 0 && !slices.ContainsFunc(missing, func(server cluster.Server) bool { return server.Site == site[0].Site }) {
			missing = append(missing, site[rand.N(len(site))])
		}
	}
	if lacksTrust && f.attempt.asksAllServers {
		missing = append(missing, slices.DeleteFunc(f.attempt.listSilentServers(), func(server cluster.Server) bool { return slices.Contains(missing, server) })...)
	}
	return missing
}

// askUntilConfirmed returns false if ctx ends first.
func (c *Coordinator) askUntilConfirmed(ctx context.Context, request confirmationRequest) bool {
	request.agentTimeout = getAgentTimeout(ctx)
	if c.isConfirmed(request) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.background, cancel)()
	for ctx.Err() == nil {
		clusterMap, missing := c.startRoundIfDue(request)
		// The repetitions outlast a short deadline, which would otherwise hide a blocked path for good.
		endsAt := clock.Now() + 4*rpc.StallTime
		isNeeded := func() bool { return !c.isConfirmed(request) && (ctx.Err() == nil || clock.Now() < endsAt) }
		for _, server := range missing {
			c.askServer(clusterMap, server, getDownloadTimeout(ctx), isNeeded)
		}
		if clock.Sleep(ctx, confirmationPollInterval) && c.isConfirmed(request) {
			return true
		}
	}
	return false
}
