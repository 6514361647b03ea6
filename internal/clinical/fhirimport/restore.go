package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file implements bulk.Ledgers, through which export and restore treat import's own records.

func isRestoredLists(problem sourceProblem) bool { return problem.Kind == problemRestoredLists }

// WithCluster implements bulk.Ledgers.
func (*Cluster) WithCluster(c *bulk.Cluster) bulk.Ledgers { return &Cluster{c} }

// WatchSources relies on every import first writing its source's state. A restore, an erasure
// or a revert may write the lists of any source, so no source is idle beside one of those.
func (c *Cluster) WatchSources(ctx context.Context, options bulk.Options) (listIdleSources func() []string) {
	store := &bulk.StateStore{Cluster: c.Cluster, Options: options}
	initialLock, initialErr := commandlock.ReadStateWithTimeout(ctx, store)
	initialVersions := c.readSourceVersions(ctx, options)
	return func() (sources []string) {
		lock, err := commandlock.ReadStateWithTimeout(ctx, store)
		if initialErr != nil || err != nil || lock.HasBlockedImportsSince(initialLock) {
			return nil
		}
		for source, version := range c.readSourceVersions(ctx, options) {
			if version == initialVersions[source] {
				sources = append(sources, source)
			}
		}
		return sources
	}
}

// readSourceVersions returns, by source, the version of each state that is readable and has no unfinished command.
func (c *Cluster) readSourceVersions(ctx context.Context, options bulk.Options) map[string]wire.Version {
	ctx, cancel := context.WithTimeout(ctx, options.GetTimeout())
	defer cancel()
	versions := map[string]wire.Version{}
	store := &bulk.StateStore{Cluster: c.Cluster, Options: options}
	sources, _ := readSources(ctx, store, "") // the export reports an unreadable record when it reaches it
	for _, source := range sources {
		record, readErr := c.Records.Read(ctx, formatSourceKey(source.Name))
		state, _, err := bulk.DecodeState[sourceState](record.Plaintext)
		if readErr == nil && err == nil && !state.IsUnfinished {
			versions[source.Name] = record.Version
		}
	}
	return versions
}

// IsDamaged reports whether import can no longer read its own record with key.
func (c *Cluster) IsDamaged(ctx context.Context, options bulk.Options, key string) (bool, error) {
	_, isDamaged, err := readStateRecord(ctx, &bulk.StateStore{Cluster: c.Cluster, Options: options}, key)
	return isDamaged, err
}

// BeginRestore returns the guard of the sources' ledgers during restore.
func (c *Cluster) BeginRestore(ctx context.Context, restore bulk.Restore) (bulk.LedgerGuard, error) {
	guard := &ledgerGuard{
		Restore:   restore,
		store:     &bulk.StateStore{Cluster: c.Cluster, Options: restore.Options, IsDryRun: restore.IsDryRun},
		isCopied:  map[string]bool{},
		isFlagged: map[restoredPart]bool{},
		evidence:  map[string]chartEvidence{},

		savedReassignments: map[string]int64{},
		erasedRows:         map[string][]erasedRows{},
		erasedPersons:      map[erasurelist.SourcePatient]identity.Person{},
		savedMembers:       map[string][]savedMember{},
		savedListTypes:     map[chartMember]envelope.ListTypes{},
	}
	if err := guard.checkUnfinishedBindingChanges(ctx); err != nil {
		return guard, err
	}
	if err := guard.findForeignCharts(ctx); err != nil {
		return guard, err
	}
	return guard, guard.storeLegacyMarker(ctx)
}

// ledgerGuard opens a conflict of a source before each write that may make its ledger disagree with the lists.
// Only a copied source loses the conflict again: one whose ledger and lists all come from a consistent backup.
type ledgerGuard struct {
	bulk.Restore
	store *bulk.StateStore

	reassigned     [plan.ShardCount]reassignedCharts
	foreignCharts  sync.Map    // has the chart IDs of findForeignCharts as its keys
	vacatedCharts  sync.Map    // has the IDs of the charts whose Patient would return without its entries in another list
	hasSurvivor    atomic.Bool // among the records of comparePersons
	hasSkippedList atomic.Bool // that differs from the backup, and so may differ from a copied ledger

	returnedCharts     sync.Map         // see newReturnedChartsTask
	contradictedCharts sync.Map         // has those of foreignCharts that provably have another person
	savedReassignments map[string]int64 // the backup's identity.Chart.ReassignedAt by chart ID, unless it is 0

	erasedRows    map[string][]erasedRows                       // by the key of a list of the backup; see addErasedLists
	erasedPersons map[erasurelist.SourcePatient]identity.Person // in the backup's bindings
	filteredKeys  sync.Map                                      // has the keys for which RemoveErasedEntries has removed those

	savedListTypes map[chartMember]envelope.ListTypes // of the backup's lists with a row of that patient; empty without Overwrite

	savedMembers    map[string][]savedMember // by chart ID; empty without Overwrite
	boundCharts     sync.Map                 // has a *boundCharts for the key of each ledger shard that readBinding has read
	occupancyChecks sync.Map                 // has the memoized call of hasOwnEntries for each chart ID

	evidenceMutex sync.Mutex
	evidence      map[string]chartEvidence // by chart ID

	mutex        sync.Mutex
	isCopied     map[string]bool // by source
	isFlagged    map[restoredPart]bool
	leftoverKeys []string // see ListErasedLeftovers
}

// restoredPart is a set of records whose writes cause the same conflicts.
type restoredPart struct {
	source     string // of a ledger; empty for the lists
	isOutdated bool   // of the lists; see bulk.RestoredWrite
}

// FinishRecord notes the lists that keep another value, and the sources whose states now come from the backup.
func (s *ledgerGuard) FinishRecord(ctx context.Context, key string, outcome bulk.Outcome) error {
	keepsOtherValue := outcome != bulk.OutcomeStored && outcome != bulk.OutcomeIdentical
	if strings.HasPrefix(key, "Patient/") && keepsOtherValue {
		s.hasSkippedList.Store(true)
	}
	if s.returnsErasedEntries(key) && outcome == bulk.OutcomeIdentical {
		return s.checkErasedLeftover(ctx, key)
	}
	source, path := bulk.ParseStateKey(key)
	if path != bulk.SourceStatePath || s.HasSelection || s.IsOwnBackup {
		return nil
	}
	current, _, err := readStateRecord(ctx, s.store, key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFromBackup(current) {
		s.isCopied[source] = true
	}
	return err
}

// isFromBackup reports whether state was restored from this backup, and no import has written it since.
func (s *ledgerGuard) isFromBackup(state records.Record) bool {
	return provenance.Decode(bulk.GetPlaintext(state)).BackupTime == s.BackupTime
}

// readStateRecord returns one of import's own records, and whether import can no longer read it.
func readStateRecord(
	ctx context.Context, store *bulk.StateStore, key string,
) (current records.Record, isDamaged bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, store.Options.GetTimeout())
	defer cancel()
	current, err = store.Records.Read(ctx, key)
	switch _, path := bulk.ParseStateKey(key); {
	case errors.Is(err, records.ErrUndecryptable):
		return current, true, nil
	case err != nil:
		return current, false, bulk.DescribeRecordError(key, err)
	case strings.HasPrefix(path, "undo/"), strings.HasPrefix(path, "unlisted/"):
		return current, false, nil // import replaces the first, and reports a conflict for the second
	case isChartShardKey(key):
		return current, current.Deleted || !bulk.IsDecodable[chartShard](current.Plaintext), nil
	case strings.HasPrefix(key, records.DeparturesKeyPrefix) && path == "":
		return current, current.Deleted || !bulk.IsDecodable[erasurelist.Departures](current.Plaintext), nil
	case key == registryKey:
		return current, current.Deleted || !bulk.IsDecodable[registry](current.Plaintext), nil
	}
	return current, current.Deleted || !bulk.IsDecodable[stateHeader](current.Plaintext), nil
}

// PrepareWrite stores the conflicts that record causes before record itself, so that an interruption cannot
// lose them. If record is a source's state, it returns its value with the conflict instead.
func (s *ledgerGuard) PrepareWrite(ctx context.Context, write bulk.RestoredWrite) ([]byte, error) {
	record := write.Record
	source, path := bulk.ParseStateKey(record.Key)
	switch {
	case path == bulk.SourceStatePath && (record.Deleted || !bulk.IsDecodable[sourceState](record)):
	case path == bulk.SourceStatePath:
		state, _, _ := bulk.DecodeState[sourceState](record)
		current, _, err := readStateRecord(ctx, s.store, record.Key)
		if err != nil {
			return nil, err
		}
		replaced, _, _ := bulk.DecodeState[sourceState](current.Plaintext) // a damaged one counts as absent
		state.PartialBackupTimes = s.updatePartialBackups(replaced.PartialBackupTimes)
		state.HasCheckedBindings = false                             // the cluster may keep chart shards of its own
		state.addProblem(sourceProblem{Kind: problemRestoredLedger}) // until FinishRestore
		if len(state.PartialBackupTimes) > 0 || s.IsOwnBackup || !write.IsOutdated || !s.isConsistent(source) {
			state.addRestoreProblem(problemRestoredLedger)
		}
		return bulk.EncodeState(&state)
	case !write.IsReplaced:
	case strings.HasPrefix(record.Key, formatShardPrefix(source)):
		value, err := s.keepLaterBindings(ctx, record)
		return value, cmp.Or(err, s.flagPartOnce(ctx, restoredPart{source: source}))
	case path != "":
		return record.Value, s.flagPartOnce(ctx, restoredPart{source: source})
	case strings.HasPrefix(record.Key, "Patient/"):
		err := s.flagPartOnce(ctx, restoredPart{isOutdated: write.IsOutdated})
		return record.Value, cmp.Or(err, s.trackGapMarks(ctx, record))
	}
	return record.Value, nil
}

// updatePartialBackups adds this backup to backupTimes if the restore has a selection, and removes it otherwise.
func (s *ledgerGuard) updatePartialBackups(backupTimes []int64) []int64 {
	backupTimes = slices.DeleteFunc(backupTimes, func(other int64) bool { return other == s.BackupTime })
	if s.HasSelection {
		return append(backupTimes, s.BackupTime)
	}
	return backupTimes
}

// isConsistent reports whether the backup's ledger of source is known to agree with the backup's lists.
func (s *ledgerGuard) isConsistent(source string) bool {
	return slices.Contains(s.ConsistentSources, source)
}

// addRestoreProblem also supersedes the source's running command, which would close the problem after an incomplete check.
func (s *sourceState) addRestoreProblem(kind problemKind) {
	s.RunID++
	s.HasCheckedBindings = false
	s.addProblem(sourceProblem{Kind: kind})
	if kind == problemRestoredLedger {
		s.abandonBindingUndo()
		for index, earlier := range s.Runs { // a lost run may have used its bindings
			s.Runs[index].FollowsLostRun = earlier.FollowsLostRun || (earlier.ChangesBindings && !earlier.isUndone())
		}
		for shard := range plan.ShardCount {
			s.Shards.AddShard(shard) // the state may be older than some shards
		}
	}
}

func (s *ledgerGuard) flagPartOnce(ctx context.Context, part restoredPart) error {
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
func (s *ledgerGuard) flagPart(ctx context.Context, part restoredPart) (err error) {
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
				return bulk.ErrUnchanged
			case part.source != "" || state.RunID < saved.RunID || s.MayHaveDiverged():
				state.addRestoreProblem(problemRestoredLedger)
			case state.RunID > saved.RunID || part.isOutdated || !s.isConsistent(source):
				state.addRestoreProblem(problemRestoredLists)
			default:
				return bulk.ErrUnchanged // the source has had no import since the backup
			}
			return nil
		})
	}
	return err
}

// listSources returns the sources of the cluster and of the backup.
func (s *ledgerGuard) listSources(ctx context.Context) ([]string, error) {
	record, _, err := readStateRecord(ctx, s.store, registryKey)
	registered, _, _ := bulk.DecodeState[registry](record.Plaintext) // a damaged registry names no source
	sources := slices.Collect(maps.Keys(s.SourceStates))
	for _, source := range registered.Sources {
		sources = append(sources, source.Name)
	}
	slices.Sort(sources)
	return slices.Compact(sources), err
}

// FinishPart opens the conflicts again that an import has closed meanwhile.
func (s *ledgerGuard) FinishPart(ctx context.Context) (hasSkippedList bool, err error) {
	for part := range s.isFlagged {
		if err := s.flagPart(ctx, part); err != nil {
			return false, err
		}
	}
	return s.hasSkippedList.Load(), nil
}

// FinishRestore closes the conflicts of the copied sources.
func (s *ledgerGuard) FinishRestore(ctx context.Context, hasSkippedList bool) error {
	for source := range s.isCopied {
		err := s.updateSource(ctx, source, func(current records.Record, state *sourceState, saved sourceState) error {
			switch {
			case !s.isFromBackup(current):
				state.addRestoreProblem(problemRestoredLedger)
			case state.RunID == saved.RunID && len(state.Problems) > len(saved.Problems):
				state.Problems = saved.Problems // addRestoreProblem has not run
				if hasSkippedList {
					state.addProblem(sourceProblem{Kind: problemRestoredLists})
				}
			default:
				return bulk.ErrUnchanged
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// updateSource applies change to the state of source, which a newer backup can then still replace. saved is
// the backup's state. It skips a damaged state, which gets its conflict when it is restored.
func (s *ledgerGuard) updateSource(
	ctx context.Context, source string, change func(current records.Record, state *sourceState, saved sourceState) error,
) error {
	key := formatSourceKey(source)
	if _, isDamaged, err := readStateRecord(ctx, s.store, key); err != nil || isDamaged {
		return err
	}
	saved, _, _ := bulk.DecodeState[sourceState](s.SourceStates[source].Plaintext) // a damaged one counts as absent
	return s.store.UpdateRecord(ctx, key, func(current records.Record) (envelope.Plaintext, error) {
		state, _, err := bulk.DecodeState[sourceState](current.Plaintext)
		if err == nil {
			err = change(current, &state, saved)
		}
		if err != nil {
			return envelope.Plaintext{}, err
		}
		value, err := bulk.EncodeState(&state)
		if current.Version.IsZero() {
			oldest := provenance.Provenance{Origin: provenance.Origin{BackupTime: bulk.PlaceholderBackupTime}}
			return oldest.AttachToSuccessor(envelope.Plaintext{Value: value}, current.Version), err
		}
		return s.NewCopy(current, value), err
	})
}

// storeLegacyMarker must precede the restored lists, because a blind write erases the evidence in a list.
func (s *ledgerGuard) storeLegacyMarker(ctx context.Context) error {
	if !s.HasLegacyHistory {
		return nil
	}
	err := s.store.UpdateRecord(ctx, bulk.LegacyMarkerKey, func(current records.Record) (envelope.Plaintext, error) {
		if current.Exists() {
			return envelope.Plaintext{}, bulk.ErrUnchanged
		}
		return envelope.Plaintext{Value: []byte{bulk.StateFormat}}, nil
	})
	if errors.Is(err, records.ErrUndecryptable) {
		return nil // a damaged marker must not stop the restore that repairs it
	}
	return err
}
