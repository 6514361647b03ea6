package remote

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// ErrUnmergeableList means that a server has signed entries that this host's list cannot take in.
var ErrUnmergeableList = errors.New("a revocation list that is too large to merge with this one; repeat `cert revoke` to sign the union")

// ErrListUnavailable means that a server did not supply the list that it has announced.
var ErrListUnavailable = errors.New("a revocation list that could not be downloaded; check the link and run the command again")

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
// awaits activation and still lacks a revocation, so that no catch-up starts, and then returns the reply too. control may be nil.
// It also obtains this agent's admission by a server that has restarted.
func (c *Caller) PollServer(server cluster.Server, control *wire.ControlRequest) (*wire.Reply, error) {
	status, err := c.fetchStatusAndExchange(server, control)
	if err == nil && status.NeedsAdmission && c.env.Store().Map().UsesEndorsements() {
		c.requestAdmission(server, status.Control.BootID)
	}
	return status, err
}

func (c *Caller) fetchStatusAndExchange(server cluster.Server, control *wire.ControlRequest) (*wire.Reply, error) {
	store := c.env.Store()
	status, err := c.Call(server, &wire.Request{Kind: wire.KindStatus, Map: store.Map().ID(), Control: control})
	if err != nil || status.Map == store.Map().ID() && status.Control.RevocationVersion == store.Revocations().GetVersion() {
		return status, err
	}
	request, _ := store.NewExchangeRequest(status)
	reply, err := c.Call(server, request)
	if err != nil {
		return nil, err
	}
	if err := store.InstallUpdates(reply); errors.Is(err, cluster.ErrInvalidUpdate) {
		return nil, err
	}
	if status, err = c.Call(server, &wire.Request{Kind: wire.KindStatus, Map: store.Map().ID()}); err != nil {
		return nil, err
	}
	if counts := &status.Control.Server; counts.RecoveringCount > 0 || counts.IncompleteCount > 0 {
		return status, c.ensureRevocations(server, reply)
	}
	return status, nil
}

// ensureRevocations fails if server lacks an entry of this host's list after another Exchange.
// It compares the entries, because different versions do not show which list contains the other.
func (c *Caller) ensureRevocations(server cluster.Server, lastReply *wire.Reply) error {
	store := c.env.Store()
	expected := store.Revocations()
	if lastReply.Control.RevocationVersion == expected.GetVersion() || expected == nil {
		return nil
	}
	request, _ := store.NewExchangeRequest(lastReply)
	request.Control.RevocationVersion = 0
	reply, err := c.Call(server, request)
	if err != nil {
		return err
	}
	actual, err := revocation.ParseList(reply.Control.SignedRevocations, store.PublicKey())
	if err != nil {
		return fmt.Errorf("%w: %w", cluster.ErrInvalidUpdate, err)
	}
	if count := expected.CountMissing(actual); count > 0 {
		return fmt.Errorf("%w: the list lacks %d entries; repeat `cert revoke` to sign the union", cluster.ErrInvalidUpdate, count)
	}
	return nil
}

// ExchangeMaps brings servers and this host up to date with each other on the map and the
// revocation list. It returns each server's last reply, or nil for one that did not answer in time.
func (c *Caller) ExchangeMaps(servers []cluster.Server) []*wire.Reply {
	return c.runExchanges(servers, nil, c.env.Store().NewExchangeRequest)
}

// ExchangeMapsWithRequired is ExchangeMaps without the transfer of revocation lists. Unless isRequired is nil, it waits
// for the servers whose ID isRequired accepts until their requests end, and for no other.
func (c *Caller) ExchangeMapsWithRequired(servers []cluster.Server, isRequired func(id string) bool) []*wire.Reply {
	return c.runExchanges(servers, isRequired, func(lastReply *wire.Reply) (*wire.Request, bool) {
		request, _ := c.env.Store().NewExchangeRequest(lastReply)
		request.Control.SignedRevocations, request.Control.RevocationVersion = nil, math.MaxUint64
		return request, request.Control.SignedMap != nil
	})
}

func (c *Caller) runExchanges(servers []cluster.Server, isRequired func(id string) bool, newRequest func(lastReply *wire.Reply) (*wire.Request, bool)) []*wire.Reply {
	replies := make([]*wire.Reply, len(servers))
	for round := range 2 {
		requiredCount := 0 // of the outstanding requests
		fanOut := FanOut{
			Servers: servers,
			GetRequest: func(index int) *wire.Request {
				request, hasUpdates := newRequest(replies[index])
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
				if reply != nil && !errors.Is(c.env.Store().InstallUpdates(reply), cluster.ErrInvalidUpdate) {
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

// DownloadRevocations merges the list of server into this host's, and returns the former.
// It fails unless the server supplies a signed list of at least announcedVersion.
func (c *Caller) DownloadRevocations(server cluster.Server, announcedVersion uint64) (*revocation.List, error) {
	store := c.env.Store()
	c.getPeer(server.ID).announcedVersion = announcedVersion
	var list *revocation.List
	reply, err := c.Call(server, &wire.Request{Kind: wire.KindExchange, Map: store.Map().ID(), Control: &wire.ControlRequest{}})
	if err == nil {
		list, err = revocation.ParseList(reply.Control.SignedRevocations, store.PublicKey())
	}
	if err == nil && list.GetVersion() < announcedVersion {
		err = fmt.Errorf("version is %d, expected at least %d", list.GetVersion(), announcedVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("server %s has announced %w: %w", server.ID, ErrListUnavailable, err)
	}
	if _, err := store.InstallRevocations(list.Signed()); err != nil && !errors.Is(err, cluster.ErrNotPersisted) {
		return nil, err
	}
	if list.CountMissing(store.Revocations()) > 0 {
		return nil, fmt.Errorf("server %s has %w", server.ID, ErrUnmergeableList)
	}
	return list, nil
}
