package backup

import (
	"context"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/records/envelope"
)

// visitSourceStates ignores the part, because every part's guard must know which sources the backup has replaced.
func (s *stateRestorer) visitSourceStates(_ context.Context, visit func(bulk.Record) error) (err error) {
	isSelected := s.options.getSelector()
	for _, record := range s.source.sourceStates {
		if err == nil && isSelected(record.Key) {
			err = visit(record)
		}
	}
	return err
}

// visitPhase calls visit for each selected record of phase, apart from the sources' states.
func (s *stateRestorer) visitPhase(ctx context.Context, phase chart.WritePhase, visit func(bulk.Record) error) error {
	for key := range s.scan.orders {
		tombstone := bulk.Record{Plaintext: envelope.Plaintext{Key: key, Deleted: true}}
		if chart.GetWritePhase(tombstone.Key, tombstone.Value) != phase || !s.options.Part.hasKey(key) {
			continue
		}
		if err := visit(tombstone); err != nil {
			return err
		}
	}
	if !s.source.hasPhase[phase] {
		return nil
	}
	isSelected := s.options.getSelector()
	_, err := s.source.VisitRecords(func(record bulk.Record) error {
		_, path := bulk.ParseStateKey(record.Key)
		isNeverCopied := record.Key == receiptsKey || record.Key == bulk.ErasuresKey || record.Key == commandlock.Key
		isExcluded := record.IsOmitted || path == bulk.SourceStatePath || isNeverCopied
		if isExcluded || !isSelected(record.Key) || !s.options.Part.hasKey(record.Key) || chart.GetWritePhase(record.Key, record.Value) != phase {
			return ctx.Err()
		}
		return visit(record)
	})
	return err
}
