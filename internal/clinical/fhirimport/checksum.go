package fhirimport

import (
	"context"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// ComputeChecksum returns the Checksum of a cluster into which only source was imported. It uses up source.
// It returns nil if the lists include Medications, which an import looks up in the cluster.
func ComputeChecksum(ctx context.Context, source *plan.Plan) (*bulk.Checksum, error) {
	if _, err := source.DecideChanges(ctx, plan.History{Export: order.Export{Sequence: 1}}); err != nil {
		return nil, err
	}
	var checksum bulk.Checksum
	result := &checksum
	err := source.VisitLists(ctx, func(list plan.List) error {
		merged := merge.ApplyChanges(merge.Input{
			Source: merge.Source{Name: source.Options.Source}, Key: list.Key, Changes: list.Changes, Checks: list.Checks,
			FindMedication: func(fhir.Name) *fhir.Entry {
				result = nil
				return nil
			},
		})
		if merged.NeedsMark {
			merged.Record = new(merge.MarkIncomplete(source.Options.Source, true, wire.Version{}, envelope.Plaintext{}))
		}
		if merged.Record != nil && !bulk.IsStateKey(list.Key) {
			checksum.AddRecord(envelope.Plaintext{Key: list.Key, Value: merged.Record.Value})
		}
		return nil
	})
	return result, err
}
