package backup

import (
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/config"
)

func TestBackupCommands(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1), startCluster(t, 1)
	r := source.NewCommandRunner()
	source.EditValue(0, "edit")
	r.CheckCommand("export backup", 0, "exported 1 records")
	content := r.ReadFile("backup")
	r.CheckCommand("export backup", 2, "--force")
	r.UseConfig(source.Processes.ClientConfigPath()).CheckCommand("export --force backup", 1, "admin.toml")
	if files, _ := filepath.Glob(filepath.Join(r.Directory, "*backup*")); len(files) != 1 || r.ReadFile("backup") != content {
		t.Errorf("a failed export changed the backup or left the files %q", files)
	}

	adminConfig, err := config.LoadClient(r.ConfigPath)
	requireNoError(t, err)
	requireNoError(t, os.Symlink(adminConfig.SecretsFile, filepath.Join(r.Directory, "secrets")))
	r.WriteFile("truncated", content[:len(content)-1])
	r.UseConfig("").CheckCommand("restore --verify --secrets secrets backup", 0, "verified 1 records")
	client := r.UseConfig(target.Processes.ClientConfigPath())
	client.CheckCommand("restore --no-erasure-log --secrets secrets backup", 1, "use admin.toml")
	client.CheckCommand("restore --no-erasure-log --secrets secrets --dry-run backup", 0, "stored 1, skipped 0")
	r = r.UseConfig(target.Processes.AdminConfigPath())
	r.CheckCommand("restore backup", 1, "--secrets")
	r.CheckCommand("restore --no-erasure-log --secrets secrets truncated", 1, "truncated or damaged")
	target.CheckValue(0, "")
	r.CheckCommand("restore --no-erasure-log --secrets secrets backup", 0, "stored 1, skipped 0")
	target.CheckValue(0, "edit")
	client.CheckCommand("restore --no-erasure-log --secrets secrets --prefix Patient/0/ backup", 0, "stored 0, skipped 1")
}
