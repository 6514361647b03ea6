package replica

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestPendingListHasALimitInBytes(t *testing.T) {
	const valueBytes = 1000
	options := newOptions(t)
	options.MaxPendingBytes = 2 * valueBytes
	f := startFixture(t, options)
	requireStatus := func(counter uint64, isWriteBack bool, expected wire.Status) write {
		t.Helper()
		w := newWriteWithValue(0, counter, make([]byte, valueBytes))
		recorder := f.send(pki.RoleClient, wire.Request{Kind: wire.KindStore, Record: w.record, Version: w.version, Value: w.value, IsWriteBack: isWriteBack})
		requireNoError(t, f.Sync(f.now))
		requireEqual(t, "Store status", recorder.reply.Status, expected)
		return w
	}
	requireStatus(1, false, wire.StatusOK)
	requireStatus(2, false, wire.StatusOK)
	requireStatus(3, false, wire.StatusOverloaded)
	requireStatus(2, false, wire.StatusOK)
	f.commit(requireStatus(3, true, wire.StatusOK))
	requireStatus(4, false, wire.StatusOK)
}
