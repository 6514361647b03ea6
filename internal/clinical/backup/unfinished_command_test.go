package backup

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
)

func TestUnfinishedRestoreStopsImportsButNoBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.NewCommandRunner()
	client := r.UseConfig(c.Processes.ClientConfigPath())
	r.WriteFile("export.ndjson", formatAllergy("a", 0, "latex"))
	const importLine = "import --source north --allow-gap --exported-at 2026-01-01T00:00:00Z export.ndjson"
	r.CheckCommand(importLine, 0, "stored 1")
	r.CheckCommand("export first", 0, "exported 1")
	r.CheckCommand("abandon", 0, "no command is unfinished")

	_, err := commandlock.Acquire(t.Context(), &bulk.StateStore{Cluster: c.Connection}, commandlock.Command{Kind: commandlock.KindRestore})
	requireNoError(t, err)
	for _, commandLine := range []string{importLine, "import undo north-1", "import unbind --source north 0", "erase --patient 0 --yes"} {
		r.CheckCommand(commandLine, 1, `the command "restore", which`)
	}
	r.CheckCommand(importLine+" --dry-run", 0, "dry run")
	client.CheckCommand("status", 0, `run "maskstore abandon"`)
	r.CheckCommand("export second", 0, `opens a conflict of the sources ["north"]`)
	r.CheckCommand("restore --verify second", 0, `opens a conflict of the sources ["north"]`)
	client.CheckCommand("abandon", 1, "admin.toml")
	r.CheckCommand("abandon", 0, "is abandoned")
	r.CheckCommand(importLine, 0, "stored 0")

	c.WriteUndecryptableValue(commandlock.Key)
	r.CheckCommand(importLine, 1, "maskstore abandon")
	r.CheckCommand("restore first", 1, "maskstore abandon")
	r.CheckCommand("export third", 0, "exported 1")
	r.CheckCommand("abandon", 0, "replaced the damaged record")
	r.CheckCommand("restore first", 0, "skipped 1")
	r.CheckCommand(importLine, 0, "stored 0")
}
