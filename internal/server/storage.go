package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	// The delay before the storage is reopened doubles while it fails again within stableStorageTime.
	minReopenDelay    = 100 * time.Millisecond
	maxReopenDelay    = 5 * time.Second
	stableStorageTime = 30 * time.Second

	defaultManifestReadTimeout = 5 * time.Minute
)

// openReplica waits for an unreadable manifest, because replacing it makes every partition incomplete.
func (s *server) openReplica(ctx context.Context) error {
	deadline := clock.Now() + cmp.Or(s.options.ManifestReadTimeout, defaultManifestReadTimeout)
	err := s.tryOpenReplica(false)
	for delay := minReopenDelay; errors.Is(err, storage.ErrUnreadableManifest); delay = min(2*delay, maxReopenDelay) {
		s.logger.Error("cannot open the storage yet", "error", err, "replacing_manifest_in", max(deadline-clock.Now(), 0).Round(time.Second))
		if !clock.Sleep(ctx, delay) {
			break
		}
		err = s.tryOpenReplica(clock.Now() >= deadline)
	}
	return err
}

func (s *server) tryOpenReplica(replacesUnreadableManifest bool) error {
	options := s.replicaOptions
	options.ReplacesUnreadableManifest = replacesUnreadableManifest
	if s.options.ConfigureReplica != nil {
		s.options.ConfigureReplica(&options)
	}
	open := replica.Open
	if previous := s.replica.Load(); previous != nil {
		open = previous.Reopen
	}
	opened, err := open(options)
	if err != nil {
		return err
	}
	s.replica.Store(opened)
	return nil
}

// runStorage runs the replica's loops until ctx ends. After a storage error it reopens the
// replica, which then refuses clients until a repair agent has activated it.
func (s *server) runStorage(ctx context.Context) {
	reopenDelay := minReopenDelay
	for {
		openedAt := time.Now()
		err := s.runReplica(ctx, s.replica.Load())
		if err == nil {
			return
		}
		s.logger.Error("storage failed; reopening it", "error", err, "close_error", s.replica.Load().Close())
		s.metrics.storageFailures.Inc()
		s.listener.FlushReplies() // Close has refused the waiting Stores
		if time.Since(openedAt) >= stableStorageTime {
			reopenDelay = minReopenDelay
		}
		for err != nil {
			if !clock.Sleep(ctx, reopenDelay) {
				return
			}
			reopenDelay = min(2*reopenDelay, maxReopenDelay)
			if err = s.openReplica(ctx); err != nil {
				s.logger.Error("reopening the storage failed", "error", err, "retry_in", reopenDelay)
			}
		}
		s.logger.Info("storage reopened")
	}
}

// runReplica returns nil when ctx ends, or the error that makes current unusable.
func (s *server) runReplica(ctx context.Context, current *replica.Replica) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.runGroupCommit(ctx, current) })
	group.Go(func() error { return s.runMaintenance(ctx, current) })
	return group.Wait()
}

func (s *server) runMaintenance(ctx context.Context, current *replica.Replica) error {
	fullDiskErrors := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		if s.processors != nil {
			s.processors.followLoad(clock.Now(), s.listener.IsBusy())
		}
		err := current.Maintain(clock.Now())
		s.listener.FlushReplies()
		s.requestSync()
		if err != nil {
			return err
		}
		if current.IsDiskFull() {
			fullDiskErrors.Do(func() {
				s.logger.Error("the disk is full, so writes are refused; free or add space", "directory", s.replicaOptions.Directory)
			})
		}
		if !current.NeedsMaintenance() {
			clock.Sleep(ctx, maintenanceInterval)
		}
	}
	return nil
}
