package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/config"
)

func TestCopyGetsNoConflictOnARecordThatAMoveHasSkipped(t *testing.T) {
	source, target := startCluster(t, 0), startCluster(t, 0)
	r := source.NewCommandRunner()
	r.WriteFile("empty", "[]")
	r.WriteFile("dose", `["50 mg"]`)
	r.CheckCommand("put doses empty", 0, "")
	r.CheckCommand("get doses --version-file version", 0, "")
	version, err := os.ReadFile(filepath.Join(r.Directory, "version"))
	requireNoError(t, err)
	request := "put doses dose --request-id add --if-version " + strings.TrimSpace(string(version))
	r.CheckCommand(request, 0, "")
	r.CheckCommand("put doses empty", 0, "")
	r.CheckCommand("export backup", 0, "")
	adminConfig, err := config.LoadClient(r.ConfigPath)
	requireNoError(t, err)
	requireNoError(t, os.Symlink(adminConfig.SecretsFile, filepath.Join(r.Directory, "secrets")))

	r = r.UseConfig(target.Processes.AdminConfigPath())
	r.CheckCommand("put doses empty", 0, "")
	r.CheckCommand("restore --overwrite --no-erasure-log --secrets secrets backup", 0, "")
	r.CheckCommand(request, 5, "")
}
