package bulk

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// setRecovery imitates a recovery in epoch 2 that leaves survivor as patient 0's record.
func (c *testCluster) setRecovery(survivor records.Record, isSuspended bool) {
	c.memory.records[formatKey(0)] = survivor
	clusterMap := &cluster.Map{ClusterID: c.clusterID, Epoch: 3, PartitionCount: 16, Recovery: cluster.Recovery{RecoveredEpoch: 2, ResumedEpoch: 3}}
	if isSuspended {
		clusterMap.Recovery.ResumedEpoch, clusterMap.Recovery.SuspendedPartitions = 0, []byte{0xff, 0xff}
	}
	c.store = cluster.NewMemoryStore(clusterMap)
}

// putTextConditionally is a conditional write of patient 0's record, or its deletion if text is empty. It returns the result.
func (c *testCluster) putTextConditionally(text string) records.Record {
	c.memory.editValue(formatKey(0), false, func([]byte) []byte { return append([]byte(nil), text...) })
	return c.memory.records[formatKey(0)]
}

// addOpenProposal makes the next conditional write publish text in place of its own value, and return err.
func (c *testCluster) addOpenProposal(text string, err error) {
	c.memory.interceptWrite = func(key string, write func() error) error {
		if key != formatKey(0) {
			return write()
		}
		c.memory.interceptWrite = nil
		c.putTextConditionally(text)
		return err
	}
}

func TestRestoreReplacesALosingProposal(t *testing.T) {
	for name, test := range map[string]struct {
		winners    []string // the last is in the backup
		loser      string
		isCreation bool
	}{
		"same slot":          {winners: []string{"acknowledged"}, loser: "refused"},
		"earlier slot":       {winners: []string{"replaced", "acknowledged"}, loser: "refused"},
		"creation":           {winners: []string{"acknowledged"}, loser: "refused", isCreation: true},
		"deletion in backup": {winners: []string{""}, loser: "refused"},
		"losing deletion":    {winners: []string{"acknowledged"}},
	} {
		for _, schedule := range []string{"one restore", "killed restore", "older backup between"} {
			t.Run(name+"/"+schedule, func(t *testing.T) {
				c := newNamedCluster(t, "own")
				if !test.isCreation {
					c.putText("base")
				}
				survivor, older := c.memory.records[formatKey(0)], c.beginBackupAt(getDay(1), 1).finish()
				for _, text := range test.winners {
					c.putTextConditionally(text)
				}
				latest := c.beginBackupAt(getDay(2), 1).finish()
				c.setRecovery(survivor, true)
				if schedule == "one restore" {
					c.addOpenProposal(test.loser, conditional.ErrConflict)
				} else {
					c.addOpenProposal(test.loser, errKilled)
					if _, err := c.Restore(t.Context(), latest, RestoreOptions{}); !errors.Is(err, errKilled) {
						t.Fatalf("error = %v, expected errKilled", err)
					}
				}
				if schedule == "older backup between" {
					c.restoreBackups(RestoreOptions{}, older)
				}
				c.restoreBackups(RestoreOptions{}, latest)
				c.checkText(test.winners[len(test.winners)-1])
			})
		}
	}
}

func TestRestoreKeepsASurvivorFromTheBackupsSlotOrALaterOne(t *testing.T) {
	for _, hasLaterWrite := range []bool{false, true} {
		c := newNamedCluster(t, "own")
		survivor := c.putTextConditionally("exported")
		latest := c.beginBackup().finish()
		if hasLaterWrite {
			survivor = c.putTextConditionally("later")
		}
		c.setRecovery(survivor, true)
		c.restoreBackups(RestoreOptions{}, latest)
		if version := c.memory.records[formatKey(0)].Version; version != survivor.Version {
			t.Errorf("version of %q = %s, expected %s", survivor.Value, version, survivor.Version)
		}
	}
}

func TestRestoreKeepsAWriteInTheBackupsSlotAfterTheSuspension(t *testing.T) {
	for _, hasSecondRecovery := range []bool{false, true} {
		c := newNamedCluster(t, "own")
		c.putTextConditionally("lost")
		latest := c.beginBackup().finish()
		c.setRecovery(records.Record{}, false)
		c.putTextConditionally("acknowledged")
		if hasSecondRecovery {
			c.store = cluster.NewMemoryStore(&cluster.Map{
				ClusterID: c.clusterID, Epoch: 4, PartitionCount: 16,
				Recovery: cluster.Recovery{RecoveredEpoch: 4, ResumedEpoch: 3, SuspendedPartitions: []byte{0xff, 0xff}},
			})
		}
		if _, err := c.Restore(t.Context(), latest, RestoreOptions{}); !errors.Is(err, ErrUnknownHistory) {
			t.Errorf("error = %v, expected ErrUnknownHistory", err)
		}
		c.checkText("acknowledged")
	}
}

// promisedStore reports every slot as promised, as after a restore that was killed before its proposal.
type promisedStore struct{ *memoryStore }

func (promisedStore) IsSlotPromised(context.Context, string, wire.Version) (bool, error) {
	return true, nil
}

func TestRestoreReplacesAStaleValueThatAnOlderBackupHasRewritten(t *testing.T) {
	for _, name := range []string{"survivor", "settled survivor", "loser"} {
		t.Run(name, func(t *testing.T) {
			c := newNamedCluster(t, "own")
			c.putText("base")
			survivor, older := c.memory.records[formatKey(0)], c.beginBackupAt(getDay(1), 1).finish()
			winner := c.putTextConditionally("acknowledged")
			latest := c.beginBackupAt(getDay(2), 1).finish()
			switch source := survivor.Version; name {
			case "settled survivor":
				survivor.Version.Sequence = 1 << 62
				survivor.Provenance = merge.EncodeProvenance(survivor.Version, source)
			case "loser":
				survivor.Version, survivor.Value = winner.Version, []byte("refused")
			}
			c.setRecovery(survivor, true)
			c.records = promisedStore{c.memory}
			c.restoreBackups(RestoreOptions{}, older, older)
			if version := c.memory.records[formatKey(0)].Version; !survivor.Version.Less(version) {
				t.Fatalf("version = %s, expected a rewrite above %s", version, survivor.Version)
			}
			c.restoreBackups(RestoreOptions{}, latest)
			c.checkText("acknowledged")
		})
	}
}

func TestRestoreReplacesAStaleImportThatAnOlderBackupHasRewritten(t *testing.T) {
	for name, editRecord := range map[string]func(*testCluster){
		"unedited": func(*testCluster) {},
		"edited":   func(c *testCluster) { c.replaceCode("latex", "egg") },
		"erased provenance": func(c *testCluster) {
			record := c.memory.records[formatKey(0)]
			record.Provenance = []byte(envelope.ErasedProvenance)
			c.memory.records[formatKey(0)] = record
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newNamedCluster(t, "own")
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
			editRecord(c)
			survivor, older := c.memory.records[formatKey(0)], c.beginBackupAt(getDay(1), 1).finish()
			c.putTextConditionally("acknowledged")
			latest := c.beginBackupAt(getDay(2), 1).finish()
			c.setRecovery(survivor, true)
			c.records = promisedStore{c.memory}
			c.restoreBackups(RestoreOptions{}, older, older, older)
			// encodeProvenance returns what import decodes from record, apart from the sequence.
			encodeProvenance := func(record records.Record) []byte {
				return merge.DecodeProvenance(getPlaintext(record)).AttachToSuccessor(record.Plaintext, survivor.Version).Provenance
			}
			if actual, expected := encodeProvenance(c.memory.records[formatKey(0)]), encodeProvenance(survivor); !bytes.Equal(actual, expected) {
				t.Errorf("provenance of the copy = %x, expected %x", actual, expected)
			}
			c.restoreBackups(RestoreOptions{}, latest)
			c.checkText("acknowledged")
		})
	}
}
