package e2e

import (
	"errors"
	"testing"

	"pickett.example/maskstore"
)

// s4erase-3: the client's map precedes the recovery.
func TestFirstHistoryAfterARecoveryBeginsWithTheCurrentVersion(t *testing.T) {
	const key = "notes/1"
	c, f := startArchivedCluster(t)
	current := f.putArchivedValue(key, "kept")
	copies := c.copyDisks()
	f.putArchivedValue(key, "lost")
	c.recoverFromCopies(copies, "--accept-data-loss")
	history, err := f.client.History(t.Context(), maskstore.HistoryRequest{Key: key})
	if err != nil && !errors.Is(err, maskstore.ErrIncomplete) {
		t.Fatal(err)
	}
	if len(history.Entries) != 2 || history.Entries[0].Version.String() != current.String() {
		t.Errorf("the history is %+v, expected the current version %v, and then the lost one", history.Entries, current)
	}
}
