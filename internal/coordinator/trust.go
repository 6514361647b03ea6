package coordinator

import (
	"context"
	"net/http"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/util/clock"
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
	// isCounted is hasAnswered as it was before the latest finished check of the agents.
	isCounted     []bool
	runningChecks []*agentCheck // in the order of their starts
}

// agentCheck is a request to every agent, with the answers of the servers that preceded it.
type agentCheck struct {
	startedAt   time.Duration
	hasAnswered []bool
}

// getAgentTimeout gives a silent agent at most a quarter of the time of ctx.
func getAgentTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(agentTimeout, time.Until(deadline)/4)
	}
	return agentTimeout
}

// startTrustAttemptLocked asks every repair agent.
func (c *Coordinator) startTrustAttemptLocked(clusterMap *cluster.Map, timeout time.Duration) {
	f, now := &c.confirmation, clock.Now()
	f.discardOldAnswersLocked(clusterMap)
	f.attempt = &trustAttempt{
		clusterMap: clusterMap, startedAt: now, agentDeadline: now + timeout, isCounted: make([]bool, len(clusterMap.Servers)),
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
	attempt := c.confirmation.attempt
	attempt.agentsAskedAt = clock.Now()
	for index, agent := range c.options.RepairAgents {
		if !attempt.isAgentPending[index] {
			attempt.isAgentPending[index] = true
			c.askAgent(agent, func() { attempt.isAgentPending[index] = false })
		}
	}
}

// askAgent starts a request, and calls done with confirmation.mutex held when it ends.
func (c *Coordinator) askAgent(agent cluster.Server, done func()) {
	f, askedAt := &c.confirmation, clock.Now()
	c.StartTask(func(ctx context.Context) {
		validity, err := c.fetchConfirmation(ctx, agent)
		if err != nil {
			c.options.Logger.Debug("repair agent did not confirm the map", "agent", agent.ID, "error", err)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		done()
		f.extendTrust(askedAt + validity)
		c.confirmIfDueLocked()
	})
}

// checkQuorumLocked reports whether isQuorum accepts the answers that count. An answer counts only once a later request to every
// agent has ended or timed out, because this host may have had no network before. It starts those requests if only they are missing.
// timeout applies only to this caller.
func (c *Coordinator) checkQuorumLocked(timeout time.Duration, isQuorum func(hasAnswered []bool) bool) bool {
	a := c.confirmation.attempt
	if isQuorum(a.isCounted) {
		return true
	}
	for _, check := range a.runningChecks {
		if clock.Now() < check.startedAt+timeout {
			return false
		}
		if isQuorum(check.hasAnswered) {
			return true
		}
	}
	if isQuorum(a.hasAnswered) {
		check := &agentCheck{startedAt: clock.Now(), hasAnswered: slices.Clone(a.hasAnswered)}
		a.runningChecks = append(a.runningChecks, check)
		c.StartTask(func(ctx context.Context) {
			c.waitForAgents(ctx, agentTimeout)
			c.confirmation.mutex.Lock()
			defer c.confirmation.mutex.Unlock()
			if index := slices.Index(a.runningChecks, check); ctx.Err() == nil && index >= 0 {
				a.isCounted, a.runningChecks = check.hasAnswered, a.runningChecks[index+1:]
				c.confirmIfDueLocked()
			}
		})
	}
	return false
}

// waitForAgents sends a new request to every agent, and returns when all have ended, or after timeout.
func (c *Coordinator) waitForAgents(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	finished := make(chan struct{}, len(c.options.RepairAgents))
	for _, agent := range c.options.RepairAgents {
		c.askAgent(agent, func() { finished <- struct{}{} })
	}
	for range c.options.RepairAgents {
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
}

// advanceTrustAttemptLocked reports whether the next round must ask every server, because no agent has vouched for the map.
func (c *Coordinator) advanceTrustAttemptLocked(clusterMap *cluster.Map, timeout time.Duration) bool {
	f := &c.confirmation
	if !f.attempt.isCurrent(clusterMap) {
		c.startTrustAttemptLocked(clusterMap, timeout)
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
func (a *trustAttempt) countSurplus(hasAnswered []bool, partition uint32) int {
	return a.clusterMap.CountMembers(partition, hasAnswered) - a.clusterMap.Thresholds().WriteQuorum
}

func (c *Coordinator) countAnswerLocked(clusterMap *cluster.Map, server cluster.Server, askedAt time.Duration) {
	a := c.confirmation.attempt
	index, isMember := clusterMap.FindServer(server.ID)
	if !isMember || !a.isCurrent(clusterMap) || askedAt < a.startedAt {
		return
	}
	a.hasAnswered[index] = true
}

// hasWriteQuorum reports whether a write quorum of the average group has answered.
func (a *trustAttempt) hasWriteQuorum(hasAnswered []bool) bool {
	surplus := 0
	for partition := range uint32(min(a.clusterMap.PartitionCount, sampledPartitionCount)) {
		surplus += a.countSurplus(hasAnswered, partition)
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

// ServeConfirmation passes this host's map and the validity of its confirmation on to a client.
func (c *Coordinator) ServeConfirmation(writer http.ResponseWriter, request *http.Request) {
	validity := time.Duration(c.confirmation.trustedUntil.Load()) - clock.Now()
	distribution.WriteConfirmation(writer, request, c.options.Store, validity)
}

// fetchConfirmation installs the agent's map, and returns the validity of its confirmation.
func (c *Coordinator) fetchConfirmation(ctx context.Context, agent cluster.Server) (time.Duration, error) {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	client, _ := c.GetAgentClient()
	validity, err := client.FetchConfirmation(ctx, agent)
	return min(validity, confirmationLifetime), err
}

// GetAgentClient returns a client of repair agents, and the agents that the host's configuration lists.
func (c *Coordinator) GetAgentClient() (distribution.AgentClient, []cluster.Server) {
	client := distribution.AgentClient{Credentials: c.options.Credentials, Store: c.options.Store, Dialer: c.options.Dialer}
	return client, c.options.RepairAgents
}
