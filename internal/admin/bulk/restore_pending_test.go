package bulk

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// killedProposer is the conditional.Environment of a process that is killed before it writes record.
type killedProposer struct {
	conditional.Environment // nil; an uncontended proposal needs no other method
	cluster                 *testCluster
	record                  wire.RecordID
}

func (p killedProposer) Now() time.Time { return time.Now() }

func (p killedProposer) Random() uint64 { return 1 }

func (p killedProposer) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	return p.cluster.coordinator.Read(p.cluster.t.Context(), id, options)
}

func (p killedProposer) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	if id == p.record {
		return register.WriteResult{}, errKilled
	}
	return p.cluster.coordinator.Write(p.cluster.t.Context(), id, options)
}

// abandonProposal leaves a value that no read returns, and that the patient's next conditional write completes.
func (c *testCluster) abandonProposal(patient int, code string) {
	key := formatKey(patient)
	current, err := c.records.Read(c.t.Context(), key)
	requireNoError(c.t, err)
	id, value := c.keyring.GetRecordID(key), encodeEntries([]clientEntry{newClientEntry(code, code)}, true)
	_, stored, err := c.keyring.SealVersion(nil, id, conditional.GetSuccessor(current.Version), envelope.Plaintext{Key: key, Value: value})
	requireNoError(c.t, err)
	if _, err := conditional.Replace(killedProposer{cluster: c, record: id}, id, current.Version, stored); err == nil {
		c.t.Fatal("Replace succeeded, expected an unknown outcome")
	}
}

func TestRestoreLeavesNoEarlierProposalPending(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for patient := range 2 {
		requireNoError(t, c.appendEntry(patient, "penicillin"))
	}
	latest := c.exportBackup()
	c.abandonProposal(0, "reverted")

	var listedKeys []string
	c.restoreBackups(RestoreOptions{Overwrite: true, IsDryRun: true, OnDifference: func(difference Difference) error {
		listedKeys = append(listedKeys, difference.Key)
		return nil
	}}, latest)
	if expected := []string{formatKey(0)}; !slices.Equal(listedKeys, expected) {
		t.Errorf("the dry run lists %q, expected %q", listedKeys, expected)
	}
	c.restoreBackups(RestoreOptions{Overwrite: true}, latest)
	requireNoError(t, c.appendEntry(0, "latex"))
	c.checkLists("latex penicillin", "penicillin")
}
