package atomicfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

// Whatever has a name while the content is written would outlast SIGKILL or SIGPIPE.
func TestUnfinishedFileHasNoName(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	probe, _ := createUnnamedFile(path)
	if probe == nil {
		t.Skip("the file system has no O_TMPFILE")
	}
	defer probe.Close()
	err := WriteStream(path, 0o600, func(output io.Writer) error {
		_, err := output.Write([]byte("content"))
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("the directory holds %v, expected nothing", entries)
		}
		return err
	})
	if content, _ := os.ReadFile(path); err != nil || string(content) != "content" {
		t.Errorf("content is %q and error is %v", content, err)
	}
}
