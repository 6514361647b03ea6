package scan

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

const (
	// maxSharedPageCount bounds the pages of each member that a SharedScan retains.
	maxSharedPageCount = 2
	// A target lists up to this many times the records that it needs, in order to share the listings.
	// Without a limit, a Byzantine target could make the others compare many records.
	maxSharedSelectionFactor = 8
)

// SharedScan holds the requests that the catch-ups of several members of one partition have in common.
// Each catch-up applies its own rule to the replies, and waits for no other.
//
// All of them join before the first request is sent, so every reply is from after each one's CatchUpDelay.
type SharedScan struct {
	scans    []*Pager
	sketches map[int]remote.SharedCalls // by cell count
	// commonIDs are those that any target must list, by the sketches that the first scan with such records got.
	commonIDs []wire.ShortID
	pages     []sharedPage
	reads     map[readKey]*sharedRead // those in progress
}

type sharedPage struct {
	cursor    wire.RecordID
	selection wire.Selection
	calls     remote.SharedCalls
}

type readKey struct {
	record  wire.RecordID
	rule    register.CatchUp
	timeout time.Duration
}

type sharedRead struct {
	result  register.ReadResult
	err     error
	waiters []task.Signal
}

// NewSharedScan returns a SharedScan without pagers.
func NewSharedScan() *SharedScan {
	return &SharedScan{sketches: map[int]remote.SharedCalls{}, reads: map[readKey]*sharedRead{}}
}

// AddPager makes scan use the shared requests. No pager of s may have sent a request yet.
func (s *SharedScan) AddPager(pager *Pager) {
	pager.Shared = s
	s.scans = append(s.scans, pager)
}

// SelectUnprovenRecords limits own to the records that its target must list or, if those are not many more, that any target must.
func (s *SharedScan) SelectUnprovenRecords(own *Pager) {
	unproven, row := own.compareSketches(own.findUnprovenRecords)
	if s.commonIDs == nil && len(unproven.IDs) > 0 && len(s.scans) > 1 {
		for _, other := range s.scans {
			s.commonIDs = verdict.MergeShortIDs(s.commonIDs, other.findUnprovenRecords(row).IDs)
		}
	}
	if common := verdict.MergeShortIDs(unproven.IDs, s.commonIDs); len(common) <= maxSharedSelectionFactor*len(unproven.IDs) {
		unproven.IDs = common
	}
	own.applySelection(unproven)
}

// getSketchCalls returns nil if the sketches are not shared. s may be nil.
func (s *SharedScan) getSketchCalls(cellCount int) remote.SharedCalls {
	if s == nil || len(s.scans) == 1 {
		return nil
	}
	if s.sketches[cellCount] == nil {
		s.sketches[cellCount] = remote.SharedCalls{}
	}
	return s.sketches[cellCount]
}

// getPageCalls returns nil if the page is not shared. s may be nil.
func (s *SharedScan) getPageCalls(cursor wire.RecordID, selection wire.Selection) remote.SharedCalls {
	if s == nil || len(s.scans) == 1 {
		return nil
	}
	for _, page := range s.pages {
		if page.cursor == cursor && slices.Equal(page.selection, selection) {
			return page.calls
		}
	}
	if len(s.pages) == maxSharedPageCount {
		return nil
	}
	calls := remote.SharedCalls{}
	s.pages = append(s.pages, sharedPage{cursor, selection, calls})
	return calls
}

// ReadRecord runs the read of c, or waits for an equal one of another target.
func (s *SharedScan) ReadRecord(c *Copier, record wire.RecordID, rule register.CatchUp, timeout time.Duration) (register.ReadResult, error) {
	key := readKey{record, rule, timeout}
	if read := s.reads[key]; read != nil {
		finished := c.env.NewSignal()
		read.waiters = append(read.waiters, finished)
		task.WaitUntil(c.env, finished, task.NoDeadline, func() bool { return s.reads[key] != read })
		c.targets[c.Target.ID].values.AddSample(read.result.Value)
		return read.result, errors.Join(read.err, c.env.Err())
	}
	read := &sharedRead{}
	s.reads[key] = read
	read.result, read.err = c.ReadRecord(record, rule, timeout)
	delete(s.reads, key)
	for _, finished := range read.waiters {
		finished.Notify()
	}
	return read.result, read.err
}
