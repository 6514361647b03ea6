package requesttable

import (
	"cmp"
	"slices"
	"sync"
)

// This file keeps the table of a busy record small. Each version carries its whole table, so on a link
// that loses packets a large one makes every turn slow (docs/conditional-writes.md, "Finished requests").

const (
	maxFinishedCount      = 4096
	defaultKeptWriteCount = 16
)

// FinishedRequests has the IDs of a client's latest requests whose entries no call will ever look for.
// The zero value is ready, and safe for concurrent use. A nil pointer keeps nothing.
type FinishedRequests struct {
	// KeptWriteCount, unless zero, replaces defaultKeptWriteCount. Only tests and the simulator set it.
	KeptWriteCount int

	mutex             sync.Mutex
	current, previous map[uint64]bool
}

// AddID takes an ID that only one call has known, once that call has ended.
func (f *FinishedRequests) AddID(id uint64) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current == nil || len(f.current) == maxFinishedCount {
		f.previous = f.current
		f.current = map[uint64]bool{}
	}
	f.current[id] = true
}

// ContainsID is false for an ID that many later ones have displaced.
func (f *FinishedRequests) ContainsID(id uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.current[id] || f.previous[id]
}

// RemoveFinished removes the entries of finished that precede the last writes. It leaves the horizon as it is.
func (t *Table) RemoveFinished(finished *FinishedRequests) {
	if finished == nil {
		return
	}
	firstKept := t.findLastWrites(cmp.Or(finished.KeptWriteCount, defaultKeptWriteCount))
	earlier := slices.DeleteFunc(t.Entries[:firstKept], func(entry Entry) bool { return entry.IsAnchored && finished.ContainsID(entry.ID) })
	t.Entries = append(earlier, t.Entries[firstKept:]...)
}
