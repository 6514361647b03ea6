package replica

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/storage/memfs"
)

// modelRecord is the protocol's server state for one record, with no disk.
type modelRecord struct {
	committed write
	pending   []write
}

func (m *modelRecord) store(w write) {
	index, found := slices.BinarySearchFunc(m.pending, w, func(a, b write) int { return a.version.Compare(b.version) })
	if !found && m.committed.version.Less(w.version) {
		m.pending = slices.Insert(m.pending, index, w)
	}
}

func (m *modelRecord) commit(w write) {
	if index := slices.Index(getVersions(m.pending), w.version); index >= 0 {
		m.committed, m.pending = w, m.pending[index+1:]
	}
}

// TestReplicaMatchesModel also requires that a summary depends only on the state, and not on how it was reached.
func TestReplicaMatchesModel(t *testing.T) {
	baseOptions := newOptions(t)
	rapid.Check(t, func(property *rapid.T) {
		options := baseOptions
		options.FS, options.SegmentBytes = memfs.New(), 400
		f := startFixture(property, options)
		var records [6]modelRecord
		drawWrite := func() (*modelRecord, write) {
			recordNumber := rapid.IntRange(0, len(records)-1).Draw(property, "record")
			return &records[recordNumber], newWrite(recordNumber, rapid.Uint64Range(0, 20).Draw(property, "counter"))
		}
		property.Repeat(map[string]func(*rapid.T){
			"store":  func(*rapid.T) { record, w := drawWrite(); f.store(w); record.store(w) },
			"commit": func(*rapid.T) { record, w := drawWrite(); f.commit(w); record.commit(w) },
			"commit before sync": func(*rapid.T) {
				record, w := drawWrite()
				f.sendStore(pki.RoleRepair, w)
				f.commit(w)
				requireNoError(property, f.Sync(f.now))
				record.store(w)
				record.commit(w)
			},
			"maintain": func(*rapid.T) { f.now += 3 * time.Second; f.maintainUntilIdle() },
			"restart":  func(*rapid.T) { f.reopen(); f.activateAll() },
			"": func(*rapid.T) {
				for recordNumber, record := range records {
					f.requireRecord(newWrite(recordNumber, 0).record, record.committed, record.pending...)
				}
				p := &f.partitions[0]
				computed := p.buildSketch(wire.FirstSketchCellCount)
				p.firstSketch = cmp.Or(p.firstSketch, computed)
				requireEqual(property, "kept sketch", p.firstSketch, computed)
			},
		})
		options.FS = memfs.New()
		direct := startFixture(property, options)
		for _, record := range records {
			for _, w := range slices.Backward(record.pending) {
				direct.store(w)
			}
			if !record.committed.version.IsZero() {
				direct.storeAndCommit(record.committed)
			}
		}
		requireEqual(property, "summaries", f.getSummaries(), direct.getSummaries())
		requireEqual(property, "status", f.Status(), direct.Status())
	})
}

func TestSummaryDistinguishesPendingFromCommitted(t *testing.T) {
	f, w := startFixture(t, newOptions(t)), newWrite(0, 1)
	f.store(w)
	pendingHash := f.getSummaries()[0].Hash
	f.commit(w)
	if hash := f.getSummaries()[0].Hash; hash == pendingHash || hash == [16]byte{} || pendingHash == [16]byte{} {
		t.Fatalf("hashes are %x and %x, expected distinct non-zero ones", pendingHash, hash)
	}
}

func (f *fixture) getDiskBytes() (byteCount int) {
	for _, name := range f.listFiles() {
		byteCount += len(f.getFS().GetContents(name))
	}
	return byteCount
}

func TestCompactionBoundsDiskUsageAndKeepsRetainedValues(t *testing.T) {
	const recordCount, valueBytes = 200, 2000
	options := newOptions(t)
	options.SegmentBytes, options.Retention = 64<<10, 20*time.Millisecond
	f := startFixture(t, options)
	var history []write
	for index := range 5000 {
		recordNumber := cmp.Or(index%7, index%recordCount) // six hot records
		history = append(history, newWriteWithValue(recordNumber, uint64(index), bytes.Repeat([]byte{byte(index)}, valueBytes)))
		f.storeAndCommit(history[index])
		f.now += time.Millisecond
		f.maintainUntilIdle()
		recent := history[max(index-19, 0)]
		requireEqual(t, "a version within retention is held", bytes.Equal(f.fetch(recent).Value, recent.value), true)
	}
	if diskBytes, limit := f.getDiskBytes(), 4*recordCount*valueBytes; diskBytes > limit {
		t.Fatalf("the files have %d bytes, expected at most %d", diskBytes, limit)
	}
	f.sendMap(signMap(t, 2, withoutServer, nil))
	f.now += time.Second
	f.maintainUntilIdle()
	if diskBytes, limit := f.getDiskBytes(), 3*options.SegmentBytes; diskBytes > limit {
		t.Fatalf("after the partitions are deleted the files have %d bytes, expected at most %d", diskBytes, limit)
	}
}

func TestCompactionKeepsCommitOfValueInAnotherSegment(t *testing.T) {
	f, w := startFixture(t, newOptions(t)), newWriteWithValue(0, 1, make([]byte, 1024))
	f.store(w)
	f.maintainUntilIdle() // seals the first segment
	f.commit(w)
	for counter := range uint64(100) {
		f.storeAndCommit(newWrite(1, counter))
		f.now += time.Second
		f.maintainUntilIdle()
	}
	requireEqual(t, "the commit's segment exists", slices.Contains(f.listFiles(), "000000000002.segment"), false)
	f.reopen()
	f.requireRecord(w.record, w)
}

// TestConcurrentWritersDuringCompaction runs 200 writers of one record, and 20 of other records, on a real directory.
func TestConcurrentWritersDuringCompaction(t *testing.T) {
	options := newOptions(t)
	options.FS, options.SegmentBytes, options.Retention = storage.DirectoryFS(t.TempDir()), 32<<10, 1
	f := startFixture(t, options)
	var background, writers sync.WaitGroup
	var isDone atomic.Bool
	var counter atomic.Uint64
	getNow := func() time.Duration { return time.Duration(counter.Load()) }
	for _, step := range []func(time.Duration) error{f.Sync, f.Maintain} {
		background.Go(func() {
			for !isDone.Load() && step(getNow()) == nil {
				time.Sleep(50 * time.Microsecond)
			}
		})
	}
	for writerIndex := range 220 {
		writers.Go(func() {
			for range 20 {
				writeAndReadBack(t, f.Replica, getNow(), newWrite(max(writerIndex-199, 0), counter.Add(1)))
			}
		})
	}
	writers.Wait()
	isDone.Store(true)
	background.Wait()
	requireNoError(t, f.Err())
	summaries := f.getSummaries()
	f.requireAllStates(wire.StateActive)
	f.reopen()
	f.activateAll()
	requireEqual(t, "summaries after restart", f.getSummaries(), summaries)
}

func writeAndReadBack(t *testing.T, r *Replica, now time.Duration, w write) {
	replies := make(chan *wire.Reply, 1)
	responder := responderFunc(func(reply *wire.Reply) { replies <- reply.Clone() })
	request := wire.Request{Kind: wire.KindStore, Map: r.Map().ID(), Record: w.record, Version: w.version, Value: w.value, ValueChoice: wire.ValueHighest}
	r.Handle(now, access.Principal{Role: pki.RoleClient}, &request, responder)
	stored := <-replies
	for _, request.Kind = range []wire.Kind{wire.KindCommit, wire.KindRead} {
		r.Handle(now, access.Principal{Role: pki.RoleClient}, &request, responder)
	}
	if read := <-replies; stored.Status != wire.StatusOK || read.Committed.Less(w.version) || sha256.Sum256(read.Value) != read.ValueVersion.Digest {
		t.Errorf("version %v: Store status %v, Read status %v, committed %v, value of %v", w.version, stored.Status, read.Status, read.Committed, read.ValueVersion)
	}
}
