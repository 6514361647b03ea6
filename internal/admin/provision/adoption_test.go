package provision_test

import (
	"errors"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestValueDecidedUnderTheFormerKeyIsCompleted(t *testing.T) {
	const key, expected = "patient", "decided"
	c := startCluster(t)
	admin, err := config.LoadClient(c.AdminConfigPath())
	c.check(err)
	keyring, err := admin.LoadKeyring(c.Map())
	c.check(err)
	// The writer crashes between its Stores and its Commit.
	record := keyring.GetRecordID(key)
	version, stored, err := keyring.SealVersion(nil, record, wire.Version{}.NextSlot(), envelope.Plaintext{Key: key, Value: []byte(expected)})
	c.check(err)
	version.RecordBallot = wire.RecordBallot{Term: wire.FirstTerm, Round: 1, Nonce: 1}
	store := wire.Request{Kind: wire.KindStore, Map: c.Map().ID(), Record: record, Version: version, Value: stored}
	for index := range c.Servers {
		c.callServer(index, store, wire.StatusOK)
	}
	c.runCommand(0, "key", "activate", c.addValueKey())
	client := c.openClient(c.createWorkstation("competitor"))
	if _, err := client.PutIf(t.Context(), key, maskstore.Version{}, []byte("competing")); !errors.Is(err, maskstore.ErrConflict) {
		t.Fatalf("PutIf returned %v, expected %v", err, maskstore.ErrConflict)
	}
	if record, err := client.Get(t.Context(), key); err != nil || string(record.Value) != expected {
		t.Errorf("Get returned %q and %v, expected %q", record.Value, err, expected)
	}
}
