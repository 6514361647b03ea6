package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"pickett.example/maskstore/internal/admin/bulk/merge"
)

// ConflictLine is a line of a file of conflicts.
type ConflictLine struct {
	Source string `json:"source"`
	merge.Conflict
}

// LoadResolutions reads two files of conflicts in JSON. An empty path means no file.
// It skips the lines of other sources.
func LoadResolutions(source, keepStoredPath, takeSourcePath string) (map[merge.Conflict]merge.Resolution, error) {
	resolutions := map[merge.Conflict]merge.Resolution{}
	return resolutions, errors.Join(
		addResolutions(resolutions, source, keepStoredPath, merge.KeepStored),
		addResolutions(resolutions, source, takeSourcePath, merge.TakeSource),
	)
}

func addResolutions(resolutions map[merge.Conflict]merge.Resolution, source, path string, resolution merge.Resolution) error {
	if path == "" {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	for number := 1; ; number++ {
		var line ConflictLine
		err := decoder.Decode(&line)
		conflict := line.Conflict
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%s: conflict %d: %w", path, number, err)
		case conflict.Key == "" || conflict.Reason == "":
			return fmt.Errorf(
				"%s: conflict %d has no key or no reason, expected a line from import conflicts --json",
				path,
				number,
			)
		case line.Source != "" && line.Source != source:
			continue
		case resolutions[conflict] != merge.Unresolved && resolutions[conflict] != resolution:
			return fmt.Errorf(
				"%s: conflict %d, in %q, is in the files of both --keep-stored and --take-source",
				path,
				number,
				conflict.Key,
			)
		}
		resolutions[conflict] = resolution
	}
}
