package cluster

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSaveRemovesTheTemporaryFileOfAnInterruptedSave(t *testing.T) {
	f := newStoreFixture(t)
	store := f.openStore()
	isKept := map[string]bool{".cluster.map.ABCDEFG234": false, ".cluster.map.2027-01-08": true, ".cluster.map.OLD": true, ".other.ABCDEFG234": true}
	for name := range isKept {
		f.check(os.WriteFile(filepath.Join(f.directory, name), nil, 0o600))
	}
	f.installInMemory(store, 2, true)
	f.check(store.Save())
	for name, expected := range isKept {
		if _, err := os.Stat(filepath.Join(f.directory, name)); (err == nil) != expected {
			t.Errorf("Stat(%q) returned %v, expected the file to exist: %v", name, err, expected)
		}
	}
}
