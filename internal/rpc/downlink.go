package rpc

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// concurrentValueCount allows for the b+1 copies of a value that a read may request at once.
const concurrentValueCount = 4

// minDownloadBytes is the size from which a value sets overtakenUntil. It is just below the size
// from which a reply in datagrams sets busyUntil, so that a series of those cannot prolong a wait.
const minDownloadBytes = 4 << 10

// Downlink is what the Peers of one client know of the link that their replies share. The zero value is idle.
//
// While a value arrives slowly from any server, the other servers' replies may wait behind them. A timeout
// would discard those replies and make the operation ask for further copies, which then delay the next ones.
type Downlink struct {
	busyUntil atomic.Int64
	// overtakenUntil is when the latest download to finish was requested. Input that was due before that is not behind it.
	overtakenUntil atomic.Int64

	mutex   sync.Mutex        // no other lock is acquired under it
	sources []*downloadSource // those with recent progress
}

// downloadSource is one server's part of a Downlink.
type downloadSource struct {
	busyUntil time.Duration // guarded by Downlink.mutex
	// requestedSince precedes the requests of the server's unfinished downloads.
	requestedSince atomic.Int64
}

// getRemainingWait returns how much longer to wait for input that was due at dueAt. It is not positive if the link is idle.
// The whole wait is at most what the copies of one value need on the slowest supported link. replyLimit bounds that value.
func (d *Downlink) getRemainingWait(now, dueAt time.Duration, replyLimit int32) time.Duration {
	if int64(dueAt) < d.overtakenUntil.Load() {
		return 0
	}
	maxWait := getMaxWait(replyLimit)
	return min(time.Duration(d.busyUntil.Load()), dueAt+maxWait) - now
}

// getRemainingRequestWait is getRemainingWait for a request. An overtaking value, which a liar
// can invent, does not end the wait for another server's download that was requested before dueAt.
// A connection does not get that time, because a liar could then keep a dead one open for minutes.
func (d *Downlink) getRemainingRequestWait(now, dueAt time.Duration, replyLimit int32) time.Duration {
	remaining := d.getRemainingWait(now, dueAt, replyLimit)
	if remaining > 0 || d.busyUntil.Load() <= int64(now) {
		return remaining
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, source := range d.sources {
		if source.requestedSince.Load() <= int64(dueAt) {
			remaining = max(remaining, min(source.busyUntil, dueAt+getMaxWait(replyLimit))-now)
		}
	}
	return remaining
}

func getMaxWait(replyLimit int32) time.Duration {
	return GetTransferTime(concurrentValueCount * max(int(replyLimit), wire.MaxSmallValueBytes))
}

// HandleDownloadProgress gives time in proportion to byteCount, so that a server which sends a few bytes at a time gains nothing.
func (r receiver) HandleDownloadProgress(now time.Duration, byteCount int) {
	extend := func(busyUntil time.Duration) time.Duration {
		return min(max(busyUntil, now)+GetTransferTime(concurrentValueCount*byteCount), now+maxTransferGap)
	}
	d, own := r.downlink, &r.downloads
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.busyUntil.Store(int64(extend(time.Duration(d.busyUntil.Load()))))
	own.busyUntil = extend(own.busyUntil)
	d.sources = append(slices.DeleteFunc(d.sources, func(source *downloadSource) bool { return source == own || source.busyUntil <= now }), own)
}
