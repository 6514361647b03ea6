package scan

import (
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	// maxSharedPageCount bounds the pages of each member that a SharedScan retains.
	maxSharedPageCount = 2
	// A target lists up to this many times the buckets that it needs, in order to share the listings.
	// Without a limit, a Byzantine target could make the others compare every record.
	maxSharedBucketFactor = 8
)

// SharedScan holds the requests that the catch-ups of several members of one partition have in common.
// Each catch-up applies its own rule to the replies, and waits for no other.
//
// All of them join before the first request is sent, so every reply is from after each one's CatchUpDelay.
type SharedScan struct {
	scans     []*Pager
	summaries remote.SharedCalls
	// commonBuckets are current on every target, by the summaries that the first scan got. It is nil before then.
	commonBuckets *wire.BucketSet
	pages         map[pageKey]remote.SharedCalls
	reads         map[readKey]*sharedRead // those in progress
}

type pageKey struct {
	cursor         wire.RecordID
	skippedBuckets wire.BucketSet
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
	return &SharedScan{summaries: remote.SharedCalls{}, pages: map[pageKey]remote.SharedCalls{}, reads: map[readKey]*sharedRead{}}
}

// AddPager makes scan use the shared requests. No pager of s may have sent a request yet.
func (s *SharedScan) AddPager(pager *Pager) {
	pager.Shared = s
	s.scans = append(s.scans, pager)
}

// SkipCurrentBuckets limits own to the buckets that its target needs or, if those are not many more, that any target needs.
func (s *SharedScan) SkipCurrentBuckets(own *Pager) {
	summaries := own.summarizeBuckets(s.summaries)
	current := summaries.findCurrentBuckets(own)
	if s.commonBuckets == nil {
		s.commonBuckets = new(current)
		for _, other := range s.scans {
			*s.commonBuckets &= summaries.findCurrentBuckets(other)
		}
	}
	if common := current & *s.commonBuckets; (^common).Len() <= maxSharedBucketFactor*(^current).Len() {
		current = common
	}
	own.skipBuckets(current)
}

// getPageCalls returns nil if the page is not shared. s may be nil.
func (s *SharedScan) getPageCalls(key pageKey) remote.SharedCalls {
	if s == nil || len(s.scans) == 1 {
		return nil
	}
	if s.pages[key] == nil && len(s.pages) < maxSharedPageCount {
		s.pages[key] = remote.SharedCalls{}
	}
	return s.pages[key]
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
