package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/records"
)

// This file restores the tombstones that settle has written without knowing their keys.

var errDamagedDeletions = fmt.Errorf(`record %q is damaged; remove it with "maskstore delete", and restore the newest backup last`, keylessDeletionsKey)

// prepareDeletions sets s.deletions and s.tombstoneOrders.
func (s *stateRestorer) prepareDeletions(ctx context.Context) (err error) {
	added := s.source.listDeletions()
	// Each of options.Keys has a record in the backup, so it needs no deletion.
	needsScan := len(added) > 0 && (len(s.options.Keys) == 0 || len(s.options.Prefixes) > 0)
	if needsScan && s.store.scanRecords == nil {
		return errors.New("the backup has deletions without a key, for which restore must list the records; use admin.toml")
	}
	if s.deletions, err = s.storeKeylessDeletions(ctx, added); err == nil && needsScan {
		s.tombstoneOrders, err = s.findTombstoneKeys(ctx, added)
	}
	return err
}

// storeKeylessDeletions merges added into the cluster's deletions, and returns all of them.
// A damaged record may have held deletions, so only Overwrite replaces it.
func (s *stateRestorer) storeKeylessDeletions(ctx context.Context, added keylessDeletions) (keylessDeletions, error) {
	current, isDamaged, err := s.readStateRecord(ctx, keylessDeletionsKey)
	switch {
	case err != nil, isDamaged && s.options.IsDryRun:
		return nil, err
	case isDamaged && !s.options.Overwrite:
		return nil, errDamagedDeletions
	case isDamaged:
		ctx, cancel := context.WithTimeout(ctx, s.options.getTimeout())
		defer cancel()
		tombstone := envelope.Plaintext{Key: keylessDeletionsKey, Writer: s.store.identity.ID, Deleted: true}
		if err := s.restorer.replaceVersion(ctx, current.Version, tombstone); err != nil {
			return nil, describeRecordError(keylessDeletionsKey, err)
		}
		current.Plaintext = tombstone
	}
	if len(added) == 0 {
		return decodeKeylessDeletions(current.Plaintext, s.store.keyring)
	}
	var union keylessDeletions
	err = s.store.updateRecord(ctx, keylessDeletionsKey, func(current records.Record) (next envelope.Plaintext, err error) {
		stored, err := decodeKeylessDeletions(current.Plaintext, s.store.keyring)
		if err != nil {
			return next, err
		}
		if union = mergeDeletions(stored, added); union.isEqual(stored) {
			return next, errUnchanged
		}
		next.Value, err = s.store.encodeKeylessDeletions(union)
		return next, err
	})
	return union, err
}

// checkKeylessDeletions returns an error unless the cluster's deletions are still s.deletions.
func (s *stateRestorer) checkKeylessDeletions(ctx context.Context) error {
	if s.options.IsDryRun {
		return nil
	}
	current, isDamaged, err := s.readStateRecord(ctx, keylessDeletionsKey)
	if isDamaged {
		return errDamagedDeletions
	}
	if stored, _ := decodeKeylessDeletions(current.Plaintext, s.store.keyring); err == nil && !stored.isEqual(s.deletions) {
		return errors.New("a concurrent restore has deleted records that this one may have stored again; restore the newest backup again")
	}
	return err
}

// findTombstoneKeys returns, by key, those of deletions whose records are selected, have a value in the cluster, and are not in the backup.
func (s *stateRestorer) findTombstoneKeys(ctx context.Context, deletions keylessDeletions) (map[string]backupOrder, error) {
	orders, isSelected := map[string]backupOrder{}, s.options.getSelector()
	var mutex sync.Mutex
	err := s.store.scanRecords(ctx, s.options.Options, func(record envelope.Plaintext) error {
		if order, isDeleted := deletions.findDeletion(record.Key); isDeleted && isSelected(record.Key) {
			mutex.Lock()
			defer mutex.Unlock()
			orders[record.Key] = order
		}
		return nil
	})
	if err != nil || len(orders) == 0 {
		return nil, err
	}
	_, err = s.source.visitRecords(func(record backup.Record) error {
		delete(orders, record.Key)
		return ctx.Err()
	})
	return orders, err
}

// restoreUnlessDeleted skips record if the tombstone of a newer keyless deletion would now be in its place.
func (s *stateRestorer) restoreUnlessDeleted(ctx context.Context, record backup.Record, overwrite bool) (Difference, error) {
	if order, isKeyless := s.tombstoneOrders[record.Key]; isKeyless {
		return restoreTombstone(ctx, s.restorer, record.Key, order, overwrite)
	}
	if order, isDeleted := s.deletions.findLaterDeletion(s.source, record); isDeleted && !overwrite && !record.Deleted {
		dryRun := s.restorer
		dryRun.isDryRun = true
		if difference, err := restoreTombstone(ctx, dryRun, record.Key, order, false); err != nil || difference.IsReplaced || difference.IsDeleted {
			return Difference{Key: record.Key, Reason: "restored", IsDeleted: true}, err
		}
	}
	return s.restorer.restoreRecord(ctx, record, overwrite)
}

// restoreTombstone restores a deletion of key as a record of the backup that order describes.
func restoreTombstone(ctx context.Context, restorer recordRestorer, key string, order backupOrder, overwrite bool) (Difference, error) {
	restorer.header = order.getHeader()
	return restorer.restoreRecord(ctx, backup.Record{Plaintext: envelope.Plaintext{Key: key, Writer: order.Writer, Deleted: true}, Slot: order.Slot}, overwrite)
}
