package server

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

func TestStartWaitsForUnreadableManifestsUntilItsTimeout(t *testing.T) {
	for timeout, expectedOpenCount := range map[time.Duration]int64{time.Hour: 4, time.Nanosecond: 2} {
		t.Run(timeout.String(), func(t *testing.T) {
			f, disk := newInProcessFixture(t), memfs.New()
			var openCount atomic.Int64
			options := Options{ManifestReadTimeout: timeout, ConfigureReplica: func(options *replica.Options) {
				options.FS = disk
				openCount.Add(1)
			}}
			f.runServer(options)()
			openCount.Store(0)
			disk.SetFault(func(operation memfs.Operation, name string) error {
				if operation == memfs.OperationRead && strings.HasPrefix(name, "MANIFEST") && openCount.Load() < 4 {
					return syscall.EIO
				}
				return nil
			})
			f.runServer(options)
			if count := openCount.Load(); count != expectedOpenCount {
				t.Errorf("with timeout %v, attempt %d opened the storage, expected %d", timeout, count, expectedOpenCount)
			}
			f.activate(f.newPeer(f.newCredentials(pki.RoleAdmin)))
			f.expectStatus(f.newPeer(f.newCredentials(pki.RoleClient)), readRequest, wire.StatusOK)
		})
	}
}
