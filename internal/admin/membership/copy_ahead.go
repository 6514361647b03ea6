package membership

import (
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
)

// This file copies records to the servers that join groups in the next epoch. The repair agents do that, so that the
// records do not pass through the administrator's host. The copies prove nothing, so a lost one only prolongs the catch-up.

// maxFailedPollCount consecutive failures give an agent's share to the others. One may only show that it lacks the latest map.
const maxFailedPollCount = 8

// aheadCopy is the copy that precedes one epoch.
type aheadCopy struct {
	*change
	progress Progress
	// refused are the shares of the joining servers that have failed on an agent.
	refused []scan.Join
}

// copyAhead returns the servers whose own failure ended their copy. It copies whatever no agent can.
func (c *change) copyAhead(draft *cluster.Map) (failed []cluster.Server) {
	remaining, agents := findJoins(draft), c.Agents
	a := &aheadCopy{change: c, progress: Progress{Epoch: draft.Epoch, Phase: PhaseCopy, TotalCount: countPartitions(remaining)}}
	a.addProgress(0)
	for len(remaining) > 0 && len(agents) > 0 && c.env.Err() == nil {
		remaining, agents = a.runOnAgents(remaining, agents)
	}
	c.lacksAgent = len(c.Agents) > 0 && len(remaining)+len(a.refused) > 0
	options := scan.CopyAheadOptions{ReportPartition: func() { a.addProgress(1) }}
	return c.replicator.CopyAhead(c.current, mergeJoins(append(remaining, a.refused...)), options)
}

func (a *aheadCopy) addProgress(partitionCount int) {
	a.progress.DoneCount += partitionCount
	a.ReportProgress(a.progress)
}

// runOnAgents divides joins among agents. It returns the shares of those that have failed, and the other agents.
func (a *aheadCopy) runOnAgents(joins []scan.Join, agents []cluster.Server) (remaining []scan.Join, working []cluster.Server) {
	shares := divideJoins(joins, len(agents))
	_ = task.RunEach(task.NewSemaphore(a.env, len(agents)), agents, func(repairAgent cluster.Server) error { // It fails only when env stops.
		share := shares[slices.Index(agents, repairAgent)]
		if a.runJob(repairAgent, agent.CopyJob{ID: a.env.Random(), Map: a.current.ID(), Joins: share, AgentCount: len(agents)}) {
			working = append(working, repairAgent)
		} else {
			remaining = append(remaining, share...)
		}
		return nil
	})
	return mergeJoins(remaining), working
}

// runJob reports whether repairAgent has finished job.
func (a *aheadCopy) runJob(repairAgent cluster.Server, job agent.CopyJob) bool {
	reportedCount, failedCount, giveUpAt := 0, 0, a.env.Now()+contactTimeout
	setProgress := func(partitionCount int) {
		a.addProgress(partitionCount - reportedCount)
		reportedCount = partitionCount
	}
	for ; failedCount < maxFailedPollCount && a.env.Now() < giveUpAt && a.env.Err() == nil; task.Sleep(a.env, pollInterval) {
		progress, err := a.PollCopyJob(repairAgent, job)
		if err != nil {
			failedCount++
			continue
		}
		failedCount, giveUpAt = 0, a.env.Now()+contactTimeout
		if setProgress(progress.PartitionCount); progress.IsFinished {
			refused := slices.DeleteFunc(slices.Clone(job.Joins), func(join scan.Join) bool {
				return !slices.Contains(progress.FailedIDs, join.Server.ID)
			})
			a.refused = append(a.refused, refused...)
			setProgress(countPartitions(job.Joins) - countPartitions(refused))
			return true
		}
	}
	setProgress(0)
	return false
}

// divideJoins returns shareCount shares with nearly equal numbers of each server's partitions.
func divideJoins(joins []scan.Join, shareCount int) [][]scan.Join {
	shares := make([][]scan.Join, shareCount)
	for offset, join := range joins {
		count := len(join.Partitions)
		for part := range shareCount {
			if partitions := join.Partitions[count*part/shareCount : count*(part+1)/shareCount]; len(partitions) > 0 {
				index := (offset + part) % shareCount
				shares[index] = append(shares[index], scan.Join{Server: join.Server, Partitions: partitions})
			}
		}
	}
	return shares
}

// mergeJoins returns one Join for each server of joins.
func mergeJoins(joins []scan.Join) (merged []scan.Join) {
	for _, join := range joins {
		index := slices.IndexFunc(merged, func(other scan.Join) bool { return other.Server == join.Server })
		if index < 0 {
			merged = append(merged, join)
		} else {
			merged[index].Partitions = slices.Concat(merged[index].Partitions, join.Partitions)
		}
	}
	return merged
}
