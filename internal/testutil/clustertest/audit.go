package clustertest

import (
	"os"
	"path/filepath"
	"testing"
)

// ReadAuditLog returns the lines of all segments in a gateway's audit directory.
func ReadAuditLog(t testing.TB, directory string) (lines []byte) {
	t.Helper()
	files, err := os.ReadDir(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(directory, file.Name()))
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, content...)
	}
	return lines
}
