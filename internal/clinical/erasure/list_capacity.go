package erasure

import (
	"context"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// This file keeps the list of erasures within one record, because every restore and recovery has to write it.

const (
	// maxListBytes leaves room for the times of repeated erasures, and for the encoding's variation of about 1%.
	maxListBytes = wire.MaxValueBytes * 7 / 8
	// reservedPatientBytes is for the sources' patients of a chart, which are listed only after the chart itself.
	reservedPatientBytes = 128
)

// ErrListFull means that an erasure has not begun, because the list of erasures cannot take its targets.
var ErrListFull = errors.New("the list of erasures is full, so nothing was erased")

// checkListCapacity accepts every repetition, which adds no target to listed.
func checkListCapacity(listed, requested bulk.Erasures) error {
	added := requested.SelectAgainst(listed, isUnlisted)
	if added.IsEmpty() {
		return nil
	}
	union := listed.Merge(added.WithFinishTime(getTimeAfter(listed)))
	encoded, err := bulk.EncodeState(&union)
	if listBytes := len(encoded) + reservedPatientBytes*len(added.Patients); listBytes > maxListBytes {
		return fmt.Errorf("%w: it would need %d bytes, expected at most %d; name fewer targets", ErrListFull, listBytes, maxListBytes)
	}
	return err
}

// selectBegunErasures omits this cluster's own unfinished erasures that have deleted no record.
func (l *erasureLog) selectBegunErasures() bulk.Erasures {
	unbegun := l.selectUnlogged(l.Erasures.SelectUnfinished()).SelectAgainst(l.Foreign, isUnlisted)
	return l.Erasures.SelectAgainst(unbegun, isUnlisted)
}

// shareErasures adds l.Erasures to the cluster's list, and returns their union. Release 0.6.0 has logged erasures that the
// list then refused. Those stay only in the log, unless required has them.
func (l *erasureLog) shareErasures(ctx context.Context, store *bulk.StateStore, required bulk.Erasures) (bulk.Erasures, error) {
	union, err := store.MergeErasures(ctx, l.Erasures)
	if errors.Is(err, records.ErrValueTooLarge) {
		union, err = store.MergeErasures(ctx, l.selectBegunErasures().Merge(required))
	}
	return union.Merge(l.Erasures), err
}
