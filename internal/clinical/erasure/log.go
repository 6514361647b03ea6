package erasure

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/atomicfile"
)

const (
	logName           = "erasures.json"
	logFormat         = 1
	lockRetryInterval = 100 * time.Millisecond
)

// GetLogPath returns the path of the administrator's log of erasures, or "" if configuration is not admin.toml.
func GetLogPath(configuration config.Client) string {
	if configuration.Admin == nil {
		return ""
	}
	return filepath.Join(filepath.Dir(configuration.Admin.AuthorityKeyFile), logName)
}

// erasureLog is the content of the log. Unlike the cluster's list, it survives the loss of the servers' disks.
type erasureLog struct {
	Format   int           `json:"format"`
	Erasures bulk.Erasures `json:"erasures"`
	// Tombstones has the version that erased each key, in the cluster with ClusterID.
	ClusterID  string                  `json:"clusterId"`
	Tombstones map[string]wire.Version `json:"tombstones,omitempty"`
	// TombstoneEpochs has the epoch of the last map under which each of Tombstones was written or found to be current.
	TombstoneEpochs map[string]uint64 `json:"tombstoneEpochs,omitempty"`
	// ReplacedTombstones has the entries of Tombstones from before a suspension, whose repetitions have replaced them.
	ReplacedTombstones map[string]replacedTombstone `json:"replacedTombstones,omitempty"`
	// Executed has the last attempt of each erasure that has added Tombstones. Release 0.6.0 has logged none.
	Executed bulk.Erasures `json:"executed,omitzero"`
	// FormerLists has the first version of each list without an erased patient who had left its chart.
	FormerLists map[string]wire.Version `json:"formerLists,omitempty"`
	// FormerGenerations has the generation of those of FormerLists that a recovery had followed; see history.Erasure.
	FormerGenerations map[string]*uint64 `json:"formerGenerations,omitempty"`
	// PendingKeys are the records whose earlier values the archives have yet to destroy.
	PendingKeys []string `json:"pendingKeys,omitempty"`
	// FormerClusterIDs are the clusters from which the log was copied.
	FormerClusterIDs []string `json:"formerClusterIds,omitempty"`
	// RestoredClusterIDs are the other clusters whose whole backups a restore has begun to write.
	RestoredClusterIDs []string `json:"restoredClusterIds,omitempty"`
	// Foreign are the erasures that those clusters have finished. They are unfinished here until a restore adopts them.
	Foreign bulk.Erasures `json:"foreign,omitzero"`
	// Final are the erasures of this cluster whose signed tombstones a backup or a read has shown; see selectFinal.
	Final bulk.Erasures `json:"final,omitzero"`
	// ForeignFinal are those that have signed tombstones in another cluster.
	ForeignFinal bulk.Erasures `json:"foreignFinal,omitzero"`
	// ForeignFormerKeys are the keys of those clusters' FormerLists.
	ForeignFormerKeys []string `json:"foreignFormerKeys,omitempty"`
	// BackupErasures has the start of each erasure that a restored backup follows, by the start of that backup.
	BackupErasures map[int64][]int64 `json:"backupErasures,omitempty"`
}

// replacedTombstone orders the versions of the disks that return during one suspension.
type replacedTombstone struct {
	Version wire.Version `json:"version"`
	Epoch   uint64       `json:"epoch"` // see TombstoneEpochs
	// ResumedEpoch is that of the suspension's maps. The entry is void under any other.
	ResumedEpoch uint64 `json:"resumedEpoch"`
}

// readLog returns an empty log without a ClusterID if there is none.
func readLog(path string) (erasureLog, error) {
	log := erasureLog{Format: logFormat}
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &log)
	}
	if err == nil && log.Format != logFormat {
		err = fmt.Errorf("the format is %d, expected %d", log.Format, logFormat)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return log, fmt.Errorf("read the log of erasures %s: %w", path, err)
	}
	return log, nil
}

// getOwnCopyPath names a second copy of the log, which survives if another cluster's log is copied over the first.
func (e *Eraser) getOwnCopyPath() string {
	if e.LogPath == "" {
		return ""
	}
	return e.LogPath + "." + url.PathEscape(e.ClusterID)
}

// loadLog returns the log for this cluster. It keeps only the erasures of another cluster's log.
func (e *Eraser) loadLog() (erasureLog, error) {
	log, err := readLog(e.LogPath)
	if other := log; err == nil && log.ClusterID != e.ClusterID {
		log, err = readLog(e.getOwnCopyPath())
		log.ClusterID = e.ClusterID
		log.addForeignLog(other)
	}
	if log.Tombstones == nil {
		log.Tombstones = map[string]wire.Version{}
	}
	if log.TombstoneEpochs == nil {
		log.TombstoneEpochs = map[string]uint64{}
	}
	if log.ReplacedTombstones == nil {
		log.ReplacedTombstones = map[string]replacedTombstone{}
	}
	return log, err
}

func (l *erasureLog) addForeignLog(other erasureLog) {
	formerKeys := slices.AppendSeq(slices.Concat(l.ForeignFormerKeys, other.ForeignFormerKeys), maps.Keys(other.FormerLists))
	l.ForeignFormerKeys = slices.Compact(slices.Sorted(slices.Values(formerKeys)))
	l.addForeignErasures(other.Erasures.Merge(other.Foreign))
	l.addForeignFinal(other.ForeignFinal.Merge(other.selectFinal(other.Erasures)))
	if other.ClusterID != "" {
		ids := slices.Concat(l.FormerClusterIDs, other.FormerClusterIDs, []string{other.ClusterID})
		l.FormerClusterIDs = slices.Compact(slices.Sorted(slices.Values(ids)))
	}
}

// addForeignErasures takes another cluster's list. An erasure is finished in each cluster by itself.
func (l *erasureLog) addForeignErasures(foreign bulk.Erasures) {
	l.Erasures = l.Erasures.Merge(foreign.WithFinishTime(0))
	l.Foreign = l.Foreign.Merge(foreign.Select(bulk.Erasure.IsFinished))
}

// addForeignFinal lets a restore adopt these erasures even if they are unfinished, because their records are gone for good.
func (l *erasureLog) addForeignFinal(final bulk.Erasures) {
	l.ForeignFinal = l.ForeignFinal.Merge(final)
	l.Foreign = l.Foreign.Merge(final)
}

func (e *Eraser) saveLog(log erasureLog) error {
	if e.LogPath == "" {
		return nil
	}
	encoded, err := json.Marshal(log)
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.Write(e.getOwnCopyPath(), encoded, 0o600), atomicfile.Write(e.LogPath, encoded, 0o600))
}

// lockLog waits until no other command of this administrator erases, and then loads the log.
func (e *Eraser) lockLog(ctx context.Context) (log erasureLog, unlock func(), err error) {
	unlock = func() {}
	if e.LogPath != "" {
		lock := flock.New(e.LogPath + ".lock")
		if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
			return log, unlock, err
		}
		unlock = func() { _ = lock.Close() } // the lock also ends with the process
	}
	log, err = e.loadLog()
	return log, unlock, err
}
