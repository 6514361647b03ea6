package remote

import (
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Three rounds find the servers that are behind, send them the map, and repeat the question. Liars can end one round early.
const fenceRoundCount = 4

// FencePreviousEpoch has a write quorum of each partition's previous group confirm that clusterMap is durable.
// Such a group can no longer answer under an older map. It returns the partitions that remain unfenced.
//
// A server may be restored to the old map after its reply. So it counts only if it repeats
// its confirmation under the same boot ID: all that do so in one round had the map when the round began.
func (c *Caller) FencePreviousEpoch(clusterMap *cluster.Map, partitions []uint32) (unfenced []uint32) {
	unfenced = slices.Clone(partitions)
	lastReplies, hadQuorum := make([]*wire.Reply, len(clusterMap.PreviousServers)), false
	for round := 0; round < fenceRoundCount && len(unfenced) > 0; round++ {
		confirmed, repeated := c.newConfirmations(clusterMap, unfenced), c.newConfirmations(clusterMap, unfenced)
		awaited := confirmed
		if hadQuorum {
			awaited = repeated
		}
		isNeeded := findPreviousMembers(clusterMap, unfenced)
		c.RunFanOut(FanOut{
			Servers: clusterMap.PreviousServers,
			GetRequest: func(index int) *wire.Request {
				if !isNeeded[index] {
					return nil
				}
				request, _ := distribution.NewRequest(c.env.Store(), lastReplies[index])
				return request
			},
			HandleReply: func(index int, reply *wire.Reply) {
				if reply == nil {
					return
				}
				last := lastReplies[index]
				lastReplies[index], confirmed.byServer[index] = reply, reply.Map == clusterMap.ID()
				repeated.byServer[index] = confirmed.byServer[index] && last != nil && last.Map == reply.Map && last.Control.BootID == reply.Control.BootID
			},
			IsComplete: awaited.isComplete,
		})
		unfenced, hadQuorum = slices.DeleteFunc(slices.Clone(unfenced), repeated.hasQuorum), confirmed.isComplete()
		if round > 0 && !slices.ContainsFunc(unfenced, confirmed.hasQuorum) {
			break
		}
	}
	return unfenced
}

func findPreviousMembers(clusterMap *cluster.Map, partitions []uint32) (isMember []bool) {
	isMember = make([]bool, len(clusterMap.PreviousServers))
	for _, partition := range partitions {
		for _, index := range clusterMap.GetPreviousGroup(partition) {
			isMember[index] = true
		}
	}
	return isMember
}

// confirmations are those of one round.
type confirmations struct {
	clusterMap *cluster.Map
	byServer   []bool   // by index in clusterMap.PreviousServers
	remaining  []uint32 // the partitions that isComplete has not yet found to have a quorum
}

// newConfirmations counts the servers that the administrator has declared stopped, which answer under no map.
func (c *Caller) newConfirmations(clusterMap *cluster.Map, partitions []uint32) *confirmations {
	byServer := make([]bool, len(clusterMap.PreviousServers))
	for index, server := range clusterMap.PreviousServers {
		byServer[index] = c.env.Store().Revocations().IsStopped(server.ID, server.Site)
	}
	return &confirmations{clusterMap, byServer, partitions}
}

func (c *confirmations) hasQuorum(partition uint32) bool {
	var members quorum.Set
	for member, index := range c.clusterMap.GetPreviousGroup(partition) {
		if c.byServer[index] {
			members.Add(member)
		}
	}
	return members.Len() >= c.clusterMap.Thresholds().WriteQuorum
}

func (c *confirmations) isComplete() bool {
	for len(c.remaining) > 0 && c.hasQuorum(c.remaining[0]) {
		c.remaining = c.remaining[1:]
	}
	return len(c.remaining) == 0
}

// NoMember is the index of a member that does not exist.
const NoMember = -1

// FindJoiningMember returns the index of the member of partition that its previous group lacks, or NoMember.
func FindJoiningMember(clusterMap *cluster.Map, partition uint32) int {
	joiningIDs, _ := clusterMap.GetChange(partition)
	return slices.IndexFunc(clusterMap.GetGroup(partition), func(server uint16) bool {
		return slices.Contains(joiningIDs, clusterMap.Servers[server].ID)
	})
}
