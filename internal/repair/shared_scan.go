package repair

import (
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	// maxJoinedScanCount bounds the scans of one pass that other passes have started.
	maxJoinedScanCount = 32
	// maxSharedPageCount bounds the pages of each member that a sharedScan retains.
	maxSharedPageCount = 2
	// A target lists up to this many times the buckets that it needs, in order to share the listings.
	// Without a limit, a Byzantine target could make the others compare every record.
	maxSharedBucketFactor = 8
)

// sharedScan holds the requests that the catch-ups of several members of one partition have in common.
// Each catch-up applies its own rule to the replies, and waits for no other.
//
// All of them join before the first request is sent, so every reply is from after each one's catchUpDelay.
type sharedScan struct {
	scans     []*scan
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

func newSharedScan() *sharedScan {
	return &sharedScan{summaries: remote.SharedCalls{}, pages: map[pageKey]remote.SharedCalls{}, reads: map[readKey]*sharedRead{}}
}

// shareScan starts the scans of the same partition for which other running passes are waiting, together with first.
func (p *catchUpPass) shareScan(first *scan) {
	shared := newSharedScan()
	p.joinScan(shared, first)
	for _, member := range first.servers {
		other := p.catchUp.agent.getWatch(member.ID).pass
		if other == nil || other.clusterMap != p.clusterMap || other.joinedCount == maxJoinedScanCount {
			continue
		}
		if scan := other.waitingScans[first.partition]; scan != nil {
			other.joinScan(shared, scan)
			other.joinedCount++
			p.env.Go(func() {
				other.runScan(scan)
				other.joinedCount--
				other.joinedScanEnded.Notify()
			})
		}
	}
}

func (p *catchUpPass) joinScan(shared *sharedScan, scan *scan) {
	delete(p.waitingScans, scan.partition)
	scan.shared, shared.scans = shared, append(shared.scans, scan)
}

// skipCurrentBuckets limits own to the buckets that its target needs or, if those are not many more, that any target needs.
func (s *sharedScan) skipCurrentBuckets(own *scan, summaries bucketSummaries) {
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
func (s *sharedScan) getPageCalls(key pageKey) remote.SharedCalls {
	if s == nil || len(s.scans) == 1 {
		return nil
	}
	if s.pages[key] == nil && len(s.pages) < maxSharedPageCount {
		s.pages[key] = remote.SharedCalls{}
	}
	return s.pages[key]
}

// readRecord runs the read of c, or waits for an equal one of another target.
func (s *sharedScan) readRecord(c *copier, record wire.RecordID, rule register.CatchUp, timeout time.Duration) (register.ReadResult, error) {
	key := readKey{record, rule, timeout}
	if read := s.reads[key]; read != nil {
		finished := c.env.NewSignal()
		read.waiters = append(read.waiters, finished)
		task.WaitUntil(c.env, finished, task.NoDeadline, func() bool { return s.reads[key] != read })
		c.targets[c.target.ID].values.addSample(read.result.Value)
		return read.result, errors.Join(read.err, c.env.Err())
	}
	read := &sharedRead{}
	s.reads[key] = read
	read.result, read.err = c.readRecord(record, rule, timeout)
	delete(s.reads, key)
	for _, finished := range read.waiters {
		finished.Notify()
	}
	return read.result, read.err
}
