package backup

import (
	"slices"
	"testing"
)

// The dry run lists the record too (0.6 listed-25).
func TestRestoreLeavesNoEarlierProposalPending(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for patient := range 2 {
		requireNoError(t, c.AppendEntry(patient, "penicillin"))
	}
	latest := c.exportBackup()
	c.AbandonProposal(0, "reverted", 2)
	listDifferences := func() (listed []string) {
		c.restoreBackups(RestoreOptions{Overwrite: true, IsDryRun: true, OnDifference: func(difference Difference) error {
			listed = append(listed, difference.Key)
			return nil
		}}, latest)
		return listed
	}
	if listed, expected := listDifferences(), []string{formatKey(0)}; !slices.Equal(listed, expected) {
		t.Errorf("the dry run lists %q, expected %q", listed, expected)
	}
	c.restoreBackups(RestoreOptions{Overwrite: true}, latest)
	if listed := listDifferences(); len(listed) > 0 {
		t.Errorf("after the restore, the dry run lists %q, expected nothing", listed)
	}
	requireNoError(t, c.AppendEntry(0, "latex"))
	c.CheckLists("latex penicillin", "penicillin")
}
