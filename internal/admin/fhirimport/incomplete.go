package fhirimport

import (
	"cmp"
	"context"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records"
)

// markIncompleteLists makes reads fail for the lists that could not take their changes.
// The ledgers already have their conflicts, so the next import marks them if this one is interrupted.
func (b *batch) markIncompleteLists(ctx context.Context) error {
	var lists []*listUpdate
	for _, list := range b.lists {
		if list.result.NeedsMark {
			lists = append(lists, list)
		}
	}
	return b.runForEach(ctx, lists, func(ctx context.Context, list *listUpdate) error {
		addMark := func(current records.Record) (envelope.Plaintext, error) {
			marked := merge.MarkIncomplete(b.source.Name, current.Version, bulk.GetPlaintext(current))
			marked.Writer = cmp.Or(marked.Writer, b.Identity.ID)
			return marked, b.checkRun(ctx)
		}
		_, err := bulk.RetryWhile(ctx, register.ErrOutcomeUnknown, func() (records.Record, error) {
			return b.Records.Update(ctx, list.Key, addMark)
		})
		return err
	})
}
