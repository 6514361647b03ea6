package issued

import (
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"go.etcd.io/bbolt"
)

// s2access-3. A higher bit of the overflow count exhausts the memory instead.
func TestFlippedBitInTheFreeListDoesNotEnlargeTheIndex(t *testing.T) {
	const (
		freeListIDOffset, transactionIDOffset = 48, 64 // in a meta page
		countOffset, overflowCountOffset      = 10, 12 // in a page header
		maxIndexBytes                         = 2 << 20
	)
	for name, flip := range map[string]struct{ offset, bit int }{
		"overflow count": {overflowCountOffset, 19},
		"element count":  {countOffset, 3},
		"first ID":       {pageHeaderBytes, 12},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.expectIndexOfFiles()
			data, err := os.ReadFile(f.IndexPath)
			f.check(err)
			order, meta := binary.NativeEndian, data
			if other := data[os.Getpagesize():]; order.Uint64(other[transactionIDOffset:]) > order.Uint64(meta[transactionIDOffset:]) {
				meta = other
			}
			f.check(f.checkIndexPages())
			damaged := slices.Clone(data)
			field := damaged[int(order.Uint64(meta[freeListIDOffset:]))*os.Getpagesize()+flip.offset:]
			order.PutUint32(field, order.Uint32(field)^1<<flip.bit)
			f.check(os.WriteFile(f.IndexPath, damaged, fileMode))
			if f.checkIndexPages() == nil {
				t.Error("checkPages has accepted the damaged index")
			}
			f.check(f.Add(f.signCertificate("ward", "North")))
			f.expectIndexOfFiles()
			info, err := os.Stat(f.IndexPath)
			f.check(err)
			if info.Size() > maxIndexBytes {
				t.Errorf("the index has %d bytes, expected at most %d", info.Size(), maxIndexBytes)
			}
		})
	}
}

func (f fixture) checkIndexPages() error {
	database, err := bbolt.Open(f.IndexPath, fileMode, nil)
	f.check(err)
	defer database.Close()
	return checkPages(database)
}
