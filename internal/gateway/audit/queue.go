package audit

import (
	"container/list"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// errMayBeWritten accompanies a failure after which the lines may be in the log nevertheless.
var errMayBeWritten = errors.New("the entry may have been written")

// sink is a destination for lines. One goroutine uses it at a time, and its disk may block that goroutine for ever.
type sink interface {
	// commitLines returns nil once all of lines is durable. After an error the destination has none
	// of the lines, unless the error wraps errMayBeWritten. Without lines it checks the destination.
	commitLines(lines []byte) error
	// maxLineCount is the number of lines for which commitLines can promise that.
	maxLineCount() int
	close() error
}

// failurePolicy says what happens to a request whose line could not be written.
type failurePolicy uint8

const (
	discardAfterFailure failurePolicy = iota
	retainAfterFailure                // it stays in the queue until its line is durable
)

type request struct {
	line    []byte // nil for a check of the sink
	policy  failurePolicy
	result  chan error    // receives the result of the first attempt
	element *list.Element // nil unless the request waits in the queue
}

func newRequest(line []byte, policy failurePolicy) *request {
	return &request{line: line, policy: policy, result: make(chan error, 1)}
}

func (r *request) finish(err error) {
	select {
	case r.result <- err:
	default:
	}
}

// queue commits the lines of its requests to a sink, in order and in batches.
type queue struct {
	sink           sink
	committedCount atomic.Int64 // of batches with lines

	mutex           sync.Mutex
	requests        list.List // of *request
	maxBatchLength  int
	commitStartedAt time.Time // zero unless a goroutine is running drain
	isClosed        bool
}

func newQueue(destination sink) *queue {
	return &queue{sink: destination, maxBatchLength: destination.maxLineCount()}
}

func (q *queue) add(r *request) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		r.finish(os.ErrClosed)
		return
	}
	r.element = q.requests.PushBack(r)
	if q.commitStartedAt.IsZero() {
		q.commitStartedAt = time.Now()
		go q.drain()
	}
}

// cancel ends the wait for r. It returns the result of r if there is one by now, and otherwise an error that wraps cause.
func (q *queue) cancel(r *request, cause error) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(r.result) > 0:
		return <-r.result
	case r.element == nil && r.line != nil:
		return fmt.Errorf("%w; %w", cause, errMayBeWritten)
	case r.element != nil && r.policy == discardAfterFailure:
		q.requests.Remove(r.element)
	}
	return cause
}

// getCommitDuration returns for how long the current batch has been running, or 0.
func (q *queue) getCommitDuration() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.commitStartedAt.IsZero() {
		return 0
	}
	return time.Since(q.commitStartedAt)
}

// drain commits batches until the queue is empty or a batch fails.
func (q *queue) drain() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	defer func() { q.commitStartedAt = time.Time{} }()
	var lines []byte
	for q.requests.Len() > 0 {
		batch := q.takeRequestsLocked(q.maxBatchLength)
		q.commitStartedAt = time.Now()
		q.mutex.Unlock()
		lines = lines[:0]
		for _, r := range batch {
			lines = append(lines, r.line...)
		}
		err := q.sink.commitLines(lines)
		q.mutex.Lock()
		if err != nil {
			q.failRequestsLocked(batch, err)
			return
		}
		if len(lines) > 0 {
			q.committedCount.Add(1)
			q.maxBatchLength = min(2*q.maxBatchLength, q.sink.maxLineCount())
		}
		for _, r := range batch {
			r.finish(nil)
		}
	}
}

func (q *queue) takeRequestsLocked(maxCount int) []*request {
	requests := make([]*request, min(maxCount, q.requests.Len()))
	for index := range requests {
		requests[index] = q.requests.Remove(q.requests.Front()).(*request)
		requests[index].element = nil
	}
	return requests
}

// failRequestsLocked fails batch and all waiting requests, and puts the retained ones back. The next batches have 1, 2, 4
// and so on lines. So little free space suffices for progress, and no new entry needs a correction before the old ones are written.
func (q *queue) failRequestsLocked(batch []*request, err error) {
	q.maxBatchLength = 1
	waiting := q.takeRequestsLocked(q.requests.Len())
	for _, r := range batch {
		r.finish(err)
	}
	for _, r := range waiting {
		r.finish(unwrittenError{err})
	}
	for _, r := range slices.Concat(batch, waiting) {
		if r.policy == retainAfterFailure {
			r.element = q.requests.PushBack(r)
		}
	}
}

// unwrittenError is the result of a request that waited behind a failed batch.
type unwrittenError struct{ error }

func (e unwrittenError) Is(target error) bool {
	return target != errMayBeWritten && errors.Is(e.error, target)
}

// close refuses further requests. It returns flushErr, the result of the last flush, only if lines may be lost.
func (q *queue) close(flushErr error) error {
	q.mutex.Lock()
	wasClosed := q.isClosed
	isCommitting := !q.commitStartedAt.IsZero()
	hasRetainedLines := q.requests.Len() > 0
	q.isClosed = true
	q.mutex.Unlock()
	switch {
	case wasClosed:
		return nil
	case isCommitting:
		return flushErr
	case hasRetainedLines:
		return errors.Join(flushErr, q.sink.close())
	}
	return q.sink.close()
}
