package bulk

import (
	"context"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/provenance"
)

// Ledgers is what export, restore and erase need to know about import's own records. Package fhirimport implements it.
type Ledgers interface {
	// WithCluster returns the Ledgers that use the connection c.
	WithCluster(c *Cluster) Ledgers
	// WatchSources is called before an export reads its first record. The result is called after the last one. It
	// lists the sources that had no import in between, so that their ledgers in the backup agree with its lists.
	WatchSources(ctx context.Context, options Options) (listIdleSources func() []string)
	// FindLastReassignment reports whether record lists the persons of charts, or is a list from which a patient has left.
	// If so, it returns when one of those charts last changed its person, or when that patient left, in Unix microseconds, or 0.
	FindLastReassignment(record envelope.Plaintext) (reassignedAt int64, isDeferred bool)
	// BeginRestore is called before a restore writes the first record of its backup.
	BeginRestore(ctx context.Context, restore Restore) (LedgerGuard, error)
	// IsDamaged reports whether import can no longer read its own record with key.
	IsDamaged(ctx context.Context, options Options, key string) (bool, error)
	// EraseCharts removes the patients of erasures, which the cluster's list must already have, from import's own records.
	// It stops the commands that may still write their lists, and calls prepare before it removes anything.
	EraseCharts(ctx context.Context, options Options, erasures Erasures, prepare func(ErasedState) error) error
}

// ErasedState is what import's own records have about erased charts.
type ErasedState struct {
	ListKeys  []string                    // of the lists that an import has written, or may yet write
	StateKeys []string                    // of import's own records whose current or earlier values may be about the charts
	Patients  []erasurelist.SourcePatient // those that are bound to the charts, or only claim one
	// BoundPatients has the bound ones among Patients, by chart ID.
	BoundPatients map[string][]erasurelist.SourcePatient
	// FormerLists has, by key, those of Patients that have left the chart of a list which their source has written.
	FormerLists map[string][]erasurelist.SourcePatient
	// ConflictedLists is the part of FormerLists in which an open conflict is about a resource of the patient.
	ConflictedLists map[string][]erasurelist.SourcePatient
}

// Restore describes one restore to Ledgers.
type Restore struct {
	Options
	IsDryRun     bool
	Overwrite    bool // the restore also replaces values that are newer than the backup's
	HasSelection bool // only some records of the backup are restored
	IsOwnBackup  bool // the backup is of the cluster that it is restored into

	BackupTime   int64             // when the export started, in Unix microseconds
	SourceStates map[string]Record // the backup's record with SourceStatePath of each source
	// HasReassignment means that the export has noticed, without a clock, that a chart may have changed its person meanwhile.
	HasReassignment bool
	// ConsistentSources are the sources whose ledgers in the backup are known to agree with its lists.
	ConsistentSources []string
	HasLegacyHistory  bool // ShowsLegacyHistory is true for a record of the backup, or blind writes may have erased that

	// ErasedPatients is the set of the patients whose charts were erased after the backup began.
	ErasedPatients map[erasurelist.SourcePatient]bool

	// VisitRecords calls visit for each record that the process restores, and for all of import's own.
	VisitRecords func(visit func(Record) error) error
	// IsRestoredFromSameCluster reports whether current is unchanged since the restore of a backup of this backup's cluster.
	IsRestoredFromSameCluster func(current records.Record) bool
	// FollowsRecovery means that the backup is the cluster's own, which may have lost records since.
	FollowsRecovery bool
	// IsOutdated reports whether the backup's record replaces current even without Overwrite.
	IsOutdated func(current records.Record, record Record) bool
	// MayHaveDiverged reports whether clients could write after a recovery that followed the backup.
	MayHaveDiverged func() bool
	// NewCopy returns a successor of current that has value, and that a newer backup can still replace.
	NewCopy func(current records.Record, value []byte) envelope.Plaintext
}

// LedgerGuard opens a conflict of each source whose ledger a restore may make disagree with the lists.
// All methods but FinishPart and FinishRestore are called concurrently.
type LedgerGuard interface {
	// IsReassigned reports whether the record with key belongs to a chart whose lists in the backup may be another person's.
	// isOutdated is that of RestoredWrite.
	IsReassigned(ctx context.Context, key string, isOutdated bool) (bool, error)
	// RemoveErasedEntries returns a list of the backup without the entries of Restore.ErasedPatients, and with the mark of
	// provenance.RestoreOwner. It changes nothing unless other entries remain.
	RemoveErasedEntries(list envelope.Plaintext) (_ envelope.Plaintext, isChanged bool)
	// PrecedesReturn reports whether the backup's list with key is empty because a patient had left, who has entered the chart again.
	PrecedesReturn(key string) bool
	// PrepareSkip precedes the skip of such a record, saved, in place of which the cluster keeps the older record current.
	// It returns the incomplete marks that current needs. isMarked is false if current must stay as it is.
	PrepareSkip(ctx context.Context, saved, current envelope.Plaintext) (marks provenance.Provenance, isMarked bool, err error)
	// ListUnprovenLists returns, by key, the incomplete marks that lists need before their chart gets the backup's Patient.
	ListUnprovenLists(patientKey string) map[string]provenance.Provenance
	// PrepareWrite precedes each write of a record of the backup, and returns the value to write.
	PrepareWrite(ctx context.Context, write RestoredWrite) ([]byte, error)
	// FinishRecord follows the restore of the record with key.
	FinishRecord(ctx context.Context, key string, outcome Outcome) error
	// ListErasedLeftovers follows the last record. It returns the keys of the lists that an earlier restore has
	// given entries of Restore.ErasedPatients.
	ListErasedLeftovers() []string
	// FinishPart follows the last record of this process. It reports whether a list keeps another value than the backup's.
	FinishPart(ctx context.Context) (hasSkippedList bool, err error)
	// FinishRestore follows FinishPart of every process of the restore. hasSkippedList is true if it was for one of them.
	FinishRestore(ctx context.Context, hasSkippedList bool) error
}

// RestoredWrite is the write of one record of a backup.
type RestoredWrite struct {
	Record     envelope.Plaintext
	IsReplaced bool // the value changes, and not only its provenance
	IsOutdated bool // the cluster's value is older than the backup's
}

// PlaceholderBackupTime precedes every backup. It marks a source's state that a restore has created only to hold a conflict.
const PlaceholderBackupTime = 1
