package replica

import (
	"encoding/hex"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

func (f *fixture) listMissedCounters(record wire.RecordID) (counters []uint64) {
	control := &wire.ControlRequest{Partitions: []uint32{f.Map().GetPartition(record)}, Limit: 1}
	for _, write := range f.call(wire.Request{Kind: wire.KindList, Control: control, AsksMissedWrites: true}).Control.MissedWrites {
		if write.Record == record {
			counters = append(counters, write.Counter)
		}
	}
	return counters
}

// 0.6 regressions-2
func TestMissedWriteOutlastsAPowerLossUntilItsVersionArrives(t *testing.T) {
	f, missed := startFixture(t, newOptions(t)), newWrite(0, 3)
	f.commit(missed)
	f.commit(newWrite(0, 2))
	f.runFor(2 * time.Second)
	restarted := f.openCrashedCopy(func(*memfs.FS) {})
	requireEqual(t, "counters after a power loss", restarted.listMissedCounters(missed.record), []uint64{3})
	f.store(missed)
	f.runFor(2 * time.Second)
	requireEqual(t, "counters after the Store", len(f.listMissedCounters(missed.record)), 0)
}

func TestOldestMissedWritesMakeSpaceForNewOnes(t *testing.T) {
	f := startFixture(t, newOptions(t))
	for number := range wire.MaxMissedWriteCount + 1 {
		f.commit(newWrite(number, 1))
	}
	f.runFor(time.Second)
	latest := newWrite(wire.MaxMissedWriteCount+1, 1)
	f.commit(latest)
	f.runFor(time.Second)
	requireEqual(t, "trace count", len(f.missedWrites.listWrites()), keptMissedWriteCount)
	requireEqual(t, "counters of the latest record", f.listMissedCounters(latest.record), []uint64{1})
}

func TestMissedWritesKeepTheirFormat(t *testing.T) {
	data, err := hex.DecodeString("01" + "06000000000000000000000000000000" +
		"0000000000000001" + "0000000000000002" + "0000000000000003" + "0000000000000004" + "0000000000000005")
	requireNoError(t, err)
	f := startFixture(t, newOptions(t))
	requireNoError(t, f.log.SaveSideFile(missedWritesFileName, data))
	f.reopen()
	expected := wire.MissedWrite{Record: wire.RecordID{6}, Ballot: wire.RecordBallot{Term: 1, Round: 2, Nonce: 3}, Counter: 4, UnixNano: 5}
	requireEqual(t, "traces", f.listMissedWrites(f.Map().GetPartition(expected.Record), wire.RecordID{}), []wire.MissedWrite{expected})
}

func TestCloseSavesTheLatestMissedWrites(t *testing.T) {
	f, missed := startFixture(t, newOptions(t)), newWrite(0, 3)
	f.commit(missed)
	f.reopen()
	requireEqual(t, "counters after a restart", f.listMissedCounters(missed.record), []uint64{3})
}

func TestSharedPromisesLeaveSpaceForACommit(t *testing.T) {
	f, missed := startFixture(t, newOptions(t)), newWrite(0, 3)
	for ticketID := range uint64(wire.MaxMissedWriteCount) {
		f.missedWrites.addSharedPromise(f.now, newWrite(1, 1).record, wire.Version{Counter: 1}, ticketID+1)
	}
	f.commit(missed)
	requireEqual(t, "counters of the Commit's record", f.listMissedCounters(missed.record), []uint64{3})
}
