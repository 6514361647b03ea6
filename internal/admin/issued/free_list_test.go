package issued

import (
	"encoding/binary"
	"os"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

// A higher bit exhausts the memory instead.
func TestFlippedBitInTheFreeListDoesNotEnlargeTheIndex(t *testing.T) {
	knownbug.ExpectFailure(t, "s2access-3", `the index has \d+ bytes, expected at most`, func(t *testing.T) {
		const (
			freeListIDOffset, transactionIDOffset = 48, 64 // in a meta page
			overflowCountOffset                   = 12     // in a page header
			flippedBit                            = 1 << 19
			maxIndexBytes                         = 2 << 20
		)
		f := newFixture(t)
		f.expectIndexOfFiles()
		data, err := os.ReadFile(f.IndexPath)
		f.check(err)
		order, meta := binary.NativeEndian, data
		if other := data[os.Getpagesize():]; order.Uint64(other[transactionIDOffset:]) > order.Uint64(meta[transactionIDOffset:]) {
			meta = other
		}
		overflowCount := data[int(order.Uint64(meta[freeListIDOffset:]))*os.Getpagesize()+overflowCountOffset:]
		order.PutUint32(overflowCount, order.Uint32(overflowCount)^flippedBit)
		f.check(os.WriteFile(f.IndexPath, data, fileMode))
		f.check(f.Add(f.signCertificate("ward", "North")))
		f.expectIndexOfFiles()
		info, err := os.Stat(f.IndexPath)
		f.check(err)
		if info.Size() > maxIndexBytes {
			t.Errorf("the index has %d bytes, expected at most %d", info.Size(), maxIndexBytes)
		}
	})
}
