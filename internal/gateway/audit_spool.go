package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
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
	prefix      string
	unsaved     []spoolLine
	isRestoring atomic.Bool // the files have lines that the log lacks
	isSaving    atomic.Bool // saveLines is running in the background

	// These belong to saveLines.
	files     [2]*os.File // the first is active; nil until openFiles succeeds
	startedAt time.Time   // of the active file
	lineCount int         // of the active file
	readErrs  [2]error    // by path index; such a file may have the only copy of an entry
	readAt    time.Time   // of the last attempt
	content   []byte      // has been read, and awaits restoreLines
}

// getSpoolPrefix returns a path that no other running gateway uses, because it depends on the listening address.
func getSpoolPrefix(file config.Gateway) string {
	digest := sha256.Sum256([]byte(file.Listen + " " + filepath.Base(file.AuditLogFile)))
	return filepath.Join(file.StateDirectory, fmt.Sprintf("audit-spool-1-%x", digest[:8]))
}

// openSpool first appends each entry of an earlier run's spool that the log lacks. It must precede every append.
// The spool is in use even after an error, and commitLines repeats whatever could not be opened, read or appended.
func (a *auditWriter) openSpool(prefix string) error {
	a.spool = &auditSpool{prefix: prefix, startedAt: time.Now()}
	err := errors.Join(a.spool.openFiles(), a.spool.readFiles())
	_ = a.commitUnrestoredLines() // The next request reports an error of the log.
	return err
}

func (s *auditSpool) getPath(index int) string { return fmt.Sprintf("%s.%d", s.prefix, index) }

// openFiles does nothing once it has succeeded.
func (s *auditSpool) openFiles() (err error) {
	if s.files[0] != nil {
		return nil
	}
	defer func() {
		if err != nil {
			_, _ = s.files[0].Close(), s.files[1].Close() // Either may be nil.
			clear(s.files[:])
		}
	}()
	if err := os.MkdirAll(filepath.Dir(s.prefix), 0o700); err != nil {
		return err
	}
	for index := range s.files {
		if s.files[index], err = os.OpenFile(s.getPath(index), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(filepath.Dir(s.prefix))
}

// readFiles adds each file to content once. It repeats a failed read at most once per auditCheckInterval.
func (s *auditSpool) readFiles() error {
	if isFirst := s.readAt.IsZero(); isFirst || time.Since(s.readAt) >= auditCheckInterval {
		for index, previousErr := range s.readErrs {
			if !isFirst && previousErr == nil {
				continue
			}
			text, err := os.ReadFile(s.getPath(index))
			if errors.Is(err, os.ErrNotExist) && s.files[0] != nil {
				err = nil // Until openFiles succeeds, the file may appear with its directory.
			}
			if s.readErrs[index] = err; isFirst || err == nil {
				s.content = append(s.content, text...)
			}
		}
		s.readAt = time.Now()
	}
	return errors.Join(s.readErrs[:]...)
}

func (s *auditSpool) takeContent() (content []byte) {
	if s != nil && !s.isSaving.Load() {
		content, s.content = s.content, nil
	}
	return content
}

// restoreLines extends unrestoredLines. It makes the other lines recent, because a rotation that has copied the log may yet truncate it.
func (a *auditWriter) restoreLines(content []byte) {
	var lines, presentLines []recentLine
	isInLog := map[string]bool{} // An entry that was restored before has several offsets.
	for line := range bytes.Lines(content) {
		offsetText, text, _ := bytes.Cut(line, []byte(" "))
		endOffset, err := strconv.ParseInt(string(offsetText), 10, 64)
		var entry auditEntry
		if err != nil || !bytes.HasSuffix(text, []byte("\n")) || json.Unmarshal(text, &entry) != nil {
			continue // A crash has cut it off before its response.
		}
		if _, isKnown := isInLog[string(text)]; !isKnown {
			lines, isInLog[string(text)] = append(lines, recentLine{text, entry.Time}), false
		}
		if hasText, _ := a.file.hasTextBefore(endOffset, text); hasText { // After a read error, the entry is appended again.
			isInLog[string(text)] = true
			if endOffset > a.file.endOffset {
				a.file.lastLine, a.file.endOffset = text, endOffset
			}
		}
	}
	// Either file may be the newer one.
	slices.SortStableFunc(lines, func(x, y recentLine) int { return x.writtenAt.Compare(y.writtenAt) })
	for _, line := range lines {
		if isInLog[string(line.text)] {
			presentLines = append(presentLines, recentLine{line.text, time.Now()})
		} else {
			a.unrestoredLines = append(a.unrestoredLines, line.text)
		}
	}
	a.recentLines = append(presentLines, a.recentLines...) // replayCount refers to the final lines.
}

// commitUnrestoredLines keeps both files of the spool until it has succeeded, because they have the only copy of those lines.
func (a *auditWriter) commitUnrestoredLines() error {
	if content := a.spool.takeContent(); len(content) > 0 {
		a.restoreLines(content)
	}
	if len(a.unrestoredLines) == 0 {
		return nil
	}
	a.spool.isRestoring.Store(true)
	progress, err := a.commitChunks(a.unrestoredLines)
	if a.unrestoredLines = a.unrestoredLines[progress.durableCount:]; len(a.unrestoredLines) == 0 {
		a.unrestoredLines = nil
		a.spool.isRestoring.Store(false)
	}
	return err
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
// While a file is unreadable it empties neither, and stops adding lines after maxReplayCount.
func (s *auditSpool) saveLines(lines []spoolLine) error {
	err := s.openFiles()
	readErr := s.readFiles()
	if err != nil || len(lines) == 0 || readErr != nil && s.lineCount > maxReplayCount {
		return errors.Join(err, readErr)
	}
	isRestored := readErr == nil && len(s.content) == 0 && !s.isRestoring.Load()
	if isRestored && (time.Since(s.startedAt) > replayPeriod || s.lineCount > maxReplayCount) {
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
	return errors.Join(s.files[0].Sync(), readErr)
}

// closeFiles keeps them, because a rotation may truncate the log while the gateway is stopped. It leaves blocked files open.
func (s *auditSpool) closeFiles() error {
	if s == nil || s.isSaving.Load() || s.files[0] == nil {
		return nil
	}
	return errors.Join(s.files[0].Close(), s.files[1].Close())
}
