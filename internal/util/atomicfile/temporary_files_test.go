package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestRemoveTemporaryFilesKeepsFilesBelowMinAge(t *testing.T) {
	for age, isKept := range map[time.Duration]bool{time.Minute: true, 2 * time.Hour: false} {
		directory, modifiedAt := t.TempDir(), time.Now().Add(-age)
		path := filepath.Join(directory, ".state.ABCDEFG234")
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, modifiedAt, modifiedAt)); err != nil {
			t.Fatal(err)
		}
		RemoveTemporaryFiles(filepath.Join(directory, "state"), time.Hour)
		if _, err := os.Stat(path); (err == nil) != isKept {
			t.Errorf("Stat of a file of age %v returned %v, expected the file to exist: %v", age, err, isKept)
		}
	}
}
