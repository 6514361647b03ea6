package rpc

import (
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// concurrentValueCount allows for the b+1 copies of a value that a read may request at once.
const concurrentValueCount = 4

// minDownloadBytes is the size from which a value sets overtakenUntil. It is just below the size
// from which a reply in datagrams sets busyUntil, so that a series of those cannot prolong a wait.
const minDownloadBytes = 4 << 10

// maxSmallReplyBytes bounds a reply whose value has at most wire.MaxSmallValueBytes.
var maxSmallReplyBytes = (&wire.Request{Kind: wire.KindRead, ValueChoice: wire.ValueHighest, SmallValueOnly: true}).GetReplyLimit()

// Downlink is what the Peers of one client know of the link that their replies share. The zero value is idle.
//
// While a value arrives slowly from any server, the other servers' replies may wait behind them. A timeout
// would discard those replies and make the operation ask for further copies, which then delay the next ones.
//
// Replies above maxSmallReplyBytes count separately. A smaller reply overtakes them,
// so it does not wait for them, and its arrival proves nothing about those that do.
type Downlink struct{ small, large downloadState }

// downloadState describes the downloads of one size class.
type downloadState struct {
	busyUntil atomic.Int64
	// overtakenUntil is when the latest download to finish was requested. Input that was due before that is not behind it.
	overtakenUntil atomic.Int64
}

// getWaitEnd returns until when input that was due at dueAt may be behind these downloads, or 0.
func (s *downloadState) getWaitEnd(dueAt time.Duration) time.Duration {
	if int64(dueAt) < s.overtakenUntil.Load() {
		return 0
	}
	return time.Duration(s.busyUntil.Load())
}

// getRemainingWait returns how much longer to wait for input that was due at dueAt. It is not positive if the link is idle.
// The whole wait is at most what the copies of one value need on the slowest supported link. replyLimit bounds that value.
func (d *Downlink) getRemainingWait(now, dueAt time.Duration, replyLimit int32) time.Duration {
	waitEnd := d.small.getWaitEnd(dueAt)
	if int(replyLimit) > maxSmallReplyBytes {
		waitEnd = max(waitEnd, d.large.getWaitEnd(dueAt))
	}
	maxWait := GetTransferTime(concurrentValueCount * max(int(replyLimit), wire.MaxSmallValueBytes))
	return min(waitEnd, dueAt+maxWait) - now
}

// recordValue follows the arrival of a value of valueBytes.
func (d *Downlink) recordValue(requestedAt time.Duration, valueBytes int) {
	if valueBytes >= minDownloadBytes {
		d.small.overtakenUntil.Store(int64(requestedAt))
	}
	if valueBytes > wire.MaxSmallValueBytes {
		d.large.overtakenUntil.Store(int64(requestedAt))
	}
}

// HandleDownloadProgress gives time in proportion to byteCount, so that a server which sends a few bytes at a time gains nothing.
// It may lose a concurrent update, which only shortens a wait.
func (r receiver) HandleDownloadProgress(now time.Duration, byteCount, replyBytes int) {
	s := &r.downlink.small
	if replyBytes > maxSmallReplyBytes {
		s = &r.downlink.large
	}
	busyUntil := max(time.Duration(s.busyUntil.Load()), now) + GetTransferTime(concurrentValueCount*byteCount)
	s.busyUntil.Store(int64(min(busyUntil, now+maxTransferGap)))
}
