// Package bulk imports FHIR exports, and exports and restores backups.
package bulk

import (
	"pickett.example/maskstore/internal/cluster"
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

// NewCluster takes ownership of c, which was opened with store and the certificate of identity.
func NewCluster(c *coordinator.Coordinator, store *cluster.Store, keyring *envelope.Keyring, identity pki.Identity) *Cluster {
	return &Cluster{coordinator: c, store: store, keyring: keyring, identity: identity}
}

// Close sends the remaining background requests and closes the connections.
func (c *Cluster) Close() error { return c.coordinator.Close() }
