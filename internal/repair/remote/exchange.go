package remote

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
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

// PollServer returns server's Status reply, after bringing whichever side
// is behind up to date on the map and the revocation list. It fails for a server that
// awaits activation and still lacks a revocation, so that no catch-up starts, and then returns the reply too.
// It also obtains this agent's admission by a server that has restarted.
func (c *Caller) PollServer(server cluster.Server) (*wire.Reply, error) {
	status, err := c.fetchStatusAndExchange(server)
	if status != nil {
		peer, counts := c.getPeer(server.ID), &status.Control.Server
		peer.needsAdmission = status.NeedsAdmission
		peer.lacksData = counts.ActiveCount == 0 && counts.RecoveringCount == 0
	}
	if err == nil && status.NeedsAdmission {
		c.requestAdmission(server, status.Control.BootID)
	}
	return status, err
}

func (c *Caller) fetchStatusAndExchange(server cluster.Server) (*wire.Reply, error) {
	store := c.env.Store()
	status, err := c.Call(server, &wire.Request{Kind: wire.KindStatus, Map: store.Map().ID()})
	if err != nil || status.Map == store.Map().ID() && status.Control.RevocationVersion == store.Revocations().GetVersion() {
		return status, err
	}
	reply, err := c.runGatedExchange(server, status)
	if err != nil {
		return nil, err
	}
	if status, err = c.Call(server, &wire.Request{Kind: wire.KindStatus, Map: store.Map().ID()}); err != nil {
		return nil, err
	}
	if counts := &status.Control.Server; counts.RecoveringCount > 0 || counts.IncompleteCount > 0 {
		return status, distribution.DeliverList(store, c.newCallFunc(server), reply.Control.RevocationVersion)
	}
	return status, nil
}

// runGatedExchange follows server's status reply, and installs the server's newer documents.
// A Caller sees no progress of a download, so b+1 run at once, of which one is from a correct server.
func (c *Caller) runGatedExchange(server cluster.Server, status *wire.Reply) (*wire.Reply, error) {
	store := c.env.Store()
	download := distribution.Download{
		Site:         server.Site,
		IsNeeded:     func() bool { return store.Revocations().GetVersion() < status.Control.RevocationVersion },
		InitialLimit: store.Map().Faults + 1,
		Faults:       store.Map().Faults,
		Timeout:      CallTimeout + getSharedTransferTime(len(store.Revocations().Signed())),
	}
	release := c.downloads.WaitForAdmission(download, c.env.Now, func(duration time.Duration) bool {
		task.Sleep(c.env, duration)
		return c.env.Err() == nil
	})
	if release == nil {
		return nil, c.env.Err()
	}
	defer release()
	request, _ := distribution.NewRequest(store, status)
	reply, err := c.Call(server, request)
	if err != nil {
		return nil, err
	}
	if err := distribution.InstallUpdates(store, reply.Control); errors.Is(err, distribution.ErrInvalidUpdate) {
		return nil, err
	}
	return reply, nil
}

func (c *Caller) newCallFunc(server cluster.Server) distribution.CallFunc {
	return func(request *wire.Request) (*wire.Reply, error) { return c.Call(server, request) }
}

// ExchangeMaps brings servers and this host up to date with each other on the map and the
// revocation list. It returns each server's last reply, or nil for one that did not answer in time.
func (c *Caller) ExchangeMaps(servers []cluster.Server) []*wire.Reply {
	return c.runExchanges(servers, nil, distribution.NewRequest)
}

// ExchangeMapsWithRequired is ExchangeMaps without the transfer of revocation lists. Unless isRequired is nil, it waits
// for the servers whose ID isRequired accepts until their requests end, and for no other.
func (c *Caller) ExchangeMapsWithRequired(servers []cluster.Server, isRequired func(id string) bool) []*wire.Reply {
	return c.runExchanges(servers, isRequired, distribution.NewMapRequest)
}

// SendNewMap is ExchangeMaps for a map that this host has just signed. It saves the round trip that asks who lacks the map.
func (c *Caller) SendNewMap(servers []cluster.Server) {
	c.runExchanges(servers, nil, includeMap(distribution.NewRequest))
}

// SendMapWithRequired is ExchangeMapsWithRequired, and also delivers the map to the servers for which it does not wait.
func (c *Caller) SendMapWithRequired(servers []cluster.Server, isRequired func(id string) bool) []*wire.Reply {
	return c.runExchanges(servers, isRequired, includeMap(distribution.NewMapRequest))
}

// exchangeBuilder is distribution.NewRequest or distribution.NewMapRequest.
type exchangeBuilder func(store *cluster.Store, lastReply *wire.Reply) (request *wire.Request, hasUpdates bool)

// includeMap adds the map to the first request of an exchange.
func includeMap(newRequest exchangeBuilder) exchangeBuilder {
	return func(store *cluster.Store, lastReply *wire.Reply) (*wire.Request, bool) {
		request, hasUpdates := newRequest(store, lastReply)
		if lastReply == nil {
			request.Control.SignedMap = store.Map().WireForm()
		}
		return request, hasUpdates
	}
}

func (c *Caller) runExchanges(servers []cluster.Server, isRequired func(id string) bool, newRequest exchangeBuilder) []*wire.Reply {
	replies := make([]*wire.Reply, len(servers))
	for round := range 2 {
		requiredCount := 0 // of the outstanding requests
		fanOut := FanOut{
			Servers: servers,
			GetRequest: func(index int) *wire.Request {
				request, hasUpdates := newRequest(c.env.Store(), replies[index])
				if round > 0 && !hasUpdates {
					return nil
				}
				if isRequired != nil && isRequired(servers[index].ID) {
					requiredCount++
				}
				return request
			},
			HandleReply: func(index int, reply *wire.Reply) {
				if isRequired != nil && isRequired(servers[index].ID) {
					requiredCount--
				}
				// A server whose update fails verification counts as one that did not answer.
				if reply != nil && !errors.Is(distribution.InstallUpdates(c.env.Store(), reply.Control), distribution.ErrInvalidUpdate) {
					reply.Control.SignedMap, reply.Control.SignedRevocations = nil, nil
					replies[index] = reply
				}
			},
			IsSufficient: func() bool { return slices.ContainsFunc(replies, func(reply *wire.Reply) bool { return reply != nil }) },
			GracePeriod:  quorum.AckWindow,
		}
		if isRequired != nil {
			fanOut.IsSufficient, fanOut.IsComplete = nil, func() bool { return requiredCount == 0 }
		}
		c.RunFanOut(fanOut)
	}
	return replies
}

// DownloadRevocations is distribution.DownloadList, with a timeout that allows for the largest list.
func (c *Caller) DownloadRevocations(server cluster.Server, announcedVersion uint64) (*revocation.List, error) {
	c.getPeer(server.ID).announcedVersion = announcedVersion
	return distribution.DownloadList(c.env.Store(), c.newCallFunc(server), server.ID, announcedVersion)
}
