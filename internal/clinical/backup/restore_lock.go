package backup

import (
	"context"
	"errors"

	"pickett.example/maskstore/internal/clinical/commandlock"
)

// A restore reads erasures, bindings and the sources' states once. The lock keeps them valid until its last write.

func (s *stateRestorer) describeCommand() commandlock.Command {
	return commandlock.Command{Kind: commandlock.KindRestore, Backup: s.source.formatID()}
}

// acquireLock makes every later write of s depend on the lock. Part 1 holds it for all parts.
func (s *stateRestorer) acquireLock(ctx context.Context) (err error) {
	var guard *commandlock.Guard
	lockStore := *s.store // keeps the connection without a guard
	switch {
	case s.options.IsDryRun:
		return nil
	case s.options.Part.finishesRestore():
		if s.lock, err = commandlock.Acquire(ctx, &lockStore, s.describeCommand()); err != nil {
			return err
		}
		guard = s.lock.Guard
	default:
		if guard, _, err = commandlock.JoinCommand(ctx, &lockStore, s.describeCommand()); err != nil {
			return err
		}
	}
	guarded := *s.restorer.Cluster
	guarded.Cluster = guard.NewCluster()
	guarded.Ledgers = guarded.Ledgers.WithCluster(guarded.Cluster)
	s.restorer.Cluster = &guarded
	s.store.Cluster = guarded.Cluster
	return nil
}

// cancelLock follows refusal, which has preceded the first write of a record of the backup.
func (s *stateRestorer) cancelLock(ctx context.Context, refusal error) error {
	if s.lock == nil {
		return refusal
	}
	return errors.Join(refusal, s.lock.Cancel(ctx))
}

// finishLock keeps the lock of an unfinished restore. If part 1 has failed, the other parts may still be writing.
func (s *stateRestorer) finishLock(ctx context.Context, restoreErr error) error {
	switch {
	case s.lock == nil:
		return restoreErr
	case isFinished(restoreErr) && s.options.Part.Count == 0, endsSuspension(restoreErr):
		return errors.Join(restoreErr, s.lock.Release(ctx))
	}
	return s.lock.Finish(ctx, restoreErr)
}
