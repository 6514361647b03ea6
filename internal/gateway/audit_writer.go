package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"
)

const (
	// A rotation that copies and truncates the file drops what was appended between the two steps.
	// So the entries of the last replayPeriod, up to maxReplayCount, are appended again after a truncation.
	replayPeriod   = 30 * time.Second
	maxReplayCount = 1 << 16

	// creationTimeout is how long a rotation that has renamed the file may take to create the next one.
	// If the gateway were first, logrotate would report an error and move the new file out of the rotation.
	creationTimeout       = 50 * time.Millisecond
	creationRetryInterval = time.Millisecond
)

type recentLine struct {
	text      []byte
	writtenAt time.Time
}

// commitProgress counts the first lines of a batch.
type commitProgress struct {
	durableCount int // are on disk, or in the pipe
	writtenCount int // may be in the file, in whole or in part; at least durableCount
}

// auditWriter writes lines to whichever file is at a path. One goroutine uses it at a time, and its disk may block that for ever.
type auditWriter struct {
	path        string
	file        *auditFile
	recentLines []recentLine
	spool       *auditSpool // may be nil
	spoolErr    error       // of the last commitLines
	replayCount int         // the number of final recentLines that a truncation may have dropped
	hasFailed   bool        // the last commitChunks failed

	unrestoredLines [][]byte // of an earlier run's spool, which the log lacks
}

// commitLines returns a nil error once lines are on disk. Without lines, it follows a rotation and checks the file.
func (a *auditWriter) commitLines(lines [][]byte) (commitProgress, error) {
	if err := a.commitUnrestoredLines(); err != nil {
		return commitProgress{}, err
	}
	return a.commitChunks(lines)
}

func (a *auditWriter) commitChunks(lines [][]byte) (total commitProgress, err error) {
	defer func() { a.hasFailed = err != nil }()
	for {
		startIndex := total.durableCount
		endIndex := startIndex + a.getChunkLength(startIndex, len(lines)-startIndex)
		chunk, err := a.commitChunk(lines[startIndex:endIndex])
		total = commitProgress{startIndex + chunk.durableCount, startIndex + chunk.writtenCount}
		if err != nil || endIndex == len(lines) {
			return total, err
		}
	}
}

// getChunkLength returns how many lines share the next fsync. After a failure those are 1, 2, 4 and so on,
// because each line of a failed fsync must be repeated or corrected.
func (a *auditWriter) getChunkLength(durableCount, remainingCount int) int {
	if a.hasFailed {
		return min(durableCount+1, remainingCount)
	}
	return remainingCount
}

// commitChunk writes lines up to the first that fails, and syncs them once.
func (a *auditWriter) commitChunk(lines [][]byte) (progress commitProgress, err error) {
	if err := a.followRotation(); err != nil {
		return progress, err
	}
	a.pruneRecentLines(time.Now())
	if a.file.info.Mode().Type() == fs.ModeNamedPipe && hasPeerClosed(a.file.file) {
		return progress, fmt.Errorf("the pipe %s has no reader: %w", a.path, syscall.EPIPE)
	}
	firstFile, completeCount := a.file, 0
	for _, line := range lines {
		var mayBeWritten bool
		if mayBeWritten, err = a.writeLine(recentLine{line, time.Now()}); mayBeWritten {
			progress.writtenCount++
		}
		if err != nil {
			break
		}
		completeCount++
	}
	// After a rotation, err may be that of the previous file's fsync, or of the replay of the complete lines.
	if err != nil && (completeCount == 0 || a.file != firstFile || a.replayCount > 0) {
		return progress, err
	}
	if syncErr := a.syncLines(); syncErr != nil {
		return progress, errors.Join(err, syncErr)
	}
	progress.durableCount = completeCount
	return progress, err
}

func (a *auditWriter) syncLines() error {
	waitForSpool := a.spool.startSave()
	defer func() { a.spoolErr = waitForSpool() }() // The log has the entries, so this refuses no request.
	return a.file.sync()
}

// writeLine checks the path after the write too, because a rotation may have compressed and removed the file just before it.
// Each further iteration takes another rotation.
func (a *auditWriter) writeLine(line recentLine) (mayBeWritten bool, err error) {
	for {
		if err := a.followRotation(); err != nil {
			return mayBeWritten, err
		}
		previousBytes := a.file.writtenBytes
		err := a.file.writeLine(line.text)
		mayBeWritten = mayBeWritten || a.file.writtenBytes > previousBytes
		if err != nil {
			return mayBeWritten, err
		}
		if a.file.isAt(a.path) && !a.file.isTruncated() {
			a.recentLines = append(a.recentLines, line)
			a.spool.addLine(a.file.endOffset, line.text)
			a.pruneRecentLines(line.writtenAt)
			return true, nil
		}
	}
}

func (a *auditWriter) pruneRecentLines(now time.Time) {
	isExpired := func(line recentLine) bool { return !a.file.hasReadError && now.Sub(line.writtenAt) > replayPeriod }
	for len(a.recentLines) > a.replayCount && (len(a.recentLines) > maxReplayCount || isExpired(a.recentLines[0])) {
		a.recentLines[0], a.recentLines = recentLine{}, a.recentLines[1:]
	}
}

// followRotation reopens a path that names another file or none, and makes up for a truncation.
func (a *auditWriter) followRotation() error {
	if a.file.isTruncated() {
		a.file.forgetTruncation()
		a.replayCount = len(a.recentLines)
	}
	if !a.file.isAt(a.path) {
		next, err := a.openNextFile()
		if err != nil {
			return err
		}
		previous := a.file
		a.file = next
		if err := previous.close(); err != nil {
			return err
		}
	}
	return a.replayLines()
}

// replayLines reduces replayCount only by lines that are on disk.
func (a *auditWriter) replayLines() (err error) {
	for durableCount := 0; a.replayCount > 0 && err == nil; {
		completeCount := 0
		for _, line := range a.recentLines[len(a.recentLines)-a.replayCount:][:a.getChunkLength(durableCount, a.replayCount)] {
			if err = a.file.writeLine(line.text); err != nil {
				break
			}
			completeCount++
		}
		if syncErr := a.file.sync(); syncErr != nil {
			return errors.Join(err, syncErr)
		}
		durableCount += completeCount
		a.replayCount -= completeCount
	}
	return err
}

func (a *auditWriter) openNextFile() (*auditFile, error) {
	if !a.file.info.Mode().IsRegular() {
		return openAuditFile(a.path, 0) // A collector that recreates its pipe would remove a regular file with its entries.
	}
	for deadline := time.Now().Add(creationTimeout); !a.hasFailed && time.Now().Before(deadline); time.Sleep(creationRetryInterval) {
		if file, err := openAuditFile(a.path, 0); err == nil {
			return file, nil
		}
	}
	return openAuditFile(a.path, os.O_CREATE)
}
