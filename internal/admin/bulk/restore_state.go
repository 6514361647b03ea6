package bulk

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/records"
)

// stateRestorer restores import's own records. A ledger also covers the imports since the backup, and without
// them a source cannot remove what they added. So overwriting one needs a cause, and opens a conflict of its source.
type stateRestorer struct {
	store      *stateStore
	selections []string // the keys and prefixes

	mutex     sync.Mutex
	isFlagged map[string]bool // by source
}

func newStateRestorer(c *Cluster, options RestoreOptions) *stateRestorer {
	return &stateRestorer{
		store: &stateStore{Cluster: c, options: options.Options}, isFlagged: map[string]bool{},
		selections: slices.Concat(options.Keys, options.Prefixes),
	}
}

// restoreRecord is Cluster.restoreRecord. It overwrites only a damaged record, or one whose source the selection names.
func (s *stateRestorer) restoreRecord(
	ctx context.Context, record envelope.Plaintext, backupTime int64, overwrite, isDryRun bool,
) (Difference, error) {
	source, path, hasSource := strings.Cut(strings.TrimPrefix(record.Key, plan.StatePrefix), "/")
	if overwrite {
		isNamed := slices.ContainsFunc(s.selections, func(selection string) bool {
			return selection == record.Key || strings.HasPrefix(selection, plan.StatePrefix+source+"/")
		})
		isDamaged, err := s.checkDamage(ctx, record.Key, path)
		if err != nil {
			return Difference{}, err
		}
		overwrite = isNamed || isDamaged
	}
	if !overwrite || isDryRun || !hasSource {
		return s.store.restoreRecord(ctx, record, backupTime, overwrite, isDryRun)
	}
	difference, err := s.store.restoreRecord(ctx, record, backupTime, true, true)
	if err != nil || !difference.IsReplaced {
		return difference, err
	}
	if record, err = s.addConflict(ctx, source, record); err != nil {
		return difference, err
	}
	return s.store.restoreRecord(ctx, record, backupTime, true, false)
}

// checkDamage reports whether import can no longer read the record. path is its key within its source.
func (s *stateRestorer) checkDamage(ctx context.Context, key, path string) (bool, error) {
	current, err := s.store.records.Read(ctx, key)
	switch {
	case errors.Is(err, records.ErrUndecryptable):
		return true, nil
	case err != nil:
		return false, describeRecordError(key, err)
	case strings.HasPrefix(path, "undo/"), strings.HasPrefix(path, "unlisted/"):
		return false, nil // import replaces the first, and reports a conflict for the second
	case key == registryKey:
		return current.Deleted || !isDecodable[registry](current.Plaintext), nil
	}
	return current.Deleted || !isDecodable[struct{ RunID int64 }](current.Plaintext), nil
}

func isDecodable[T any](record envelope.Plaintext) bool {
	_, _, err := decodeState[T](record)
	return err == nil
}

// addConflict stores the conflict of record's source, before record is restored so that an interruption cannot
// lose it. If record is the source's state, it returns record with the conflict instead.
func (s *stateRestorer) addConflict(
	ctx context.Context,
	source string,
	record envelope.Plaintext,
) (envelope.Plaintext, error) {
	stateKey, problem := formatSourceKey(source), sourceProblem{Reason: ReasonRestoredLedger}
	if record.Key == stateKey {
		state, _, err := decodeState[sourceState](record)
		for shard := range plan.ShardCount {
			state.Shards.AddShard(shard) // those that the backup lacks keep their rows
		}
		state.addProblem(problem)
		if err == nil {
			record.Value, err = encodeState(&state)
		}
		return record, describeRecordError(stateKey, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFlagged[source] {
		return record, nil
	}
	isDamaged, err := s.checkDamage(ctx, stateKey, "state")
	if err == nil && !isDamaged { // a damaged state gets the conflict when it is restored
		err = updateState(ctx, s.store, stateKey, func(state *sourceState) error {
			state.addProblem(problem)
			return nil
		})
	}
	s.isFlagged[source] = err == nil
	return record, err
}
