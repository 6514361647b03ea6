// Package spill sorts more entries than fit in memory, through encrypted temporary files.
package spill

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"strings"
)

const (
	maxWriterCount     = 3   // full buffers that are sorted and written at a time
	maxMergeWidth      = 128 // runs that one merge reads at a time
	entryOverheadBytes = 96  // an Entry and its allocation padding
)

// Entry is one item. Entries are ordered by Key, then Value, then Origin.
type Entry struct {
	Key    string
	Value  []byte
	Origin uint64 // the caller's position of the entry in its input
}

func (e Entry) getSize() int { return len(e.Key) + len(e.Value) + entryOverheadBytes }

func compareEntries(a, b Entry) int {
	if order := strings.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.Value, b.Value), cmp.Compare(a.Origin, b.Origin))
}

// Sorter is an external merge sort. It is not safe for concurrent use. After an error, only Close may be called.
type Sorter struct {
	directory      string
	maxBufferBytes int

	buffer      []Entry
	bufferBytes int
	writers     []chan writeResult // the runs that are being written, oldest first
	runs        []*run
}

type writeResult struct {
	run *run
	err error
}

// NewSorter returns a Sorter that holds up to maxBytes of entries in memory, and writes
// the others to directory. An empty directory means the system's temporary directory.
func NewSorter(directory string, maxBytes int) *Sorter {
	return &Sorter{directory: directory, maxBufferBytes: maxBytes / (maxWriterCount + 1)}
}

// Add inserts entry and takes ownership of its Value.
func (s *Sorter) Add(entry Entry) error {
	s.buffer = append(s.buffer, entry)
	s.bufferBytes += entry.getSize()
	if s.bufferBytes < s.maxBufferBytes {
		return nil
	}
	if err := s.waitForWriters(maxWriterCount - 1); err != nil {
		return err
	}
	entries, writer := s.buffer, make(chan writeResult, 1)
	s.buffer, s.bufferBytes, s.writers = nil, 0, append(s.writers, writer)
	go func() {
		newRun, err := writeRun(s.directory, sortEntries(entries))
		writer <- writeResult{newRun, err}
	}()
	return nil
}

// waitForWriters collects runs until at most remainingCount are being written.
func (s *Sorter) waitForWriters(remainingCount int) error {
	var err error
	for ; len(s.writers) > remainingCount; s.writers = s.writers[1:] {
		result := <-s.writers[0]
		if err = cmp.Or(err, result.err); result.err == nil {
			s.runs = append(s.runs, result.run)
		}
	}
	return err
}

// All iterates over the entries in order, and stops after the first error.
// It may be called repeatedly. The caller must not modify an entry's Value.
func (s *Sorter) All(ctx context.Context) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		source, err := s.openSource(ctx)
		for err == nil {
			var entry Entry
			if entry, err = source(); err == nil && !yield(entry, nil) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(Entry{}, err)
		}
	}
}

// Close deletes the temporary files.
func (s *Sorter) Close() error {
	_ = s.waitForWriters(0) // a run that nobody will read may fail
	err := removeRuns(s.runs)
	s.runs, s.buffer = nil, nil
	return err
}

// entrySource returns the next entry in order, or io.EOF after the last one. It must not be called after an error.
type entrySource func() (Entry, error)

func sortEntries(remaining []Entry) entrySource {
	slices.SortFunc(remaining, compareEntries)
	return func() (Entry, error) {
		if len(remaining) == 0 {
			return Entry{}, io.EOF
		}
		entry := remaining[0]
		remaining = remaining[1:]
		return entry, nil
	}
}

// openSource merges runs until at most maxMergeWidth remain, which bounds the memory
// of the final merge, and returns that merge.
func (s *Sorter) openSource(ctx context.Context) (entrySource, error) {
	if err := s.waitForWriters(0); err != nil {
		return nil, err
	}
	for len(s.runs) > maxMergeWidth {
		inputs := s.runs[:min(maxMergeWidth, len(s.runs)-maxMergeWidth+1)]
		source, err := mergeRuns(ctx, inputs)
		if err != nil {
			return nil, err
		}
		merged, err := writeRun(s.directory, source)
		if err != nil {
			return nil, err
		}
		s.runs = append(s.runs[len(inputs):], merged)
		if err := removeRuns(inputs); err != nil {
			return nil, err
		}
	}
	return mergeRuns(ctx, s.runs, sortEntries(s.buffer))
}

func mergeRuns(ctx context.Context, runs []*run, sources ...entrySource) (entrySource, error) {
	for _, input := range runs {
		source, err := input.openSource()
		if err != nil {
			return nil, err
		}
		sources = append(sources, source)
	}
	var cursors cursorHeap
	for _, source := range sources {
		if entry, err := source(); err == nil {
			heap.Push(&cursors, &cursor{entry, source})
		} else if !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return func() (Entry, error) {
		if len(cursors) == 0 {
			return Entry{}, io.EOF
		}
		lowest := cursors[0]
		entry := lowest.entry
		var err error
		if lowest.entry, err = lowest.source(); errors.Is(err, io.EOF) {
			heap.Pop(&cursors)
		} else if err != nil {
			return Entry{}, err
		} else {
			heap.Fix(&cursors, 0)
		}
		return entry, ctx.Err()
	}, nil
}

type cursor struct {
	entry  Entry
	source entrySource
}

type cursorHeap []*cursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return compareEntries(h[i].entry, h[j].entry) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(item any)     { *h = append(*h, item.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
