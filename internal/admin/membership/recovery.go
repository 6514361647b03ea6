package membership

import (
	"crypto/ed25519"
	"errors"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair"
	"pickett.example/maskstore/internal/repair/remote"
)

// NewPublisher returns the function with which settle and recover sign an epoch.
// Like PublishValueKey, it takes no lock and keeps the membership.
func NewPublisher(env remote.Environment, signingKey ed25519.PrivateKey) repair.Publisher {
	return func(edit func(next *cluster.Map) error) error {
		c := newChange(env, Options{SigningKey: signingKey})
		for {
			if err := errors.Join(env.Store().Reload(), c.confirmCurrentMap()); err != nil {
				return err
			}
			if c.current = env.Store().Map(); !c.current.IsActivated() {
				return cluster.ErrNotActivated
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
