package replica

import (
	"bytes"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func newInstallBatch(writes ...write) wire.Request {
	batch := &wire.Batch{}
	for _, w := range writes {
		batch.Copies = append(batch.Copies, wire.BatchCopy{Record: w.record, Version: w.version, Payload: wire.Payload{Value: w.value}})
	}
	return wire.Request{Kind: wire.KindInstallBatch, Batch: batch}
}

func (f *fixture) fetchBatch(writes ...write) []wire.Payload {
	batch := &wire.Batch{}
	for _, w := range writes {
		batch.Records = append(batch.Records, w.record)
	}
	return f.requireStatus(pki.RoleRepair, wire.Request{Kind: wire.KindFetchBatch, Batch: batch}, wire.StatusOK).Batch.Payloads
}

func TestInstallBatchIsAnsweredOnceEveryCopyIsCommitted(t *testing.T) {
	f := startBallotFixture(t)
	held, added := newWrite(1, 1), newWrite(2, 1)
	f.requireStatus(pki.RoleRepair, newInstallBatch(held), wire.StatusOK)
	recorder := f.send(pki.RoleRepair, newInstallBatch(added, held))
	requireEqual(t, "reply before the sync", recorder.reply, nil)
	requireNoError(t, f.Sync(f.now))
	requireEqual(t, "status", recorder.reply.Status, wire.StatusOK)
	f.requireRecord(added.record, added)
}

func TestInstallBatchFailsIfAnyCopyDoes(t *testing.T) {
	f := startBallotFixture(t)
	forged := newWrite(2, 1)
	forged.value = []byte("forged")
	f.requireStatus(pki.RoleRepair, newInstallBatch(newWrite(1, 1), forged, newWrite(3, 1)), wire.StatusInvalid)
	f.requireRecord(forged.record, write{})
	f.requireStatus(pki.RoleClient, newInstallBatch(newWrite(4, 1)), wire.StatusForbidden)
}

func TestFetchBatchReturnsSmallCommittedPayloadsUpToItsLimit(t *testing.T) {
	f := startBallotFixture(t)
	writes := []write{newWriteWithValue(0, 1, make([]byte, wire.MaxSmallValueBytes+1))}
	const fittingCount = wire.MaxBatchBytes / wire.MaxSmallValueBytes
	for number := range fittingCount + 1 {
		writes = append(writes, newWriteWithValue(1+number, 1, bytes.Repeat([]byte{byte(number)}, wire.MaxSmallValueBytes)))
	}
	f.requireStatus(pki.RoleRepair, newInstallBatch(writes...), wire.StatusOK)
	expected := []wire.Payload{{}}
	for _, w := range writes[1 : 1+fittingCount] {
		expected = append(expected, wire.Payload{Value: w.value})
	}
	requireEqual(t, "payloads", f.fetchBatch(writes...), expected)
	requireEqual(t, "payloads of an absent record", f.fetchBatch(newWrite(100, 1)), []wire.Payload{{}})
}
