package register

import (
	"crypto/sha256"
	"runtime"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func measureHeapBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestReusedReadReleasesLongPendingLists(t *testing.T) {
	forged := makeReport(1)
	for index := range uint64(wire.MaxPendingCount) {
		forged.Versions = append(forged.Versions, wire.Version{Counter: 2 + index})
	}
	read, initialBytes := newRead(), measureHeapBytes()
	// One server has another member index in each group.
	for liar := range 9 {
		f := startFixture(t, read, 9, 9)
		f.answer(wire.KindRead, forged, liar)
		for offset := 1; offset <= 6; offset++ {
			f.answer(wire.KindRead, attachValue(makeReport(1), 1), (liar+offset)%9)
		}
		f.checkRead(1, 1)
		read.Reset(wire.RecordID{}, ReadOptions{})
	}
	if retainedBytes := measureHeapBytes() - initialBytes; retainedBytes > 1<<20 {
		t.Errorf("an idle read retains %d bytes, expected at most 1 MiB", retainedBytes)
	}
	runtime.KeepAlive(read)
	runtime.KeepAlive(forged)
}

func TestStalledReadKeepsNoLargeValueThatItDidNotRequest(t *testing.T) {
	read, initialBytes := newRead(), measureHeapBytes()
	f := startFixture(t, read, 9, 3)
	forged := wire.Reply{Value: make([]byte, wire.MaxStoredBytes)}
	digest := sha256.Sum256(forged.Value)
	for counter := range uint64(15) {
		forged.ValueVersion = wire.Version{Counter: 1 + counter, Digest: digest}
		forged.Committed = forged.ValueVersion
		f.answer(wire.KindRead, forged, 1)
		for len(f.unanswered) < 9 {
			f.tick()
		}
	}
	forged.Value = nil
	if retainedBytes := measureHeapBytes() - initialBytes; retainedBytes > 1<<20 {
		t.Errorf("the read retains %d bytes, expected at most 1 MiB", retainedBytes)
	}
	runtime.KeepAlive(read)
}
