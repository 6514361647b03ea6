package membership

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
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

// Reconcile ends a fork, in which two maps have one epoch, and reports whether there was one. It returns to the
// membership from which both maps were derived. selectKey picks the value key among those that the maps name.
//
// Under either map a group differs from that membership in at most one member, so at most one member
// has missed an acknowledged write because of the fork. That member may hold the other map, and
// then cannot tell. The new map therefore skips an epoch, which makes every server catch up
// before it votes again, under the rule that masks one outdated disk.
func Reconcile(env remote.Environment, signingKey ed25519.PrivateKey, selectKey func(keyIDs ...[]byte) ([]byte, error)) (bool, error) {
	c := newChange(env, Options{SigningKey: signingKey})
	servers := remote.GetServers(env.Store().Map())
	replies := c.replicator.ExchangeMaps(servers)
	own := env.Store().Map()
	keyIDs := [][]byte{own.ValueKeyID}
	for _, fork := range findForks(env, own, servers, replies) {
		keyIDs = append(keyIDs, fork.ValueKeyID)
	}
	if len(keyIDs) == 1 {
		return false, c.confirmCurrentMap()
	}
	keyID, err := selectKey(keyIDs...)
	if err != nil {
		return true, err
	}
	spec := own.NewRevertingSuccessor()
	spec.ValueKeyID = keyID
	next, err := cluster.SignMap(spec, signingKey)
	if err != nil {
		return true, err
	}
	if _, err := env.Store().InstallMap(next.Signed()); err != nil {
		return true, fmt.Errorf("save the map of epoch %d: %w", next.Epoch, err)
	}
	c.replicator.ExchangeMaps(servers)
	return true, c.confirmCurrentMap()
}
