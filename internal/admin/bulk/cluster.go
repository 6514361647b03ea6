// Package bulk imports FHIR exports, and exports and restores backups. All its writes are conditional.
package bulk

import (
	"context"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// recordStore has the methods of *records.Store that this package uses.
type recordStore interface {
	Read(ctx context.Context, key string) (records.Record, error)
	ReadByID(ctx context.Context, id wire.RecordID) (records.Record, error)
	Replace(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error)
	ReplaceAfterLostWrites(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error)
	Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error)
	IsSlotUnused(ctx context.Context, key string, slot wire.Version) (bool, error)
	IsSlotPromised(ctx context.Context, key string, slot wire.Version) (bool, error)
	ReadOpenProposal(ctx context.Context, key string, current wire.Version) (records.Record, error)
	ReadFirstWrite(ctx context.Context, registerID wire.RecordID) (records.FirstWrite, error)
	Close() error
}

// Cluster is a connection to a cluster, with its secrets.
type Cluster struct {
	records     recordStore
	coordinator *coordinator.Coordinator
	store       *cluster.Store
	keyring     *envelope.Keyring
	identity    pki.Identity
	clusterID   string
	// scanRecords is visitRecords, or nil if the identity may not list records.
	scanRecords func(context.Context, Options, func(envelope.Plaintext) error) error
}

// NewCluster takes ownership of one or more coordinators, which were opened with store and the certificate of identity.
func NewCluster(store *cluster.Store, keyring *envelope.Keyring, identity pki.Identity, coordinators ...*coordinator.Coordinator) *Cluster {
	var pool storePool
	for _, c := range coordinators {
		pool = append(pool, records.NewStore(c, keyring))
	}
	c := &Cluster{records: pool, coordinator: coordinators[0], store: store, keyring: keyring, identity: identity, clusterID: store.Map().ClusterID}
	if identity.Role == pki.RoleAdmin {
		c.scanRecords = c.visitRecords
	}
	return c
}

// Close sends the remaining background requests and closes the connections.
func (c *Cluster) Close() error { return c.records.Close() }

// getPlaintext gives a value the provenance that its version implies.
func getPlaintext(record records.Record) envelope.Plaintext {
	if !record.IsFirstFormat {
		return merge.ClearStaleOrigin(record.Plaintext, record.Version)
	}
	return merge.GetLegacyProvenance(record.Version.Counter, record.Version.UnixNano).AttachTo(record.Plaintext)
}
