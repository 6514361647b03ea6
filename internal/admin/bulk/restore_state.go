package bulk

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/records"
)

// ReasonRestoredLists means that a restore may have returned lists of the source to a state before its last imports.
const ReasonRestoredLists merge.Reason = "restored-lists"

func isRestoredLists(problem sourceProblem) bool { return problem.Reason == ReasonRestoredLists }

// sourceStatePath is the path that parseStateKey returns for the key of a sourceState.
const sourceStatePath = "state"

// parseStateKey returns the source that key belongs to, and the rest of key. path is empty if there is no such source.
func parseStateKey(key string) (source, path string) {
	if rest, isStateKey := strings.CutPrefix(key, plan.StatePrefix); isStateKey {
		source, path, _ = strings.Cut(rest, "/")
	}
	return source, path
}

// stateRestorer opens a conflict of a source before each write that may make its ledger disagree with the lists.
// Only a copied source loses the conflict again: one whose ledger and lists all come from a consistent backup.
type stateRestorer struct {
	restorer  recordRestorer
	store     *stateStore
	source    *Backup
	options   RestoreOptions
	deletions keylessDeletions // of the cluster and the backup
	scan      deletionScan
	// deletionsErr wraps ErrUnappliedDeletions, or is nil. It is returned after the last write.
	deletionsErr error

	hasSkippedList atomic.Bool // that differs from the backup, and so may differ from a copied ledger

	mutex     sync.Mutex
	isCopied  map[string]bool // by source
	isFlagged map[restoredPart]bool
}

// restoredPart is a set of records whose writes cause the same conflicts.
type restoredPart struct {
	source     string // of a ledger; empty for the lists
	isOutdated bool   // of the lists; see comparison
}

func newStateRestorer(c *Cluster, source *Backup, options RestoreOptions) *stateRestorer {
	s := &stateRestorer{
		store: &stateStore{Cluster: c, options: options.Options, isDryRun: options.IsDryRun}, source: source, options: options,
		isCopied: map[string]bool{}, isFlagged: map[restoredPart]bool{},
	}
	s.restorer = recordRestorer{Cluster: c, header: source.Summary.Header, isDryRun: options.IsDryRun, prepareWrite: s.prepareWrite}
	return s
}

// restoreRecord overwrites one of import's own records only if it is damaged, or if the selection names its source.
// A ledger also covers the imports since the backup, and without them a source cannot remove what they added.
func (s *stateRestorer) restoreRecord(ctx context.Context, record backup.Record) (Difference, error) {
	if record.Key == keylessDeletionsKey { // storeKeylessDeletions has merged it.
		return Difference{Key: record.Key, Reason: string(OutcomeIdentical)}, nil
	}
	source, path := parseStateKey(record.Key)
	overwrite := s.options.Overwrite
	if overwrite && plan.IsStateKey(record.Key) {
		isNamed := slices.ContainsFunc(slices.Concat(s.options.Keys, s.options.Prefixes), func(selection string) bool {
			return selection == record.Key || strings.HasPrefix(selection, plan.StatePrefix+source+"/")
		})
		_, isDamaged, err := s.readStateRecord(ctx, record.Key)
		if err != nil {
			return Difference{}, err
		}
		overwrite = isNamed || isDamaged
	}
	difference, err := s.restoreUnlessDeleted(ctx, record, overwrite)
	if strings.HasPrefix(record.Key, "Patient/") && !difference.IsReplaced && difference.Reason != string(OutcomeIdentical) {
		s.hasSkippedList.Store(true)
	}
	if err != nil || path != sourceStatePath || s.options.hasSelection() || s.restorer.isOwnBackup() {
		return difference, err
	}
	current, _, err := s.readStateRecord(ctx, record.Key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFromBackup(current) {
		s.isCopied[source] = true
	}
	return difference, err
}

// isFromBackup reports whether state was restored from this backup, and no import has written it since.
func (s *stateRestorer) isFromBackup(state records.Record) bool {
	return merge.DecodeProvenance(getPlaintext(state)).BackupTime == s.source.Summary.StartedAt.UnixMicro()
}

// readStateRecord returns one of import's own records, and whether import can no longer read it.
func (s *stateRestorer) readStateRecord(ctx context.Context, key string) (current records.Record, isDamaged bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.getTimeout())
	defer cancel()
	current, err = s.store.records.Read(ctx, key)
	switch _, path := parseStateKey(key); {
	case errors.Is(err, records.ErrUndecryptable):
		return current, true, nil
	case err != nil:
		return current, false, describeRecordError(key, err)
	case strings.HasPrefix(path, "undo/"), strings.HasPrefix(path, "unlisted/"):
		return current, false, nil // import replaces the first, and reports a conflict for the second
	case key == keylessDeletionsKey:
		_, err := decodeKeylessDeletions(current.Plaintext, s.store.keyring)
		return current, err != nil, nil
	case key == registryKey:
		return current, current.Deleted || !isDecodable[registry](current.Plaintext), nil
	}
	return current, current.Deleted || !isDecodable[stateHeader](current.Plaintext), nil
}

func isDecodable[T any, P storedState[T]](record envelope.Plaintext) bool {
	_, _, err := decodeState[T, P](record)
	return err == nil
}

// prepareWrite stores the conflicts that record causes before record itself, so that an interruption cannot
// lose them. If record is a source's state, it returns its value with the conflict instead.
func (s *stateRestorer) prepareWrite(ctx context.Context, record envelope.Plaintext, result comparison) ([]byte, error) {
	source, path := parseStateKey(record.Key)
	switch {
	case path == sourceStatePath && (record.Deleted || !isDecodable[sourceState](record)):
	case path == sourceStatePath:
		state, _, _ := decodeState[sourceState](record)
		current, _, err := s.readStateRecord(ctx, record.Key)
		if err != nil {
			return nil, err
		}
		replaced, _, _ := decodeState[sourceState](current.Plaintext) // a damaged one counts as absent
		state.PartialBackupTimes = s.updatePartialBackups(replaced.PartialBackupTimes)
		state.addProblem(sourceProblem{Reason: ReasonRestoredLedger}) // until finishRestore
		if len(state.PartialBackupTimes) > 0 || s.restorer.isOwnBackup() || !result.isOutdated || !s.isConsistent(source) {
			state.addRestoreProblem(ReasonRestoredLedger)
		}
		return encodeState(&state)
	case !result.IsReplaced:
	case path != "":
		return record.Value, s.flagPartOnce(ctx, restoredPart{source: source})
	case strings.HasPrefix(record.Key, "Patient/"):
		return record.Value, s.flagPartOnce(ctx, restoredPart{isOutdated: result.isOutdated})
	}
	return record.Value, nil
}

// updatePartialBackups adds this backup to backupTimes if the restore has a selection, and removes it otherwise.
func (s *stateRestorer) updatePartialBackups(backupTimes []int64) []int64 {
	backupTime := s.source.Summary.StartedAt.UnixMicro()
	backupTimes = slices.DeleteFunc(backupTimes, func(other int64) bool { return other == backupTime })
	if s.options.hasSelection() {
		return append(backupTimes, backupTime)
	}
	return backupTimes
}

// isConsistent reports whether the backup's ledger of source is known to agree with the backup's lists.
func (s *stateRestorer) isConsistent(source string) bool {
	return slices.Contains(s.source.idleSources, source) && len(s.source.Summary.OmittedRecordIDs) == 0
}

// addRestoreProblem also supersedes the source's running command, which would close the problem after an incomplete check.
func (s *sourceState) addRestoreProblem(reason merge.Reason) {
	s.RunID++
	s.addProblem(sourceProblem{Reason: reason})
	if reason == ReasonRestoredLedger {
		for shard := range plan.ShardCount {
			s.Shards.AddShard(shard) // the state may be older than some shards
		}
	}
}

func (s *stateRestorer) flagPartOnce(ctx context.Context, part restoredPart) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFlagged[part] {
		return nil
	}
	if err := s.flagPart(ctx, part); err != nil {
		return err
	}
	s.isFlagged[part] = true
	return nil
}

// flagPart opens the conflicts that a write of part causes.
func (s *stateRestorer) flagPart(ctx context.Context, part restoredPart) (err error) {
	sources := []string{part.source}
	if part.source == "" {
		sources, err = s.listSources(ctx)
	}
	for _, source := range sources {
		if err != nil || s.isCopied[source] {
			continue
		}
		err = s.updateSource(ctx, source, func(current records.Record, state *sourceState, saved sourceState) error {
			state.PartialBackupTimes = s.updatePartialBackups(state.PartialBackupTimes)
			switch {
			case part.source == "" && current.Version.IsZero() && saved.RunID == 0:
				return errUnchanged
			case part.source != "" || state.RunID < saved.RunID || s.restorer.mayHaveDiverged():
				state.addRestoreProblem(ReasonRestoredLedger)
			case state.RunID > saved.RunID || part.isOutdated || !s.isConsistent(source):
				state.addRestoreProblem(ReasonRestoredLists)
			default:
				return errUnchanged // the source has had no import since the backup
			}
			return nil
		})
	}
	return err
}

// listSources returns the sources of the cluster and of the backup.
func (s *stateRestorer) listSources(ctx context.Context) ([]string, error) {
	record, _, err := s.readStateRecord(ctx, registryKey)
	registered, _, _ := decodeState[registry](record.Plaintext) // a damaged registry names no source
	sources := slices.Collect(maps.Keys(s.source.sourceStates))
	for _, source := range registered.Sources {
		sources = append(sources, source.Name)
	}
	slices.Sort(sources)
	return slices.Compact(sources), err
}

// finishRestore opens the conflicts again that an import has closed meanwhile, and closes those of the copied sources.
func (s *stateRestorer) finishRestore(ctx context.Context) error {
	for part := range s.isFlagged {
		if err := s.flagPart(ctx, part); err != nil {
			return err
		}
	}
	for source := range s.isCopied {
		err := s.updateSource(ctx, source, func(current records.Record, state *sourceState, saved sourceState) error {
			switch {
			case !s.isFromBackup(current):
				state.addRestoreProblem(ReasonRestoredLedger)
			case state.RunID == saved.RunID && len(state.Problems) > len(saved.Problems):
				state.Problems = saved.Problems // addRestoreProblem has not run
				if s.hasSkippedList.Load() {
					state.addProblem(sourceProblem{Reason: ReasonRestoredLists})
				}
			default:
				return errUnchanged
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return cmp.Or(s.checkKeylessDeletions(ctx), s.checkPromisedRecords(ctx), s.checkUndecryptableRecords(ctx), s.deletionsErr)
}

// placeholderBackupTime precedes every backup. It marks a source's state that a restore has created only to hold a conflict.
const placeholderBackupTime = 1

// updateSource applies change to the state of source, which a newer backup can then still replace. saved is
// the backup's state. It skips a damaged state, which gets its conflict when it is restored.
func (s *stateRestorer) updateSource(
	ctx context.Context, source string, change func(current records.Record, state *sourceState, saved sourceState) error,
) error {
	key := formatSourceKey(source)
	if _, isDamaged, err := s.readStateRecord(ctx, key); err != nil || isDamaged {
		return err
	}
	saved, _, _ := decodeState[sourceState](s.source.sourceStates[source].Plaintext) // a damaged one counts as absent
	return s.store.updateRecord(ctx, key, func(current records.Record) (envelope.Plaintext, error) {
		state, _, err := decodeState[sourceState](current.Plaintext)
		if err == nil {
			err = change(current, &state, saved)
		}
		if err != nil {
			return envelope.Plaintext{}, err
		}
		value, err := encodeState(&state)
		if current.Version.IsZero() {
			oldest := merge.Provenance{Origin: merge.Origin{BackupTime: placeholderBackupTime}}
			return oldest.AttachToSuccessor(envelope.Plaintext{Value: value}, current.Version), err
		}
		return s.restorer.newCopy(current, value), err
	})
}
