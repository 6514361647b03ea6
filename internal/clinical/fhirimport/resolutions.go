package fhirimport

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// ConflictLine is a line of a file of conflicts.
type ConflictLine struct {
	Source string `json:"source"`
	merge.Conflict
}

// ResolutionPaths name files of conflicts in JSON. An empty path means no file.
type ResolutionPaths struct {
	KeepStored, TakeSource, ConfirmIdentity string
}

// LoadResolutions reads the files of paths. It skips the lines of other sources.
func LoadResolutions(source string, paths ResolutionPaths) (map[merge.Conflict]merge.Resolution, error) {
	resolutions := map[merge.Conflict]merge.Resolution{}
	return resolutions, errors.Join(
		addResolutions(resolutions, source, paths.KeepStored, merge.KeepStored),
		addResolutions(resolutions, source, paths.TakeSource, merge.TakeSource),
		addResolutions(resolutions, source, paths.ConfirmIdentity, merge.ConfirmIdentity),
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
		conflict := line.WithoutDetail()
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
		case resolution == merge.ConfirmIdentity && conflict.Reason != merge.ReasonIdentity:
			return fmt.Errorf("%s: conflict %d has the reason %.40q, expected %s for --confirm-identity",
				path, number, conflict.Reason, merge.ReasonIdentity)
		case resolutions[conflict] != merge.Unresolved && resolutions[conflict] != resolution:
			return fmt.Errorf(
				"%s: conflict %d, in %q, is in both this file and that of another flag, expected one resolution",
				path,
				number,
				conflict.Key,
			)
		}
		resolutions[conflict] = resolution
	}
}
