package archive

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// erasureReadTimeout bounds the delay of a query while the record's group is unavailable.
const erasureReadTimeout = time.Second

// applyMissedErasure destroys the values of record if its servers have a signed tombstone, which an old volume lacks.
// It ignores a failed read, because a recovery queries the archives meanwhile. Clients then refuse the values themselves.
func (a *Archive) applyMissedErasure(ctx context.Context, record wire.RecordID) error {
	if applied, err := a.database.readErasure(record); err != nil || applied.IsErasure() {
		return err
	}
	readCtx, cancel := context.WithTimeout(ctx, erasureReadTimeout)
	defer cancel()
	current, _ := a.network.Read(readCtx, record, register.ReadOptions{OmitsValue: true, IsRoutine: true})
	if !current.Version.IsErasure() {
		return nil
	}
	return a.eraseValues(ctx, []history.Erasure{{Record: record, Below: wire.ErasureETag}})
}
