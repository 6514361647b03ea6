// Package bulk imports FHIR exports, and exports and restores backups.
package bulk

import (
	"context"
	"log/slog"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/pki"
)

// Cluster is a connection to a cluster, with its secrets.
type Cluster struct {
	coordinator *coordinator.Coordinator
	store       *cluster.Store
	keyring     *envelope.Keyring
	identity    pki.Identity
}

// Connect opens the cluster of clientConfig. The caller must close it.
func Connect(ctx context.Context, clientConfig config.Client) (*Cluster, error) {
	credentials, store, err := clientConfig.Open()
	if err != nil {
		return nil, err
	}
	c := &Cluster{store: store, identity: credentials.Identity()}
	if c.keyring, err = clientConfig.LoadKeyring(store.Map()); err != nil {
		return nil, err
	}
	c.coordinator, err = coordinator.Open(ctx, coordinator.Options{Credentials: credentials, Store: store, Logger: slog.Default()})
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Close sends the remaining background requests and closes the connections.
func (c *Cluster) Close() error { return c.coordinator.Close() }
