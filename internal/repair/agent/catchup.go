package agent

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/ownership"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

const (
	// activeSourceTimeout is how long active sources get to decide before recovering ones count too.
	activeSourceTimeout = time.Second
	// earlyCopyTimeout is how long the first pass waits for the copies that began before it.
	earlyCopyTimeout = time.Second

	minRetryDelay = activeSourceTimeout / 2
	maxRetryDelay = 10 * time.Second
)

var errCanceled = errors.New("catch-up was canceled")

// catchUp activates one target under one boot ID and one map. The server ignores its
// Activate requests once either has changed, and the agent then cancels it and starts another.
type catchUp struct {
	agent      *Agent
	clusterMap *cluster.Map
	target     cluster.Server
	bootID     uint64
	isCanceled bool
	// isSinglePass means that no later pass retries an undecided record.
	isSinglePass bool
	// deliveredVersion is that of the agent's revocation list before the target's last successful poll.
	deliveredVersion uint64

	unfenced   []uint32      // joined partitions whose previous group may still answer under the old map
	fallbackAt time.Duration // when recovering sources begin to count
	// earlyCopiesEnded is nil unless copyDuringWait has begun to copy records, and still runs.
	earlyCopiesEnded task.Signal
	earlyCopier      *scan.Copier // that of copyDuringWait, until the next pass begins

	takeover ownership.Takeover
	// nextTakeoverAt spaces the retries of other agents' partitions, so that their rate does not grow with the agent count.
	nextTakeoverAt  time.Duration
	hasRunPass      bool   // some pass has found a partition that needed work
	lastRecordCount uint64 // see recordWait
}

// run retries until it is canceled. The caller has already received bootID from the target.
func (c *catchUp) run() {
	env := c.agent.env
	c.waitForForkFence()
	readyAt := env.Now() + scan.CatchUpDelay
	c.unfenced = scan.GetJoinedPartitions(c.clusterMap, c.target.ID)
	var delay time.Duration
	for attempt := 0; !c.isCanceled && env.Err() == nil; attempt++ {
		if c.fenceJoinedPartitions() {
			readyAt = max(readyAt, env.Now()+scan.CatchUpDelay)
		}
		task.Sleep(env, readyAt-env.Now())
		c.waitForEarlyCopies()
		if c.isCanceled {
			return
		}
		startedAt := env.Now()
		if attempt == 0 {
			c.fallbackAt = startedAt + activeSourceTimeout
		} else {
			c.recordWait(delay)
		}
		if err := c.runAttempt(attempt); err != nil && !c.isCanceled && env.Err() == nil && attempt&(attempt-1) == 0 {
			c.agent.logger.Warn("catch-up is incomplete and will be retried", "server", c.target.ID, "attempt", attempt+1, "error", err)
		}
		delay = getRetryDelay(attempt, env.Now()-startedAt)
		readyAt = env.Now() + delay
	}
}

// runAttempt runs a pass over the agent's own partitions, and then one over those that it has to take over.
func (c *catchUp) runAttempt(attempt int) error {
	env := c.agent.env
	partitions := scan.SubtractPartitions(c.clusterMap.GetPartitionsOf(c.target.ID), c.unfenced)
	owned, _ := c.agent.roster.SelectPartitions(partitions, 1)
	err := c.runPass(owned, attempt)
	if c.isCanceled || env.Now() < c.nextTakeoverAt {
		return err
	}
	rankLimit := min(c.takeover.GetRankLimit(), c.agent.roster.CountAgents())
	_, takenOver := c.agent.roster.SelectPartitions(partitions, rankLimit)
	takeoverErr := c.runPass(takenOver, attempt)
	c.nextTakeoverAt = env.Now() + time.Duration(rankLimit/2)*minRetryDelay
	return errors.Join(err, takeoverErr)
}

// recordWait brings the takeover nearer. An agent that has had no work cannot tell how long the
// others need, so its time counts only while the target gains no records.
func (c *catchUp) recordWait(duration time.Duration) {
	if !c.hasRunPass && c.agent.roster.CountAgents() > 1 {
		if count := c.countUnfinishedRecords(); count != c.lastRecordCount {
			c.lastRecordCount = count
			return
		}
	}
	c.takeover.RecordWait(duration)
}

// countUnfinishedRecords returns the records in the target's partitions that are not active, or 0 if it does not answer.
func (c *catchUp) countUnfinishedRecords() (count uint64) {
	reply, err := c.agent.Call(c.target, scan.NewSummarizeRequest(c.clusterMap, c.clusterMap.GetPartitionsOf(c.target.ID)))
	if err != nil {
		return 0
	}
	for _, summary := range reply.Control.Summaries {
		if summary.State != wire.StateActive {
			count += uint64(summary.RecordCount)
		}
	}
	return count
}

// CatchUpServers runs an agent's catch-up of each of servers, from active sources only. It returns those that
// were not held back by their groups: if one of these stays inactive, the fault is its own.
// Those in completed have also acknowledged all their data.
//
// A correct server can need two attempts. The first one's Activate has no effect if an agent has meanwhile
// activated the partition with undecided records, or if the server had to discard its copy ahead.
func CatchUpServers(env remote.Environment, servers []cluster.Server) (supplied, completed []cluster.Server) {
	agent := New(env, Options{})
	agent.usesOnlyActiveSources = true
	supplied, _ = agent.attemptCatchUps(servers)
	return agent.attemptCatchUps(supplied)
}

func (a *Agent) attemptCatchUps(servers []cluster.Server) (supplied, completed []cluster.Server) {
	if len(servers) == 0 {
		return nil, nil
	}
	_ = task.RunEach(task.NewSemaphore(a.env, len(servers)), servers, func(server cluster.Server) error { // It fails only when env stops.
		err := a.catchUpOnce(server)
		if !errors.Is(err, scan.ErrUnfenced) && !errors.Is(err, scan.ErrTooFewSources) && !errors.Is(err, scan.ErrUndecided) {
			supplied = append(supplied, server)
		}
		if err == nil {
			completed = append(completed, server)
		}
		return nil
	})
	task.Sleep(a.env, remote.CallTimeout) // for the activations that the passes have queued
	return supplied, completed
}

func (a *Agent) catchUpOnce(server cluster.Server) error {
	deliveredVersion := a.env.Store().Revocations().GetVersion()
	status, err := a.PollServer(server)
	if err != nil {
		return err
	}
	c := &catchUp{agent: a, clusterMap: a.env.Store().Map(), target: server, bootID: status.Control.BootID, isSinglePass: true}
	c.deliveredVersion = deliveredVersion
	// Servers take this command's Activate for that of a recovery, and the active members may lack their data.
	if recovery := &c.clusterMap.Recovery; recovery.IsAwaitingRestore() && recovery.CountSuspendedPartitions() > 0 {
		return scan.ErrTooFewSources
	}
	c.unfenced = scan.GetJoinedPartitions(c.clusterMap, server.ID)
	if c.fenceJoinedPartitions(); len(c.unfenced) > 0 {
		return scan.ErrUnfenced
	}
	task.Sleep(a.env, scan.CatchUpDelay)
	return c.runPass(c.clusterMap.GetPartitionsOf(server.ID), maxDecisionDoublingCount)
}

// copyDuringWait copies what the target missed while it was down, until the wait ends.
// That proves nothing, but leaves the first pass only the writes of the wait itself.
func (c *catchUp) copyDuringWait() {
	env := c.agent.env
	deadline := env.Now() + scan.CatchUpDelay
	partitions, _ := c.agent.roster.SelectPartitions(c.clusterMap.GetPartitionsOf(c.target.ID), 1)
	var behind []uint32
	rows, _ := c.agent.summarizeShared(c.clusterMap, partitions)
	for index, row := range rows {
		if own := row[c.findTargetMember(partitions[index])]; own != nil && own.State != wire.StateActive {
			if equal, replied := row.CompareWith(own); equal.DifferingCount > c.clusterMap.Faults && replied.ActiveCount >= c.clusterMap.Thresholds().Exclusion {
				behind = append(behind, partitions[index])
				c.getRefillBudget().setRecordCount(partitions[index], row, c.clusterMap.Faults)
			}
		}
	}
	copier := c.agent.newSharedCopier(c.clusterMap, c.target)
	defer copier.Close()
	c.earlyCopier = copier
	copier.SkipsLargeValues = true // The first pass would repeat a transfer that outlasts the wait.
	checkDeadline := func(deadline time.Duration) error {
		if c.isCanceled || env.Now() >= deadline {
			return errCanceled
		}
		return nil
	}
	beforeCopy := func(partition uint32) error {
		if c.earlyCopiesEnded == nil {
			c.earlyCopiesEnded = env.NewSignal()
		}
		c.getRefillBudget().waitForCopy(env, partition)
		return checkDeadline(deadline + earlyCopyTimeout/2) // The first pass would have to list the record again.
	}
	_ = task.RunEach(copier.ScanSlots, task.RotateRandomly(env, behind), func(partition uint32) error { // The passes copy the rest.
		if err := checkDeadline(deadline); err != nil || !c.agent.roster.IsOwner(partition) {
			return err
		}
		return copier.CopyMissedRecords(partition, scan.CopySteps{
			BeforeCopy: func() error { return beforeCopy(partition) },
			CopyByVote: copier.CopyDifference,
		})
	})
	if c.earlyCopiesEnded != nil {
		c.earlyCopiesEnded.Notify()
		c.earlyCopiesEnded = nil
	}
}

// waitForEarlyCopies gives the last copies of copyDuringWait a moment to arrive, because a pass would repeat them.
func (c *catchUp) waitForEarlyCopies() {
	env := c.agent.env
	task.WaitUntil(env, c.earlyCopiesEnded, env.Now()+earlyCopyTimeout, func() bool { return c.earlyCopiesEnded == nil })
}

func (c *catchUp) getRefillBudget() *refillBudget { return &c.agent.getWatch(c.target.ID).refills }

// findTargetMember returns the target's index in the group of one of its partitions.
func (c *catchUp) findTargetMember(partition uint32) int {
	return slices.IndexFunc(c.clusterMap.GetGroup(partition), func(server uint16) bool { return c.clusterMap.Servers[server].ID == c.target.ID })
}

// getRetryDelay grows with the duration of a pass, which bounds the cost of a target that only pretends to recover.
func getRetryDelay(attempt int, passDuration time.Duration) time.Duration {
	if attempt < 4 {
		return minRetryDelay
	}
	return min(max(2*minRetryDelay, passDuration), maxRetryDelay)
}

// fenceJoinedPartitions reports whether it removed any partition from unfenced.
func (c *catchUp) fenceJoinedPartitions() bool {
	if len(c.unfenced) == 0 {
		return false
	}
	previousCount := len(c.unfenced)
	remaining := c.agent.FenceJoins(c.clusterMap, []scan.Join{{Server: c.target, Partitions: c.unfenced}})
	if c.unfenced = nil; len(remaining) > 0 {
		c.unfenced = remaining[0].Partitions
	}
	return len(c.unfenced) < previousCount
}

// runPass tries once to activate partitions, and their undecided records, on the target.
func (c *catchUp) runPass(partitions []uint32, attempt int) error {
	if len(partitions) == 0 {
		return nil
	}
	startedAt := c.agent.env.Now()
	reply, err := c.agent.Call(c.target, scan.NewSummarizeRequest(c.clusterMap, partitions))
	if err != nil {
		return err
	}
	if partitions = scan.SelectPartitions(partitions, reply, verdict.NeedsCatchUp); len(partitions) == 0 {
		return nil
	}
	c.hasRunPass = true
	defer func() { c.takeover.RecordPass(c.agent.env.Now() - startedAt) }()
	ownSummaries := slices.DeleteFunc(reply.Control.Summaries, func(summary wire.Summary) bool { return verdict.IsFullyActive(&summary) })
	// On a slow link the targets get here seconds apart, and a round for each would multiply the transfer.
	if c.agent.env.Now()-startedAt > remote.SilenceTimeout && c.agent.lastRound != nil {
		c.agent.waitForRound(c.agent.lastRound)
	}
	isFallbackDue := c.agent.env.Now() >= c.fallbackAt
	rows, revocationVersions := c.agent.summarizeShared(c.clusterMap, partitions)
	pass := newCatchUpPass(c, attempt)
	defer pass.Close()
	if c.earlyCopier != nil {
		pass.InheritWindow(c.earlyCopier)
		c.earlyCopier = nil
	}
	for index, row := range rows {
		row = c.omitSourcesWithOtherLists(partitions[index], row, revocationVersions, reply.Control.RevocationVersion)
		// The shared round does not wait for a target whose link is slower than those of its sources.
		if member := c.findTargetMember(partitions[index]); row[member] == nil {
			row[member] = &ownSummaries[index]
		}
		pass.compareSummaries(partitions[index], row, isFallbackDue)
	}
	return pass.runScans()
}

// omitSourcesWithOtherLists returns a copy of row without the sources whose revocation list the target may lack.
// Enough sources include a correct member of every write quorum, so the target then has every confirmed revocation.
// targetVersion is the one that the target reported before the round.
func (c *catchUp) omitSourcesWithOtherLists(partition uint32, row verdict.SummaryRow, revocationVersions []uint64, targetVersion uint64) verdict.SummaryRow {
	group := c.clusterMap.GetGroup(partition)
	heldVersions := []uint64{0, c.deliveredVersion, targetVersion, revocationVersions[group[c.findTargetMember(partition)]]}
	row = slices.Clone(row)
	for member, server := range group {
		if !slices.Contains(heldVersions, revocationVersions[server]) {
			row[member] = nil
		}
	}
	return row
}
