package agent

import (
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
)

// CopyJob is one agent's share of the copies that precede an epoch of a membership change.
type CopyJob struct {
	ID    uint64      `json:"id,string"`
	Map   wire.MapID  `json:"map"`
	Joins []scan.Join `json:"joins"`
	// AgentCount agents have such a job, and share the limits for each of the joining servers.
	AgentCount int `json:"agent_count"`
}

// CopyProgress is the state of a CopyJob.
type CopyProgress struct {
	PartitionCount int  `json:"partitions"` // those that have ended
	IsFinished     bool `json:"finished"`
	// FailedIDs are the joining servers whose own failure ended their copy.
	FailedIDs []string `json:"failed_servers,omitempty"`
}

// runningCopyJob is the latest CopyJob that an agent has started.
type runningCopyJob struct {
	id       uint64
	progress CopyProgress
	polledAt time.Duration
}

// copyJobLease is how long after its last poll an unfinished job cannot be canceled. Two commands would otherwise
// cancel each other's jobs without end. It is shorter than the time for which a command repeats a refused poll.
const copyJobLease = time.Second

// PollCopyJob returns the progress of job. If job is new, it cancels an abandoned one and starts job. It runs in a task.
func (a *Agent) PollCopyJob(job CopyJob) (CopyProgress, error) {
	if a.copyJob != nil && a.copyJob.id == job.ID {
		a.copyJob.polledAt = a.env.Now()
		return a.copyJob.progress, nil
	}
	if a.copyJob != nil && !a.copyJob.progress.IsFinished && a.env.Now() < a.copyJob.polledAt+copyJobLease {
		return CopyProgress{}, errors.New("the agent is running the job of another command")
	}
	clusterMap := a.env.Store().Map()
	if job.Map != clusterMap.ID() {
		return CopyProgress{}, fmt.Errorf("the job has another map, of epoch %d, than the agent, of epoch %d", job.Map.Epoch, clusterMap.Epoch)
	}
	for _, join := range job.Joins {
		for _, partition := range join.Partitions {
			if partition >= uint32(clusterMap.PartitionCount) {
				return CopyProgress{}, fmt.Errorf("partition is %d, expected less than %d", partition, clusterMap.PartitionCount)
			}
		}
	}
	running := &runningCopyJob{id: job.ID, polledAt: a.env.Now()}
	a.copyJob = running
	a.env.Go(func() {
		// No map names a new server yet, so it has not admitted this agent. A failure shows in the copy.
		_ = task.RunEach(task.NewSemaphore(a.env, len(job.Joins)), job.Joins, func(join scan.Join) error {
			_, _ = a.PollServer(join.Server)
			return nil
		})
		failed := a.CopyAhead(clusterMap, job.Joins, scan.CopyAheadOptions{
			AgentCount:      job.AgentCount,
			IsCanceled:      func() bool { return a.copyJob != running },
			ReportPartition: func() { running.progress.PartitionCount++ },
		})
		for _, server := range failed {
			running.progress.FailedIDs = append(running.progress.FailedIDs, server.ID)
		}
		running.progress.IsFinished = true
	})
	return running.progress, nil
}
