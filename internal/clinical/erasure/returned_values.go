package erasure

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file is about the erasures of releases before 0.8.0, whose keys clients can write again. It tells the erased
// values that a recovery has returned from that new data.

// These errors mean that a repetition has kept values which may be erased data, because they may also be new.
var (
	ErrOutdatedLog         = errors.New("that file may predate an earlier recovery or restore; use its latest copy, or erase the keys again if their values are not new")
	ErrPossiblyFailedWrite = errors.New("they may be failed writes from before the erasure; erase the keys again, or store the values again if they are new")
	ErrUnloggedErasure     = errors.New("that file predates their erasure, so the values may be erased ones; erase the keys again, unless they are new")
	ErrReplacedValue       = errors.New("the archives keep those values, which may be erased ones; read the keys' histories, and erase each key again that has an erased value there")
)

// keptKeys are the erased keys whose values may be erased data or new data.
type keptKeys struct {
	belowTombstone []string // see ErrOutdatedLog
	blindWrites    []string // see ErrPossiblyFailedWrite
	unlogged       []string // see ErrUnloggedErasure
	replaced       []string // see ErrReplacedValue
}

func (e *Eraser) checkKeptKeys(kept keptKeys) (err error) {
	if keys := slices.Sorted(slices.Values(kept.belowTombstone)); len(keys) > 0 {
		err = fmt.Errorf("the erased keys %q keep values below their tombstones in %s: %w", keys, e.LogPath, ErrOutdatedLog)
	}
	if keys := slices.Sorted(slices.Values(kept.blindWrites)); len(keys) > 0 {
		err = errors.Join(err, fmt.Errorf("the erased keys %q keep the values of blind writes: %w", keys, ErrPossiblyFailedWrite))
	}
	if keys := slices.Sorted(slices.Values(kept.unlogged)); len(keys) > 0 {
		err = errors.Join(err, fmt.Errorf("the erased keys %q have or had values, and %s lacks their tombstones: %w", keys, e.LogPath, ErrUnloggedErasure))
	}
	if keys := slices.Sorted(slices.Values(kept.replaced)); len(keys) > 0 {
		err = errors.Join(err, fmt.Errorf("a restore has replaced other values of the erased keys %q: %w", keys, ErrReplacedValue))
	}
	return err
}

// findStaleKeys returns the erased keys of suspended partitions whose values precede their tombstones, and are no new data.
// Such a value is kept if clients may have written it after a recovery that log does not know: in any other partition,
// and if log has missed the end of an earlier suspension. So is a copy from a backup that log does not know.
// It records that the other tombstones are current.
func (e *Eraser) findStaleKeys(ctx context.Context, log *erasureLog) (staleKeys []string, kept keptKeys, err error) {
	var mutex sync.Mutex
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(log.Tombstones)), func(key string) bool { return log.Tombstones[key].IsErasure() })
	err = e.visitRecords(ctx, keys, func(_ context.Context, key string, current records.Record) error {
		mutex.Lock()
		defer mutex.Unlock()
		// The version of a choice of settle is above all others, however old its value is.
		age := provenance.GetSourceVersion(current.Plaintext, current.Version)
		isServed := e.isServed(key)
		tombstone := e.getOriginalTombstone(*log, key)
		isLaterCopy := log.isFromLaterBackup(key, current)
		mayBeLaterCopy := e.mayBeFromLaterBackup(*log, key, current, tombstone.Version)
		mayBeNew := isServed || e.hasMissedRecovery(tombstone.Epoch) || (mayBeLaterCopy && current.Exists())
		// The replaced value may also be new data, and a higher bound would destroy the writes since the backup with it.
		if e.wasRecovered() && (isLaterCopy && replacesEarlierVersion(current, log.Tombstones[key]) ||
			(isLaterCopy || mayBeLaterCopy) && replacesChoice(current, log.Tombstones[key])) {
			kept.replaced = append(kept.replaced, key)
		}
		isDatedEarlier := !log.Erasures.SelectKey(key).Select(func(erasure bulk.Erasure) bool {
			return age.UnixNano/1000 < max(erasure.StartedAt, erasure.FinishedAt)
		}).IsEmpty()
		// A tombstone keeps its record's counter, so a blind write that had reached too few servers has a higher version.
		isBlindWrite := current.Exists() && age.Sequence == 0 && age != tombstone.Version
		isUnprovenChoice := isBlindWrite && age != current.Version
		switch {
		case current.Version == log.Tombstones[key]:
			log.TombstoneEpochs[key] = e.getEpoch()
		case isLaterCopy:
			if precedesTombstone(age, log.Tombstones[key]) { // After lost disks, the versions have begun again.
				e.keepOriginalTombstone(*log, key, tombstone)
				log.Tombstones[key] = current.Version
			}
			log.TombstoneEpochs[key] = e.getEpoch()
		case !precedesTombstone(age, tombstone.Version):
			// Liars can add their votes to a failed write, which a recovery then publishes without settle.
			if isUnprovenChoice || (isBlindWrite && isDatedEarlier && e.wasRecovered()) {
				kept.blindWrites = append(kept.blindWrites, key)
			}
			log.Tombstones[key] = tombstone.Version
			log.TombstoneEpochs[key] = e.getEpoch()
		case mayBeNew && current.Exists():
			kept.belowTombstone = append(kept.belowTombstone, key)
		case !mayBeNew || (!isServed && current.Version.IsZero()):
			e.keepOriginalTombstone(*log, key, tombstone)
			staleKeys = append(staleKeys, key)
		}
		return nil
	})
	if len(kept.replaced) > 0 && !e.mayHaveArchive(ctx) {
		kept.replaced = nil
	}
	return staleKeys, kept, err
}

// mayHaveArchive returns false only if every agent says that it has none.
func (e *Eraser) mayHaveArchive(ctx context.Context) bool {
	if e.Archives == nil {
		return false
	}
	states, err := e.Archives().ReadErasureStates(ctx)
	return err != nil || len(states) > 0 || (e.CheckAgents != nil && e.CheckAgents() != nil)
}

// precedesTombstone also covers a failed write that has lost its slot to tombstone.
func precedesTombstone(version, tombstone wire.Version) bool {
	return version.Less(tombstone) || (bulk.GetSlot(version) == bulk.GetSlot(tombstone) && version.Digest != tombstone.Digest)
}

// replacesEarlierVersion reports whether restored has replaced a version from before tombstone, other than its placeholder.
func replacesEarlierVersion(restored records.Record, tombstone wire.Version) bool {
	version := provenance.GetSourceVersion(restored.Plaintext, restored.Version)
	firstSlot := wire.Version{}.NextSlot()
	if NeedsPlaceholder(restored.Plaintext) {
		firstSlot = firstSlot.NextSlot()
	}
	return precedesTombstone(version, tombstone) && bulk.GetSlot(firstSlot).Less(bulk.GetSlot(version))
}

// NeedsPlaceholder reports whether record belongs to a chart whose erasure finds it only by a scan. A tombstone
// precedes its creation, so that an erasure can exclude the value even if that is in flight when the restore is abandoned.
func NeedsPlaceholder(record envelope.Plaintext) bool {
	chartID := chart.ParsePatientID(record.Key)
	resourceType, isInChart := strings.CutPrefix(record.Key, chart.FormatKey(chartID, ""))
	return isInChart && !record.Deleted && !slices.Contains(chart.ResourceTypes, resourceType)
}

// replacesChoice reports whether restored, a copy from a backup, may have replaced a choice of settle since tombstone.
// A restore keeps the counter of the version that it replaces, and that of a choice exceeds those of all earlier versions.
func replacesChoice(restored records.Record, tombstone wire.Version) bool {
	savedSlot := provenance.Decode(restored.Plaintext).BackupPosition.GetSlot()
	return provenance.GetSourceVersion(restored.Plaintext, restored.Version).Counter > max(tombstone.Counter, savedSlot.Counter, 1)
}

// getOriginalTombstone returns the tombstone that key had before its partition's suspension, or else its current one.
// Only that is comparable with the versions of a disk that returns during the suspension.
func (e *Eraser) getOriginalTombstone(log erasureLog, key string) replacedTombstone {
	current := replacedTombstone{Version: log.Tombstones[key], Epoch: log.TombstoneEpochs[key]}
	if e.Store == nil {
		return current
	}
	current.ResumedEpoch = e.Store.Map().Recovery.ResumedEpoch
	if original, isReplaced := log.ReplacedTombstones[key]; isReplaced && original.ResumedEpoch == current.ResumedEpoch && !e.isServed(key) {
		return original
	}
	delete(log.ReplacedTombstones, key)
	return current
}

// keepOriginalTombstone precedes a repetition's change of log.Tombstones.
func (e *Eraser) keepOriginalTombstone(log erasureLog, key string, original replacedTombstone) {
	if e.Store != nil && !e.isServed(key) {
		log.ReplacedTombstones[key] = original
	}
}

func (e *Eraser) wasRecovered() bool {
	return e.Store != nil && e.Store.Map().Recovery.RecoveredEpoch != 0
}

// getEpoch returns 0 in a cluster without servers.
func (e *Eraser) getEpoch() uint64 {
	if e.Store == nil {
		return 0
	}
	return e.Store.Map().Epoch
}

// hasMissedRecovery reports whether a recovery before the last one may have ended without a repetition that
// has reached a tombstone from tombstoneEpoch. That repetition runs in the epoch before the suspension's end.
func (e *Eraser) hasMissedRecovery(tombstoneEpoch uint64) bool {
	if e.Store == nil {
		return false
	}
	recovery := &e.Store.Map().Recovery
	return len(recovery.RecoveryIDs) > 1 && tombstoneEpoch+1 < recovery.ResumedEpoch
}

// isServed reports whether clients can write key. They cannot in a cluster without servers.
func (e *Eraser) isServed(key string) bool {
	if e.Store == nil {
		return false
	}
	clusterMap := e.Store.Map()
	return !clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(e.Keyring.GetRecordID(key)))
}

// isFromLaterBackup reports whether a restore has taken current from a backup that began after every erasure of key.
func (l *erasureLog) isFromLaterBackup(key string, current records.Record) bool {
	stored := provenance.Decode(bulk.GetPlaintext(current))
	followedStarts, isLogged := l.BackupErasures[stored.BackupTime]
	mayFollowBackup := func(erasure bulk.Erasure) bool {
		if isLogged {
			return !slices.Contains(followedStarts, erasure.StartedAt)
		}
		// An overwrite states its own time instead of the backup's, and no position.
		hasPosition := stored.BackupPosition != provenance.BackupPosition{}
		return hasPosition || !erasure.IsFinished() || stored.BackupTime <= erasure.FinishedAt
	}
	return stored.BackupTime != 0 && l.Erasures.SelectKey(key).Select(mayFollowBackup).IsEmpty()
}

// mayBeFromLaterBackup reports whether current is a copy from a backup that log does not know, and that may have followed
// the erasure with tombstone. Another copy of the administrator's directory can have restored it.
func (e *Eraser) mayBeFromLaterBackup(log erasureLog, key string, current records.Record, tombstone wire.Version) bool {
	stored := provenance.Decode(bulk.GetPlaintext(current))
	if _, isLogged := log.BackupErasures[stored.BackupTime]; isLogged || stored.BackupTime == 0 {
		return false
	}
	position := stored.BackupPosition
	if position.IsFromCluster(e.ClusterID) && e.Store != nil && position.GetEpoch() >= e.Store.Map().Recovery.ResumedEpoch {
		return !position.GetSlot().Less(bulk.GetSlot(tombstone))
	}
	return log.Erasures.SelectKey(key).Select(func(erasure bulk.Erasure) bool { return stored.BackupTime <= erasure.StartedAt }).IsEmpty()
}

// repeatTombstones takes a result of findStaleKeys.
func (e *Eraser) repeatTombstones(ctx context.Context, log *erasureLog, keys []string) error {
	return e.deleteRecords(ctx, log, keys, func(ctx context.Context, key string, current records.Record) (wire.Version, error) {
		return e.writeTombstone(ctx, key, current, log.Erasures.HasChartKey(key), log.ReplacedTombstones[key].Version)
	})
}

// writeTombstone also replaces a tombstone, so that no interrupted write can take effect later.
// Unlike a client's deletion, it keeps nothing of the provenance. The repetition of original, unless that is zero,
// counts as no newer, so that a backup with a value from after the erasure replaces it.
func (e *Eraser) writeTombstone(
	ctx context.Context, key string, current records.Record, isInErasedChart bool, original wire.Version,
) (wire.Version, error) {
	for {
		tombstone := envelope.Plaintext{Key: key, Writer: e.Identity.ID, Deleted: true}
		if current.Version.IsZero() || isFence(current.Plaintext) {
			tombstone.Writer = ""
		}
		if isInErasedChart && chart.IsPatientKey(key) {
			tombstone.Provenance = chart.NewErasedProvenance()
		}
		if next := current.Version.NextSlot(); !original.IsZero() && original.Less(next) {
			tombstone.Provenance = provenance.AppendSourceVersion(tombstone.Provenance, next, original)
		}
		version, err := e.Records.Replace(ctx, current.Version, tombstone)
		if !errors.Is(err, records.ErrConflict) {
			return version, err
		}
		if current, err = e.ReadIfDecryptable(ctx, key); err != nil {
			return wire.Version{}, err
		}
	}
}
