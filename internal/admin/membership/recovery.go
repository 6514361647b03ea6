package membership

import (
	"crypto/ed25519"
	"errors"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// NewPublisher returns the function with which settle and recover sign an epoch.
// Like PublishValueKey, it takes no lock and keeps the membership.
func NewPublisher(env remote.Environment, signingKey ed25519.PrivateKey) recovery.Publisher {
	return func(edit func(next *cluster.Map) error) error {
		c := newChange(env, Options{SigningKey: signingKey})
		c.overridesStalledVote = true // A recovery needs only the groups.
		for {
			if err := errors.Join(env.Store().Reload(), c.confirmCurrentMap()); err != nil {
				return err
			}
			if c.current = env.Store().Map(); !c.current.IsActivated() {
				return cluster.ErrNotActivated
			}
			if !c.canSaveMap() {
				return errors.New(`no write quorum can store a new map, because of full or failed disks or silent servers; repair those that "maskstore status" names`)
			}
			next := c.current.NewSuccessor(c.current.Servers, c.current.PreviousServers)
			if err := edit(&next); err != nil {
				return err
			}
			if err := c.signAndSend(next); !errors.Is(err, cluster.ErrConflict) { // Apply may have signed this epoch first.
				return err
			}
		}
	}
}

// canSaveMap reports whether a write quorum of every group has room for another map. A server that has none stops answering.
func (c *change) canSaveMap() bool {
	hasRoom := make([]bool, len(c.current.Servers))
	hasQuorums := func() bool {
		return requireWriteQuorums(c.current, c.current.Servers, func(index int) bool { return hasRoom[index] }) == nil
	}
	c.replicator.RunFanOut(remote.FanOut{
		Servers:    c.current.Servers,
		GetRequest: func(int) *wire.Request { return &wire.Request{Kind: wire.KindStatus, Map: c.current.ID()} },
		HandleReply: func(index int, reply *wire.Reply) {
			hasRoom[index] = reply != nil && (canStore(&reply.Control.Server) || reply.Control.HasSpaceForMap)
		},
		IsComplete: hasQuorums,
	})
	return hasQuorums()
}
