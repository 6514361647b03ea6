package agent

import (
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// forkFence lets an agent activate servers under the suspended map of a reconcile that has not finished. Its catch-ups share it.
type forkFence struct {
	fencedMap wire.MapID
	isRunning bool
}

// waitForForkFence returns once the map's forked memberships, if any, are fenced, or once the catch-up has ended.
func (c *catchUp) waitForForkFence() {
	env, fence := c.agent.env, &c.agent.forkFence
	for c.clusterMap.IsSuspended() && fence.fencedMap != c.clusterMap.ID() && !c.isCanceled && env.Err() == nil {
		if !fence.isRunning {
			fence.isRunning = true
			if c.agent.FenceForkedMemberships(c.clusterMap) == nil {
				fence.fencedMap = c.clusterMap.ID()
			}
			fence.isRunning = false
		}
		task.Sleep(env, minRetryDelay)
	}
}
