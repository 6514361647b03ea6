package gateway

import (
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

// partialWriteError is a failure of commitLines after writtenCount lines have reached the file.
type partialWriteError struct {
	error
	writtenCount int
}

func (e partialWriteError) Unwrap() error { return e.error }

// auditWriter writes lines to whichever file is at a path. One goroutine uses it at a time, and its disk may block that for ever.
type auditWriter struct {
	path        string
	file        *auditFile
	recentLines []recentLine
	spool       *auditSpool // may be nil
	spoolErr    error       // of the last commitLines
	replayCount int         // the number of final recentLines that a truncation may have dropped
	hasFailed   bool        // the last commitLines failed
}

// commitLines returns nil once lines are on disk. Without lines, it follows a rotation and checks the file.
func (a *auditWriter) commitLines(lines [][]byte) (err error) {
	defer func() { a.hasFailed = err != nil }()
	if err := a.followRotation(); err != nil {
		return err
	}
	a.pruneRecentLines(time.Now())
	if a.file.info.Mode().Type() == fs.ModeNamedPipe && hasPeerClosed(a.file.file) {
		return fmt.Errorf("the pipe %s has no reader: %w", a.path, syscall.EPIPE)
	}
	for index, line := range lines {
		if err := a.writeLine(recentLine{line, time.Now()}); err != nil {
			return partialWriteError{err, index}
		}
	}
	waitForSpool := a.spool.startSave()
	defer func() { a.spoolErr = waitForSpool() }() // The log has the entries, so this refuses no request.
	return a.file.sync()
}

// writeLine checks the path after the write too, because a rotation may have compressed and removed the file just before it.
// Each further iteration takes another rotation.
func (a *auditWriter) writeLine(line recentLine) error {
	for {
		if err := a.followRotation(); err != nil {
			return err
		}
		if err := a.file.writeLine(line.text); err != nil {
			return err
		}
		if a.file.isAt(a.path) && !a.file.isTruncated() {
			a.recentLines = append(a.recentLines, line)
			a.spool.addLine(a.file.endOffset, line.text)
			a.pruneRecentLines(line.writtenAt)
			return nil
		}
	}
}

func (a *auditWriter) pruneRecentLines(now time.Time) {
	for len(a.recentLines) > a.replayCount && (len(a.recentLines) > maxReplayCount || now.Sub(a.recentLines[0].writtenAt) > replayPeriod) {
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
	for ; a.replayCount > 0; a.replayCount-- {
		if err := a.file.writeLine(a.recentLines[len(a.recentLines)-a.replayCount].text); err != nil {
			return err
		}
	}
	return nil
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
