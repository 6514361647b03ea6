package bulktest

import (
	"errors"
	"math/rand/v2"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// ErrKilled is the error of a write that a test has interrupted.
var ErrKilled = errors.New("the command was killed")

// SetRecovery imitates a recovery in epoch 2 that leaves survivor as patient 0's record.
func (c *Fixture) SetRecovery(survivor records.Record, isSuspended bool) {
	c.Memory.Records[FormatKey(0)] = survivor
	clusterMap := &cluster.Map{ClusterID: c.Connection.ClusterID, Epoch: 3, PartitionCount: 16, Release8Epoch: 1}
	clusterMap.Recovery = cluster.Recovery{RecoveredEpoch: 2, ResumedEpoch: 3}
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

// AbandonProposal leaves an interrupted write of the patient's record on holderCount members.
func (c *Fixture) AbandonProposal(patient int, code string, holderCount int) {
	key, connection := FormatKey(patient), c.Connection.Coordinator
	id, value := c.Connection.Keyring.GetRecordID(key), EncodeEntries([]ClientEntry{NewClientEntry(code, code)}, true)
	prepared, err := connection.Prepare(c.t.Context(), id, register.PrepareOptions{Minimum: wire.RecordBallot{Nonce: 1}})
	RequireNoError(c.t, err)
	version, stored, err := c.Connection.Keyring.SealVersion(nil, id, prepared.Base.Version.NextSlot(), envelope.Plaintext{Key: key, Value: value})
	RequireNoError(c.t, err)
	version.RecordBallot = prepared.Ballot
	clusterMap := connection.Map()
	for _, index := range clusterMap.GetGroup(clusterMap.GetPartition(id))[:holderCount] {
		request := &wire.Request{Kind: wire.KindStore, Map: clusterMap.ID(), Record: id, Version: version, Value: stored}
		if reply, err := connection.Call(c.t.Context(), clusterMap.Servers[index], request); err != nil || reply.Status != wire.StatusOK {
			c.t.Fatalf("Store returned %+v and %v, expected an acknowledgement", reply, err)
		}
	}
}
