package coordinator

import (
	"context"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
)

// A map is trusted for confirmationLifetime after it was current, because its retired servers count toward b that long.
// Only then does a majority of its sites prove anything. A host regains trust from a repair agent that has it, or else from
// a write quorum of the average group. Without trust, an operation needs a write quorum of its own group, which is the most
// that a working group guarantees.
const (
	// agentTimeout is how long a write quorum does not count, so that an agent can show a newer map first.
	agentTimeout = 500 * time.Millisecond
	// sampledPartitionCount bounds the groups over which the write quorum is averaged.
	sampledPartitionCount = 256
	maxAttemptDuration    = confirmationLifetime / 2
)

// trustAttempt collects the answers that can make a map trusted again. confirmation.mutex guards it.
type trustAttempt struct {
	clusterMap     *cluster.Map
	startedAt      time.Duration
	agentDeadline  time.Duration
	agentsAskedAt  time.Duration
	isAgentPending []bool // parallel to Options.RepairAgents
	hasAnswered    []bool // parallel to clusterMap.Servers
	asksAllServers bool
}

// startTrustAttemptLocked asks every repair agent. A silent one takes at most a quarter of the time of ctx.
func (c *Coordinator) startTrustAttemptLocked(ctx context.Context, clusterMap *cluster.Map) {
	f, now, timeout := &c.confirmation, clock.Now(), agentTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/4)
	}
	f.discardOldAnswersLocked(clusterMap)
	f.attempt = &trustAttempt{
		clusterMap: clusterMap, startedAt: now, agentDeadline: now + timeout,
		isAgentPending: make([]bool, len(c.options.RepairAgents)), hasAnswered: make([]bool, len(clusterMap.Servers)),
	}
	c.askAgentsLocked()
}

// repeatAgentRequestsLocked asks in every round only if the agents' word is all that is missing.
func (c *Coordinator) repeatAgentRequestsLocked() {
	f := &c.confirmation
	if elapsed := clock.Now() - f.attempt.agentsAskedAt; elapsed > pollInterval || elapsed > agentTimeout && f.hasMajorityLocked(f.attempt.clusterMap) {
		c.askAgentsLocked()
	}
}

func (c *Coordinator) askAgentsLocked() {
	f, attempt, now := &c.confirmation, c.confirmation.attempt, clock.Now()
	attempt.agentsAskedAt = now
	for index, agent := range c.options.RepairAgents {
		if attempt.isAgentPending[index] {
			continue
		}
		attempt.isAgentPending[index] = true
		c.StartTask(func(ctx context.Context) {
			validity, err := c.fetchConfirmation(ctx, agent)
			if err != nil {
				c.options.Logger.Debug("repair agent did not confirm the map", "agent", agent.ID, "error", err)
			}
			f.mutex.Lock()
			defer f.mutex.Unlock()
			attempt.isAgentPending[index] = false
			f.extendTrust(now + validity)
			c.confirmIfDueLocked()
		})
	}
}

// advanceTrustAttemptLocked reports whether the next round must ask every server, because no agent has vouched for the map.
func (c *Coordinator) advanceTrustAttemptLocked(ctx context.Context, clusterMap *cluster.Map) bool {
	f := &c.confirmation
	if !f.attempt.isCurrent(clusterMap) {
		c.startTrustAttemptLocked(ctx, clusterMap)
	}
	if a := f.attempt; !a.asksAllServers && (!slices.Contains(a.isAgentPending, true) || clock.Now() >= a.agentDeadline) {
		a.asksAllServers = true
		c.confirmIfDueLocked()
	}
	return f.attempt.asksAllServers
}

func (a *trustAttempt) isCurrent(clusterMap *cluster.Map) bool {
	return a != nil && a.clusterMap == clusterMap && clock.Now()-a.startedAt < maxAttemptDuration
}

// countSurplus returns by how many members the answers of the partition's group exceed a write quorum.
func (a *trustAttempt) countSurplus(partition uint32) int {
	return a.clusterMap.CountMembers(partition, a.hasAnswered) - a.clusterMap.Thresholds().WriteQuorum
}

func (c *Coordinator) countAnswerLocked(clusterMap *cluster.Map, server cluster.Server, askedAt time.Duration) {
	a := c.confirmation.attempt
	index, isMember := clusterMap.FindServer(server.ID)
	if !isMember || !a.isCurrent(clusterMap) || askedAt < a.startedAt {
		return
	}
	// A late first answer shows that this host had no network, so the agents have not had their time yet.
	if askedAt > a.startedAt+agentTimeout && !slices.Contains(a.hasAnswered, true) {
		a.asksAllServers, a.agentDeadline = false, clock.Now()+agentTimeout
		clear(a.isAgentPending)
		c.askAgentsLocked()
	}
	a.hasAnswered[index] = true
}

// hasWriteQuorum reports whether a write quorum of the average group has answered.
func (a *trustAttempt) hasWriteQuorum() bool {
	surplus := 0
	for partition := range uint32(min(a.clusterMap.PartitionCount, sampledPartitionCount)) {
		surplus += a.countSurplus(partition)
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
		c.askUntilConfirmed(ctx, confirmationRequest{needsTrust: true, schedule: new(roundSchedule)})
		clock.Sleep(ctx, time.Second)
	}
}
