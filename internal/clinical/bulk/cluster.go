// Package bulk has what the packages backup and fhirimport share: a pool of connections, the scheduling of one task
// for each record, the scan of all records, and the encoding of their own records.
package bulk

import (
	"context"
	"errors"
	"sync"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// RecordStore has the methods of *records.Store that this package uses.
type RecordStore interface {
	Read(ctx context.Context, key string) (records.Record, error)
	ReadByID(ctx context.Context, id wire.RecordID) (records.Record, error)
	Replace(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error)
	RestoreValue(ctx context.Context, base wire.Version, restored records.RestoredValue) (wire.Version, error)
	Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error)
	UpdateWithGuard(
		ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error), guard func() error,
	) (records.Record, error)
	IsSlotUnused(ctx context.Context, key string, slot wire.Version) (bool, error)
	FenceRecord(ctx context.Context, key string) (wire.Version, error)
	FenceSkippedRecord(ctx context.Context, key string, requests []requesttable.Request) (wire.Version, error)
	Close() error
}

// Cluster is a connection to a cluster, with its secrets.
type Cluster struct {
	Records     RecordStore
	Coordinator *coordinator.Coordinator
	Store       *cluster.Store
	Keyring     *envelope.Keyring
	Identity    pki.Identity
	ClusterID   string
	// ScanRecords is visitRecords, or nil if the identity may not list records.
	ScanRecords func(context.Context, Options, func(envelope.Plaintext) error) error
	// EraseRecord stores the signed tombstone of key, and returns its ETag. It is nil without the authority key.
	EraseRecord func(ctx context.Context, key string) (wire.Version, error)
	// Archives returns the client of the archives. It is nil in a cluster without servers.
	Archives func() history.Client
	// FetchValueKeys adds the published keys to Keyring. It is nil in a cluster without servers.
	FetchValueKeys func(context.Context) error
}

// NewCluster takes ownership of one or more coordinators, which were opened with store and the certificate of identity.
func NewCluster(store *cluster.Store, keyring *envelope.Keyring, identity pki.Identity, coordinators ...*coordinator.Coordinator) *Cluster {
	var pool StorePool
	var last *records.Store
	for _, c := range coordinators {
		last = records.NewStore(c, keyring)
		pool = append(pool, last)
	}
	c := &Cluster{
		Records:     pool,
		Coordinator: coordinators[0],
		Store:       store,
		Keyring:     keyring,
		Archives:    last.GetArchiveClient,
		Identity:    identity,
		ClusterID:   store.Map().ClusterID,
	}
	if identity.Role == pki.RoleAdmin {
		c.ScanRecords = c.visitRecords
	} else {
		last.StartHostUpdates()
	}
	c.FetchValueKeys = last.FetchValueKeys
	return c
}

// EnableErasures sets c.EraseRecord. c is a result of NewCluster.
func (c *Cluster) EnableErasures(loadAuthority func() (*pki.Authority, error)) {
	store, loadOnce := c.Records.(StorePool)[0].(*records.Store), sync.OnceValues(loadAuthority)
	c.EraseRecord = func(ctx context.Context, key string) (wire.Version, error) {
		authority, err := loadOnce()
		if err != nil {
			return wire.Version{}, err
		}
		return RetryWhile(ctx, register.ErrUnavailable, func() (wire.Version, error) {
			return store.Erase(ctx, key, authority.Key())
		})
	}
}

// ReadIfDecryptable returns only the version of a record that does not decrypt.
func (c *Cluster) ReadIfDecryptable(ctx context.Context, key string) (records.Record, error) {
	record, err := c.Records.Read(ctx, key)
	if errors.Is(err, records.ErrUndecryptable) {
		return record, nil
	}
	return record, DescribeRecordError(key, err)
}

// Close sends the remaining background requests and closes the connections.
func (c *Cluster) Close() error { return c.Records.Close() }
