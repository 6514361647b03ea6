package bulk

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/envelope"
)

// ImportOptions configure Import.
type ImportOptions struct {
	WriteOptions
	ReplaceImported bool // replace the values of earlier imports, but still no edit
}

// Import writes the Bundles of dataset. By default it changes no record that exists.
func (c *Cluster) Import(ctx context.Context, dataset *fhir.Dataset, options ImportOptions) (Counts, error) {
	precedence := getImportPrecedence(time.Now())
	source := func(ctx context.Context, submit func(envelope.Plaintext, conditionalWrite) error) error {
		return dataset.VisitRecords(ctx, func(key string, value []byte) error {
			record := envelope.Plaintext{Key: key, Writer: c.identity.ID, Value: value}
			return submit(record, func(ctx context.Context) (Outcome, error) {
				return c.insertRecord(ctx, record, precedence, options.ReplaceImported)
			})
		})
	}
	return c.writeRecords(ctx, options.WriteOptions, dataset.Summary.RecordCount, source)
}
