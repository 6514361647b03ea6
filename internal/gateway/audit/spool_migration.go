package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// spoolPrefix starts the names of the files in which release 0.4.0 kept a copy of its recent entries.
	// Each line of such a file has a decimal offset, a space and an entry.
	spoolPrefix = "audit-spool-1-"
	// replayBatchLength bounds the replayed lines that wait ahead of a request's entry.
	replayBatchLength = 256
)

// ReplaySpool appends the entries of each spool file in stateDirectory, and then removes that file. A spool may have the
// only copy of an entry. Even one that the old log still has is appended, because a rotation may be about to truncate that log.
// A file that fails stays unchanged for the next call.
func (l *Log) ReplaySpool(ctx context.Context, stateDirectory string) error {
	files, err := os.ReadDir(stateDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if strings.HasPrefix(file.Name(), spoolPrefix) {
			err = errors.Join(err, l.replaySpoolFile(ctx, filepath.Join(stateDirectory, file.Name())))
		}
	}
	return err
}

func (l *Log) replaySpoolFile(ctx context.Context, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for lines := range slices.Chunk(parseSpoolFile(content), replayBatchLength) {
		if err := l.replayLines(ctx, lines); err != nil {
			return fmt.Errorf("append the entries of %s: %w", path, err)
		}
	}
	return os.Remove(path)
}

// parseSpoolFile skips a line that a crash has cut off, because its request got no response.
func parseSpoolFile(content []byte) (entryLines [][]byte) {
	for line := range bytes.Lines(content) {
		_, entryLine, _ := bytes.Cut(line, []byte(" "))
		if bytes.HasSuffix(entryLine, []byte("}\n")) && json.Valid(entryLine) {
			entryLines = append(entryLines, entryLine)
		}
	}
	return entryLines
}

func (l *Log) replayLines(ctx context.Context, lines [][]byte) error {
	requests := make([]*request, len(lines))
	for index, line := range lines {
		requests[index] = newRequest(line, discardAfterFailure)
		l.queue.add(requests[index])
	}
	for _, r := range requests {
		select {
		case err := <-r.result:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
