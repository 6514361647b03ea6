package forensics

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// LedgerGuard keeps a revert from contradicting import's own records. *fhirimport.RevertGuard implements it.
type LedgerGuard interface {
	IsReassigned(ctx context.Context, key string, writtenAt time.Time) (bool, error)
	PrepareWrite(ctx context.Context, key string, replaced, restored provenance.Provenance) error
}

// checkLedgers makes planned a conflict if only import may write its record, or if its value may be a former person's.
// Import's own records are consistent only together with the lists, and several sources share some of them.
func checkLedgers(ctx context.Context, ledgers LedgerGuard, planned *step) error {
	switch {
	case !planned.isWriteDue():
	case bulk.IsStateKey(planned.Key):
		planned.setConflict(`the record belongs to import; use "import undo" or "restore"`)
	case planned.restoresEntries:
		isReassigned, err := ledgers.IsReassigned(ctx, planned.Key, planned.targetTime)
		if isReassigned {
			planned.setConflict("the chart has changed its person since the earlier version")
		}
		return err
	}
	return nil
}

// checkDepartures makes planned a conflict if its target may have the entries of a patient who has left the chart since.
func checkDepartures(ctx context.Context, store RevertStore, planned *step, target records.Record, commitEpoch uint64) error {
	if !planned.restoresEntries {
		return nil
	}
	mayPrecede, err := store.MayPrecedeDeparture(ctx, target, commitEpoch)
	if mayPrecede {
		planned.setConflict("a patient has left the chart since the earlier version")
	}
	return err
}
