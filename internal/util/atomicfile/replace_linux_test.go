package atomicfile

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// 0.6 reports-5. A descriptor with O_PATH refuses every fchown, as the packaged unit's filter does.
func TestEqualOwnerNeedsNoChown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "certificate")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := copyOwner(file, info); err != nil {
		t.Errorf("copyOwner returned %v, expected no call of fchown", err)
	}
}
