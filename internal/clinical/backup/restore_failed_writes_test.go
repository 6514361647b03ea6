package backup

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/admin/survivors"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/provenance"
)

// s1ops-11: a blind write under a fast clock has a higher ETag than the backup's value, and only it survives the lost disks.
func TestRestoreTakesNoFailedWriteOfAFastClockForALaterOne(t *testing.T) {
	for name, test := range map[string]struct {
		counterIncrease            uint64
		isSettled, backupHasBlind  bool
		survivorRound, backupRound uint64 // 0 if the ballot is unknown
		isKept                     bool
	}{
		"other failed writes have raised its counter": {counterIncrease: 2, isSettled: true},
		"a liar has vouched for it":                   {counterIncrease: 1, survivorRound: 1, backupRound: 2},
		"a blind write has excluded it":               {counterIncrease: 3, isSettled: true, backupHasBlind: true, survivorRound: 1, backupRound: 2},
		"the backup has no ballots":                   {counterIncrease: 1, survivorRound: 3},
		"it has a higher ballot":                      {counterIncrease: 1, survivorRound: 3, backupRound: 2, isKept: true},
		"it has the same shared ballot":               {counterIncrease: 3, backupHasBlind: true, survivorRound: 2, backupRound: 2, isKept: true},
		"it was committed":                            {counterIncrease: 1, backupRound: 2, isKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, key, directory := newNamedCluster(t, "own"), formatKey(0), t.TempDir()
			c.PutText("original")
			survivor := c.Memory.Records[key]
			survivor.Value = []byte("survivor")
			survivor.Version.Counter += test.counterIncrease
			survivor.Version.UnixNano = getDay(3).UnixNano()
			if test.backupHasBlind {
				c.PutText("acknowledged")
			} else {
				c.PutTextConditionally("acknowledged")
			}
			acknowledged := c.Memory.Records[key]
			acknowledged.Ballot.Round = test.backupRound
			c.Memory.Records[key] = acknowledged
			latest := c.beginBackupAt(getDay(2), 1).Finish()

			candidate := survivor.Version
			if test.isSettled {
				survivor.Version = wire.Version{Counter: candidate.Counter + 1}
				survivor.Provenance = provenance.EncodeSourceVersion(survivor.Version, candidate)
			}
			c.SetRecovery(survivor, true)
			// Each iteration is a command. The second one finds the ballot of the first one's adoption.
			for _, round := range []uint64{test.survivorRound, 100} {
				ballots, err := survivors.Load(directory)
				requireNoError(t, err)
				if candidate.RecordBallot.Round = round; test.survivorRound != 0 {
					requireNoError(t, ballots.Save(c.Keyring.GetRecordID(key), candidate))
				}
				c.Survivors = ballots
			}

			_, err := c.Restore(t.Context(), latest, RestoreOptions{})
			if value := c.Memory.Records[key].Value; string(value) != "survivor" || errors.Is(err, ErrUnknownHistory) == test.isKept {
				t.Errorf("restore has left %q with error %v, expected the survivor, and ErrUnknownHistory unless isKept (%t)", value, err, test.isKept)
			}
		})
	}
}
