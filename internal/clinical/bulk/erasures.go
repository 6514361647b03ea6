package bulk

import (
	"context"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
)

// ErasuresKey is that of the record which lists the erasures. A restore merges it.
const ErasuresKey = records.ErasuresKey

// The types of that record.
type (
	// Erasure has the times of one target.
	Erasure = erasurelist.Erasure
	// Erasures has the erased keys and charts.
	Erasures = erasurelist.Erasures
)

// ReadErasures returns the cluster's list of erasures.
func (s *StateStore) ReadErasures(ctx context.Context) (Erasures, error) {
	erasures, _, err := ReadState[Erasures](ctx, s, ErasuresKey)
	return erasures, err
}

// MergeErasures adds added to the cluster's list, and returns the result. A dry run only returns it.
func (s *StateStore) MergeErasures(ctx context.Context, added Erasures) (Erasures, error) {
	stored, err := s.ReadErasures(ctx)
	union := stored.Merge(added)
	if err != nil || union.Equal(stored) {
		return union, err
	}
	err = UpdateState(ctx, s, ErasuresKey, func(stored *Erasures) error {
		union = stored.Merge(added)
		*stored = union
		return nil
	})
	return union, err
}
