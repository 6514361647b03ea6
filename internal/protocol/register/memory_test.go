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

func TestFloodedPagesTakeBoundedMemory(t *testing.T) {
	read := newRead()
	f := startPagedGroup(t, read, 6000, 0, 1)
	for !read.IsDone() {
		f.answerRound()
		pageCount := 0
		for member := range read.reports {
			pageCount = max(pageCount, len(read.reports[member].later))
		}
		if pageCount > maxPrefetchedPageCount || len(read.candidates) > 9*maxPrefetchedPageCount*wire.PageSize {
			t.Fatalf("the read holds %d pages of one member and %d candidates", pageCount, len(read.candidates))
		}
	}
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
