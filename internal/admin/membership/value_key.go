package membership

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// ConfirmMap installs the latest map, and returns once a write quorum of every group has it.
func ConfirmMap(env remote.Environment) error { return newChange(env, Options{}).confirmCurrentMap() }

// PublishValueKey returns once a write quorum of every group has a map that names keyID. From then on
// no operation under an older map completes. check may refuse the change, given the latest map.
// earlierIDs are recorded as replaced too, because a map of release 0.3.0 names only its active key.
//
// It takes no lock and keeps the membership of the current epoch, so it does not wait for a
// running change. Apply continues under the new epoch.
func PublishValueKey(env remote.Environment, signingKey ed25519.PrivateKey, keyID []byte, check func(*cluster.Map) error, earlierIDs ...[]byte) error {
	c := newChange(env, Options{SigningKey: signingKey})
	for {
		if err := errors.Join(env.Store().Reload(), c.confirmCurrentMap()); err != nil {
			return err
		}
		if c.current = env.Store().Map(); bytes.Equal(c.current.ValueKeyID, keyID) {
			return c.retryContact(c.requireMapBesideData)
		}
		if !c.current.IsActivated() {
			return cluster.ErrNotActivated
		}
		if err := check(c.current); err != nil {
			return err
		}
		spec := c.current.NewSuccessor(c.current.Servers, c.current.PreviousServers)
		spec.SetValueKey(keyID, earlierIDs...)
		if err := c.signAndSend(spec); err != nil && !errors.Is(err, cluster.ErrConflict) { // Apply may have signed this epoch first.
			return err
		}
	}
}

// requireMapBesideData returns an error unless every catch-up will get the current map. A server that has stored it
// in an empty directory returns to an earlier map with its volume.
func (c *change) requireMapBesideData() error {
	hasStored := make([]bool, len(c.current.Servers))
	c.replicator.RunFanOut(remote.FanOut{
		Servers:    c.current.Servers,
		GetRequest: func(int) *wire.Request { return &wire.Request{Kind: wire.KindStatus, Map: c.current.ID()} },
		HandleReply: func(index int, reply *wire.Reply) {
			hasStored[index] = reply != nil && reply.Map.Epoch >= c.current.Epoch && !reply.Control.Server.HasEmptyDirectory()
		},
	})
	expectedCount := min(c.current.GetSourceIntersectionSize(), c.current.Thresholds().WriteQuorum)
	for partition := range uint32(c.current.PartitionCount) {
		if count := c.current.CountMembers(partition, hasStored); count < expectedCount && c.current.IsActivated() {
			return fmt.Errorf("%d members of partition %d have stored epoch %d beside their records, expected at least %d; "+
				"mount the volumes of the others, or run recover, and then run the command again", count, partition, c.current.Epoch, expectedCount)
		}
	}
	return nil
}
