package records

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/records/stateformat"
)

// This file keeps a chart's history from showing a patient who has left that chart (journal/departures.md).

// DeparturesKeyPrefix begins the key of each record that holds a chart's erasurelist.Departures.
const DeparturesKeyPrefix = ReservedKeyPrefix + "departures-"

// FormatDeparturesKey has a hash instead of chartID, because the key outlasts the chart's erasure.
func FormatDeparturesKey(chartID string) string {
	return fmt.Sprintf("%s%.16x", DeparturesKeyPrefix, sha256.Sum256([]byte(chartID)))
}

var errDeparted = fmt.Errorf("%w for this caller: it may be about a patient who has left the chart, so only the administrator reads it",
	ErrVersionNotKept)

// departureLoader returns the same result at each call, so all its calls have the same chartID.
type departureLoader func(chartID string) (chartDepartures, error)

// DepartureEvidence is what decides whether an archived value may be about a patient who has left its chart.
type DepartureEvidence struct {
	ClusterID     string
	GetGeneration func(key string) uint64
	ReadRecord    func(key string) (Record, error)
	ListVersions  func(key string) (ArchivedVersions, error)
}

// chartDepartures is the content of a chart's current record.
type chartDepartures struct {
	erasurelist.Departures
	clusterID  string
	generation uint64 // of that record
	// checkNoneIsLost returns errDeparted if a recovery may have lost a departure. It asks the archives at most once.
	checkNoneIsLost func() error
}

func (s *Store) newDepartureEvidence(ctx context.Context, limit *MemoryLimit) DepartureEvidence {
	return DepartureEvidence{
		ClusterID:     s.coordinator.Map().ClusterID,
		GetGeneration: func(key string) uint64 { return s.coordinator.Map().Recovery.GetGeneration(s.keyring.GetRecordID(key)) },
		ReadRecord:    func(key string) (Record, error) { return s.ReadWithLimit(ctx, key, limit) },
		ListVersions: func(key string) (ArchivedVersions, error) {
			return ListArchivedVersions(ctx, s.GetArchiveClient(), s.keyring, key)
		},
	}
}

func (s *Store) newDepartureLoader(ctx context.Context, limit *MemoryLimit) departureLoader {
	var once sync.Once
	var departures chartDepartures
	var err error
	return func(chartID string) (chartDepartures, error) {
		once.Do(func() { departures, err = s.newDepartureEvidence(ctx, limit).readDepartures(chartID) })
		return departures, err
	}
}

// readDepartures returns errDeparted for a damaged record, which may have named any version.
func (e DepartureEvidence) readDepartures(chartID string) (departures chartDepartures, err error) {
	key := FormatDeparturesKey(chartID)
	record, err := e.ReadRecord(key)
	if errors.Is(err, ErrUndecryptable) {
		return departures, errDeparted
	}
	departures.clusterID, departures.generation = e.ClusterID, e.GetGeneration(key)
	departures.checkNoneIsLost = sync.OnceValue(func() error { return e.checkLostDepartures(key, record) })
	if err != nil || !record.Exists() {
		return departures, err
	}
	if _, err := stateformat.DecodeValue(record.Value, departures.DecodeStored); err != nil {
		return departures, errDeparted
	}
	return departures, nil
}

// checkLostDepartures returns errDeparted unless current, the record with key, is the last that the archives know from before a recovery.
func (e DepartureEvidence) checkLostDepartures(key string, current Record) error {
	archived, err := e.ListVersions(key)
	generation := e.GetGeneration(key)
	earlier := slices.DeleteFunc(archived.Versions, func(version ArchivedVersion) bool {
		return !version.IsCommitted || version.CommitEpoch >= generation
	})
	if err != nil || len(earlier) == 0 {
		return err
	}
	// Of the versions with the same epoch, MaxFunc returns the first, which is the highest.
	last := slices.MaxFunc(earlier, func(a, b ArchivedVersion) int { return cmp.Compare(a.CommitEpoch, b.CommitEpoch) })
	if last.ETag == current.Version.ETag() || (last.Plaintext != nil && bytes.Equal(last.Plaintext.Value, current.Value)) {
		return nil
	}
	return errDeparted
}

// checkDepartures is checkFollowsDepartures for every caller but the administrator.
func (s *Store) checkDepartures(record Record, archived history.Entry, loadDepartures departureLoader) error {
	if s.coordinator.Identity().Role == pki.RoleAdmin {
		return nil
	}
	return checkFollowsDepartures(record, archived, loadDepartures)
}

// MayPrecedeDeparture reports whether record, a result of ReadArchivedVersion, may be about a patient who has left its chart.
// commitEpoch is that of its HistoryEntry, which has EffectApplied.
func (s *Store) MayPrecedeDeparture(ctx context.Context, record Record, commitEpoch uint64) (bool, error) {
	return s.newDepartureEvidence(ctx, nil).MayPrecedeDeparture(record, commitEpoch)
}

// MayPrecedeDeparture returns the results of Store.MayPrecedeDeparture.
func (e DepartureEvidence) MayPrecedeDeparture(record Record, commitEpoch uint64) (bool, error) {
	archived := history.Entry{ETag: record.Version.ETag(), IsCommitted: true, CommitEpoch: commitEpoch}
	err := checkFollowsDepartures(record, archived, e.readDepartures)
	if errors.Is(err, errDeparted) {
		return true, nil
	}
	return false, err
}

// checkFollowsDepartures returns errDeparted unless record, which is the value of archived, has followed every departure from its list.
func checkFollowsDepartures(record Record, archived history.Entry, loadDepartures departureLoader) error {
	chartID := erasurelist.ParseChartID(record.Key)
	if chartID == "" {
		return nil
	}
	departures, err := loadDepartures(chartID)
	if err == nil && archived.CommitEpoch < departures.generation {
		err = departures.checkNoneIsLost()
	}
	departure, hasDeparture := departures.Lists[record.Key]
	if err != nil || !hasDeparture || (departure.SparesImports && provenance.Decode(record.Plaintext).IsImported) {
		return err
	}
	first := departure.ETag.ConvertToVersion()
	// A failed write can have any ETag, and so can one that a recovery has lost.
	isCommittedSince := archived.IsCommitted && archived.CommitEpoch >= departure.Generation
	hasFollowed := archived.ETag == first || (first.Less(archived.ETag) && isCommittedSince && !mayCopyEarlierValue(record, departure))
	if departure.ClusterID != departures.clusterID { // Only a restore can have brought those entries here.
		hasFollowed = provenance.Decode(record.Plaintext).BackupTime == 0
	}
	// An edited entry stays in its list, which is incomplete until that conflict is closed.
	if !hasFollowed || (record.IsIncomplete() && !departure.SparesImports) {
		return errDeparted
	}
	return nil
}

// mayCopyEarlierValue reports whether settle or a restore may have given a new version to a value from before departure.
func mayCopyEarlierValue(record Record, departure erasurelist.Departure) bool {
	first := departure.ETag.ConvertToVersion()
	if source := provenance.GetSourceVersion(record.Plaintext, record.Version); source != record.Version {
		// A blind write above first may have failed before the departure.
		if source = source.ETag(); source.Less(first) || (source.Sequence == 0 && source != first) {
			return true
		}
	}
	stored := provenance.Decode(provenance.ClearStaleOrigin(record.Plaintext, record.Version))
	position := stored.BackupPosition
	firstSlot := wire.Version{Counter: first.Counter, UnixNano: first.UnixNano, Origin: first.GetOrigin(), Sequence: first.Sequence}
	// The copy of an overwrite has no position.
	return stored.BackupTime != 0 &&
		(!position.IsFromCluster(departure.ClusterID) || position.GetEpoch() < departure.Generation || position.GetSlot().Less(firstSlot))
}
