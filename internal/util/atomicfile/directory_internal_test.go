package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestCreateDirectorySyncsTheParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "a", "b", "data")
	if err := createDirectory(path, 0o700, func(string) error { return syscall.EIO }); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got error %v, expected the failure of the sync", err)
	}
	var syncedPaths []string
	for range 2 {
		err := createDirectory(path, 0o700, func(directory string) error {
			syncedPaths = append(syncedPaths, directory)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	expected := []string{root, filepath.Join(root, "a"), filepath.Join(root, "a", "b")}
	if !slices.Equal(syncedPaths, expected) {
		t.Errorf("synced %q, expected %q", syncedPaths, expected)
	}
}

func TestCreateDirectoryRefusesAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if CreateDirectory(path, 0o700) == nil || CreateDirectory(filepath.Join(path, "child"), 0o700) == nil {
		t.Error("a regular file counted as a directory")
	}
}
