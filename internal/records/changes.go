package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/sentinel"
)

// This file turns the record IDs of the archives' change logs into keys (docs/change-feed.md).

const (
	// A page has about unfilteredPageSize records if each must be read for its key, and filteredPageSize otherwise.
	unfilteredPageSize = 2048
	filteredPageSize   = history.MaxChangeCount
	keyReadConcurrency = 128
	// keyReadTimeout bounds the delay that an unavailable record causes for the others.
	keyReadTimeout = 2 * time.Second
	// maxPendingCount bounds the unreadable records that a cursor carries.
	maxPendingCount = 64
)

// Changes is one page of the change feed.
type Changes struct {
	// Keys are those of the records that may have changed, in ascending order. Read each to get its current state.
	Keys []string `json:"keys"`
	// Cursor selects the following changes. Save it only after Keys and Gaps have been handled.
	Cursor string `json:"cursor"`
	// HasMore says that the next call should follow at once.
	HasMore bool `json:"more"`
	// CompleteUntil is the time before which the feed has returned every write outside its gaps.
	// It is zero while a changed record is unreadable, which later calls try again.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	// Gaps are the periods whose changes may be missing. The caller must read all its records again.
	Gaps []history.Interval `json:"gaps,omitempty"`
}

// ChangesReport is the JSON form of Changes, for the gateway and the command.
type ChangesReport struct {
	IsComplete bool `json:"complete"`
	Changes
}

// NewChangesReport converts a result of ReadChanges.
func NewChangesReport(changes Changes) ChangesReport {
	return ChangesReport{len(changes.Gaps) == 0, changes}
}

// ChangesRequest selects one page of the change feed.
type ChangesRequest struct {
	// Cursor is empty for a page that has only a cursor for the present.
	Cursor string
	// SelectedKeys, unless empty, are the only keys to return.
	SelectedKeys []string
	// ListChartKeys returns the keys that are known from a patient's ID.
	ListChartKeys func(patientID string) ([]string, error)
}

// ReadChanges returns a page with gaps together with ErrIncomplete.
// It holds at most one value above wire.MaxSmallValueBytes at a time.
func (s *Store) ReadChanges(ctx context.Context, request ChangesRequest) (Changes, error) {
	ctx, cancel := applyHistoryTimeout(ctx)
	defer cancel()
	cursor := history.ChangeCursor{ClusterID: s.coordinator.Map().ClusterID}
	if request.Cursor != "" {
		var err error
		if cursor, err = history.ParseChangeCursor(request.Cursor, cursor.ClusterID); err != nil {
			return Changes{}, err
		}
	}
	keysByID, ranges, pageSize := map[wire.RecordID]string{}, wire.AllRecordRanges, unfilteredPageSize
	if len(request.SelectedKeys) > 0 {
		ranges = wire.RecordRanges{}
		pageSize = filteredPageSize
	}
	for _, key := range request.SelectedKeys {
		id := s.keyring.GetRecordID(key)
		keysByID[id] = key
		ranges.Add(id.GetRange())
	}
	pages, failure := s.GetArchiveClient().FetchChangePages(ctx, cursor, pageSize)
	if len(pages) == 0 && failure != nil {
		return Changes{}, WrapArchiveError(failure)
	}
	batch, err := history.MergeChangePages(cursor, pages, failure, ranges)
	if err != nil {
		return Changes{}, err
	}
	ids := slices.Concat(batch.Records, cursor.Pending)
	var found changedKeys
	if len(request.SelectedKeys) == 0 {
		found = readChangedKeys(ctx, ids, s.readKey)
		s.findErasedKeys(ctx, &found, request.ListChartKeys)
	} else {
		found = selectChangedKeys(ids, keysByID)
	}
	return found.buildChanges(cursor, batch)
}

// readKey returns "" for a record without a version.
func (s *Store) readKey(ctx context.Context, id wire.RecordID, limit *MemoryLimit) (string, error) {
	record, err := s.readRecord(ctx, id, "", limit)
	switch {
	case err != nil || record.Version.IsZero():
		return "", err
	case record.IsErased():
		return "", errKeyErased
	case s.keyring.GetRecordID(record.Key) != id: // A settlement as absent has no key, and a breached client can state any.
		return "", errKeyless
	}
	return record.Key, nil
}

var (
	errKeyless   = errors.New("the record's version does not have its key")
	errKeyErased = fmt.Errorf("%w: it is a signed tombstone", errKeyless)
)

// findErasedKeys derives the keys of signed tombstones from the list of erasures, the latest erasures first.
func (s *Store) findErasedKeys(ctx context.Context, found *changedKeys, listChartKeys func(string) ([]string, error)) {
	erased := maps.Clone(found.failures)
	maps.DeleteFunc(erased, func(_ wire.RecordID, err error) bool { return !errors.Is(err, errKeyErased) })
	if len(erased) == 0 {
		return
	}
	list, err := s.readErasures(ctx, nil)
	if err != nil {
		for id := range erased {
			found.failures[id] = err
		}
		return
	}
	matchKeys := func(keys []string) {
		for _, key := range keys {
			if id := s.keyring.GetRecordID(key); erased[id] != nil {
				found.keys = append(found.keys, key)
				delete(erased, id)
				delete(found.failures, id)
			}
		}
	}
	matchKeys(slices.Collect(maps.Keys(list.Keys)))
	patientIDs := slices.SortedFunc(maps.Keys(list.Patients), func(a, b string) int {
		return cmp.Compare(list.Patients[b].StartedAt, list.Patients[a].StartedAt)
	})
	for index := 0; index < len(patientIDs) && len(erased) > 0; index++ {
		keys, _ := listChartKeys(patientIDs[index]) // An invalid ID has no lists.
		matchKeys(keys)
	}
}

// changedKeys is what is known about the keys of a page's records.
type changedKeys struct {
	keys []string
	// failures has the error of each record whose key is unknown.
	failures map[wire.RecordID]error
}

func selectChangedKeys(ids []wire.RecordID, keysByID map[wire.RecordID]string) (found changedKeys) {
	for _, id := range ids {
		found.keys = append(found.keys, keysByID[id])
	}
	return found
}

type keyReader func(ctx context.Context, id wire.RecordID, limit *MemoryLimit) (string, error)

// readChangedKeys reads the small values concurrently, and then each large one.
func readChangedKeys(ctx context.Context, ids []wire.RecordID, readKey keyReader) changedKeys {
	found := changedKeys{keys: make([]string, len(ids)), failures: map[wire.RecordID]error{}}
	errs, limits := make([]error, len(ids)), make([]MemoryLimit, len(ids))
	var reads errgroup.Group
	reads.SetLimit(keyReadConcurrency)
	for index, id := range ids {
		reads.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, keyReadTimeout)
			defer cancel()
			limits[index].TryGrow = func(valueBytes int) bool { return valueBytes <= wire.MaxSmallValueBytes }
			found.keys[index], errs[index] = readKey(ctx, id, &limits[index])
			return nil
		})
	}
	_ = reads.Wait() // No read returns an error.
	for index, id := range ids {
		if errs[index] != nil && limits[index].RefusedBytes > 0 {
			found.keys[index], errs[index] = readKey(ctx, id, nil)
		}
		if errs[index] != nil {
			found.failures[id] = errs[index]
		}
	}
	return found
}

// buildChanges carries the unreadable records in the cursor. A record whose key no later call could learn is a gap.
func (found changedKeys) buildChanges(previous history.ChangeCursor, batch history.ChangeBatch) (Changes, error) {
	failureCount := len(found.failures)
	maps.DeleteFunc(found.failures, func(_ wire.RecordID, err error) bool {
		// A breached client can write any number of records that never decrypt.
		return errors.Is(err, errKeyless) || (failureCount > maxPendingCount && errors.Is(err, ErrUndecryptable))
	})
	batch.Next.Pending = slices.SortedFunc(maps.Keys(found.failures), wire.RecordID.Compare)
	if count := len(batch.Next.Pending); count > maxPendingCount {
		return Changes{}, fmt.Errorf("%w: %d changed records are unreadable: %w",
			register.ErrUnavailable, count, sentinel.Mask(found.failures[batch.Next.Pending[0]]))
	}
	changes := Changes{Keys: []string{}, Cursor: batch.Next.Encode(), HasMore: batch.HasMore, Gaps: batch.Gaps}
	if len(found.failures) < failureCount {
		changes.Gaps = []history.Interval{{From: previous.Since, To: time.Now().UTC()}}
	}
	if len(batch.Next.Pending) == 0 {
		changes.CompleteUntil = batch.Next.Since
	}
	for _, key := range found.keys {
		if key != "" && !strings.HasPrefix(key, ReservedKeyPrefix) && !strings.HasPrefix(key, envelope.HostKeyPrefix) {
			changes.Keys = append(changes.Keys, key)
		}
	}
	slices.Sort(changes.Keys)
	changes.Keys = slices.Compact(changes.Keys)
	if len(changes.Gaps) > 0 {
		return changes, NewIncompleteHistoryError("the change feed has a gap; periods in which changes may be missing: %d", len(changes.Gaps))
	}
	return changes, nil
}
