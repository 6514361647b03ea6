package monitor

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

// maxQueuedLogBytes bounds the log lines that wait for the output.
const maxQueuedLogBytes = 1 << 20

// LogQueue is a writer of diagnostic log lines that never blocks and never fails, so that a full
// pipe, a full disk or a stopped terminal cannot stop a daemon. It drops the lines that its output
// does not accept, and reports their number once the output works again.
type LogQueue struct {
	output io.Writer

	mutex        sync.Mutex
	lines        [][]byte
	queuedBytes  int
	droppedCount int
	drained      chan struct{} // closed when the running drain returns; nil if none is running
}

// NewLogQueue returns a queue that writes to output in the background.
func NewLogQueue(output io.Writer) *LogQueue { return &LogQueue{output: output} }

// Write queues or drops one line.
func (q *LogQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes+len(line) > maxQueuedLogBytes {
		q.droppedCount++
		return len(line), nil
	}
	q.lines, q.queuedBytes = append(q.lines, bytes.Clone(line)), q.queuedBytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

// Flush waits until the queue is empty, or for timeout.
func (q *LogQueue) Flush(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

// drain writes each line separately, so that the lines of processes that share a pipe stay whole.
func (q *LogQueue) drain() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) > 0 {
		line, droppedCount := q.lines[0], q.droppedCount
		q.mutex.Unlock()
		err := q.writeLine(line, droppedCount)
		q.mutex.Lock()
		q.lines, q.queuedBytes = q.lines[1:], q.queuedBytes-len(line)
		if err != nil {
			q.droppedCount++
		} else {
			q.droppedCount -= droppedCount
		}
	}
	close(q.drained)
	q.lines, q.drained = nil, nil
}

func (q *LogQueue) writeLine(line []byte, droppedCount int) error {
	text := bytes.NewBuffer(line)
	if droppedCount > 0 {
		slog.New(slog.NewTextHandler(text, nil)).Warn("dropped log lines that the output did not accept", "count", droppedCount)
	}
	_, err := text.WriteTo(q.output)
	return err
}
