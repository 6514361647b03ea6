package replica

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

func newRegisterWrite(recordNumber int, counter uint64) write {
	w := newWriteWithValue(recordNumber, counter, make([]byte, 4000))
	w.version.Sequence = 1
	w.version.Ballot = wire.Ballot{1}
	return w
}

func TestMapDeletesEveryAuxiliaryRegisterAndNoRecord(t *testing.T) {
	f, withoutRegisters := startFixture(t, newOptions(t)), startFixture(t, newOptions(t))
	committed, pending := newWrite(0, 1), newWrite(4, 1)
	for _, each := range []*fixture{f, withoutRegisters} {
		each.storeAndCommit(committed)
		each.store(pending)
	}
	f.storeAndCommit(newRegisterWrite(8, 1))
	f.store(newRegisterWrite(8, 2))
	f.store(newRegisterWrite(12, 1))
	unsynced := newRegisterWrite(16, 1)
	f.sendStore(pki.RoleClient, unsynced)

	spec := *signMap(t, 2, withServer, nil)
	spec.RegisterDeletionEpoch = 2
	f.sendMap(signWithBallots(t, spec))
	requireNoError(t, f.Sync(f.now))
	install := wire.Request{Kind: wire.KindInstall, Record: unsynced.record, Version: unsynced.version, Value: unsynced.value}
	f.requireStatus(pki.RoleRepair, install, wire.StatusInvalid)
	restarted := f.openCrashedCopy(func(*memfs.FS) {})
	restarted.requireAllStates(wire.StateRecovering)
	restarted.activateAll()
	for _, each := range []*fixture{f, restarted} {
		requireEqual(t, "summaries", each.getSummaries(), withoutRegisters.getSummaries())
		requireEqual(t, "status", each.Status(), withoutRegisters.Status())
		each.now += time.Minute
		each.maintainUntilIdle()
		each.requireRecord(committed.record, committed)
		each.requireRecord(pending.record, write{}, pending)
		requireEqual(t, "the registers' segment exists", each.log.HasSegment(1), false)
	}
}
