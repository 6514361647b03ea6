package erasure

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/erasurelist"
)

// This file finds the records of an erasure. Record IDs are keyed hashes, so only a scan finds the keys under a prefix.
// It covers the archives too, because those keep failed and lost writes that no server lists.

// foundKeys is safe for concurrent calls of addRecord.
type foundKeys struct {
	request  Request
	erasures bulk.Erasures

	mutex      sync.Mutex
	erasedKeys map[string]bool
	// stateKeys are all of import's own records. Any of their earlier values may be about a patient,
	// although the current one is not, so the archives keep none of those.
	stateKeys map[string]bool
}

func newFoundKeys(erasures bulk.Erasures) *foundKeys {
	return &foundKeys{
		request: convertToRequest(erasures), erasures: erasures,
		erasedKeys: map[string]bool{}, stateKeys: map[string]bool{},
	}
}

func (f *foundKeys) addRecord(key string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.erasures.HasKey(key):
		f.erasedKeys[key] = true
	case bulk.IsStateKey(key):
		f.stateKeys[key] = true
	}
}

func (f *foundKeys) listErasedKeys() []string { return slices.Sorted(maps.Keys(f.erasedKeys)) }

// FindKeys returns the sorted keys of the records that Erase would erase. It reads every record if request has a patient.
func (e *Eraser) FindKeys(ctx context.Context, request Request) ([]string, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	if e.ScanRecords == nil || e.LogPath == "" {
		return nil, ErrNeedsAdministrator
	}
	found := newFoundKeys(request.convertToErasures(bulk.Erasure{}))
	err := e.searchArchives(ctx, found, false)
	if err == nil {
		err = e.searchServers(ctx, found)
	}
	return found.listErasedKeys(), err
}

// searchArchives precedes searchServers. What an archive stores after it has taken effect, so the servers list that.
func (e *Eraser) searchArchives(ctx context.Context, found *foundKeys, beginsErasure bool) error {
	if !e.readsArchives() {
		return nil
	}
	return e.scanArchives(ctx, e.Archives(), found, beginsErasure)
}

func (e *Eraser) scanArchives(ctx context.Context, archives history.Client, found *foundKeys, beginsErasure bool) error {
	if len(found.request.PatientIDs) == 0 {
		return nil
	}
	return archives.ScanValues(ctx, beginsErasure, func(value history.ScannedValue) bool {
		record, err := e.Keyring.OpenInPlace(value.Record, value.ETag, value.Stored, nil)
		if err != nil || isFence(record) || e.Keyring.GetRecordID(record.Key) != value.Record {
			return false
		}
		found.addRecord(record.Key)
		return true
	})
}

func (e *Eraser) searchServers(ctx context.Context, found *foundKeys) error {
	err := e.searchKnownKeys(ctx, found) // The scan omits a record that does not decrypt.
	if err != nil || len(found.request.PatientIDs) == 0 {
		return err
	}
	options := e.Options
	options.IncludesTombstones = true // Archives have the values that those have replaced.
	return e.ScanRecords(ctx, options, func(record envelope.Plaintext) error {
		if !isFence(record) {
			found.addRecord(record.Key)
		}
		return nil
	})
}

func (e *Eraser) searchKnownKeys(ctx context.Context, found *foundKeys) error {
	return e.visitRecords(ctx, found.request.listKnownKeys(), func(_ context.Context, key string, current records.Record) error {
		if !current.Version.IsZero() && !isFence(current.Plaintext) {
			found.addRecord(key)
		}
		return nil
	})
}

func convertToRequest(erasures bulk.Erasures) Request {
	return Request{Keys: slices.Sorted(maps.Keys(erasures.Keys)), PatientIDs: slices.Sorted(maps.Keys(erasures.Patients))}
}

// selectUnfoundTargets returns the targets of f that have no key.
func (f *foundKeys) selectUnfoundTargets() bulk.Erasures {
	unfound := f.erasures.Merge(bulk.Erasures{})
	for key := range f.erasedKeys {
		delete(unfound.Keys, key)
		delete(unfound.Patients, erasurelist.ParseChartID(key))
	}
	return unfound
}

// checkTargets refuses a target that may be mistyped, because no command takes an erasure back.
// It scans the archives and the servers only for the targets that the cheaper searches have not found.
func (e *Eraser) checkTargets(ctx context.Context, request Request, listed bulk.Erasures) error {
	if request.AllowsUnknown {
		return nil
	}
	unknown := request.convertToErasures(bulk.Erasure{}).SelectAgainst(listed, isUnlisted)
	searchArchives := func(ctx context.Context, found *foundKeys) error { return e.searchArchives(ctx, found, false) }
	for _, search := range []func(context.Context, *foundKeys) error{e.searchKnownKeys, e.searchServers, searchArchives} {
		found := newFoundKeys(unknown)
		if err := search(ctx, found); err != nil {
			return err
		}
		unknown = found.selectUnfoundTargets()
	}
	if unknown.IsEmpty() {
		return nil
	}
	return fmt.Errorf("no record matches %s, so nothing was erased; correct that, or pass --allow-unknown to bar it from imports and restores for good",
		strings.Join(formatTargets(unknown), " "))
}

// addRecoveredStateKeys has the archives destroy the earlier values of import's own records during the suspension of a
// recovery. Settle may have chosen one from before a patient's erasure.
func (e *Eraser) addRecoveredStateKeys(ctx context.Context, log *erasureLog) error {
	isSuspended := e.wasRecovered() && e.Store.Map().Recovery.CountSuspendedPartitions() > 0
	if !isSuspended || len(log.Erasures.Patients) == 0 || e.ScanRecords == nil {
		return nil
	}
	found := newFoundKeys(log.Erasures)
	err := e.ScanRecords(ctx, e.Options, func(record envelope.Plaintext) error {
		if _, path := bulk.ParseStateKey(record.Key); path != "" { // It belongs to a source.
			found.addRecord(record.Key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return e.addPendingKeys(log, slices.Collect(maps.Keys(found.stateKeys)))
}
