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

// Downlink is what the Peers of one client know of the link that their replies share. The zero value is idle.
//
// While a value arrives slowly from any server, the other servers' replies may wait behind them. A timeout
// would discard those replies and make the operation ask for further copies, which then delay the next ones.
type Downlink struct {
	busyUntil atomic.Int64
	// overtakenUntil is when the latest download to finish was requested. Input that was due before that is not behind it.
	overtakenUntil atomic.Int64
}

// getRemainingWait returns how much longer to wait for input that was due at dueAt. It is not positive if the link is idle.
// The whole wait is at most what the copies of one value need on the slowest supported link. replyLimit bounds that value.
func (d *Downlink) getRemainingWait(now, dueAt time.Duration, replyLimit int32) time.Duration {
	if int64(dueAt) < d.overtakenUntil.Load() {
		return 0
	}
	maxWait := GetTransferTime(concurrentValueCount * max(int(replyLimit), wire.MaxSmallValueBytes))
	return min(time.Duration(d.busyUntil.Load()), dueAt+maxWait) - now
}

// HandleDownloadProgress gives time in proportion to byteCount, so that a server which sends a few bytes at a time gains nothing.
// It may lose a concurrent update, which only shortens a wait.
func (r receiver) HandleDownloadProgress(now time.Duration, byteCount int) {
	busyUntil := max(time.Duration(r.downlink.busyUntil.Load()), now) + GetTransferTime(concurrentValueCount*byteCount)
	r.downlink.busyUntil.Store(int64(min(busyUntil, now+maxTransferGap)))
}
