package monitor

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// faultyOutput blocks until unblocked is closed, and then fails while err is set.
type faultyOutput struct {
	unblocked chan struct{}
	err       error
	written   strings.Builder
}

func (o *faultyOutput) Write(line []byte) (int, error) {
	if <-o.unblocked; o.err != nil {
		return 0, o.err
	}
	return o.written.Write(line)
}

func TestLogQueueDropsAndCountsWhatTheOutputRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &faultyOutput{unblocked: make(chan struct{})}
		queue, line := NewLogQueue(output), append(bytes.Repeat([]byte("x"), 1023), '\n')
		lineCapacity := maxQueuedLogBytes / len(line)
		writeLines := func(lineCount int) {
			for range lineCount {
				if _, err := queue.Write(line); err != nil {
					t.Fatal(err)
				}
			}
			queue.Flush(time.Second)
		}
		writeLines(lineCapacity + 7)
		close(output.unblocked)
		queue.Flush(time.Second)
		output.err = io.ErrClosedPipe
		writeLines(3)
		output.err = nil
		writeLines(1)
		for text, expectedCount := range map[string]int{string(line): lineCapacity + 1, "count=7\n": 1, "count=3\n": 1, "dropped": 2} {
			if count := strings.Count(output.written.String(), text); count != expectedCount {
				t.Errorf("the output has %.20q %d times, expected %d", text, count, expectedCount)
			}
		}
	})
}
