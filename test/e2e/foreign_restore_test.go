package e2e

import (
	"path/filepath"
	"regexp"
	"testing"
)

// The test follows the advice of the error that keeps the suspension.
func TestSelectiveForeignRestoreKeepsTheSuspension(t *testing.T) {
	t.Parallel()
	c, foreign := startEditedCluster(t, 1), startEditedCluster(t, 0)
	c.cli.putValue("kept", "none")
	copies := c.copyDisks()
	c.cli.putValue("lost", "latex")
	ownBackup := c.exportBackup()
	foreign.cli.putValue("lost", "foreign")
	foreignBackup := foreign.exportBackup()
	c.recoverFromCopies(copies)

	c.cli.requireExit(0, "restore", foreignBackup, "--secrets", filepath.Join(foreign.Directory, "secrets.toml"), "--key", "lost")
	requireSubstrings(t, c.cli.requireExit(1, "restore", ownBackup).stderr, "unknown-history", "--overwrite --key")
	c.requireSuspended("lost")
	if output := c.cli.requireExit(1, "restore", ownBackup, "--dry-run").stdout; !regexp.MustCompile(`lost.*unknown-history`).MatchString(output) {
		t.Fatalf("the dry run printed %q, expected the key lost with the reason unknown-history", output)
	}
	c.cli.requireExit(0, "restore", ownBackup, "--overwrite", "--key", "lost")
	requireSubstrings(t, c.cli.requireExit(1, "restore", ownBackup).stderr, "the other cluster", "--overwrite --key")
	c.requireSuspended("lost")
	c.cli.requireExit(0, "recover", "--accept-data-loss")
	c.cli.requireValue("lost", "latex")
}
