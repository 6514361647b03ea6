package backup

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/bulktest"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// addOpenProposal makes the next conditional write publish text in place of its own value, and return err.
func (c *testCluster) addOpenProposal(text string, err error) {
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if key != formatKey(0) {
			return write()
		}
		c.Memory.InterceptWrite = nil
		c.PutTextConditionally(text)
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
					c.PutText("base")
				}
				survivor, older := c.Memory.Records[formatKey(0)], c.beginBackupAt(getDay(1), 1).Finish()
				for _, text := range test.winners {
					c.PutTextConditionally(text)
				}
				latest := c.beginBackupAt(getDay(2), 1).Finish()
				c.SetRecovery(survivor, true)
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
				c.CheckText(test.winners[len(test.winners)-1])
			})
		}
	}
}

func TestRestoreKeepsASurvivorFromTheBackupsSlotOrALaterOne(t *testing.T) {
	for _, hasLaterWrite := range []bool{false, true} {
		c := newNamedCluster(t, "own")
		survivor := c.PutTextConditionally("exported")
		latest := c.beginBackup().Finish()
		if hasLaterWrite {
			survivor = c.PutTextConditionally("later")
		}
		c.SetRecovery(survivor, true)
		c.restoreBackups(RestoreOptions{}, latest)
		if version := c.Memory.Records[formatKey(0)].Version; version != survivor.Version {
			t.Errorf("version of %q = %s, expected %s", survivor.Value, version, survivor.Version)
		}
	}
}

func TestRestoreKeepsAWriteInTheBackupsSlotAfterTheSuspension(t *testing.T) {
	for _, hasSecondRecovery := range []bool{false, true} {
		c := newNamedCluster(t, "own")
		c.PutTextConditionally("lost")
		latest := c.beginBackup().Finish()
		c.SetRecovery(records.Record{}, false)
		c.PutTextConditionally("acknowledged")
		if hasSecondRecovery {
			c.Store = cluster.NewMemoryStore(&cluster.Map{
				ClusterID: c.ClusterID, Epoch: 4, PartitionCount: 16,
				Recovery: cluster.Recovery{RecoveredEpoch: 4, ResumedEpoch: 3, SuspendedPartitions: []byte{0xff, 0xff}},
			})
		}
		if _, err := c.Restore(t.Context(), latest, RestoreOptions{}); !errors.Is(err, ErrUnknownHistory) {
			t.Errorf("error = %v, expected ErrUnknownHistory", err)
		}
		c.CheckText("acknowledged")
	}
}

// promisedStore reports every slot as promised, as after a restore that was killed before its proposal.
type promisedStore struct{ *bulktest.MemoryStore }

func (promisedStore) IsSlotPromised(context.Context, string, wire.Version) (bool, error) {
	return true, nil
}

func TestRestoreReplacesAStaleValueThatAnOlderBackupHasRewritten(t *testing.T) {
	for _, name := range []string{"survivor", "settled survivor", "loser"} {
		t.Run(name, func(t *testing.T) {
			c := newNamedCluster(t, "own")
			c.PutText("base")
			survivor, older := c.Memory.Records[formatKey(0)], c.beginBackupAt(getDay(1), 1).Finish()
			winner := c.PutTextConditionally("acknowledged")
			latest := c.beginBackupAt(getDay(2), 1).Finish()
			switch source := survivor.Version; name {
			case "settled survivor":
				survivor.Version.Sequence = 1 << 62
				survivor.Provenance = provenance.EncodeSourceVersion(survivor.Version, source)
			case "loser":
				survivor.Version, survivor.Value = winner.Version, []byte("refused")
			}
			c.SetRecovery(survivor, true)
			c.Records = promisedStore{c.Memory}
			c.restoreBackups(RestoreOptions{}, older, older)
			if version := c.Memory.Records[formatKey(0)].Version; !survivor.Version.Less(version) {
				t.Fatalf("version = %s, expected a rewrite above %s", version, survivor.Version)
			}
			c.restoreBackups(RestoreOptions{}, latest)
			c.CheckText("acknowledged")
		})
	}
}

func TestRestoreReplacesAStaleImportThatAnOlderBackupHasRewritten(t *testing.T) {
	for name, editRecord := range map[string]func(*testCluster){
		"unedited": func(*testCluster) {},
		"edited":   func(c *testCluster) { c.ReplaceCode("latex", "egg") },
		"erased provenance": func(c *testCluster) {
			record := c.Memory.Records[formatKey(0)]
			record.Provenance = []byte(envelope.ErasedProvenance)
			c.Memory.Records[formatKey(0)] = record
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newNamedCluster(t, "own")
			c.importWithoutConflict(formatAllergy("a", 0, "latex"))
			editRecord(c)
			survivor, older := c.Memory.Records[formatKey(0)], c.beginBackupAt(getDay(1), 1).Finish()
			c.PutTextConditionally("acknowledged")
			latest := c.beginBackupAt(getDay(2), 1).Finish()
			c.SetRecovery(survivor, true)
			c.Records = promisedStore{c.Memory}
			c.restoreBackups(RestoreOptions{}, older, older, older)
			// encodeProvenance returns what import decodes from record, apart from the sequence.
			encodeProvenance := func(record records.Record) []byte {
				return provenance.Decode(bulk.GetPlaintext(record)).AttachToSuccessor(record.Plaintext, survivor.Version).Provenance
			}
			if actual, expected := encodeProvenance(c.Memory.Records[formatKey(0)]), encodeProvenance(survivor); !bytes.Equal(actual, expected) {
				t.Errorf("provenance of the copy = %x, expected %x", actual, expected)
			}
			c.restoreBackups(RestoreOptions{}, latest)
			c.CheckText("acknowledged")
		})
	}
}
