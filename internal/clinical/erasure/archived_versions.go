package erasure

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file finds the end of the erased values in the archives if a move or a recovery has voided the recorded version.

// readsArchives reports whether the command may wait for the archives.
func (e *Eraser) readsArchives() bool { return e.Archives != nil && !e.defersArchives }

// listArchivedVersions fails unless every agent answers. It requires readsArchives.
func (e *Eraser) listArchivedVersions(ctx context.Context, key string) ([]records.ArchivedVersion, error) {
	list, err := records.ListArchivedVersions(ctx, e.Archives(), e.Keyring, key)
	if err = cmp.Or(err, list.Failure); err != nil {
		return nil, wrapArchiveError(err)
	}
	return list.Versions, nil
}

// getGeneration returns 0 in a cluster without servers.
func (e *Eraser) getGeneration(key string) uint64 {
	if e.Store == nil || e.Keyring == nil {
		return 0
	}
	return e.Store.Map().Recovery.GetGeneration(e.Keyring.GetRecordID(key))
}

// hasEntryOfSources reports whether list has an entry of the source of one of patients.
func hasEntryOfSources(list []byte, patients []erasurelist.SourcePatient) bool {
	return slices.ContainsFunc(cmp.Or(fhir.ParseBundle(list), fhir.NewBundle()).Entries, func(entry *fhir.Entry) bool {
		return slices.ContainsFunc(patients, func(patient erasurelist.SourcePatient) bool { return patient.Source == entry.GetSourceName() })
	})
}

// mayReturnPatients reports whether a restore may have stored entries of patients with list, which is nil if it is unknown.
func mayReturnPatients(list *envelope.Plaintext, patients []erasurelist.SourcePatient) bool {
	return list == nil || (provenance.Decode(*list).BackupTime != 0 && hasEntryOfSources(list.Value, patients))
}

// mayHaveEarlierEdit reports whether an archive may have a client's value of the list with key from before departure.
func (e *Eraser) mayHaveEarlierEdit(ctx context.Context, key string, departure erasurelist.Departure) (bool, error) {
	if !e.readsArchives() {
		return true, nil
	}
	versions, err := e.listArchivedVersions(ctx, key)
	first := departure.ETag.ConvertToVersion()
	return slices.ContainsFunc(versions, func(version records.ArchivedVersion) bool {
		if version.Plaintext == nil || version.Plaintext.Deleted || provenance.Decode(*version.Plaintext).IsImported {
			return false
		}
		if departure.ClusterID != e.ClusterID { // Only a restore can have brought that value here.
			return provenance.Decode(*version.Plaintext).BackupTime != 0
		}
		isCommittedSince := version.IsCommitted && version.CommitEpoch >= departure.Generation
		return version.ETag != first && (version.ETag.Less(first) || !isCommittedSince)
	}), err
}

// formerBoundary is the first version of a list without the entries of the patients that have left it.
type formerBoundary struct {
	first wire.Version
	// generation is that of first if a recovery has followed, and no later version has those entries. It is otherwise nil.
	generation *uint64
}

// findFormerBoundary takes a departure from another cluster or an earlier generation. Only a restore can have brought
// the patients' entries into the current generation, so all its versions after the last such restore are spared.
func (e *Eraser) findFormerBoundary(ctx context.Context, key string, current records.Record, departure erasurelist.Departure) (formerBoundary, error) {
	boundary := formerBoundary{first: current.Version}
	if !e.readsArchives() || mayReturnPatients(&current.Plaintext, departure.Patients) {
		return boundary, nil
	}
	versions, err := e.listArchivedVersions(ctx, key)
	generation := e.getGeneration(key)
	for _, version := range versions {
		switch {
		case !version.IsCommitted || version.CommitEpoch < generation || !version.ETag.Less(current.Version.ETag()):
		case mayReturnPatients(version.Plaintext, departure.Patients):
			return boundary, nil
		default:
			boundary.first = version.ETag
		}
	}
	if departure.ClusterID == e.ClusterID {
		boundary = formerBoundary{first: departure.ETag.ConvertToVersion(), generation: &departure.Generation}
	}
	return boundary, err
}

// listLostDepartures returns the archived values of the record of departures with key that a recovery may have lost.
func (e *Eraser) listLostDepartures(ctx context.Context, key string) (lost []erasurelist.Departures, err error) {
	generation := e.getGeneration(key)
	if generation == 0 || !e.readsArchives() {
		return nil, nil
	}
	versions, err := e.listArchivedVersions(ctx, key)
	for _, version := range versions {
		if version.Plaintext != nil && version.IsCommitted && version.CommitEpoch < generation {
			departures, _, _ := bulk.DecodeState[erasurelist.Departures](*version.Plaintext) // A damaged record names no patient.
			lost = append(lost, departures)
		}
	}
	return lost, err
}

// adoptUnloggedErasures logs a tombstone for each finished erasure that has none, if the cluster and its archives have only
// values from after that erasure. Release 0.6.0 has logged none in a cluster that a backup has filled.
func (e *Eraser) adoptUnloggedErasures(ctx context.Context, log *erasureLog) error {
	unlogged := log.selectUnlogged(log.Erasures.Select(bulk.Erasure.IsFinished))
	if unlogged.IsEmpty() || !e.readsArchives() {
		return nil
	}
	found := newFoundKeys(unlogged)
	if err := e.searchArchives(ctx, found, false); err != nil {
		return err
	}
	keys := slices.AppendSeq(found.listErasedKeys(), maps.Keys(unlogged.Keys))
	for patientID := range unlogged.Patients {
		keys = append(keys, chart.FormatPatientKey(patientID))
	}
	lists, err := e.listArchivedVersions(ctx, bulk.ErasuresKey)
	if err != nil {
		return err
	}
	unproven := newFoundKeys(unlogged)
	tombstones := map[string]wire.Version{}
	for _, key := range keys {
		lowest, isNew, err := e.findLowestNewVersion(ctx, key, unlogged.SelectKey(key), findLastUnfinishedTime(lists, key))
		if err != nil {
			return err
		}
		tombstones[key] = lowest
		if !isNew {
			unproven.addRecord(key)
		}
	}
	adopted := unproven.selectUnfoundTargets()
	for key, version := range tombstones {
		if adopted.HasKey(key) {
			log.Tombstones[key] = version
			log.TombstoneEpochs[key] = e.getEpoch()
		}
	}
	return e.saveLog(*log)
}

// findLastUnfinishedTime returns the servers' time of the last version of the list of erasures, among lists,
// at which an erasure of key had yet to finish. Unlike the erasure's own times, it does not depend on the administrator's clock.
func findLastUnfinishedTime(lists []records.ArchivedVersion, key string) (last time.Time) {
	for _, list := range lists {
		if list.Plaintext == nil {
			continue
		}
		listed, _, _ := bulk.DecodeState[bulk.Erasures](*list.Plaintext) // A damaged list names no erasure.
		if !listed.SelectKey(key).SelectUnfinished().IsEmpty() && list.Time.After(last) {
			last = list.Time
		}
	}
	return last
}

// findLowestNewVersion reports whether each value of key has followed erasures and unfinishedAt, and returns its lowest known version.
func (e *Eraser) findLowestNewVersion(
	ctx context.Context, key string, erasures bulk.Erasures, unfinishedAt time.Time,
) (lowest wire.Version, isNew bool, err error) {
	var finishedAt int64
	for _, erasure := range erasures.ListErasures() {
		finishedAt = max(finishedAt, erasure.FinishedAt)
	}
	mayBeErasedCopy := func(value envelope.Plaintext) bool {
		backupTime := provenance.Decode(value).BackupTime
		return !value.Deleted && backupTime != 0 && backupTime <= finishedAt
	}
	current, err := e.ReadIfDecryptable(ctx, key)
	if err != nil || mayBeErasedCopy(current.Plaintext) {
		return lowest, false, err
	}
	versions, err := e.listArchivedVersions(ctx, key)
	lowest = current.Version
	for _, version := range versions {
		mayPrecedeErasure := version.Time.UnixMicro() <= finishedAt || !version.Time.After(unfinishedAt)
		if mayPrecedeErasure || (version.Plaintext != nil && mayBeErasedCopy(*version.Plaintext)) {
			return lowest, false, err
		}
		if version.IsCommitted {
			lowest = version.ETag
		}
	}
	return lowest, err == nil, err
}
