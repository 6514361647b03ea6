package archive

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestFixture is a closed database with one table file for each of flushCount versions.
type manifestFixture struct {
	*databaseFixture
	manifestPath string
	manifest     []byte
	// lastRecordOffset is the size of manifest before the last flush.
	lastRecordOffset int
}

const flushCount = 3

func newManifestFixture(t *testing.T) *manifestFixture {
	f := &manifestFixture{databaseFixture: &databaseFixture{t, database{directory: t.TempDir()}}}
	f.check(f.reopenDatabase())
	description, err := pebble.Peek(f.directory, vfs.Default)
	f.check(err)
	f.manifestPath = description.ManifestFilename
	for counter := range uint64(flushCount) {
		f.addVersion(1, counter+1, startTime)
		f.check(f.Flush())
		f.lastRecordOffset = len(f.manifest)
		f.manifest, err = os.ReadFile(f.manifestPath)
		f.check(err)
	}
	f.check(f.Close())
	return f
}

func (f *manifestFixture) reopenDatabase() error {
	db, _, err := openDatabase(f.directory, "test", getFirstGeneration, newHealth(slog.Default()))
	if err == nil {
		f.database = db
	}
	return err
}

func (f *manifestFixture) expectRefusal(description string) {
	f.Helper()
	if err := f.reopenDatabase(); err == nil || !strings.Contains(err.Error(), "damaged") {
		f.Fatalf("with %s, opening returned %v, expected a refusal", description, err)
	}
}

func (f *manifestFixture) expectValueCount(expected int) {
	f.Helper()
	f.check(f.reopenDatabase())
	if counters, _ := f.listValues(1); len(counters) != expected {
		f.Errorf("the versions %v have values, expected %d", counters, expected)
	}
	f.check(f.Close())
}

// s2ops-10
func TestFlippedBitInTheManifestDeletesNoTable(t *testing.T) {
	f := newManifestFixture(t)
	for offset := range f.lastRecordOffset {
		damaged := slices.Clone(f.manifest)
		damaged[offset] ^= 1 << (offset % 8)
		f.check(os.WriteFile(f.manifestPath, damaged, 0o600))
		f.expectRefusal("a flipped bit")
	}
	f.check(os.WriteFile(f.manifestPath, f.manifest, 0o600))
	f.expectValueCount(flushCount)
}

func TestMissingManifestMarkerDeletesNoTable(t *testing.T) {
	f := newManifestFixture(t)
	markerPaths, err := filepath.Glob(filepath.Join(f.directory, "marker.manifest.*"))
	f.check(err)
	f.check(os.Remove(markerPaths[0]))
	f.expectRefusal("no marker")
	f.check(os.WriteFile(markerPaths[0], nil, 0o600))
	f.expectValueCount(flushCount)
}

func TestInterruptedAppendToTheManifestLosesOnlyThatFlush(t *testing.T) {
	for _, zeroCount := range []int{0, 40} {
		f := newManifestFixture(t)
		torn := slices.Concat(f.manifest[:f.lastRecordOffset+10], make([]byte, zeroCount))
		f.check(os.WriteFile(f.manifestPath, torn, 0o600))
		f.check(os.WriteFile(getLengthPath(f.manifestPath), encodeLength(uint64(f.lastRecordOffset)), 0o600)) // Its Sync has not returned.
		f.expectValueCount(flushCount - 1)
	}
}

func TestManifestRecordsMaySpanBlocks(t *testing.T) {
	f := &databaseFixture{T: t}
	var manifest bytes.Buffer
	writer := record.NewWriter(&manifest)
	// The first record leaves padding at the end of its block.
	for _, size := range []int{manifestBlockBytes - chunkHeaderBytes - 3, 2 * manifestBlockBytes, 100, manifestBlockBytes} {
		_, err := writer.WriteRecord(bytes.Repeat([]byte{'x'}, size))
		f.check(err)
	}
	f.check(writer.Close())
	for offset, isDamage := range map[int]bool{100: true, 2*manifestBlockBytes + 100: true, 3*manifestBlockBytes + 1000: false} {
		damaged := slices.Clone(manifest.Bytes())
		f.check(checkManifestRecords(damaged, 0))
		damaged[offset] = 0
		if err := checkManifestRecords(damaged, 0); (err != nil) != isDamage {
			t.Errorf("with a zero at offset %d, the check returned %v", offset, err)
		}
	}
}
