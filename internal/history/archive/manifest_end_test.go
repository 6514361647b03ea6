package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// expectRefusalOfEachDamagedEnd flips a bit in, zeroes from, and truncates at each offset from firstOffset on.
func (f *manifestFixture) expectRefusalOfEachDamagedEnd(firstOffset int) {
	f.Helper()
	for offset := firstOffset; offset < len(f.manifest); offset++ {
		flipped, zeroed := slices.Clone(f.manifest), slices.Clone(f.manifest)
		flipped[offset] ^= 1 << (offset % 8)
		clear(zeroed[offset:])
		for name, damaged := range map[string][]byte{"a flipped bit": flipped, "zeros": zeroed, "the end": f.manifest[:offset]} {
			if !slices.Equal(damaged, f.manifest) {
				f.check(os.WriteFile(f.manifestPath, damaged, 0o600))
				f.expectRefusal(fmt.Sprintf("%s at offset %d", name, offset))
			}
		}
	}
	f.check(os.WriteFile(f.manifestPath, f.manifest, 0o600))
	f.expectValueCount(flushCount)
}

// s2access-2
func TestZerosAtTheEndOfTheManifestDeleteNoTable(t *testing.T) {
	f := newManifestFixture(t)
	f.expectRefusalOfEachDamagedEnd(f.lastRecordOffset - 10)
}

// After a restart, the new manifest has a snapshot of all tables, and the record of a compaction that has deleted them.
func TestDamagedEndOfACompactedManifestDeletesNoTable(t *testing.T) {
	f := newManifestFixture(t)
	f.check(f.reopenDatabase())
	f.check(f.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	f.check(f.Close())
	description, err := pebble.Peek(f.directory, vfs.Default)
	f.check(err)
	if description.ManifestFilename == f.manifestPath {
		t.Fatalf("the manifest is still %s, expected a new one", f.manifestPath)
	}
	f.manifestPath = description.ManifestFilename
	f.manifest, err = os.ReadFile(f.manifestPath)
	f.check(err)
	f.expectRefusalOfEachDamagedEnd(0)
}

func TestManifestWithoutALengthFileMustBeValidToItsEnd(t *testing.T) {
	for name, changeFile := range map[string]func(path string) error{
		"from release 0.6.0":  os.Remove,
		"with a damaged file": func(path string) error { return os.WriteFile(path, []byte("0123456789abcdef"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newManifestFixture(t)
			f.check(changeFile(getLengthPath(f.manifestPath)))
			for _, damaged := range [][]byte{nil, f.manifest[:len(f.manifest)-1], append(slices.Clone(f.manifest[:f.lastRecordOffset]), 0, 0, 0)} {
				f.check(os.WriteFile(f.manifestPath, damaged, 0o600))
				f.expectRefusal(fmt.Sprintf("%d bytes", len(damaged)))
			}
			f.check(os.WriteFile(f.manifestPath, f.manifest, 0o600))
			f.expectValueCount(flushCount)
		})
	}
}

func TestLengthFileIsRemovedWithItsManifest(t *testing.T) {
	f := newManifestFixture(t)
	for range 4 {
		f.check(f.reopenDatabase())
		f.addVersion(2, 1, startTime)
		f.check(f.Flush())
		f.check(f.Close())
	}
	manifestPaths, _ := filepath.Glob(filepath.Join(f.directory, "MANIFEST-*"))
	lengthPaths, _ := filepath.Glob(filepath.Join(f.directory, lengthFilePrefix+"*"))
	if len(lengthPaths) != len(manifestPaths) || slices.Contains(manifestPaths, f.manifestPath) {
		t.Errorf("the manifests are %q and the length files %q, expected one for each and not %s", manifestPaths, lengthPaths, f.manifestPath)
	}
}
