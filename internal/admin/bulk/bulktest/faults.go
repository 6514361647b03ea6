package bulktest

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// ErrKilled is the error of a write that a test has interrupted.
var ErrKilled = errors.New("the command was killed")

// SetRecovery imitates a recovery in epoch 2 that leaves survivor as patient 0's record.
func (c *Fixture) SetRecovery(survivor records.Record, isSuspended bool) {
	c.Memory.Records[FormatKey(0)] = survivor
	clusterMap := &cluster.Map{ClusterID: c.Connection.ClusterID, Epoch: 3, PartitionCount: 16, Recovery: cluster.Recovery{RecoveredEpoch: 2, ResumedEpoch: 3}}
	if isSuspended {
		clusterMap.Recovery.ResumedEpoch, clusterMap.Recovery.SuspendedPartitions = 0, []byte{0xff, 0xff}
	}
	c.Connection.Store = cluster.NewMemoryStore(clusterMap)
}

// LoseAllRecords imitates a recovery in epoch 2 whose suspension has ended.
func (c *Fixture) LoseAllRecords() {
	clear(c.Memory.Records)
	clear(c.Memory.LastSlots)
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	RequireNoError(c.t, err)
	c.Connection.Keyring = keyring
	c.Connection.Store = cluster.NewMemoryStore(&cluster.Map{
		ClusterID: c.Connection.ClusterID, Epoch: 3, PartitionCount: 16, Recovery: cluster.Recovery{RecoveredEpoch: 2, ResumedEpoch: 3},
	})
}

// WriteUndecryptableValue damages the record with key, by a value that is encrypted for another record ID.
func (c *Fixture) WriteUndecryptableValue(key string) {
	StoreSealedValue(c.t, c.Connection.Coordinator, c.Connection.Keyring.GetRecordID(key), func(counter uint64) (wire.Version, []byte) {
		return c.Connection.Keyring.Seal(wire.RecordID{}, counter, 1, envelope.Plaintext{Key: key})
	})
}

// StoreSealedValue replaces a record that has no other writer with the result of seal, which gets the next counter.
func StoreSealedValue(t *testing.T, connection *coordinator.Coordinator, id wire.RecordID, seal func(uint64) (wire.Version, []byte)) {
	t.Helper()
	prepared, err := connection.Prepare(t.Context(), id, register.PrepareOptions{Minimum: wire.RecordBallot{Nonce: rand.Uint64() | 1}})
	RequireNoError(t, err)
	version, value := seal(prepared.Base.Version.Counter + 1)
	version.RecordBallot = prepared.Ballot
	stored, err := connection.Store(t.Context(), id, register.StoreOptions{Version: version, Value: value})
	if err != nil || !stored.IsStored {
		t.Fatalf("Store returned %+v and %v, expected a stored version", stored, err)
	}
}

// KilledProposer is the conditional.Environment of a process that is killed before it writes Record.
type KilledProposer struct {
	conditional.Environment // nil; an uncontended proposal needs no other method
	Cluster                 *Fixture
	Record                  wire.RecordID
}

// Now returns the real time.
func (p KilledProposer) Now() time.Time { return time.Now() }

// Random returns a constant.
func (p KilledProposer) Random() uint64 { return 1 }

// Read reads from the cluster.
func (p KilledProposer) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	return p.Cluster.Connection.Coordinator.Read(p.Cluster.t.Context(), id, options)
}

// Write fails for p.Record.
func (p KilledProposer) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	if id == p.Record {
		return register.WriteResult{}, ErrKilled
	}
	return p.Cluster.Connection.Coordinator.Write(p.Cluster.t.Context(), id, options)
}

// AbandonProposal leaves a value that no read returns, and that the patient's next conditional write completes.
func (c *Fixture) AbandonProposal(patient int, code string) {
	key := FormatKey(patient)
	current, err := c.Connection.Records.Read(c.t.Context(), key)
	RequireNoError(c.t, err)
	id, value := c.Connection.Keyring.GetRecordID(key), EncodeEntries([]ClientEntry{NewClientEntry(code, code)}, true)
	_, stored, err := c.Connection.Keyring.SealVersion(nil, id, conditional.GetSuccessor(current.Version), envelope.Plaintext{Key: key, Value: value})
	RequireNoError(c.t, err)
	if _, err := conditional.Replace(KilledProposer{Cluster: c, Record: id}, id, current.Version, stored); err == nil {
		c.t.Fatal("Replace succeeded, expected an unknown outcome")
	}
}
