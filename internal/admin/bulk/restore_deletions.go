package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file restores the tombstones that settle has written without knowing their keys.

// keylessDeletionsKey is the key of the cluster's keylessDeletions.
const keylessDeletionsKey = plan.StatePrefix + "keyless-deletions"

// keylessDeletions stand in for the restored tombstones that the cluster cannot store, because their keys are unknown.
// Each is under its record's ID in the backup's cluster.
type keylessDeletions map[string]backupOrder

// backupOrder has what orders the copies of one record in several backups.
type backupOrder struct {
	ClusterID  string
	Epoch      uint64
	Slot       wire.Version
	BackupTime int64
}

func (b *Backup) getOrder(record backup.Record) backupOrder {
	return backupOrder{b.Summary.ClusterID, b.Summary.Epoch, record.Slot, b.Summary.StartedAt.UnixMicro()}
}

func (o backupOrder) newProvenance() (provenance merge.Provenance) {
	provenance.BackupTime, provenance.BackupPosition = o.BackupTime, merge.NewBackupPosition(o.ClusterID, o.Epoch, o.Slot)
	return provenance
}

func (o backupOrder) isBefore(other backupOrder) bool {
	return o.newProvenance().CompareBackups(other.newProvenance()) < 0
}

// addTombstones adds those of source, and reports whether that changed d.
func (d keylessDeletions) addTombstones(source *Backup) (hasChanged bool) {
	for _, tombstone := range source.keylessTombstones {
		if order := source.getOrder(tombstone); d[tombstone.Key].isBefore(order) {
			d[tombstone.Key], hasChanged = order, true
		}
	}
	for id, order := range source.savedDeletions {
		if d[id].isBefore(order) {
			d[id], hasChanged = order, true
		}
	}
	return hasChanged
}

// hasDeleted reports whether a newer backup than source has deleted record.
func (d keylessDeletions) hasDeleted(source *Backup, record backup.Record) bool {
	if len(d) == 0 || record.Deleted {
		return false
	}
	deletion, isDeleted := d[source.keyring.GetRecordID(record.Key).String()]
	return isDeleted && source.getOrder(record).isBefore(deletion)
}

// storeKeylessDeletions adds those of source to the cluster's, and returns all of them.
// A damaged record may have held deletions, so only Overwrite replaces it.
func (s *stateRestorer) storeKeylessDeletions(ctx context.Context) (keylessDeletions, error) {
	current, isDamaged, err := s.readStateRecord(ctx, keylessDeletionsKey)
	switch {
	case err != nil, isDamaged && s.options.IsDryRun:
		return nil, err
	case isDamaged && !s.options.Overwrite:
		return nil, fmt.Errorf(`record %q is damaged; remove it with "maskstore delete", and restore the newest backup last`, keylessDeletionsKey)
	case isDamaged:
		ctx, cancel := context.WithTimeout(ctx, s.options.getTimeout())
		defer cancel()
		tombstone := envelope.Plaintext{Key: keylessDeletionsKey, Writer: s.store.identity.ID, Deleted: true}
		if err := s.restorer.replaceVersion(ctx, current.Version, tombstone); err != nil {
			return nil, describeRecordError(keylessDeletionsKey, err)
		}
	}
	if len(s.source.keylessTombstones)+len(s.source.savedDeletions) == 0 {
		stored, _, err := readState[keylessDeletions](ctx, s.store, keylessDeletionsKey)
		return stored, err
	}
	deletions := keylessDeletions{}
	return deletions, updateState(ctx, s.store, keylessDeletionsKey, func(stored *keylessDeletions) error {
		clear(deletions)
		if maps.Copy(deletions, *stored); !deletions.addTombstones(s.source) {
			return errUnchanged
		}
		*stored = deletions
		return nil
	})
}

// checkKeylessDeletions returns an error unless the cluster's deletions are still those that a restore has observed.
func (s *stateStore) checkKeylessDeletions(ctx context.Context, observed keylessDeletions) error {
	if s.isDryRun {
		return nil
	}
	stored, _, err := readState[keylessDeletions](ctx, s, keylessDeletionsKey)
	if err == nil && !maps.Equal(stored, observed) {
		return errors.New("a concurrent restore has deleted records that this one may have stored again; restore the newest backup again")
	}
	return err
}

// findTombstoneKeys returns those of source's keyless tombstones whose records have a value in the cluster, with their keys.
func (c *Cluster) findTombstoneKeys(ctx context.Context, source *Backup, options RestoreOptions) (tombstones []backup.Record, err error) {
	if len(source.keylessTombstones) == 0 || options.hasSelection() {
		return nil, nil
	}
	if c.scanRecords == nil {
		return nil, fmt.Errorf("the backup has %d deletions without a key, for which restore must list the records; use admin.toml", len(source.keylessTombstones))
	}
	byID := map[string]backup.Record{}
	for _, tombstone := range source.keylessTombstones {
		byID[tombstone.Key] = tombstone
	}
	var mutex sync.Mutex
	err = c.scanRecords(ctx, options.Options, func(record envelope.Plaintext) error {
		if tombstone, isDeleted := byID[source.keyring.GetRecordID(record.Key).String()]; isDeleted {
			mutex.Lock()
			defer mutex.Unlock()
			tombstone.Key, tombstone.IsKeyless = record.Key, false
			tombstones = append(tombstones, tombstone)
		}
		return nil
	})
	return tombstones, err
}
