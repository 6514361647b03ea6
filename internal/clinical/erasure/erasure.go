// Package erasure destroys records and charts: their values, their history, and what import knows about them.
// docs/erasure.md describes it, and journal/erasure.md has the reasons.
//
// An erasure is first listed, in the administrator's log and in the cluster. From then on no import or restore writes
// its records. Every later step can be repeated.
package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// ErrNeedsAdministrator means that a command of this package was started without the administrator's configuration.
var ErrNeedsAdministrator = errors.New("only the administrator can erase records; use admin.toml")

// Eraser erases the records of one cluster.
type Eraser struct {
	*bulk.Cluster
	Ledgers bulk.Ledgers
	LogPath string // see GetLogPath; may be empty except for Erase
	Options bulk.Options
	// CheckAgents, unless nil, returns the result of CheckAgentsAreListed.
	CheckAgents func() error

	defersArchives bool // the keys that the archives have to erase stay in the log
}

// Request names what to erase.
type Request struct {
	Keys       []string
	PatientIDs []string // each stands for every key that begins with Patient/ID/
	// AllowsUnknown also erases a target that has neither a record nor an earlier erasure.
	AllowsUnknown bool
}

// Result describes an erasure.
type Result struct {
	// Keys are those of the records that have, or have had, a value.
	Keys         []string `json:"keys"`
	ArchiveCount int      `json:"archives"`
}

// Validate refuses a request that can name no record, or whose erasure would make a known patient's list read as empty.
func (r Request) Validate() error {
	if len(r.Keys)+len(r.PatientIDs) == 0 {
		return errors.New("nothing to erase, expected --key or --patient")
	}
	for _, patientID := range r.PatientIDs {
		if _, err := chart.ListKeys(patientID); err != nil {
			return err
		}
	}
	for _, key := range r.Keys {
		if err := records.ValidateWritableKey(key); err != nil {
			return err
		}
		patientID := chart.ParsePatientID(key)
		if resourceType, isInChart := strings.CutPrefix(key, chart.FormatKey(patientID, "")); isInChart && fhir.IsValidType(resourceType) {
			return fmt.Errorf("%q is a list of a chart, and would read as empty for a patient who still has such resources; "+
				"erase the whole chart with --patient %s", key, patientID)
		}
	}
	return nil
}

func (r Request) convertToErasures(times bulk.Erasure) bulk.Erasures {
	erasures := bulk.Erasures{Keys: map[string]bulk.Erasure{}, Patients: map[string]bulk.Erasure{}}
	for _, key := range r.Keys {
		erasures.Keys[key] = times
	}
	for _, patientID := range r.PatientIDs {
		erasures.Patients[patientID] = times
	}
	return erasures
}

// listKnownKeys returns the keys that r names, and all lists of its charts.
func (r Request) listKnownKeys() []string {
	known := slices.Clone(r.Keys)
	for _, patientID := range r.PatientIDs {
		keys, _ := chart.ListKeys(patientID) // Validate has checked it.
		known = append(known, keys...)
	}
	return known
}

func (e *Eraser) newStore() *bulk.StateStore {
	return &bulk.StateStore{Cluster: e.Cluster, Options: e.Options}
}

// visitRecords calls visit, concurrently, with the record of each key. One that does not decrypt has only its version.
func (e *Eraser) visitRecords(
	ctx context.Context, keys []string, visit func(ctx context.Context, key string, current records.Record) error,
) error {
	var estimate bulk.SizeEstimate
	return bulk.RunTasks(ctx, e.Options, func(_ context.Context, submit bulk.SubmitFunc) (err error) {
		for index := 0; err == nil && index < len(keys); index++ {
			key := keys[index]
			err = submit(bulk.Task{ValueBytes: estimate.GetBytes(), Run: func(ctx context.Context) error {
				current, err := e.ReadIfDecryptable(ctx, key)
				estimate.AddSample(len(current.Value))
				if err != nil {
					return err
				}
				return bulk.DescribeRecordError(key, visit(ctx, key, current))
			}})
		}
		return err
	})
}

// Erase destroys what request names. After an error, call it again.
func (e *Eraser) Erase(ctx context.Context, request Request) (result Result, err error) {
	if err := request.Validate(); err != nil {
		return result, err
	}
	if e.ScanRecords == nil || e.EraseRecord == nil || e.LogPath == "" {
		return result, ErrNeedsAdministrator
	}
	log, unlock, err := e.lockLog(ctx)
	defer unlock()
	if err != nil {
		return result, err
	}
	listed, err := e.newStore().ReadErasures(ctx)
	if err != nil {
		return result, err
	}
	if e.Store != nil && !e.Store.Map().RequiresRelease8() { // The read has fetched the latest map.
		return result, cluster.ErrErasureNeedsUpgrade
	}
	log.Erasures = log.Erasures.Merge(listed)
	if err := e.checkTargets(ctx, request, log.Erasures); err != nil {
		return result, err
	}
	update := e.beginArchiveUpdate(ctx, log.Erasures)
	times := bulk.Erasure{StartedAt: getTimeAfter(log.Erasures)}
	erasures := request.convertToErasures(times)
	if err := checkListCapacity(listed.Merge(log.selectBegunErasures()), erasures); err != nil {
		return result, err
	}
	if err := e.addErasures(ctx, &log, erasures); err != nil {
		return result, err
	}
	found := newFoundKeys(erasures)
	// The servers' records are deleted even while an archive is down.
	archiveErr := cmp.Or(update.err, e.searchArchives(ctx, found, true))
	if err := e.searchServers(ctx, found); err != nil {
		return result, err
	}
	result.Keys = found.listErasedKeys()
	deleteRecords := func(state bulk.ErasedState) error {
		if err := e.addErasures(ctx, &log, bulk.Erasures{SourcePatients: state.BoundPatients}); err != nil {
			return err
		}
		remainderErr := e.checkKeptEntries(ctx, state, found.stateKeys)
		if remainderErr == nil {
			remainderErr = e.addStateKeys(ctx, &log, state, found)
		}
		// A key that reads as never written may have a failed or lost write, whose value an archive keeps.
		return cmp.Or(e.eraseRecords(ctx, &log, slices.Concat(result.Keys, request.listKnownKeys(), state.ListKeys)), remainderErr)
	}
	if result.ArchiveCount, err = e.destroyData(ctx, &log, erasures, deleteRecords, false); err != nil {
		return result, err
	}
	if archiveErr != nil {
		return result, wrapArchiveError(archiveErr)
	}
	return result, e.finishErasures(ctx, &log, update, erasures)
}

// finishErasures follows destroyData, which has erased the data of erasures in every archive of update.
func (e *Eraser) finishErasures(ctx context.Context, log *erasureLog, update archiveUpdate, erasures bulk.Erasures) error {
	finished := erasures.WithFinishTime(getTimeAfter(log.Erasures))
	log.Executed = log.Executed.Merge(bulk.Erasures{Keys: finished.Keys, Patients: finished.Patients})
	if err := e.saveLog(*log); err != nil {
		return err
	}
	if err := e.markErasedPatients(ctx, log.Erasures.Merge(finished).Select(bulk.Erasure.IsFinished)); err != nil {
		return err
	}
	if err := e.finishArchiveUpdate(ctx, *log, update, log.Erasures.Merge(finished)); err != nil {
		return wrapArchiveError(err)
	}
	// The cluster's list comes first, so that the status is unfinished until import and restore know better.
	if _, err := e.newStore().MergeErasures(ctx, finished); err != nil {
		return err
	}
	return e.addErasures(ctx, log, finished)
}

// getTimeAfter returns the current time, or a later one if the clock is behind one of erasures.
func getTimeAfter(erasures bulk.Erasures) int64 {
	now := time.Now().UnixMicro()
	for _, erasure := range erasures.ListErasures() {
		now = max(now, erasure.StartedAt+1, erasure.FinishedAt+1)
	}
	return now
}

// addErasures adds erasures to the log, and then the whole log to the cluster's list.
func (e *Eraser) addErasures(ctx context.Context, log *erasureLog, erasures bulk.Erasures) error {
	log.Erasures = log.Erasures.Merge(erasures)
	if err := e.saveLog(*log); err != nil {
		return err
	}
	_, err := log.shareErasures(ctx, e.newStore(), erasures)
	return err
}

// destroyData calls deleteRecords with what import's ledgers have of the charts of erasures.
// It then removes those charts from import's own records, and the earlier values of all from the archives.
// A repetition spares the archived versions that have followed the tombstones.
func (e *Eraser) destroyData(
	ctx context.Context, log *erasureLog, erasures bulk.Erasures, deleteRecords func(bulk.ErasedState) error, isRepetition bool,
) (archiveCount int, err error) {
	prepare := func(state bulk.ErasedState) error {
		if err := e.addPendingKeys(log, state.StateKeys); err != nil {
			return err
		}
		return deleteRecords(state)
	}
	if len(erasures.Patients) == 0 {
		err = prepare(bulk.ErasedState{})
	} else {
		err = e.Ledgers.EraseCharts(ctx, e.Options, erasures, prepare)
	}
	if err == nil {
		err = e.clearDepartures(ctx, log, erasures)
	}
	if err != nil || e.defersArchives {
		return 0, err
	}
	if isRepetition {
		erasures = bulk.Erasures{}
	}
	return e.erasePendingKeys(ctx, log, erasures)
}

// erasePendingKeys spares the later versions of the keys that requested does not cover, which earlier commands have left pending.
func (e *Eraser) erasePendingKeys(ctx context.Context, log *erasureLog, requested bulk.Erasures) (archiveCount int, err error) {
	if e.Archives != nil {
		archived, err := e.listArchivedErasures(ctx, *log, log.PendingKeys, requested)
		if err == nil {
			archiveCount, err = eraseArchivedValues(ctx, e.Archives(), archived)
		}
		if err != nil {
			return 0, wrapArchiveError(err)
		}
	}
	// A repetition changes no digest, so clients would accept the returned values from an unlisted archive.
	if len(log.PendingKeys) > 0 && e.wasRecovered() && e.CheckAgents != nil {
		if err := e.CheckAgents(); err != nil {
			return 0, wrapArchiveError(err)
		}
	}
	log.PendingKeys = nil
	return archiveCount, e.saveLog(*log)
}

func wrapArchiveError(err error) error {
	return fmt.Errorf("the records are deleted, but an archive may keep their earlier values: %w", err)
}

// addStateKeys makes the archives erase import's own records of found, and the lists that the patients of state have left.
func (e *Eraser) addStateKeys(ctx context.Context, log *erasureLog, state bulk.ErasedState, found *foundKeys) error {
	if err := e.addPendingKeys(log, slices.Collect(maps.Keys(found.stateKeys))); err != nil {
		return err
	}
	return e.addFormerLists(ctx, log, state, found.stateKeys)
}

// addPendingKeys precedes the writes of keys, after which a repetition could no longer find them.
func (e *Eraser) addPendingKeys(log *erasureLog, keys []string) error {
	log.PendingKeys = slices.Compact(slices.Sorted(slices.Values(slices.Concat(log.PendingKeys, keys))))
	return e.saveLog(*log)
}

// deleteRecords logs the version that writeTombstone returns for each key. It deletes the
// Patient lists first, because the FHIR API takes a known patient's absent list for an empty one.
func (e *Eraser) deleteRecords(
	ctx context.Context, log *erasureLog, keys []string, writeTombstone func(context.Context, string, records.Record) (wire.Version, error),
) error {
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	if err := e.addPendingKeys(log, keys); err != nil {
		return err
	}
	var mutex sync.Mutex
	deleteRecord := func(ctx context.Context, key string, current records.Record) error {
		version, err := writeTombstone(ctx, key, current)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			log.Tombstones[key] = version
			log.TombstoneEpochs[key] = e.getEpoch()
		}
		return err
	}
	otherKeys := slices.DeleteFunc(slices.Clone(keys), chart.IsPatientKey)
	patientKeys := slices.DeleteFunc(keys, func(key string) bool { return !chart.IsPatientKey(key) })
	err := e.visitRecords(ctx, patientKeys, deleteRecord)
	if err == nil {
		err = e.visitRecords(ctx, otherKeys, deleteRecord)
	}
	return cmp.Or(err, e.saveLog(*log))
}

// isFence reports whether record is a signed tombstone, or that of a key that never had a value. No result lists those.
func isFence(record envelope.Plaintext) bool { return record.Deleted && record.Writer == "" }
