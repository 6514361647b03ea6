package maskstore_test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestOpenEndsWithItsContextWhileTheStateDirectoryIsBlocked(t *testing.T) {
	config := must(maskstore.LoadConfig(clustertest.Start(t, devcluster.Options{}).ClientConfigPath()))
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	for _, name := range []string{"cluster.map", "cookies"} {
		config.StateDirectory = t.TempDir()
		path := filepath.Join(config.StateDirectory, name)
		must(0, syscall.Mkfifo(path, 0o600))
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- getError(maskstore.Open(ctx, config)) }()
		fifo := must(os.OpenFile(path, os.O_WRONLY, 0)) // It returns once Open has opened the FIFO.
		cancel()
		select {
		case err := <-result:
			checkError(t, err, context.Canceled)
		case <-time.After(10 * time.Second):
			t.Errorf("Open still waits for %s, expected it to end with its context", name)
		}
		must(0, os.Remove(path))
		must(0, fifo.Close())
	}
}
