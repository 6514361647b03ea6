package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// deletionScan is the result of searching a cluster for the keys of a backup's keyless deletions.
type deletionScan struct {
	deletions keylessDeletions
	orders    map[string]backupOrder // by key
	// undecryptableIDs has the listed registers of each record whose key is unknown because its value does not decrypt.
	undecryptableIDs [][]wire.RecordID
}

// scanForDeletions finds the keys of deletions in the cluster's values and tombstones.
func (s *stateRestorer) scanForDeletions(ctx context.Context, deletions keylessDeletions) (deletionScan, error) {
	scan := deletionScan{deletions: deletions, orders: map[string]backupOrder{}}
	if len(deletions) == 0 {
		return scan, nil
	}
	if s.store.ScanRecords == nil {
		return scan, errors.New("the backup has deletions without a key, for which restore must list the records; use admin.toml")
	}
	var mutex sync.Mutex
	visitKey := func(key string) error {
		order, isDeleted := deletions.findDeletion(key)
		if isDeleted && !slices.Contains(s.source.Summary.OmittedRecordIDs, s.source.keyring.GetRecordID(key).String()) {
			mutex.Lock()
			defer mutex.Unlock()
			scan.orders[key] = order
		}
		return nil
	}
	options := s.options.Options
	options.IncludesTombstones = true
	options.VisitUndecryptableRecord = func(ids []wire.RecordID) {
		mutex.Lock()
		defer mutex.Unlock()
		scan.undecryptableIDs = append(scan.undecryptableIDs, slices.Clone(ids))
	}
	err := s.store.ScanRecords(ctx, options, func(record envelope.Plaintext) error { return visitKey(record.Key) })
	return scan, err
}

// checkUndecryptableRecords returns an error if one of s.scan.undecryptableIDs still does not decrypt, and may be a deleted record.
func (s *stateRestorer) checkUndecryptableRecords(ctx context.Context) error {
	if s.options.IsDryRun {
		return nil // the restore itself may replace those that the backup has
	}
	unmatched := mergeDeletions(s.scan.deletions)
	for key := range s.scan.orders {
		unmatched.removeKey(key)
	}
	for _, ids := range s.scan.undecryptableIDs {
		if !unmatched.mayDeleteRecord(s.store.Keyring, ids) {
			continue
		}
		if _, err := s.store.ReadRegisters(ctx, ids, s.options.GetTimeout()); errors.Is(err, records.ErrUndecryptable) {
			return fmt.Errorf("%w: %w; install its value key or delete it, and repeat this restore", ErrUnappliedDeletions, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
