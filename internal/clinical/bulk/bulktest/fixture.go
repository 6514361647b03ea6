// Package bulktest has the clusters and helpers that the tests of import and of backups share.
package bulktest

import (
	"errors"
	"log/slog"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// Fixture is a connection to real processes with a clinician's client, or to a MemoryStore.
type Fixture struct {
	Connection *bulk.Cluster
	Processes  *devcluster.Cluster // nil with Memory
	Client     *maskstore.Client   // nil with Memory
	Memory     *MemoryStore
	t          *testing.T
}

// StartCluster starts real servers that tolerate faults.
func StartCluster(t *testing.T, faults int) *Fixture {
	t.Helper()
	return startCluster(t, devcluster.Options{Faults: &faults, PartitionCount: 64})
}

func startCluster(t *testing.T, options devcluster.Options) *Fixture {
	t.Helper()
	c := &Fixture{t: t, Processes: clustertest.Start(t, options)}
	adminConfig, err := config.LoadClient(c.Processes.AdminConfigPath())
	RequireNoError(t, err)
	credentials, store, err := adminConfig.Open()
	RequireNoError(t, err)
	keyring, err := adminConfig.LoadKeyring(store.Map())
	RequireNoError(t, err)
	connection, err := coordinator.Open(t.Context(), coordinator.Options{Credentials: credentials, Store: store, Logger: slog.New(slog.DiscardHandler)})
	RequireNoError(t, err)
	c.Connection = bulk.NewCluster(store, keyring, credentials.Identity(), connection)
	clientConfig, err := maskstore.LoadConfig(c.Processes.ClientConfigPath())
	RequireNoError(t, err)
	c.Client, err = maskstore.Open(t.Context(), clientConfig)
	RequireNoError(t, err)
	t.Cleanup(func() { RequireNoError(t, errors.Join(c.Connection.Close(), c.Client.Close())) })
	return c
}

// NewMemoryCluster returns a cluster without servers, secrets or an ID.
func NewMemoryCluster(t *testing.T) *Fixture {
	store := &MemoryStore{Records: map[string]records.Record{}, LastSlots: map[string]wire.Version{}}
	connection := &bulk.Cluster{Records: store, ScanRecords: store.VisitRecords, EraseRecord: store.Erase}
	return &Fixture{Connection: connection, Memory: store, t: t}
}

// NewNamedCluster returns a cluster without servers that has clusterID and its own secrets.
func NewNamedCluster(t *testing.T, clusterID string) *Fixture {
	c := NewMemoryCluster(t)
	c.Connection.ClusterID = clusterID
	c.Connection.Keyring = GenerateKeyring(t)
	return c
}

// RequireNoError ends the test unless err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// GenerateKeyring returns a keyring with new secrets.
func GenerateKeyring(t *testing.T) *envelope.Keyring {
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	RequireNoError(t, err)
	return keyring
}
