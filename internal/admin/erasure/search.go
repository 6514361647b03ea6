package erasure

import (
	"context"
	"maps"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/records"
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

func newFoundKeys(request Request) *foundKeys {
	return &foundKeys{
		request: request, erasures: request.convertToErasures(bulk.Erasure{}),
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
	found := newFoundKeys(request)
	err := e.searchArchives(ctx, found, false)
	if err == nil {
		err = e.searchServers(ctx, found)
	}
	return found.listErasedKeys(), err
}

// searchArchives precedes searchServers. What an archive stores after it has taken effect, so the servers list that.
func (e *Eraser) searchArchives(ctx context.Context, found *foundKeys, beginsErasure bool) error {
	if e.Archives == nil || len(found.request.PatientIDs) == 0 {
		return nil
	}
	return e.Archives().ScanValues(ctx, beginsErasure, func(value history.ScannedValue) bool {
		record, err := e.Keyring.OpenInPlace(value.Record, value.ETag, value.Stored, nil)
		if err != nil || isFence(record) || e.Keyring.GetRecordID(record.Key) != value.Record {
			return false
		}
		found.addRecord(record.Key)
		return true
	})
}

func (e *Eraser) searchServers(ctx context.Context, found *foundKeys) error {
	// The scan omits a record that does not decrypt.
	err := e.visitRecords(ctx, found.request.listKnownKeys(), func(_ context.Context, key string, current records.Record) error {
		if !current.Version.IsZero() && !isFence(current.Plaintext) {
			found.addRecord(key)
		}
		return nil
	})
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
