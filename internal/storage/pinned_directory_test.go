//go:build unix

package storage

import (
	"os"
	"path/filepath"
	"testing"
)

// A rename stands for a mount. Each operation may follow the log's last check of its files.
func TestLogChangesNoFileOfADirectoryThatHasReplacedItsOwn(t *testing.T) {
	const contents = "of the volume"
	directory := filepath.Join(t.TempDir(), "data")
	l, _ := startLog(t, directory)
	defer l.Close()
	requireNoError(t, os.Rename(directory, directory+".hidden"))
	requireNoError(t, os.Mkdir(directory, 0o700))
	names := []string{"SIDE", "MANIFEST", "MANIFEST.copy", "000000000001.segment", "000000000002.segment"}
	for _, name := range names {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600))
	}
	if l.SaveSideFile("SIDE", nil) == nil {
		t.Error("the log has confirmed a file that a restart would not find")
	}
	l.reserveManifestFiles()
	_ = l.fileSystem.Rename("MANIFEST"+temporarySuffix, "MANIFEST")
	_ = l.fileSystem.Remove("000000000001.segment")
	if file, err := l.fileSystem.Create("000000000002.segment"); err == nil {
		requireNoError(t, file.Close())
	}
	if file, err := l.fileSystem.Open("MANIFEST.copy"); err == nil {
		requireNoError(t, file.Truncate(0))
		requireNoError(t, file.Close())
	}
	for _, name := range names {
		if actual, err := os.ReadFile(filepath.Join(directory, name)); string(actual) != contents {
			t.Errorf("%s has %q with error %v, expected %q", name, actual, err, contents)
		}
	}
}
