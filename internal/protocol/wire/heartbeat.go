package wire

import "time"

// AgentID names one process of a repair agent, which draws it at random.
type AgentID uint32

const (
	// HeartbeatLifetime is how long after an agent's Heartbeat a server lists that agent.
	HeartbeatLifetime = 3 * time.Second
	// MaxAgentCount bounds the agents that a server lists.
	MaxAgentCount = 2048
)

func (c *codec) codeAgentIDs(ids *[]AgentID) {
	codeLength(c, ids, 4, MaxAgentCount)
	for index := range *ids {
		c.codeUint32((*uint32)(&(*ids)[index]))
		if c.isDecoding && index > 0 && (*ids)[index] <= (*ids)[index-1] {
			c.fail("agent ID at index %d is not above its predecessor", index)
			return
		}
	}
}
