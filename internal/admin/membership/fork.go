package membership

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

const fetchMapTimeout = 3 * time.Second

// findForks returns the signed maps that share clusterMap's epoch, given each server's Exchange reply.
// A server must show the signed map, so a Byzantine one cannot invent a fork.
func findForks(env remote.Environment, clusterMap *cluster.Map, servers []cluster.Server, replies []*wire.Reply) (forks []*cluster.Map) {
	signal, outstandingCount := env.NewSignal(), 0
	for index, reply := range replies {
		if reply == nil || reply.Map.Epoch != clusterMap.Epoch || reply.Map == clusterMap.ID() {
			continue
		}
		outstandingCount++
		// A request that names epoch 0 makes the server send its map.
		env.Send(servers[index], &wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{}}, fetchMapTimeout, func(reply *wire.Reply, _ error) {
			if fork := clusterMap.FindFork(reply); fork != nil {
				forks = append(forks, fork)
			}
			outstandingCount--
			signal.Notify()
		})
	}
	for outstandingCount > 0 && env.Err() == nil {
		signal.Wait(task.NoDeadline)
	}
	return forks
}

// Reconcile ends a fork, in which two maps have one epoch, or a stalled vote, and reports whether there was either.
// It needs no vote itself. After a fork it returns to the
// membership from which both maps were derived. selectKey picks the value key among those that the maps name.
//
// Under either map a group differs from that membership in at most one member, so at most one member
// has missed an acknowledged write because of the fork. That member may hold the other map, and
// then cannot tell. The new map therefore skips epochs, which makes every server catch up
// before it votes again, and its history makes that member incomplete.
//
// A member that a forked map lacks would count toward write quorums that the forked group never sees. So if the
// memberships differ, the new map is suspended, and one more epoch follows once each of them is fenced.
// Calling Reconcile again resumes an interrupted call.
//
// The servers of target are asked too, because the other map may have reached only a server that it adds.
func Reconcile(
	env remote.Environment, signingKey ed25519.PrivateKey, selectKey func(keyIDs ...[]byte) ([]byte, error), target ...cluster.Server,
) (bool, error) {
	c := newChange(env, Options{SigningKey: signingKey})
	wasForked, err := c.revertFork(selectKey, target)
	if c.current = env.Store().Map(); err == nil && c.current.IsSuspended() {
		wasForked, err = true, c.endSuspension()
	}
	if err != nil {
		return wasForked, err
	}
	if err := c.confirmCurrentMap(); err != nil || wasForked {
		return wasForked, err
	}
	c.current = env.Store().Map()
	if hasEnded, err := c.endStalledVote(); err != nil || !hasEnded {
		return false, err
	}
	return true, c.confirmCurrentMap()
}

// revertFork publishes the reverting map, if some server shows another map of the current epoch.
func (c *change) revertFork(selectKey func(keyIDs ...[]byte) ([]byte, error), target []cluster.Server) (wasForked bool, err error) {
	servers := remote.GetServers(c.env.Store().Map())
	servers = slices.Concat(servers, subtractServers(target, servers))
	replies := c.replicator.ExchangeMaps(servers)
	own := c.env.Store().Map()
	forks := findForks(c.env, own, servers, replies)
	if len(forks) == 0 {
		return false, nil
	}
	maps, keyIDs := append([]*cluster.Map{own}, forks...), [][]byte{}
	for _, forked := range maps {
		keyIDs = append(keyIDs, forked.ValueKeyID)
	}
	spec := own.NewRevertingSuccessor(forks)
	keyID, err := selectKey(keyIDs...)
	if err != nil {
		return true, err
	}
	for _, forked := range maps {
		spec.SetValueKey(keyID, forked.ListValueKeyIDs()...)
	}
	next, err := cluster.SignMap(spec, c.SigningKey)
	if err != nil {
		return true, err
	}
	// A new member is active only under a map that a write quorum of the old group has.
	// So if a write quorum has known maps, no unknown map has an active new member.
	hasKnownMap := map[string]bool{}
	for index, reply := range replies {
		hasKnownMap[servers[index].ID] = slices.ContainsFunc(maps, func(m *cluster.Map) bool { return hasMap(reply, m) })
	}
	hasConfirmed := func(index int) bool { return hasKnownMap[next.Servers[index].ID] }
	if err := requireWriteQuorums(next, next.Servers, hasConfirmed); err != nil {
		return true, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	}
	if _, err := c.env.Store().InstallMap(next.Signed()); err != nil {
		return true, fmt.Errorf("save the map of epoch %d: %w", next.Epoch, err)
	}
	c.replicator.ExchangeMaps(servers)
	return true, nil
}

// endSuspension publishes the next epoch once no forked membership can answer under its map.
func (c *change) endSuspension() error {
	if err := c.replicator.FenceForkedMemberships(c.current); err != nil {
		return fmt.Errorf("%w: %w; start its servers, and run the command again", register.ErrUnavailable, err)
	}
	spec := c.current.NewSuccessor(c.current.Servers, c.current.PreviousServers)
	spec.ClearForkedMemberships()
	next, err := cluster.SignMap(spec, c.SigningKey)
	if err != nil {
		return err
	}
	return c.sendMap(next)
}
