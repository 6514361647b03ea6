package backup

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// checkFailedWrite has a blind write fail under a fast clock. An edit follows it, and only the failed write survives the lost disks.
func checkFailedWrite(t *testing.T, counterIncrease uint64, isSettled bool) {
	c := newNamedCluster(t, "own")
	c.PutText("original")
	survivor := c.Memory.Records[formatKey(0)]
	survivor.Value = []byte("failed")
	survivor.Version.Counter += counterIncrease
	survivor.Version.UnixNano = getDay(3).UnixNano()
	c.PutTextConditionally("acknowledged")
	latest := c.beginBackupAt(getDay(2), 1).Finish()
	if isSettled {
		candidate := survivor.Version
		survivor.Version = wire.Version{Counter: candidate.Counter + 1}
		survivor.Provenance = provenance.EncodeSourceVersion(survivor.Version, candidate)
	}
	c.SetRecovery(survivor, true)

	_, err := c.Restore(t.Context(), latest, RestoreOptions{})
	if value := c.Memory.Records[formatKey(0)].Value; string(value) != "acknowledged" && !errors.Is(err, ErrUnknownHistory) {
		t.Errorf("restore has kept %q with error %v, expected the backup's value or ErrUnknownHistory", value, err)
	}
}

// s1ops-11
func TestRestoreTakesNoFailedWriteOfAFastClockForALaterOne(t *testing.T) {
	t.Run("other failed writes have raised its counter", func(t *testing.T) { checkFailedWrite(t, 2, true) })
	t.Run("a liar has vouched for it", func(t *testing.T) {
		knownbug.ExpectFailure(t, "s1ops-11", `restore has kept "failed" with error <nil>`, func(t *testing.T) { checkFailedWrite(t, 1, false) })
	})
}
