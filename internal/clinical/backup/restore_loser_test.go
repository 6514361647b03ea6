package backup

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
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
					c.addOpenProposal(test.loser, records.ErrConflict)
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

// A failed blind write has a higher ETag than the edits that have excluded it (s1ops-11).
func TestRestoreTakesNoBlindWriteFromBeforeTheBackupForALaterOne(t *testing.T) {
	for day, expectedErr := range map[int]error{1: ErrUnknownHistory, 3: nil} {
		c := newNamedCluster(t, "own")
		c.PutText("original")
		survivor := c.Memory.Records[formatKey(0)]
		c.PutTextConditionally("acknowledged")
		latest := c.beginBackupAt(getDay(2), 1).Finish()
		survivor.Value = []byte("blind")
		survivor.Version.Counter++
		survivor.Version.UnixNano = getDay(day).UnixNano()
		c.SetRecovery(survivor, true)
		if _, err := c.Restore(t.Context(), latest, RestoreOptions{}); !errors.Is(err, expectedErr) {
			t.Errorf("with a write of day %d, error = %v, expected %v", day, err, expectedErr)
		}
	}
}

// s1ops-11
func TestNoClockMakesASettledBlindWriteLaterThanTheBackup(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.PutText("original")
	candidate := c.Memory.Records[formatKey(0)].Version
	c.PutTextConditionally("acknowledged")
	latest := c.beginBackupAt(getDay(2), 1).Finish()
	candidate.Counter++
	candidate.UnixNano = getDay(3).UnixNano()
	choice := c.Memory.Records[formatKey(0)]
	choice.Version = wire.Version{Counter: candidate.Counter + 1}
	choice.Value = []byte("failed")
	choice.Provenance = provenance.EncodeSourceVersion(choice.Version, candidate)
	c.SetRecovery(choice, true)
	if _, err := c.Restore(t.Context(), latest, RestoreOptions{}); !errors.Is(err, ErrUnknownHistory) {
		t.Errorf("error = %v, expected ErrUnknownHistory", err)
	}
}
