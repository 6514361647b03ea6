package backup

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// stateRestorer adds to a recordRestorer the rules for import's own records and for deletions without a key.
type stateRestorer struct {
	restorer  recordRestorer
	store     *bulk.StateStore
	source    *Backup
	options   RestoreOptions
	deletions keylessDeletions // of the cluster and the backup
	scan      deletionScan
	// hasOtherSecrets means that a request has another stored ID in this cluster than in the backup.
	hasOtherSecrets bool
	// deletionsErr wraps ErrUnappliedDeletions, or is nil. It is returned after the last write.
	deletionsErr error
	// erasureErr satisfies erasure.NeedsOperator, or is nil. It does not prolong the suspension.
	erasureErr  error
	erasures    bulk.Erasures     // those that the backup may predate
	restoreID   restoreID         // zero without a part
	lock        *commandlock.Lock // nil in a dry run, and in every part but the first
	wasAbsent   atomic.Bool       // the cluster lacked the record that was last compared
	recordCount atomic.Int64      // for readInterval
}

func newStateRestorer(c *Cluster, source *Backup, options RestoreOptions) *stateRestorer {
	return &stateRestorer{
		restorer: recordRestorer{
			Cluster: c, header: source.Summary.Header, isDryRun: options.IsDryRun, hasSelection: options.hasSelection(),
			savedErasures: source.erasures,
		},
		store:   &bulk.StateStore{Cluster: c.Cluster, Options: options.Options, IsDryRun: options.IsDryRun},
		source:  source,
		options: options,

		hasOtherSecrets: c.Keyring != nil && source.keyring.GetRecordID(keylessDeletionsKey) != c.Keyring.GetRecordID(keylessDeletionsKey),
	}
}

// beginRestore must precede the first call of restoreRecord.
func (s *stateRestorer) beginRestore(ctx context.Context) (err error) {
	if err := s.prepareErasures(ctx); err != nil {
		return err
	}
	if err := s.prepareDeletions(ctx); err != nil {
		return err
	}
	restore := bulk.Restore{
		Options:          s.options.Options,
		IsDryRun:         s.options.IsDryRun,
		Overwrite:        s.options.Overwrite,
		HasSelection:     s.options.hasSelection(),
		IsOwnBackup:      s.restorer.isOwnBackup(),
		BackupTime:       s.source.Summary.StartedAt.UnixMicro(),
		HasReassignment:  slices.Contains(s.source.idleSources, archive.ReassignmentMarker),
		SourceStates:     s.source.sourceStates,
		HasLegacyHistory: s.source.hasLegacyHistory || (s.source.mayHideLegacyLists() && !s.restorer.isOwnBackup()),
		ErasedPatients:   s.erasures.CollectSourcePatients(),
		FollowsRecovery:  s.restorer.followsRecovery(),
		IsOutdated: func(current records.Record, record bulk.Record) bool {
			return s.restorer.compareRecords(current, record, s.restorer.newProvenance(record), false).isOutdated
		},
		MayHaveDiverged: s.restorer.mayHaveDiverged,
		NewCopy:         s.restorer.newCopy,
		VisitRecords: func(visit func(bulk.Record) error) error {
			_, err := s.source.VisitRecords(func(record bulk.Record) error {
				if !bulk.IsStateKey(record.Key) && !s.options.Part.hasKey(record.Key) {
					return ctx.Err()
				}
				return visit(record)
			})
			return err
		},
		IsRestoredFromSameCluster: func(current records.Record) bool {
			stored := provenance.Decode(bulk.GetPlaintext(current))
			position := s.restorer.newProvenance(bulk.Record{}).BackupPosition
			return stored.BackupTime != 0 && stored.BackupPosition.HasSameCluster(position)
		},
	}
	if len(s.source.Summary.OmittedRecordIDs) == 0 {
		restore.ConsistentSources = s.source.idleSources
	}
	s.restorer.guard, err = s.restorer.Ledgers.BeginRestore(ctx, restore)
	return err
}

// restoreRecord overwrites one of import's own records only if it is damaged, or if the selection names its source.
// A ledger also covers the imports since the backup, and without them a source cannot remove what they added.
func (s *stateRestorer) restoreRecord(ctx context.Context, record bulk.Record) (Difference, error) {
	if record.Key == keylessDeletionsKey { // storeKeylessDeletions has merged it.
		return Difference{Key: record.Key, Reason: string(bulk.OutcomeIdentical)}, nil
	}
	record.Requests = requesttable.ConvertBackupRequests(record.Requests, s.hasOtherSecrets)
	if s.erasures.HasKey(record.Key) && !s.isUnadoptedDeletion(record) {
		return s.skipErasedRecord(ctx, record)
	}
	source, _ := bulk.ParseStateKey(record.Key)
	overwrite := s.options.Overwrite
	if overwrite && bulk.IsStateKey(record.Key) {
		isNamed := slices.ContainsFunc(slices.Concat(s.options.Keys, s.options.Prefixes), func(selection string) bool {
			return selection == record.Key || strings.HasPrefix(selection, bulk.StatePrefix+source+"/")
		})
		isDamaged, err := s.restorer.Ledgers.IsDamaged(ctx, s.options.Options, record.Key)
		if err != nil {
			return Difference{}, err
		}
		overwrite = isNamed || isDamaged
	}
	difference, err := s.restoreUnlessDeleted(ctx, record, overwrite)
	if err != nil {
		return difference, err
	}
	return difference, s.restorer.guard.FinishRecord(ctx, record.Key, difference.getOutcome())
}

// finishRestore follows the last record. A part gets a receipt only if nothing keeps the partitions suspended.
func (s *stateRestorer) finishRestore(ctx context.Context, t *tally) error {
	if err := s.checkErasures(ctx); err != nil {
		return err
	}
	hasSkippedList, err := s.restorer.guard.FinishPart(ctx)
	if err == nil && s.options.Part.Count > 0 {
		err = cmp.Or(s.checkDeletions(ctx), s.checkErasedLeftovers(), t.checkKeptValues())
	}
	if err != nil {
		return err
	}
	sum, err := s.finishPart(ctx, receipt{Counts: t.counts, HasSkippedList: hasSkippedList})
	if err != nil {
		return err
	}
	t.counts = sum.Counts
	if !s.options.Part.finishesRestore() {
		return nil
	}
	if err := s.restorer.guard.FinishRestore(ctx, sum.HasSkippedList); err != nil {
		return err
	}
	if err := s.checkErasedLeftovers(); err != nil {
		return err
	}
	if err := s.checkSkippedValues(ctx); err != nil {
		return err
	}
	if err := s.checkRestoredKeys(ctx); err != nil {
		return err
	}
	if err := s.repeatErasures(ctx); err != nil {
		return err
	}
	return s.checkDeletions(ctx)
}

// checkDeletions returns an error if a value that a deletion without a key has removed may remain.
func (s *stateRestorer) checkDeletions(ctx context.Context) error {
	return cmp.Or(s.checkKeylessDeletions(ctx), s.checkUndecryptableRecords(ctx), s.deletionsErr)
}
