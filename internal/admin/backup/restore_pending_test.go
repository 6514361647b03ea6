package backup

import (
	"testing"
)

func TestRestoreLeavesNoEarlierProposalPending(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for patient := range 2 {
		requireNoError(t, c.AppendEntry(patient, "penicillin"))
	}
	latest := c.exportBackup()
	c.AbandonProposal(0, "reverted", 2)

	c.restoreBackups(RestoreOptions{Overwrite: true}, latest)
	requireNoError(t, c.AppendEntry(0, "latex"))
	c.CheckLists("latex penicillin", "penicillin")
}
