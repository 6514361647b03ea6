package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestCommandDoesNotWaitForALockedStateDirectory(t *testing.T) {
	t.Parallel()
	path := clustertest.Start(t, devcluster.Options{}).ClientConfigPath()
	cli := commandLine{t, path}
	cli.putValue("key", "value")
	settings, err := config.LoadClient(path)
	requireNoError(t, err)
	requireNoError(t, os.Remove(filepath.Join(settings.StateDirectory, "confirmed-at"))) // The next command must save it.
	lock, err := os.Create(filepath.Join(settings.StateDirectory, "state.lock"))
	requireNoError(t, err)
	defer lock.Close()
	requireNoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	startedAt := time.Now()
	cli.requireExit(0, "get", "--timeout", "4s", "key")
	if elapsed := time.Since(startedAt); elapsed >= 10*time.Second { // A save waits that long for the lock.
		t.Errorf("get took %v, expected about 4s", elapsed)
	}
}
