package forensics

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/erasurelist"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// chartSearch finds the keys under a chart's prefix that were read. Only a record's value holds its key.
type chartSearch struct {
	store     *records.Store
	patientID string

	mutex    sync.Mutex
	keysByID map[wire.RecordID]string
	// isIdentified has each record that was read, and says whether its key is known.
	isIdentified map[wire.RecordID]bool
}

func (s *chartSearch) addRecord(id wire.RecordID, key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAuthentic := s.store.GetRecordID(key) == id // A breached client can put any key into an envelope.
	if isAuthentic && erasurelist.ParseChartID(key) == s.patientID {
		s.keysByID[id] = key
	}
	s.isIdentified[id] = s.isIdentified[id] || isAuthentic || s.keysByID[id] != ""
}

// searchArchives returns a client of the archives that have answered.
func (s *chartSearch) searchArchives(ctx context.Context, since time.Time) (history.Client, error) {
	return s.store.GetArchiveClient().ScanReadRecords(ctx, since, func(value history.ScannedValue) {
		s.addRecord(value.Record, s.store.OpenArchivedKey(ctx, value))
	})
}

// searchServers reads the records of which no archive has a value, and reports whether all were readable.
func (s *chartSearch) searchServers(ctx context.Context) (isComplete bool, err error) {
	var unidentified []wire.RecordID
	for id, isIdentified := range s.isIdentified {
		if !isIdentified {
			unidentified = append(unidentified, id)
		}
	}
	var hasUnreadable atomic.Bool
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrency)
	for _, id := range unidentified {
		reads.Go(func() error {
			record, err := s.store.ReadByID(ctx, id)
			if isUnreadable(ctx, err) || errors.Is(err, records.ErrUndecryptable) {
				hasUnreadable.Store(true)
				return nil
			}
			s.addRecord(id, record.Key)
			return err
		})
	}
	err = reads.Wait()
	return !hasUnreadable.Load(), err
}
