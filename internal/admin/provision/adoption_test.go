package provision_test

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// crashingProposer is the only writer of a new record. It crashes between its decision and its write of the record.
type crashingProposer struct {
	conditional.Environment // The other methods are called only after a conflict or the record's write.
	cluster                 liveCluster
	record                  wire.RecordID
	versions                map[wire.RecordID]wire.Version
}

var errCrashed = errors.New("the proposer crashed")

func (p crashingProposer) Now() time.Time { return time.Unix(1, 0) }
func (p crashingProposer) Random() uint64 { return 1 }

func (p crashingProposer) Read(id wire.RecordID, _ register.ReadOptions) (register.ReadResult, error) {
	return register.ReadResult{Version: p.versions[id]}, nil
}

func (p crashingProposer) Write(id wire.RecordID, write register.WriteOptions) (register.WriteResult, error) {
	if id == p.record {
		return register.WriteResult{}, errCrashed
	}
	p.versions[id] = write.Version
	store := wire.Request{Kind: wire.KindStore, Map: p.cluster.Map().ID(), Record: id, Version: write.Version, Value: write.Value}
	for index := range p.cluster.Servers {
		p.cluster.callServer(index, store, wire.StatusOK)
	}
	return register.WriteResult{Version: write.Version}, nil
}

func TestValueDecidedUnderTheFormerKeyIsCompleted(t *testing.T) {
	const key, expected = "patient", "decided"
	c := startClusterWithoutBallots(t)
	admin, err := config.LoadClient(c.AdminConfigPath())
	c.check(err)
	keyring, err := admin.LoadKeyring(c.Map())
	c.check(err)
	proposer := crashingProposer{cluster: c, record: keyring.GetRecordID(key), versions: map[wire.RecordID]wire.Version{}}
	_, err = conditional.Update(proposer, proposer.record, func(_ register.ReadResult, slot wire.Version) ([]byte, error) {
		_, stored, err := keyring.SealVersion(nil, proposer.record, slot, envelope.Plaintext{Key: key, Value: []byte(expected)})
		return stored, err
	})
	if !errors.Is(err, register.ErrOutcomeUnknown) {
		t.Fatalf("the proposer returned %v, expected %v", err, register.ErrOutcomeUnknown)
	}

	c.runCommand(0, "export", "backup") // It would fail if it decrypted the registers of the absent record.
	c.runCommand(0, "key", "activate", c.addValueKey())
	client := c.openClient(c.createWorkstation("competitor"))
	if _, err := client.PutIf(t.Context(), key, maskstore.Version{}, []byte("competing")); !errors.Is(err, maskstore.ErrConflict) {
		t.Fatalf("PutIf returned %v, expected %v", err, maskstore.ErrConflict)
	}
	if record, err := client.Get(t.Context(), key); err != nil || string(record.Value) != expected {
		t.Errorf("Get returned %q and %v, expected %q", record.Value, err, expected)
	}
}
