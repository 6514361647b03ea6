package backup

import (
	"slices"
	"testing"
)

func TestRestoreLeavesNoEarlierProposalPending(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutBallots(t, 1)
	for patient := range 2 {
		requireNoError(t, c.AppendEntry(patient, "penicillin"))
	}
	latest := c.exportBackup()
	c.AbandonProposal(0, "reverted")

	var listedKeys []string
	c.restoreBackups(RestoreOptions{Overwrite: true, IsDryRun: true, OnDifference: func(difference Difference) error {
		listedKeys = append(listedKeys, difference.Key)
		return nil
	}}, latest)
	if expected := []string{formatKey(0)}; !slices.Equal(listedKeys, expected) {
		t.Errorf("the dry run lists %q, expected %q", listedKeys, expected)
	}
	c.restoreBackups(RestoreOptions{Overwrite: true}, latest)
	requireNoError(t, c.AppendEntry(0, "latex"))
	c.CheckLists("latex penicillin", "penicillin")
}
