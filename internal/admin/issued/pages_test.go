package issued

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"

	"go.etcd.io/bbolt"
)

// readRootPage returns the index, and the offset of a bucket's root page.
func (f fixture) readRootPage(getBucket func(*bbolt.Tx) *bbolt.Bucket) (data []byte, rootOffset int) {
	database, err := bbolt.Open(f.IndexPath, fileMode, nil)
	f.check(err)
	f.check(database.View(func(transaction *bbolt.Tx) error {
		rootOffset = int(getBucket(transaction).Root()) * database.Info().PageSize
		return nil
	}))
	f.check(database.Close())
	data, err = os.ReadFile(f.IndexPath)
	f.check(err)
	return data, rootOffset
}

// s2ops-9
func TestWrongPageNumberInTheIndexHidesNoCertificate(t *testing.T) {
	f := newFixture(t)
	f.expectIndexOfFiles()
	for number := range os.Getpagesize() / 256 {
		f.check(f.Add(f.signCertificate(fmt.Sprint("ward-", number), "North")))
	}
	data, rootOffset := f.readRootPage(func(transaction *bbolt.Tx) *bbolt.Bucket { return transaction.Bucket(bucketName) })
	const headerBytes, elementBytes, fieldOffset = 16, 16, 8
	elementCount := int(binary.NativeEndian.Uint16(data[rootOffset+10:]))
	if flags := binary.NativeEndian.Uint16(data[rootOffset+8:]); flags != 1 {
		t.Fatalf("the root page has the flags %d, expected those of a branch", flags)
	}
	info, err := os.Stat(f.Path)
	f.check(err)
	// The pages include the branch itself, and the former copies of its leaves.
	for pageID := range len(data) / os.Getpagesize() {
		for element := range elementCount {
			damaged := slices.Clone(data)
			binary.NativeEndian.PutUint64(damaged[rootOffset+headerBytes+element*elementBytes+fieldOffset:], uint64(pageID))
			f.check(os.WriteFile(f.IndexPath, damaged, fileMode))
			f.check(os.Chtimes(f.Path, info.ModTime(), info.ModTime()))
			f.expectIndexOfFiles()
		}
	}
}

// s2ops-9
func TestIndexWhoseBucketHasBecomeAValueIsReplaced(t *testing.T) {
	f := newFixture(t)
	f.expectIndexOfFiles()
	data, rootOffset := f.readRootPage(func(transaction *bbolt.Tx) *bbolt.Bucket { return transaction.Cursor().Bucket() })
	data[rootOffset+16] ^= 1 // the flags of the first element
	f.check(os.WriteFile(f.IndexPath, data, fileMode))
	f.expectIndexOfFiles()
}
