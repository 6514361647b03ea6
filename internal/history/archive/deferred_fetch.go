package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/history/journal"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file repeats each fetch until the archive has the value, or the members say that it is gone.

const (
	deferredFetchInterval    = 500 * time.Millisecond
	deferredFetchConcurrency = 64
)

// deferredFetch is a value of deferredFetchTable. Its JSON keys are frozen.
type deferredFetch struct {
	Versions  []wire.Version `json:"versions"`
	NotBefore moment         `json:"not_before"`
}

func (a *Archive) deferFetch(stored confirmation) {
	deferred := deferredFetch{NotBefore: stored.notBefore}
	for _, r := range stored.reports {
		deferred.Versions = append(deferred.Versions, r.Version)
	}
	encoded, err := json.Marshal(deferred)
	if err == nil {
		err = a.database.Set(encodeVersionKey(deferredFetchTable, stored.versionID), encoded, pebble.NoSync)
	}
	if err != nil {
		a.health.recordError(err)
	}
}

func (a *Archive) repeatDeferredFetches(ctx context.Context) error {
	keys, err := a.database.NewIter(&pebble.IterOptions{LowerBound: []byte{deferredFetchTable}, UpperBound: []byte{deferredFetchTable + 1}})
	if err != nil {
		return err
	}
	var fetches errgroup.Group
	fetches.SetLimit(deferredFetchConcurrency)
	for keys.First(); keys.Valid() && ctx.Err() == nil && a.hasCapacityForValues(); keys.Next() {
		var deferred deferredFetch
		if err = json.Unmarshal(keys.Value(), &deferred); err != nil {
			break
		}
		stored := confirmation{versionID: decodeVersionKey(keys.Key()), notBefore: deferred.NotBefore}
		for _, version := range deferred.Versions {
			stored.reports = append(stored.reports, report{JournalEntry: wire.JournalEntry{Version: version}})
		}
		fetches.Go(func() error {
			defer a.health.recoverPanic()
			if isSettled := a.archiveValue(ctx, stored); !isSettled {
				return nil
			}
			return a.database.Delete(encodeVersionKey(deferredFetchTable, stored.versionID), pebble.NoSync)
		})
	}
	return errors.Join(err, fetches.Wait(), keys.Close())
}

func (a *Archive) hasCapacityForValues() bool { return a.freeBytes.Load() >= minFreeBytesForValues }

// findOldestDeferredFetch returns the earliest time of a deferred fetch's write, or zero.
// It stops at one whose value the servers no longer keep for the archive.
func (a *Archive) findOldestDeferredFetch() (oldest time.Time, err error) {
	keys, err := a.database.NewIter(&pebble.IterOptions{LowerBound: []byte{deferredFetchTable}, UpperBound: []byte{deferredFetchTable + 1}})
	if err != nil {
		return oldest, err
	}
	limit := a.getTime().Add(-journal.ArchiveTimeout)
	for keys.First(); keys.Valid() && err == nil && (oldest.IsZero() || oldest.After(limit)); keys.Next() {
		var deferred deferredFetch
		err = json.Unmarshal(keys.Value(), &deferred)
		oldest = selectEarlier(cmp.Or(oldest, deferred.NotBefore.Time), deferred.NotBefore.Time)
	}
	return oldest, errors.Join(err, keys.Close())
}
