package erasure

import (
	"context"
	"errors"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/clinical/commandlock"
)

// RunExclusively calls run with a copy of e that holds the lock of the bulk commands. It also releases
// the lock after an error: the list of erasures protects an unfinished one, and an archive may be down for days.
func (e *Eraser) RunExclusively(ctx context.Context, run func(*Eraser) error) error {
	if e.ScanRecords == nil || e.LogPath == "" {
		return ErrNeedsAdministrator
	}
	// This administrator's erasures wait for each other. Otherwise each would stop its predecessor.
	queue := flock.New(e.LogPath + ".queue.lock")
	if _, err := queue.TryLockContext(ctx, lockRetryInterval); err != nil {
		return err
	}
	defer queue.Close()
	lock, err := commandlock.Acquire(ctx, e.newStore(), commandlock.Command{Kind: commandlock.KindErase})
	if err != nil {
		return err
	}
	guarded := *e
	guarded.Cluster = lock.NewCluster()
	guarded.Ledgers = e.Ledgers.WithCluster(guarded.Cluster)
	err = run(&guarded)
	return errors.Join(err, lock.Release(ctx))
}
