package register

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

type exhaustedMemory struct{}

func (exhaustedMemory) TryReserveUnvouched(int) bool { return false }

func startReadWithoutMemory(t *testing.T) (*fixture, *Read) {
	read := NewRead(wire.RecordID{}, ReadOptions{NeedsTable: true, MaxValueBytes: wire.MaxSmallValueBytes})
	f := startFixture(t, read, 9, 9)
	f.group.Memory = exhaustedMemory{}
	return f.restartOperation(), read
}

// makeLargeReport returns a reply whose committed version has a value of valueBytes and a table of tableBytes.
func makeLargeReport(counter uint64, valueBytes, tableBytes int) wire.Reply {
	value, table := make([]byte, valueBytes), make([]byte, tableBytes)
	version := makeEdit(counter, 1)
	version.Digest, version.TableDigest = sha256.Sum256(value), wire.ComputeTableDigest(table)
	return wire.Reply{Committed: version, ValueVersion: version, Value: value, Table: table}
}

// 0.6 stress-3
func TestInventedContentStaysWithinTheMemoryOfTheRead(t *testing.T) {
	f, read := startReadWithoutMemory(t)
	for liar := range 2 {
		f.answer(wire.KindRead, makeLargeReport(uint64(liar+1), wire.MaxSmallValueBytes, wire.MaxTableBytes), liar)
	}
	keptBytes := 0
	for _, c := range read.candidates {
		keptBytes += c.getPayloadBytes()
	}
	if keptBytes != wire.MaxSmallValueBytes {
		t.Errorf("the read keeps %d bytes, expected one value of %d", keptBytes, wire.MaxSmallValueBytes)
	}
}

func TestDroppedTableIsFetchedOnceItsVersionIsVouched(t *testing.T) {
	f, read := startReadWithoutMemory(t)
	reply := makeLargeReport(1, 10, wire.MaxTableBytes)
	f.answer(wire.KindRead, reply, 0)
	f.answer(wire.KindRead, wire.Reply{Committed: reply.Committed}, 1, 2, 3, 4, 5, 6, 7, 8)
	f.checkDone(false)
	f.answer(wire.KindFetch, reply, 0)
	f.checkDone(true)
	if table := read.Result().Table; !bytes.Equal(table, reply.Table) {
		t.Errorf("the result's table has %d bytes, expected the %d of the reply", len(table), len(reply.Table))
	}
}

// A gateway runs up to 1,100 such operations at a time, each with a reservation of 128 KiB.
func TestVouchedTableStaysWithinTheMemoryOfTheRead(t *testing.T) {
	knownbug.ExpectFailure(t, "unbounded-memory", "the read keeps a table of", func(t *testing.T) {
		f, read := startReadWithoutMemory(t)
		f.answer(wire.KindRead, makeLargeReport(1, 10, wire.MaxTableBytes), 0, 1, 2, 3, 4, 5, 6)
		for _, c := range read.candidates {
			if maxBytes := wire.MaxSmallValueBytes + unvouchedMarginBytes; len(c.table) > maxBytes {
				t.Errorf("the read keeps a table of %d bytes outside every budget, expected at most %d", len(c.table), maxBytes)
			}
		}
	})
}
