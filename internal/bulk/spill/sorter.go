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
	maxMergeWidth      = 64 // runs that one merge reads at a time
	entryOverheadBytes = 96 // an Entry and its allocation padding
)

// Entry is one item. Entries are ordered by Key, then Value, then Origin.
type Entry struct {
	Key    string
	Value  []byte
	Origin uint64 // the caller's position of the entry in its input
}

func compareEntries(a, b Entry) int {
	if order := strings.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.Value, b.Value), cmp.Compare(a.Origin, b.Origin))
}

// Sorter is an external merge sort. It is not safe for concurrent use.
type Sorter struct {
	directory      string
	maxBufferBytes int

	buffer      []Entry
	bufferBytes int
	runs        []*run
}

// NewSorter returns a Sorter that writes a sorted run to directory whenever it holds
// maxBufferBytes. An empty directory means the system's temporary directory.
func NewSorter(directory string, maxBufferBytes int) *Sorter {
	return &Sorter{directory: directory, maxBufferBytes: maxBufferBytes}
}

// Add inserts entry and takes ownership of its Value.
func (s *Sorter) Add(entry Entry) error {
	s.buffer = append(s.buffer, entry)
	s.bufferBytes += len(entry.Key) + len(entry.Value) + entryOverheadBytes
	if s.bufferBytes < s.maxBufferBytes {
		return nil
	}
	err := s.appendRun(s.sortBuffer())
	s.buffer, s.bufferBytes = nil, 0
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
	err := removeRuns(s.runs)
	s.runs, s.buffer = nil, nil
	return err
}

// entrySource returns the next entry in order, or io.EOF after the last one.
type entrySource func() (Entry, error)

func (s *Sorter) sortBuffer() entrySource {
	slices.SortFunc(s.buffer, compareEntries)
	remaining := s.buffer
	return func() (Entry, error) {
		if len(remaining) == 0 {
			return Entry{}, io.EOF
		}
		entry := remaining[0]
		remaining = remaining[1:]
		return entry, nil
	}
}

func (s *Sorter) appendRun(source entrySource) error {
	newRun, err := writeRun(s.directory, source)
	if err == nil {
		s.runs = append(s.runs, newRun)
	}
	return err
}

// openSource merges runs until at most maxMergeWidth remain, which bounds the memory
// of the final merge, and returns that merge.
func (s *Sorter) openSource(ctx context.Context) (entrySource, error) {
	for len(s.runs) > maxMergeWidth {
		inputs := s.runs[:min(maxMergeWidth, len(s.runs)-maxMergeWidth+1)]
		source, err := mergeRuns(ctx, inputs)
		if err != nil {
			return nil, err
		}
		if err := s.appendRun(source); err != nil {
			return nil, err
		}
		s.runs = s.runs[len(inputs):]
		if err := removeRuns(inputs); err != nil {
			return nil, err
		}
	}
	return mergeRuns(ctx, s.runs, s.sortBuffer())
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
