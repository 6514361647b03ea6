package erasure

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file has what a restore needs of the erasures. An erasure that another cluster has finished
// is unfinished in this one, until a restore of that cluster's backup has adopted it.

// Backup describes the source of a restore.
type Backup struct {
	ClusterID string
	StartedAt int64 // in Unix microseconds
	Erasures  bulk.Erasures
	// LogPath, unless empty, is that of the exported cluster's own log.
	LogPath string
	// HasSelection means that the restore writes only some records, and none of import's own.
	HasSelection bool
}

// FindSourceLog returns Backup.LogPath for a backup of another cluster, whose secrets are at secretsPath. It returns
// an error unless that file is still beside the cluster's admin.toml, or its log has been copied to ownLogPath.
func FindSourceLog(clusterID, secretsPath, ownLogPath string) (string, error) {
	if admin, err := config.LoadClient(filepath.Join(filepath.Dir(secretsPath), provision.AdminConfigFileName)); err == nil {
		if path := GetLogPath(admin); path != "" && isSameFile(admin.SecretsFile, secretsPath) {
			log, err := readLog(path)
			_, directoryErr := os.Stat(filepath.Dir(path))
			isUnused := log.ClusterID == "" && directoryErr == nil && !isSameFile(filepath.Dir(path), filepath.Dir(ownLogPath))
			if err == nil && (isUnused || log.ClusterID == clusterID) {
				return path, nil
			}
		}
	}
	own, err := readLog(ownLogPath)
	if err != nil || own.ClusterID == clusterID || slices.Contains(own.FormerClusterIDs, clusterID) {
		return "", err
	}
	return "", fmt.Errorf("the backup is from another cluster, and cannot know the erasures that followed it, so no record was written; "+
		"copy that cluster's admin/%s to this administrator's directory, or pass --no-erasure-log if it has none", logName)
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// ShareErasures adds the erasures of the log and of backup to the cluster's list, unless isDryRun.
// Those of an unrelated cluster are added only by a whole restore; see ErrForeignErasures.
// It returns those whose data backup may have.
func (e *Eraser) ShareErasures(ctx context.Context, backup Backup, isDryRun bool) (bulk.Erasures, error) {
	log, unlock, err := e.lockLog(ctx)
	defer unlock()
	if err != nil {
		return bulk.Erasures{}, err
	}
	sourceLog, err := readLog(backup.LogPath)
	if err != nil {
		return bulk.Erasures{}, err
	}
	store := e.newStore()
	isUnrelated := backup.ClusterID != e.ClusterID && !log.isSuccessor(backup.ClusterID)
	store.IsDryRun = isDryRun || (isUnrelated && backup.HasSelection) // That restore only skips the erased records.
	if isUnrelated && !backup.HasSelection {
		listed, err := store.ReadErasures(ctx)
		if err == nil {
			added := backup.Erasures.Merge(sourceLog.Erasures).SelectAgainst(listed.Merge(log.Erasures), isUnlisted)
			err = e.checkForeignErasures(ctx, backup, added)
		}
		if err == nil && !isDryRun {
			log.RestoredClusterIDs = append(log.RestoredClusterIDs, backup.ClusterID)
			err = e.saveLog(log)
		}
		if err != nil {
			return bulk.Erasures{}, err
		}
	}
	log.addForeignLog(sourceLog)
	if backup.ClusterID == e.ClusterID {
		log.Erasures = log.Erasures.Merge(backup.Erasures)
		log.Final = log.Final.Merge(backup.Erasures.SelectFinal())
	} else {
		log.addForeignFinal(backup.Erasures.SelectFinal())
		log.addForeignErasures(backup.Erasures)
	}
	if log.Erasures, err = log.shareErasures(ctx, store, bulk.Erasures{}); err != nil {
		return bulk.Erasures{}, err
	}
	// A copied log becomes this cluster's even if it is empty, because the next move needs that.
	if log.Erasures.IsEmpty() && len(log.FormerClusterIDs) == 0 {
		return bulk.Erasures{}, nil
	}
	later := log.Erasures.SelectAfterBackup(backup.Erasures, backup.StartedAt)
	if store.IsDryRun {
		return later, nil
	}
	var followedStarts []int64
	for _, erasure := range log.Erasures.SelectAgainst(later, isUnlisted).ListErasures() {
		followedStarts = append(followedStarts, erasure.StartedAt)
	}
	if log.BackupErasures == nil {
		log.BackupErasures = map[int64][]int64{}
	}
	log.BackupErasures[backup.StartedAt] = slices.Compact(slices.Sorted(slices.Values(followedStarts)))
	return later, e.saveLog(log)
}

// isUnlisted is a condition for SelectAgainst.
func isUnlisted(_, other bulk.Erasure) bool { return other == bulk.Erasure{} }

// ErrBackupLacksErasures means that a restore has skipped the values of erased keys, although they may have followed their erasures.
var ErrBackupLacksErasures = errors.New("their keys are erased, and the backup's list of erasures is omitted or damaged, so they may be new data; " +
	"restore a complete backup, or have a client store the new ones again")

// ErrUnadopted means that a restore has left another cluster's erasure unfinished.
var ErrUnadopted = errors.New("the exported cluster has erased records that have other values here")

// ErrOutdatedArchives means that a restore has adopted erasures without the archives; see deferSilentArchives.
var ErrOutdatedArchives = errors.New(`a repair agent has not answered, so the archives have yet to apply the exported cluster's erasures; ` +
	`start every agent, and run "maskstore erase repeat"`)

// AdoptErasures follows the last record of a restore. It executes the erasures that only other clusters have finished.
// It deletes only unchanged copies from the backups of backup's cluster, so a target with any other value stays unfinished.
func (e *Eraser) AdoptErasures(ctx context.Context, backup Backup) error {
	if backup.ClusterID == e.ClusterID || e.LogPath == "" || e.ScanRecords == nil || e.EraseRecord == nil {
		return nil
	}
	log, unlock, err := e.lockLog(ctx)
	defer unlock()
	if err != nil {
		return err
	}
	if log.Erasures, err = log.shareErasures(ctx, e.newStore(), bulk.Erasures{}); err != nil {
		return err
	}
	pending := log.Erasures.SelectUnfinished().SelectAgainst(log.Foreign, hasSameStart)
	if pending.IsEmpty() {
		return nil
	}
	e = e.deferSilentArchives(ctx, log)
	update := e.beginArchiveUpdate(ctx, log.Erasures)
	found := newFoundKeys(pending)
	if err := errors.Join(update.err, e.searchArchives(ctx, found, true), e.searchServers(ctx, found)); err != nil {
		return fmt.Errorf("repeat the erasures of the exported cluster: %w", err)
	}
	a := &adoption{Eraser: e, log: &log, source: provenance.NewBackupPosition(backup.ClusterID, 1, wire.Version{})}
	adopted, err := a.selectUneditedTargets(ctx, pending, found.listErasedKeys())
	if err != nil {
		return err
	}
	deleteRecords := func(state bulk.ErasedState) error {
		if err := e.addStateKeys(ctx, &log, state, found); err != nil {
			return err
		}
		if err := a.addForeignFormerLists(ctx, adopted); err != nil {
			return err
		}
		return a.deleteCopies(ctx, adopted, found.listErasedKeys())
	}
	if _, err := e.destroyData(ctx, &log, adopted, deleteRecords, true); err != nil {
		return err
	}
	if err := e.finishErasures(ctx, &log, update, adopted); err != nil {
		return err
	}
	if edited := pending.SelectAgainst(adopted, isUnlisted); !edited.IsEmpty() {
		return fmt.Errorf(`%w; "maskstore erase %s" destroys them`, ErrUnadopted, strings.Join(formatTargets(edited), " "))
	}
	if e.defersArchives {
		return ErrOutdatedArchives
	}
	return nil
}

// adoption is one call of AdoptErasures.
type adoption struct {
	*Eraser
	source provenance.BackupPosition // names only the exported cluster
	log    *erasureLog
}

// classifyRecord says whether current is erased data from a backup of the exported cluster, or any other value that may be erased data.
func (a *adoption) classifyRecord(key string, current records.Record) (isErasedCopy, isEdited bool) {
	if !current.Exists() || a.log.isFromLaterBackup(key, current) {
		return false, false
	}
	stored := provenance.Decode(bulk.GetPlaintext(current))
	isCopy := stored.BackupTime != 0 && stored.BackupPosition.HasSameCluster(a.source)
	return isCopy, !isCopy
}

func (a *adoption) selectUneditedTargets(ctx context.Context, pending bulk.Erasures, keys []string) (bulk.Erasures, error) {
	edited := newFoundKeys(pending)
	err := a.visitRecords(ctx, keys, func(_ context.Context, key string, current records.Record) error {
		if _, isEdited := a.classifyRecord(key, current); isEdited {
			edited.addRecord(key)
		}
		return nil
	})
	return edited.selectUnfoundTargets(), err
}

// addForeignFormerLists has the archives destroy the earlier values of the lists that erased patients have left in
// other clusters. It omits a list that no restore has written, because that may be another person's.
func (a *adoption) addForeignFormerLists(ctx context.Context, adopted bulk.Erasures) error {
	if len(adopted.Patients) == 0 {
		return nil
	}
	var mutex sync.Mutex
	var restoredKeys []string
	err := a.visitRecords(ctx, a.log.ForeignFormerKeys, func(_ context.Context, key string, current records.Record) error {
		mutex.Lock()
		defer mutex.Unlock()
		if provenance.Decode(current.Plaintext).DefaultWriteID != 0 {
			restoredKeys = append(restoredKeys, key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return a.logFormerLists(ctx, a.log, restoredKeys, nil)
}

// deleteCopies logs a version for each key of adopted, below which the archives keep no value.
func (a *adoption) deleteCopies(ctx context.Context, adopted bulk.Erasures, foundKeys []string) error {
	keys := slices.AppendSeq(slices.DeleteFunc(foundKeys, func(key string) bool { return !adopted.HasKey(key) }), maps.Keys(adopted.Keys))
	for patientID := range adopted.Patients {
		keys = append(keys, chart.FormatKey(patientID, "Patient"))
	}
	final := adopted.SelectAgainst(a.log.ForeignFinal, func(erasure, other bulk.Erasure) bool { return !isUnlisted(erasure, other) })
	keys = append(keys, convertToRequest(final).listKnownKeys()...)
	return a.deleteRecords(ctx, a.log, keys, func(ctx context.Context, key string, current records.Record) (wire.Version, error) {
		isErasedCopy, isEdited := a.classifyRecord(key, current)
		if isEdited {
			return wire.Version{}, fmt.Errorf("%w: a client has written meanwhile; run the command again", records.ErrConflict)
		}
		if final.HasKey(key) && (isErasedCopy || !current.Exists()) {
			return a.EraseRecord(ctx, key)
		}
		if !isErasedCopy {
			return current.Version, nil
		}
		// The tombstone counts as a copy too, so that a backup with new data under the key replaces it.
		stored := provenance.Decode(bulk.GetPlaintext(current))
		copied := provenance.Provenance{Origin: provenance.Origin{BackupTime: stored.BackupTime}, BackupPosition: stored.BackupPosition}
		if chart.IsPatientKey(key) && adopted.HasChartKey(key) {
			copied.AddListTypes(envelope.FindListTypes(chart.NewErasedProvenance()))
		}
		tombstone := copied.AttachToSuccessor(envelope.Plaintext{Key: key, Writer: a.Identity.ID, Deleted: true}, current.Version)
		return a.Records.Replace(ctx, current.Version, tombstone)
	})
}
