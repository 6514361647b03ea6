package agent

import (
	"time"

	"pickett.example/maskstore/internal/repair/mapvote"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

// voterCheckInterval is the time between two searches for voters that have lost their disks.
const voterCheckInterval = 15 * time.Second

func (a *Agent) runVoterChecks() {
	for task.Sleep(a.env, voterCheckInterval); a.env.Err() == nil; task.Sleep(a.env, voterCheckInterval) {
		if clusterMap := a.env.Store().Map(); clusterMap.RequiresRelease8() {
			mapvote.New(a.env, clusterMap).RejoinVoters(remote.CallTimeout)
		}
	}
}
