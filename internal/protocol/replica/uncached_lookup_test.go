package replica

import (
	"bytes"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/storage/memfs"
)

// uncachedFS has files of which the page cache holds nothing.
type uncachedFS struct{ *memfs.FS }

type uncachedFile struct{ storage.File }

func (uncachedFile) ReadCachedAt([]byte, int64) bool { return false }

func (f uncachedFS) Create(name string) (storage.File, error) {
	file, err := f.FS.Create(name)
	return uncachedFile{file}, err
}

func (f uncachedFS) Open(name string) (storage.File, error) {
	file, err := f.FS.Open(name)
	return uncachedFile{file}, err
}

// startUncachedFixture returns a replica that queues up to two disk reads in *reads.
func startUncachedFixture(t *testing.T) (f *fixture, disk *memfs.FS, reads *[]func()) {
	options := newOptions(t)
	disk, reads = memfs.New(), new([]func())
	options.FS = uncachedFS{disk}
	options.StartDiskRead = func(read func()) bool {
		if len(*reads) == 2 {
			return false
		}
		*reads = append(*reads, read)
		return true
	}
	return startFixture(t, options), disk, reads
}

func (f *fixture) startValueRead(w write) *replyRecorder {
	return f.send(pki.RoleClient, wire.Request{Kind: wire.KindRead, Record: w.record, ValueChoice: wire.ValueCommitted})
}

func TestUncachedValueDelaysOnlyItsOwnRead(t *testing.T) {
	f, _, reads := startUncachedFixture(t)
	first, second, replacement := newWrite(1, 1), newWrite(2, 1), newWrite(1, 2)
	f.storeAndCommit(first)
	f.storeAndCommit(second)
	firstRead, secondRead := f.startValueRead(first), f.startValueRead(second)
	requireEqual(t, "status beyond the limit", f.startValueRead(first).reply.Status, wire.StatusOverloaded)
	f.storeAndCommit(replacement)
	vote := f.call(wire.Request{Kind: wire.KindRead, Record: first.record})
	requireEqual(t, "version in a reply without a value", vote.Committed, replacement.version)

	(*reads)[1]()
	requireEqual(t, "second value", secondRead.reply.Value, second.value)
	requireEqual(t, "reply to the first read", firstRead.reply, nil)
	(*reads)[0]()
	requireEqual(t, "first version", firstRead.reply.Committed, first.version)
	requireEqual(t, "first value", firstRead.reply.Value, first.value)
}

func TestUncachedValueThatIsCorruptIsDiscarded(t *testing.T) {
	f, disk, reads := startUncachedFixture(t)
	w := newWrite(1, 1)
	f.storeAndCommit(w)
	read := f.startValueRead(w)
	disk.OverwriteRange(firstSegmentName, bytes.Index(disk.GetContents(firstSegmentName), w.value), make([]byte, len(w.value)))
	(*reads)[0]()
	requireEqual(t, "status", read.reply.Status, wire.StatusStorageError)
	requireEqual(t, "incomplete partitions", f.Status().IncompleteCount, 1)
}
