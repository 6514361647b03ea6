package coordinator

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
)

// A map is trusted for confirmationLifetime after it was current, because its retired servers count toward b that long.
// Only then does a majority of its sites prove anything. A host regains trust from a repair agent that has it, or else from
// a write quorum, which is the most that a working cluster guarantees.
const (
	// agentTimeout is how long a write quorum does not count, so that an agent can show a newer map first.
	agentTimeout = 500 * time.Millisecond
	// sampledPartitionCount bounds the groups over which the write quorum is averaged.
	sampledPartitionCount = 256
)

// trustAttempt collects the answers that can make a map trusted again. confirmation.mutex guards it.
type trustAttempt struct {
	clusterMap        *cluster.Map
	startedAt         time.Duration
	agentDeadline     time.Duration
	pendingAgentCount int
	hasAnswered       []bool // parallel to clusterMap.Servers
	asksAllServers    bool
}

// startTrustAttemptLocked asks every repair agent. A silent one takes at most a quarter of the time of ctx.
func (c *Coordinator) startTrustAttemptLocked(ctx context.Context, clusterMap *cluster.Map) {
	f, now, timeout := &c.confirmation, clock.Now(), agentTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/4)
	}
	attempt := &trustAttempt{
		clusterMap: clusterMap, startedAt: now, agentDeadline: now + timeout,
		pendingAgentCount: len(c.options.RepairAgents), hasAnswered: make([]bool, len(clusterMap.Servers)),
	}
	f.attempt = attempt
	for _, agent := range c.options.RepairAgents {
		c.StartTask(func(ctx context.Context) {
			validity, err := c.fetchConfirmation(ctx, agent)
			if err != nil {
				c.options.Logger.Debug("repair agent did not confirm the map", "agent", agent.ID, "error", err)
			}
			f.mutex.Lock()
			defer f.mutex.Unlock()
			attempt.pendingAgentCount--
			f.extendTrust(now + validity)
			c.confirmIfDueLocked()
		})
	}
}

// advanceTrustAttemptLocked reports whether the next round must ask every server, because no agent has vouched for the map.
func (c *Coordinator) advanceTrustAttemptLocked(ctx context.Context, clusterMap *cluster.Map) bool {
	f := &c.confirmation
	if f.attempt == nil || f.attempt.clusterMap != clusterMap || clock.Now()-f.attempt.startedAt > pollInterval {
		c.startTrustAttemptLocked(ctx, clusterMap)
	}
	if a := f.attempt; !a.asksAllServers && (a.pendingAgentCount == 0 || clock.Now() >= a.agentDeadline) {
		a.asksAllServers, f.nextRoundAt = true, 0
		c.confirmIfDueLocked()
	}
	return f.attempt.asksAllServers
}

func (a *trustAttempt) countAnswer(clusterMap *cluster.Map, server cluster.Server, askedAt time.Duration) {
	if index, isMember := clusterMap.FindServer(server.ID); isMember && a != nil && a.clusterMap == clusterMap && askedAt >= a.startedAt {
		a.hasAnswered[index] = true
	}
}

// hasWriteQuorum reports whether a write quorum of the average group has answered. Requiring
// that of every group would let the outage of one stop the operations on all others.
func (a *trustAttempt) hasWriteQuorum() bool {
	surplus := 0
	for partition := range uint32(min(a.clusterMap.PartitionCount, sampledPartitionCount)) {
		surplus += a.clusterMap.CountMembers(partition, a.hasAnswered) - a.clusterMap.Thresholds().WriteQuorum
	}
	return surplus >= 0
}

func (a *trustAttempt) listSilentServers() (silent []cluster.Server) {
	for index, server := range a.clusterMap.Servers {
		if !a.hasAnswered[index] {
			silent = append(silent, server)
		}
	}
	return silent
}

// KeepMapTrusted regains trust in the map whenever it is missing, until ctx ends. A repair agent runs it for ServeConfirmation.
func (c *Coordinator) KeepMapTrusted(ctx context.Context) {
	for ctx.Err() == nil {
		c.askUntilConfirmed(ctx, true)
		clock.Sleep(ctx, time.Second)
	}
}
