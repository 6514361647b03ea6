package reload

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestFileIsLoadedUntilItSucceedsAndAfterEachChange(t *testing.T) {
	file := File{Path: filepath.Join(t.TempDir(), "file")}
	errInvalid := errors.New("content is invalid")
	for index, step := range []struct {
		content        string
		loadErr        error
		isLoadExpected bool
	}{
		{"", nil, true},
		{"a", errInvalid, true},
		{"a", nil, true},
		{"a", nil, false},
		{"b", errInvalid, true},
		{"a", nil, false},
		{"b", nil, true},
	} {
		if err := os.WriteFile(file.Path, []byte(step.content), 0o600); err != nil {
			t.Fatal(err)
		}
		isLoaded, err := file.LoadIfChanged(func(content []byte) (bool, error) { return string(content) == step.content, step.loadErr })
		if isLoaded != step.isLoadExpected || !errors.Is(err, step.loadErr) {
			t.Errorf("step %d returned %v and %v, expected %v and %v", index, isLoaded, err, step.isLoadExpected, step.loadErr)
		}
	}
}
