package remote

import (
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// requestAdmission relays the endorsements of one group to a restarted server, which then accepts this agent's role.
// After a failure, the server's next Status reply asks again, and another group is tried.
// The server's disk may then be old, so the agent gets the permission to mark it.
func (c *Caller) requestAdmission(server cluster.Server, bootID uint64) {
	if !c.relayEndorsements(server, &wire.EndorseRequest{BootID: bootID}) && !c.getPeer(server.ID).lacksData {
		c.relayEndorsements(server, &wire.EndorseRequest{BootID: bootID, IsForMark: true})
	}
}

func (c *Caller) relayEndorsements(server cluster.Server, request *wire.EndorseRequest) (isAdmitted bool) {
	clusterMap := c.env.Store().Map()
	thresholds := clusterMap.Thresholds()
	endorse := &wire.Request{Kind: wire.KindEndorse, Map: clusterMap.ID(), Endorse: request}
	admit := &wire.AdmitRequest{}
	c.RunFanOut(FanOut{
		Servers:    c.selectEndorsers(clusterMap, c.getPeer(server.ID)),
		GetRequest: func(int) *wire.Request { return endorse },
		HandleReply: func(_ int, reply *wire.Reply) {
			if reply != nil && reply.Endorsement != nil {
				admit.Endorsements = append(admit.Endorsements, *reply.Endorsement)
			}
		},
		// Only the server verifies the signatures, and those of faulty members may be invalid.
		IsComplete:   func() bool { return len(admit.Endorsements) >= thresholds.GetRecoveryExclusion()+thresholds.Faults },
		IsSufficient: func() bool { return len(admit.Endorsements) >= thresholds.Exclusion },
		GracePeriod:  CallTimeout,
	})
	if len(admit.Endorsements) < thresholds.Exclusion {
		return false
	}
	_, err := c.Call(server, &wire.Request{Kind: wire.KindAdmit, Map: clusterMap.ID(), Admit: admit})
	return err == nil
}

// selectEndorsers returns the next group for target in which enough members are expected to sign, or else just the next group.
func (c *Caller) selectEndorsers(clusterMap *cluster.Map, target *peer) []cluster.Server {
	now := c.env.Now()
	isCurrent := make([]bool, len(clusterMap.Servers))
	isRestarted := make([]bool, len(clusterMap.Servers))
	for index, server := range clusterMap.Servers {
		if peer := c.getPeer(server.ID); !c.isSilent(peer, now) {
			isCurrent[index] = !peer.needsAdmission
			isRestarted[index] = peer.needsAdmission && !peer.lacksData
		}
	}
	for range clusterMap.PartitionCount + 1 {
		target.endorsingPartition = (target.endorsingPartition + 1) % uint32(clusterMap.PartitionCount)
		currentCount := clusterMap.CountMembers(target.endorsingPartition, isCurrent)
		if clusterMap.Thresholds().HasEnoughSources(currentCount, clusterMap.CountMembers(target.endorsingPartition, isRestarted)) {
			break
		}
	}
	return GetMembers(clusterMap, target.endorsingPartition)
}
