package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/atomicfile"
	"pickett.example/maskstore/internal/config"
)

// spoolTimeout is how much longer than the log's fsync that of the spool may delay a response.
const spoolTimeout = 500 * time.Millisecond

var errSpoolBlocked = fmt.Errorf("a write has been blocked for over %v", spoolTimeout)

type spoolLine struct {
	endOffset int64
	text      []byte
}

// auditSpool is a durable copy of an auditWriter's recentLines, so that a crash does not complete a truncation's loss.
// It alternates between two files. Each line is an entry's end offset in the log, a space, and the entry.
type auditSpool struct {
	unsaved  []spoolLine
	isSaving atomic.Bool // saveLines is running in the background

	// These belong to saveLines.
	files     [2]*os.File // the first is active
	startedAt time.Time   // of the active file
	lineCount int         // of the active file
}

// getSpoolPrefix returns a path that no other running gateway uses, because it depends on the listening address.
func getSpoolPrefix(file config.Gateway) string {
	digest := sha256.Sum256([]byte(file.Listen + " " + filepath.Base(file.AuditLogFile)))
	return filepath.Join(file.StateDirectory, fmt.Sprintf("audit-spool-1-%x", digest[:8]))
}

// openSpool first appends each entry of an earlier run's spool that the log lacks. It must precede every append.
// What the log does not accept now is replayed before the next entry. Only a spool that cannot be opened or read stays off.
func (a *auditWriter) openSpool(prefix string) (err error) {
	spool := &auditSpool{startedAt: time.Now()}
	defer func() {
		if a.spool == nil {
			_, _ = spool.files[0].Close(), spool.files[1].Close() // Either may be nil.
		}
	}()
	if err := os.MkdirAll(filepath.Dir(prefix), 0o700); err != nil {
		return err
	}
	for index := range spool.files {
		if spool.files[index], err = os.OpenFile(fmt.Sprintf("%s.%d", prefix, index), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	if err := a.restoreLines(spool); err != nil {
		return err
	}
	if a.file.sync() != nil {
		a.replayCount = len(a.recentLines)
	}
	a.spool = spool
	return errors.Join(spool.saveLines(spool.takeLines()), atomicfile.SyncDirectory(filepath.Dir(prefix)))
}

// restoreLines also makes the lines recent, because a rotation that has copied the log may yet truncate it.
func (a *auditWriter) restoreLines(spool *auditSpool) error {
	content, err := io.ReadAll(io.MultiReader(spool.files[0], spool.files[1]))
	if err != nil {
		return err
	}
	isInLog := map[string]bool{} // An entry that was restored before has several offsets.
	for line := range bytes.Lines(content) {
		offsetText, text, _ := bytes.Cut(line, []byte(" "))
		endOffset, err := strconv.ParseInt(string(offsetText), 10, 64)
		var entry auditEntry
		if err != nil || !bytes.HasSuffix(text, []byte("\n")) || json.Unmarshal(text, &entry) != nil {
			continue // A crash has cut it off before its response.
		}
		if _, isKnown := isInLog[string(text)]; !isKnown {
			a.recentLines, isInLog[string(text)] = append(a.recentLines, recentLine{text, entry.Time}), false
		}
		if !a.file.lacksTextBefore(endOffset, text) {
			isInLog[string(text)] = true
			a.file.lastLine, a.file.endOffset = text, endOffset
		}
	}
	// Either file may be the newer one.
	slices.SortStableFunc(a.recentLines, func(x, y recentLine) int { return x.writtenAt.Compare(y.writtenAt) })
	for index, line := range a.recentLines {
		a.recentLines[index].writtenAt = time.Now()
		if isInLog[string(line.text)] || a.replayCount > 0 {
			continue
		}
		if a.file.writeLine(line.text) != nil {
			a.replayCount = len(a.recentLines) - index
			continue
		}
		spool.addLine(a.file.endOffset, line.text)
	}
	return nil
}

// addLine does nothing if s is nil, as do startSave and closeFiles.
func (s *auditSpool) addLine(endOffset int64, text []byte) {
	if s != nil {
		s.unsaved = append(s.unsaved, spoolLine{endOffset, text})
	}
}

func (s *auditSpool) takeLines() []spoolLine {
	lines := s.unsaved
	s.unsaved = nil
	return lines
}

// startSave saves the added lines in the background, and wait waits for that for at most spoolTimeout.
// While an earlier save is blocked, the last maxReplayCount lines remain for a later call, and wait fails at once.
func (s *auditSpool) startSave() (wait func() error) {
	if s == nil {
		return func() error { return nil }
	}
	if s.isSaving.Load() {
		s.unsaved = s.unsaved[max(0, len(s.unsaved)-maxReplayCount):]
		return func() error { return errSpoolBlocked }
	}
	lines, result := s.takeLines(), make(chan error, 1)
	s.isSaving.Store(true)
	go func() {
		err := s.saveLines(lines)
		s.isSaving.Store(false)
		result <- err
	}()
	return func() error {
		select {
		case err := <-result:
			return err
		case <-time.After(spoolTimeout):
			return errSpoolBlocked
		}
	}
}

// saveLines empties the older file once the active one has every line that is still recent.
func (s *auditSpool) saveLines(lines []spoolLine) error {
	if len(lines) == 0 {
		return nil
	}
	if time.Since(s.startedAt) > replayPeriod || s.lineCount > maxReplayCount {
		if err := os.Truncate(s.files[1].Name(), 0); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		s.files[0], s.files[1], s.startedAt, s.lineCount = s.files[1], s.files[0], time.Now(), 0
	}
	s.lineCount += len(lines)
	content := []byte("\n") // An earlier write may have been partial.
	for _, line := range lines {
		content = fmt.Appendf(content, "%d %s", line.endOffset, line.text)
	}
	if _, err := s.files[0].Write(content); err != nil {
		return err
	}
	return s.files[0].Sync()
}

// closeFiles keeps them, because a rotation may truncate the log while the gateway is stopped. It leaves blocked files open.
func (s *auditSpool) closeFiles() error {
	if s == nil || s.isSaving.Load() {
		return nil
	}
	return errors.Join(s.files[0].Close(), s.files[1].Close())
}
