package bulktest

import (
	"context"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// UseUnsignedTombstones makes each erasure of c store what release 0.7.0 did, whose erased keys clients can write again.
func UseUnsignedTombstones(c *bulk.Cluster) {
	c.EraseRecord = func(ctx context.Context, key string) (wire.Version, error) {
		erased, err := c.Records.Update(ctx, key, func(current records.Record) (envelope.Plaintext, error) {
			tombstone := envelope.Plaintext{Writer: c.Identity.ID, Deleted: true}
			if chart.IsPatientKey(key) {
				tombstone.Provenance = chart.NewErasedProvenance()
			}
			if current.Version.IsZero() || (current.Deleted && current.Writer == "") {
				tombstone.Writer = ""
			}
			return tombstone, nil
		})
		return erased.Version, err
	}
}
