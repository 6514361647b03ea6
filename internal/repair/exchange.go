package repair

import (
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// GetServers returns the servers of clusterMap, followed by those that only its previous membership has.
func GetServers(clusterMap *cluster.Map) []cluster.Server {
	servers := slices.Clone(clusterMap.Servers)
	for _, server := range clusterMap.PreviousServers {
		if _, isCurrent := clusterMap.FindServer(server.ID); !isCurrent {
			servers = append(servers, server)
		}
	}
	return servers
}

// pollServer returns server's Status reply, after bringing whichever side
// is behind up to date on the map and the revocation list.
func (s *Session) pollServer(server cluster.Server) (*wire.Reply, error) {
	store := s.env.Store()
	status, err := s.call(server, &wire.Request{Kind: wire.KindStatus, Map: store.Map().ID()})
	if err != nil || status.Map == store.Map().ID() && status.Control.RevocationVersion == store.Revocations().GetVersion() {
		return status, err
	}
	reply, err := s.call(server, s.newExchangeRequest(status))
	if err != nil {
		return nil, err
	}
	if err := s.installUpdates(reply); err != nil {
		return nil, fmt.Errorf("install the update from server %s: %w", server.ID, err)
	}
	return s.call(server, &wire.Request{Kind: wire.KindStatus, Map: store.Map().ID()})
}

// newExchangeRequest returns an Exchange with whatever the sender of lastReply lacks. lastReply may be nil.
func (s *Session) newExchangeRequest(lastReply *wire.Reply) *wire.Request {
	store := s.env.Store()
	control := &wire.ControlRequest{RevocationVersion: store.Revocations().GetVersion()}
	if lastReply != nil && lastReply.Map.Epoch < store.Map().Epoch {
		control.SignedMap = store.Map().Signed()
	}
	if lastReply != nil && lastReply.Control.RevocationVersion < control.RevocationVersion {
		control.SignedRevocations = store.Revocations().Signed()
	}
	return &wire.Request{Kind: wire.KindExchange, Map: store.Map().ID(), Control: control}
}

// installUpdates installs the documents in an Exchange reply. One that cannot be persisted is still in effect.
func (s *Session) installUpdates(reply *wire.Reply) (err error) {
	if signed := reply.Control.SignedMap; len(signed) > 0 {
		if _, err = s.env.Store().InstallMap(signed); err != nil && !errors.Is(err, cluster.ErrNotPersisted) {
			return err
		}
	}
	if signed := reply.Control.SignedRevocations; len(signed) > 0 {
		if _, err = s.env.Store().InstallRevocations(signed); err != nil && !errors.Is(err, cluster.ErrNotPersisted) {
			return err
		}
	}
	return nil
}

// ExchangeMaps brings servers and this host up to date with each other on the map and the
// revocation list. It returns each server's last reply, or nil for one that did not answer in time.
func (s *Session) ExchangeMaps(servers []cluster.Server) []*wire.Reply {
	replies := make([]*wire.Reply, len(servers))
	for round := range 2 {
		fanOut{
			session: s,
			servers: servers,
			getRequest: func(index int) *wire.Request {
				request := s.newExchangeRequest(replies[index])
				if round > 0 && request.Control.SignedMap == nil && request.Control.SignedRevocations == nil {
					return nil
				}
				return request
			},
			handleReply: func(index int, reply *wire.Reply) {
				// A server whose update fails verification counts as one that did not answer.
				if reply != nil && s.installUpdates(reply) == nil {
					reply.Control.SignedMap, reply.Control.SignedRevocations = nil, nil
					replies[index] = reply
				}
			},
			isSufficient: func() bool { return slices.ContainsFunc(replies, func(reply *wire.Reply) bool { return reply != nil }) },
			gracePeriod:  quorum.AckWindow,
		}.run()
	}
	return replies
}

// FencePreviousEpoch has a write quorum of each partition's previous group confirm, within one quorum.AckWindow, that
// clusterMap is durable. Such a group can no longer answer under an older map. It returns the partitions that remain unfenced.
//
// Older confirmations do not count, because a server may since have been restored to the old map.
func (s *Session) FencePreviousEpoch(clusterMap *cluster.Map, partitions []uint32) (unfenced []uint32) {
	isNeeded := make([]bool, len(clusterMap.PreviousServers))
	for _, partition := range partitions {
		for _, index := range clusterMap.GetPreviousGroup(partition) {
			isNeeded[index] = true
		}
	}
	lastReplies := make([]*wire.Reply, len(isNeeded))
	for range 2 { // The second round sends the map to the servers that the first found behind.
		hasConfirmed := make([]bool, len(isNeeded))
		isFenced := func(partition uint32) bool {
			count := 0
			for _, index := range clusterMap.GetPreviousGroup(partition) {
				if hasConfirmed[index] {
					count++
				}
			}
			return count >= clusterMap.Thresholds().WriteQuorum
		}
		unfenced = slices.Clone(partitions)
		expiresAt := s.env.Now() + quorum.AckWindow
		fanOut{
			session: s,
			servers: clusterMap.PreviousServers,
			getRequest: func(index int) *wire.Request {
				if !isNeeded[index] {
					return nil
				}
				return s.newExchangeRequest(lastReplies[index])
			},
			handleReply: func(index int, reply *wire.Reply) {
				if reply != nil {
					lastReplies[index] = reply
					hasConfirmed[index] = reply.Map == clusterMap.ID() && s.env.Now() < expiresAt
				}
			},
			isComplete: func() bool {
				for len(unfenced) > 0 && isFenced(unfenced[0]) {
					unfenced = unfenced[1:]
				}
				return len(unfenced) == 0 || s.env.Now() >= expiresAt
			},
		}.run()
		if unfenced = slices.DeleteFunc(unfenced, isFenced); len(unfenced) == 0 {
			break
		}
	}
	return unfenced
}

// GetJoinedPartitions returns, in ascending order, the partitions whose group
// has the server in clusterMap but not in its previous membership.
func GetJoinedPartitions(clusterMap *cluster.Map, serverID string) []uint32 {
	if len(clusterMap.PreviousServers) == 0 {
		return nil
	}
	isServer := func(index uint16) bool { return clusterMap.PreviousServers[index].ID == serverID }
	var joined []uint32
	for _, partition := range clusterMap.GetPartitionsOf(serverID) {
		if !slices.ContainsFunc(clusterMap.GetPreviousGroup(partition), isServer) {
			joined = append(joined, partition)
		}
	}
	return joined
}
