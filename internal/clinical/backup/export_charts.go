package backup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/protocol/wire"
)

// If a chart changes its person during an export, the backup may have lists of both persons.
// So export reads the chart shards after all lists: they then show export and restore that this has happened.
// It treats a list from which a patient has left as a shard. The list then has the entries of a patient that has
// returned before the scan read its Patient, and shows a departure that has followed that read.

// chartWatch belongs to one export.
type chartWatch struct {
	store       *bulk.StateStore
	ledgers     bulk.Ledgers
	startedAt   time.Time
	initialLock commandlock.State
	lockVersion wire.Version // that precedes initialLock
	// reassignmentTimes has, by the key of each deferred shard, its last reassignment when the scan read it.
	reassignmentTimes map[string]int64
}

func (c *Cluster) watchCharts(ctx context.Context, options bulk.Options, startedAt time.Time) *chartWatch {
	store := &bulk.StateStore{Cluster: c.Cluster, Options: options}
	w := &chartWatch{store: store, ledgers: c.Ledgers, startedAt: startedAt, reassignmentTimes: map[string]int64{}}
	w.lockVersion = w.readLockVersion(ctx)
	w.initialLock, _ = commandlock.ReadStateWithTimeout(ctx, store) // That record must never stop a backup.
	return w
}

// readLockVersion returns the zero Version if the lock is unreadable.
func (w *chartWatch) readLockVersion(ctx context.Context) wire.Version {
	ctx, cancel := context.WithTimeout(ctx, w.store.Options.GetTimeout())
	defer cancel()
	record, _ := w.store.Records.Read(ctx, commandlock.Key)
	return record.Version
}

// hasOverlappedBindings reports whether an undo, an unbind or a confirmation has begun or ended since the export
// began. Unlike the times in the charts, that depends on no clock.
func (w *chartWatch) hasOverlappedBindings(ctx context.Context) bool {
	lock, err := commandlock.ReadStateWithTimeout(ctx, w.store)
	return err == nil && !lock.HasBlockedImportsSince(w.initialLock) && w.readLockVersion(ctx) != w.lockVersion
}

// deferShard reports whether record is a chart shard or such a list, which visitShards will then read again.
func (w *chartWatch) deferShard(record bulk.Record) bool {
	reassignedAt, isShard := w.ledgers.FindLastReassignment(record.Plaintext)
	if isShard {
		w.reassignmentTimes[record.Key] = reassignedAt
	}
	return isShard
}

// visitShards follows the scan, and calls visit as bulk.Cluster.RunFullScan does.
// It reports whether a chart may have changed its person since the export began.
func (w *chartWatch) visitShards(ctx context.Context, visit func(bulk.Record, error) error) (hasReassignment bool, err error) {
	var mutex sync.Mutex // guards visit and hasReassignment
	earliest := w.getEarliestTime(ctx).UnixMicro()
	readShard := func(ctx context.Context, key string) error {
		record, err := w.store.ReadRegisters(ctx, []wire.RecordID{w.store.Keyring.GetRecordID(key)}, w.store.Options.GetTimeout())
		reassignedAt, _ := w.ledgers.FindLastReassignment(record.Plaintext)
		mutex.Lock()
		defer mutex.Unlock()
		hasReassignment = hasReassignment || reassignedAt > earliest || reassignedAt > w.reassignmentTimes[key]
		if record.Key == "" {
			return err
		}
		return visit(record, err)
	}
	err = bulk.RunTasks(ctx, w.store.Options, func(ctx context.Context, submit bulk.SubmitFunc) error {
		for _, key := range slices.Sorted(maps.Keys(w.reassignmentTimes)) {
			if err := submit(bulk.Task{Run: func(context.Context) error { return readShard(ctx, key) }}); err != nil {
				return err
			}
		}
		return nil
	})
	return hasReassignment || w.hasOverlappedBindings(ctx), err
}

// getEarliestTime returns the start of the export, or of a command that began before it and has ended since.
// A command takes the time of a reassignment before it writes the lists.
func (w *chartWatch) getEarliestTime(ctx context.Context) time.Time {
	if w.initialLock.Holder == nil || w.initialLock.Holder.StartedAt.After(w.startedAt) {
		return w.startedAt
	}
	lock, _ := commandlock.ReadStateWithTimeout(ctx, w.store)
	if lock.Holder != nil && lock.Holder.ID == w.initialLock.Holder.ID {
		return w.startedAt
	}
	return w.initialLock.Holder.StartedAt
}
