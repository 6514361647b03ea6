package replica

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// heartbeatTable lets repair agents find each other without a configured list. It is volatile.
type heartbeatTable struct {
	mutex      sync.Mutex
	heartbeats []heartbeat // ascending by agentID
}

type heartbeat struct {
	agentID   wire.AgentID
	expiresAt time.Duration
}

// renewAgent records a heartbeat of sender, and returns the agents whose last one has not expired, in ascending order.
func (t *heartbeatTable) renewAgent(now time.Duration, sender wire.AgentID) []wire.AgentID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.heartbeats = slices.DeleteFunc(t.heartbeats, func(h heartbeat) bool {
		return h.expiresAt <= now || h.agentID == sender
	})
	if len(t.heartbeats) < wire.MaxAgentCount {
		index, _ := slices.BinarySearchFunc(t.heartbeats, sender, func(h heartbeat, id wire.AgentID) int {
			return cmp.Compare(h.agentID, id)
		})
		t.heartbeats = slices.Insert(t.heartbeats, index, heartbeat{sender, now + wire.HeartbeatLifetime})
	}
	agentIDs := make([]wire.AgentID, len(t.heartbeats))
	for index, h := range t.heartbeats {
		agentIDs[index] = h.agentID
	}
	return agentIDs
}
