package backup

import (
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/knownbug"
)

func TestCopyOfAConditionalWriteGetsNoConflictAfterAMove(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "s3write-2", "the copy of a successful write", func(t *testing.T) {
		const request = "put note value --if-absent --request-id first"
		source, target := startCluster(t, 0), startCluster(t, 0)
		r := source.NewCommandRunner()
		r.WriteFile("value", "50 mg")
		r.CheckCommand(request, 0, "")
		r.CheckCommand("export backup", 0, "")
		adminConfig, err := config.LoadClient(r.ConfigPath)
		requireNoError(t, err)
		requireNoError(t, os.Symlink(adminConfig.SecretsFile, filepath.Join(r.Directory, "secrets")))
		r = r.UseConfig(target.Processes.AdminConfigPath())
		r.CheckCommand("restore --no-erasure-log --secrets secrets backup", 0, "stored 1")
		command := r.NewCommand(request)
		if err := command.Run(); command.ProcessState.ExitCode() == 6 {
			t.Errorf("the copy of a successful write has ended with %v, expected a success or an unknown outcome", err)
		}
	})
}
