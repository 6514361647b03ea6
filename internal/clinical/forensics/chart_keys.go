package forensics

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/repair/scan"
)

const listTimeout = 30 * time.Second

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
// A read appears in the audit of the record's own chart, so it skips the records that their partition does not list.
func (s *chartSearch) searchServers(ctx context.Context, cluster *bulk.Cluster) (isComplete bool, err error) {
	unidentified := map[uint32][]wire.RecordID{} // by partition
	for id, isIdentified := range s.isIdentified {
		if partition := cluster.Store.Map().GetPartition(id); !isIdentified {
			unidentified[partition] = append(unidentified[partition], id)
		}
	}
	var hasUnreadable atomic.Bool
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrency)
	lister := scan.NewLister(ctx, cluster.Coordinator, cluster.Store)
	defer lister.Close()
	for partition, ids := range unidentified {
		reads.Go(func() error {
			listedIDs, err := lister.ListPartition(partition, listTimeout)
			if err != nil {
				hasUnreadable.Store(true)
				return ctx.Err()
			}
			for _, id := range ids {
				if _, isListed := slices.BinarySearchFunc(listedIDs, id, wire.RecordID.Compare); !isListed {
					continue
				}
				record, err := s.store.ReadByID(ctx, id)
				switch {
				case isUnreadable(ctx, err) || errors.Is(err, records.ErrUndecryptable):
					hasUnreadable.Store(true)
				case err != nil:
					return err
				default:
					s.addRecord(id, record.Key)
				}
			}
			return nil
		})
	}
	err = reads.Wait()
	return !hasUnreadable.Load(), err
}
