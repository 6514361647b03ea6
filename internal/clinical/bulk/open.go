package bulk

import (
	"context"
	"errors"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
)

// Open connects to the cluster of configuration, with enough coordinators for options.Concurrency.
// Of connection it uses only Dialer, ListenPacket and Logger.
func Open(ctx context.Context, configuration config.Client, options Options, connection coordinator.Options) (*Cluster, error) {
	credentials, store, err := configuration.Open()
	if err != nil {
		return nil, err
	}
	keyring, err := configuration.LoadKeyring(store.Map())
	if err != nil {
		return nil, err
	}
	connection.Credentials = credentials
	connection.Store = store
	connection.RepairAgents = configuration.RepairAgents
	var coordinators []*coordinator.Coordinator
	for len(coordinators) == 0 || len(coordinators)*ConcurrencyPerCoordinator < options.Concurrency {
		next, err := coordinator.Open(ctx, connection)
		if err != nil {
			for _, opened := range coordinators {
				err = errors.Join(err, opened.Close())
			}
			return nil, err
		}
		coordinators = append(coordinators, next)
		connection.Logger = nil // the others would repeat its warnings
	}
	c := NewCluster(store, keyring, credentials.Identity(), coordinators...)
	if configuration.Admin != nil {
		c.EnableErasures(configuration.LoadAuthority)
	}
	return c, nil
}
