package agent

import (
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/ownership"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
)

const heartbeatInterval = 500 * time.Millisecond

// runHeartbeats keeps a.roster current.
func (a *Agent) runHeartbeats() {
	id := wire.AgentID(a.env.Random())
	for a.env.Err() == nil {
		nextAt := a.env.Now() + heartbeatInterval
		a.exchangeHeartbeats(a.env.Store().Map(), id)
		task.Sleep(a.env, nextAt-a.env.Now())
	}
}

// exchangeHeartbeats counts the agents that b+1 members of one group list. Liars therefore
// cannot invent an agent, nor hide one that reaches b+1 of the correct members that answer.
func (a *Agent) exchangeHeartbeats(clusterMap *cluster.Map, id wire.AgentID) {
	thresholds := clusterMap.Thresholds()
	var lists [][]wire.AgentID
	a.RunFanOut(remote.FanOut{
		Servers: a.selectHeartbeatGroup(clusterMap),
		GetRequest: func(int) *wire.Request {
			return &wire.Request{Kind: wire.KindHeartbeat, Map: clusterMap.ID(), AgentID: id}
		},
		HandleReply: func(_ int, reply *wire.Reply) {
			if reply != nil {
				lists = append(lists, reply.AgentIDs)
			}
		},
		IsSufficient: func() bool { return len(lists) >= thresholds.Exclusion },
		GracePeriod:  heartbeatInterval,
	})
	roster := ownership.NewRoster(id, lists, thresholds.Vouch)
	if roster.CountAgents() != a.roster.CountAgents() && a.env.Err() == nil {
		a.logger.Info("the number of repair agents has changed", "agents", roster.CountAgents())
	}
	a.roster = roster
}

// selectHeartbeatGroup returns the first group of which a write quorum has answered the last poll, or else the most
// complete one. Agents that reach the same servers therefore select the same group.
func (a *Agent) selectHeartbeatGroup(clusterMap *cluster.Map) []cluster.Server {
	isReachable := make([]bool, len(clusterMap.Servers))
	for index, server := range clusterMap.Servers {
		isReachable[index] = a.getWatch(server.ID).status != nil
	}
	var selected uint32
	highestCount := 0
	for partition := range uint32(clusterMap.PartitionCount) {
		if count := clusterMap.CountMembers(partition, isReachable); count > highestCount {
			selected = partition
			highestCount = count
		}
		if highestCount >= clusterMap.Thresholds().WriteQuorum {
			break
		}
	}
	return remote.GetMembers(clusterMap, selected)
}

// newSharedCopier returns a copier that has this agent's share of the limits that all agents have for target.
func (a *Agent) newSharedCopier(clusterMap *cluster.Map, target cluster.Server) *scan.Copier {
	copier := a.NewCopier(clusterMap, target)
	copier.AgentShare = a.roster.ComputeShare(clusterMap.GetPartitionsOf(target.ID))
	return copier
}
