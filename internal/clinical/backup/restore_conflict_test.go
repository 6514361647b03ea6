package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/config"
)

// s3write-2
func TestCopyOfAConditionalWriteGetsNoConflictAfterAMove(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 0), startCluster(t, 0)
	r := source.NewCommandRunner()
	formatEdit := func(requestID string) string {
		r.CheckCommand("get edited --version-file version", 0, "")
		version, err := os.ReadFile(filepath.Join(r.Directory, "version"))
		requireNoError(t, err)
		return "put edited value --if-version " + strings.TrimSpace(string(version)) + " --request-id " + requestID
	}
	r.WriteFile("value", "50 mg")
	r.CheckCommand("put edited value", 0, "")
	requests := []string{"put note value --if-absent --request-id first", formatEdit("second")}
	for _, request := range requests {
		r.CheckCommand(request, 0, "")
	}
	r.CheckCommand("export backup", 0, "")
	adminConfig, err := config.LoadClient(r.ConfigPath)
	requireNoError(t, err)
	requireNoError(t, os.Symlink(adminConfig.SecretsFile, filepath.Join(r.Directory, "secrets")))
	r = r.UseConfig(target.Processes.AdminConfigPath())
	r.CheckCommand("restore --no-erasure-log --secrets secrets backup", 0, "stored 2")
	for _, request := range requests {
		r.CheckCommand(request, 5, "")
	}
	checkConflict := func(requestID string) { // Versions of the new cluster still get conflicts.
		edit := formatEdit(requestID)
		r.CheckCommand(edit, 0, "")
		r.CheckCommand(edit+"-other", 6, "")
	}
	checkConflict("third")
	checkConflict("fourth")
	r.CheckCommand("put edited value", 0, "") // move-conflict: the version of a plain write has no entry.
	checkConflict("fifth")
}
