package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// This file restores the tombstones that settle has written without knowing their keys.

var errDamagedDeletions = fmt.Errorf("record %q is damaged; remove it with a restore that has --overwrite --key %[1]s, "+
	"and then restore the newest backup last", keylessDeletionsKey)

// ErrUnappliedDeletions means that a restore has finished, but a deleted value may remain or return.
var ErrUnappliedDeletions = errors.New("the backup's records are restored, but possibly not all of its deletions without a key")

// prepareDeletions sets s.scan, s.deletions and s.deletionsErr. The cluster lists only the deletions whose keys the scan does not find.
func (s *stateRestorer) prepareDeletions(ctx context.Context) error {
	carried, err := s.source.listCarriedDeletions(ctx)
	if err != nil {
		return err
	}
	applied, listed := carried, carried
	switch omittedIDs := s.source.Summary.OmittedRecordIDs; {
	case s.restorer.isOwnBackup():
		listed = s.source.savedDeletions
		if !s.options.Overwrite {
			applied = nil // every record of the cluster was written after them
		}
	case len(s.options.Keys) > 0 && len(s.options.Prefixes) == 0: // selects no deletion
	case s.source.hasDamagedDeletions || slices.Contains(omittedIDs, s.source.keyring.GetRecordID(keylessDeletionsKey).String()):
		s.deletionsErr = fmt.Errorf("%w: its record %q is damaged or omitted; restore another backup that has them", ErrUnappliedDeletions, keylessDeletionsKey)
	case len(omittedIDs) > 0 && len(mergeDeletions(carried)) > 0:
		// Only a key shows whether an omitted record has replaced a deletion, because their IDs have different secrets.
		listed = nil
		s.deletionsErr = fmt.Errorf("%w: it omits records that may have replaced them; restore a complete backup that has them too", ErrUnappliedDeletions)
	}
	settled := s.source.listSettledDeletions()
	applied, listed = mergeDeletions(settled, applied).selectDeletions(s.options), mergeDeletions(settled, listed).selectDeletions(s.options)
	if s.scan, err = s.scanForDeletions(ctx, applied); err != nil {
		return err
	}
	for key := range s.scan.orders {
		listed.removeKey(key)
	}
	previous, err := s.readKeylessDeletions(ctx)
	if s.deletions = mergeDeletions(previous, listed); err != nil || s.options.IsDryRun || s.deletions.isEqual(previous) {
		return err
	}
	if s.deletions, err = s.storeKeylessDeletions(ctx, listed); err == nil {
		s.scan, err = s.scanForDeletions(ctx, applied) // A concurrent restore may have finished during the first scan.
	}
	return err
}

// readDeletionsRecord returns the record with keylessDeletionsKey, and whether it cannot be decoded.
func (s *stateRestorer) readDeletionsRecord(ctx context.Context) (current records.Record, isDamaged bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.GetTimeout())
	defer cancel()
	current, err = s.store.Records.Read(ctx, keylessDeletionsKey)
	if errors.Is(err, records.ErrUndecryptable) {
		return current, true, nil
	}
	if err != nil {
		return current, false, bulk.DescribeRecordError(keylessDeletionsKey, err)
	}
	_, err = decodeKeylessDeletions(current.Plaintext, s.store.Keyring)
	return current, err != nil, nil
}

// readKeylessDeletions returns the cluster's deletions. A damaged record may have held some, so only Overwrite deletes it.
func (s *stateRestorer) readKeylessDeletions(ctx context.Context) (keylessDeletions, error) {
	current, isDamaged, err := s.readDeletionsRecord(ctx)
	switch {
	case err != nil, isDamaged && s.options.IsDryRun:
		return nil, err
	case isDamaged && !s.options.Overwrite:
		return nil, errDamagedDeletions
	case isDamaged:
		ctx, cancel := context.WithTimeout(ctx, s.options.GetTimeout())
		defer cancel()
		tombstone := envelope.Plaintext{Key: keylessDeletionsKey, Writer: s.store.Identity.ID, Deleted: true}
		if err := s.restorer.replaceVersion(ctx, current.Version, records.RestoredValue{Plaintext: tombstone}); err != nil {
			return nil, bulk.DescribeRecordError(keylessDeletionsKey, err)
		}
		current.Plaintext = tombstone
	}
	return decodeKeylessDeletions(current.Plaintext, s.store.Keyring)
}

// storeKeylessDeletions merges added into the cluster's deletions, and returns all of them.
func (s *stateRestorer) storeKeylessDeletions(ctx context.Context, added keylessDeletions) (union keylessDeletions, err error) {
	err = s.store.UpdateRecord(ctx, keylessDeletionsKey, func(current records.Record) (next envelope.Plaintext, err error) {
		stored, err := decodeKeylessDeletions(current.Plaintext, s.store.Keyring)
		if err != nil {
			return next, err
		}
		if union = mergeDeletions(stored, added); union.isEqual(stored) {
			return next, bulk.ErrUnchanged
		}
		next.Value, err = s.restorer.encodeKeylessDeletions(union)
		return next, err
	})
	return union, err
}

// checkKeylessDeletions returns an error unless the cluster's deletions are still s.deletions.
func (s *stateRestorer) checkKeylessDeletions(ctx context.Context) error {
	if s.options.IsDryRun {
		return nil
	}
	current, isDamaged, err := s.readDeletionsRecord(ctx)
	if isDamaged {
		return errDamagedDeletions
	}
	if stored, _ := decodeKeylessDeletions(current.Plaintext, s.store.Keyring); err == nil && !stored.isEqual(s.deletions) {
		return errors.New("a concurrent restore has deleted records that this one may have stored again; restore the newest backup again")
	}
	return err
}

// restoreUnlessDeleted restores record as if the cluster's keyless deletions had been tombstones.
func (s *stateRestorer) restoreUnlessDeleted(ctx context.Context, record bulk.Record, overwrite bool) (Difference, error) {
	if order, isKeyless := s.scan.orders[record.Key]; isKeyless {
		return restoreTombstone(ctx, s.restorer, record.Key, order, overwrite)
	}
	if order, isDeleted := s.deletions.findLaterDeletion(s.source, record); isDeleted && (!overwrite || record.Deleted) {
		dryRun := s.restorer
		dryRun.isDryRun = true
		switch difference, err := restoreTombstone(ctx, dryRun, record.Key, order, false); {
		case err != nil, difference.Reason == string(bulk.OutcomeImported): // The import has followed the deletion.
			difference.IsReplaced = false
			return difference, err
		case difference.Reason != ReasonAbsent:
		case s.options.IsDryRun:
			return Difference{Key: record.Key, Reason: "restored", Writer: order.Writer, IsDeleted: true}, nil
		default:
			if _, err := restoreTombstone(ctx, s.restorer, record.Key, order, false); err != nil {
				return difference, err
			}
		}
	}
	return s.restoreValue(ctx, record, overwrite)
}

// restoreTombstone restores a deletion of key as a record of the backup that order describes.
func restoreTombstone(ctx context.Context, restorer recordRestorer, key string, order backupOrder, overwrite bool) (Difference, error) {
	restorer.header = order.getHeader()
	return restorer.restoreRecord(ctx, bulk.Record{Plaintext: envelope.Plaintext{Key: key, Writer: order.Writer, Deleted: true}, Slot: order.Slot}, overwrite)
}
