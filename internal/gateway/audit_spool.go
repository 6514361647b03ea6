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

var (
	errSpoolBlocked = fmt.Errorf("a write has been blocked for over %v", spoolTimeout)
	errSpoolRemoved = errors.New("an audit-spool file was removed or replaced; the next file has only later entries")
)

type spoolLine struct {
	endOffset int64
	text      []byte
}

// savedLine is a line that was read from a file of the spool.
type savedLine struct {
	spoolLine
	entryTime time.Time
}

func compareEntryTimes(x, y savedLine) int { return x.entryTime.Compare(y.entryTime) }

// auditSpool is a durable copy of an auditWriter's recentLines, so that a crash does not complete a truncation's loss.
// It alternates between two files. Each line is an entry's end offset in the log, a space, and the entry.
type auditSpool struct {
	prefix      string
	unsaved     []spoolLine
	isRestoring atomic.Bool // the files have lines that the log lacks
	isSaving    atomic.Bool // saveLines is running in the background

	// These belong to saveLines.
	files       [2]*os.File    // the first is active; nil until openFiles succeeds
	fileInfos   [2]os.FileInfo // by path index
	activeIndex int            // the path index of the active file
	startedAt   time.Time      // of the active file, or of this run if that is later
	lineCount   int            // added to the active file since it became active, also by earlier runs
	readErrs    [2]error       // by path index; such a file may have the only copy of an entry
	readAt      time.Time      // of the last attempt
	content     []savedLine    // has been read, and awaits restoreLines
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
	_, _ = a.commitLines(nil) // The next request reports an error of the log.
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
			s.releaseFiles()
		}
	}()
	if err := os.MkdirAll(filepath.Dir(s.prefix), 0o700); err != nil {
		return err
	}
	for index := range s.files {
		pathIndex := (s.activeIndex + index) % len(s.files)
		if s.files[index], err = os.OpenFile(s.getPath(pathIndex), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
			return err
		}
		if s.fileInfos[pathIndex], err = s.files[index].Stat(); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(filepath.Dir(s.prefix))
}

func (s *auditSpool) releaseFiles() {
	_, _ = s.files[0].Close(), s.files[1].Close() // Either may be nil.
	clear(s.files[:])
}

// releaseRemovedFiles lets openFiles open both files again if the path of either names another file or none.
func (s *auditSpool) releaseRemovedFiles() error {
	if s.files[0] == nil {
		return nil
	}
	for index, expected := range s.fileInfos {
		if info, err := os.Stat(s.getPath(index)); errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(info, expected) {
			s.releaseFiles()
			return errSpoolRemoved
		}
	}
	return nil
}

func (s *auditSpool) swapFiles() {
	s.files[0], s.files[1], s.activeIndex = s.files[1], s.files[0], 1-s.activeIndex
	s.startedAt, s.lineCount = time.Now(), 0
}

// resumeActiveFile continues the previous run's file and lineCount, so that short runs empty the older file too. lines is by path index.
func (s *auditSpool) resumeActiveFile(lines [2][]savedLine) {
	lineCounts := [2]int{countLaterLines(lines[0], lines[1]), countLaterLines(lines[1], lines[0])}
	if len(lines[0]) > 0 && (len(lines[1]) == 0 || lineCounts[1] > lineCounts[0]) { // An empty file counts as the newer one.
		s.swapFiles()
	}
	s.lineCount = lineCounts[s.activeIndex]
}

// countLaterLines returns how many final lines are known to have been saved after the newest of otherLines.
func countLaterLines(lines, otherLines []savedLine) int {
	if len(otherLines) == 0 {
		return 0
	}
	newest := slices.MaxFunc(otherLines, compareEntryTimes)
	for len(lines) > 0 && lines[0].entryTime.Before(newest.entryTime) {
		lines = lines[1:]
	}
	return len(lines)
}

func parseSpoolFile(content []byte) (lines []savedLine) {
	for line := range bytes.Lines(content) {
		offsetText, text, _ := bytes.Cut(line, []byte(" "))
		endOffset, err := strconv.ParseInt(string(offsetText), 10, 64)
		var entry auditEntry
		if err != nil || !bytes.HasSuffix(text, []byte("\n")) || json.Unmarshal(text, &entry) != nil {
			continue // A crash has cut it off before its response.
		}
		lines = append(lines, savedLine{spoolLine{endOffset, text}, entry.Time})
	}
	return lines
}

// readFiles adds each file to content once. It repeats a failed read at most once per auditCheckInterval.
func (s *auditSpool) readFiles() error {
	if isFirst := s.readAt.IsZero(); isFirst || time.Since(s.readAt) >= auditCheckInterval {
		var lines [2][]savedLine
		for index, previousErr := range s.readErrs {
			if !isFirst && previousErr == nil {
				continue
			}
			text, err := os.ReadFile(s.getPath(index))
			if errors.Is(err, os.ErrNotExist) && s.files[0] != nil {
				err = nil // Until openFiles succeeds, the file may appear with its directory.
			}
			if s.readErrs[index] = err; isFirst || err == nil {
				lines[index] = parseSpoolFile(text)
			}
		}
		if isFirst && errors.Join(s.readErrs[:]...) == nil {
			s.resumeActiveFile(lines)
		}
		s.content, s.readAt = slices.Concat(s.content, lines[0], lines[1]), time.Now()
	}
	return errors.Join(s.readErrs[:]...)
}

func (s *auditSpool) takeContent() (content []savedLine) {
	if s != nil && !s.isSaving.Load() {
		content, s.content = s.content, nil
	}
	return content
}

// restoreLines extends unrestoredLines by the oldest entry that the log lacks and by every later one, so that no entry evicts a newer one
// from recentLines or the spool. It makes the earlier lines recent, because a rotation that has copied the log may yet truncate it.
func (a *auditWriter) restoreLines(content []savedLine) {
	slices.SortStableFunc(content, compareEntryTimes) // Either file may be the newer one.
	var lines [][]byte
	isInLog := map[[sha256.Size]byte]bool{} // An entry that was restored before has several offsets.
	for _, line := range content {
		digest := sha256.Sum256(line.text)
		if _, isKnown := isInLog[digest]; !isKnown {
			lines, isInLog[digest] = append(lines, line.text), false
		}
		if hasText, _ := a.file.hasTextBefore(line.endOffset, line.text); hasText { // After a read error, the entry is appended again.
			isInLog[digest] = true
			if line.endOffset > a.file.endOffset {
				a.file.lastLine, a.file.endOffset = line.text, line.endOffset
			}
		}
	}
	var presentLines []recentLine
	for ; len(lines) > 0 && isInLog[sha256.Sum256(lines[0])]; lines = lines[1:] {
		presentLines = append(presentLines, recentLine{lines[0], time.Now()})
	}
	if len(lines) > 0 {
		for _, line := range a.recentLines { // There are some only if a file was unreadable at the start.
			lines = append(lines, line.text)
		}
	}
	a.unrestoredLines = append(a.unrestoredLines, lines...)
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

// startSave saves the last maxReplayCount added lines in the background, and wait waits for that for at most spoolTimeout.
// While an earlier save is blocked, they remain for a later call, and wait fails at once.
func (s *auditSpool) startSave() (wait func() error) {
	if s == nil {
		return func() error { return nil }
	}
	s.unsaved = s.unsaved[max(0, len(s.unsaved)-maxReplayCount):]
	if s.isSaving.Load() {
		return func() error { return errSpoolBlocked }
	}
	lines, result := s.takeLines(), make(chan error, 1)
	s.isSaving.Store(true)
	go func() {
		err := errors.Join(s.releaseRemovedFiles(), s.saveLines(lines))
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
	if err != nil || readErr != nil && s.lineCount > maxReplayCount {
		return errors.Join(err, readErr)
	}
	isRestored := readErr == nil && len(s.content) == 0 && !s.isRestoring.Load()
	if isRestored && (len(lines) > 0 && time.Since(s.startedAt) > replayPeriod || s.lineCount >= maxReplayCount) {
		if err := os.Truncate(s.files[1].Name(), 0); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		s.swapFiles()
	}
	if len(lines) == 0 {
		return readErr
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
