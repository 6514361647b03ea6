package rpc

import (
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// MaxSmallBytes is the size above which a value or reply is large, and its transfer time extends timeouts.
	MaxSmallBytes = 32 << 10
	// silenceTimeout is how long a connection may deliver nothing after a request before it is replaced.
	silenceTimeout = 5 * time.Second
	// maxTransferGap is the longest interruption of a large reply that still counts as progress.
	maxTransferGap = time.Second
	// maxUploadGap is the same for an upload. It is long, because n connections compete for the link.
	maxUploadGap = 2 * silenceTimeout

	// A check scans the whole call table. The time until the next one is therefore at least
	// minCheckInterval plus checkIntervalPerSlot for each slot, which bounds their share of the CPU.
	minCheckInterval     = time.Millisecond
	checkIntervalPerSlot = time.Microsecond
	// cleanupDelay lets one check free many calls for which no handler waits.
	cleanupDelay = 100 * time.Millisecond
)

var (
	errRequestTimeout   = fmt.Errorf("%w: no reply to the request", ErrTimeout)
	errRequestRejected  = fmt.Errorf("%w: the server rejects the datagrams", ErrTimeout)
	errSilentConnection = fmt.Errorf("%w: no reply for %v", ErrTimeout, silenceTimeout)
)

// GetTransferTime returns the time that byteCount bytes may take on the slowest supported link.
func GetTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * wire.SlowestTimePerByte
}

// timeoutClock is the Peer's clock, except that it stops while a large reply arrives with its share of the slowest
// supported link. That extends the timeout of the reply's own request and of all those behind it.
type timeoutClock struct {
	stoppedTime             time.Duration // during the finished transfers
	stoppedAt, stoppedUntil time.Duration // of the current transfer, or both 0
}

func (t *timeoutClock) getTime(now time.Duration) time.Duration {
	return now - t.stoppedTime - (min(now, t.stoppedUntil) - t.stoppedAt)
}

func (t *timeoutClock) continueTransfer(now time.Duration, partialBytes int) {
	if t.stoppedAt == 0 {
		t.stoppedAt = now
	}
	t.stoppedUntil = min(t.stoppedAt+GetTransferTime(concurrentValueCount*partialBytes), now+maxTransferGap)
}

func (t *timeoutClock) endTransfer(now time.Duration) {
	*t = timeoutClock{stoppedTime: now - t.getTime(now)}
}

// IsReceivingLargeReply reports whether a reply above MaxSmallBytes is arriving with at least its share of the slowest supported link.
func (p *Peer) IsReceivingLargeReply() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.clock.Now() < p.timeouts.stoppedUntil
}

// scheduleCheckLocked makes checkTimeouts run after delay at the latest. A reply does not stop
// the timer, so a busy Peer sets it about once per timeout, and not once per request.
func (p *Peer) scheduleCheckLocked(now, delay time.Duration) {
	delay = max(delay, minCheckInterval+time.Duration(len(p.calls.slots))*checkIntervalPerSlot)
	switch {
	case p.isClosed || (p.timerAt != 0 && p.timerAt <= now+delay):
		return
	case p.timer == nil:
		p.timer = p.clock.AfterFunc(delay, p.checkTimeouts)
	default:
		p.timer.Reset(delay)
	}
	p.timerAt = now + delay
}

// checkTimeouts fails the requests that have timed out, and replaces a silent connection.
func (p *Peer) checkTimeouts() {
	now := p.clock.Now()
	p.mutex.Lock()
	p.timerAt = 0
	if p.isClosed {
		p.mutex.Unlock()
		return
	}
	p.timerCallbacks.Add(1)
	defer p.timerCallbacks.Done()
	failed, delay, maxSilence := p.expireCallsLocked(now)
	if p.silentSince != 0 {
		silentSince := p.silentSince
		if p.largeBytes > 0 {
			silentSince = min(silentSince, p.uploadSilentSince)
		}
		silenceEnd := max(silentSince, p.timeouts.stoppedUntil) + maxSilence
		// A large download does not count, because it would keep a dead connection open for minutes.
		if remaining := max(silenceEnd-now, p.downlink.getRemainingWait(now, silenceEnd, wire.MaxSmallValueBytes)); remaining > 0 {
			delay = min(delay, remaining)
		} else {
			p.silentSince, p.uploadSilentSince, p.hasAbortedUpload = 0, now, p.largeBytes > 0
			p.Abort(errSilentConnection)
		}
	}
	if p.calls.getCount() > 0 || p.silentSince != 0 {
		p.scheduleCheckLocked(now, delay)
	} else {
		p.calls.slots, p.calls.freeSlots, p.timer = nil, nil, nil // An idle Peer stays small.
	}
	p.mutex.Unlock()
	if len(failed) > 0 && p.IsRejected() {
		p.reportFailures(failed, errRequestRejected)
	} else {
		p.reportFailures(failed, errRequestTimeout)
	}
}

// expireCallsLocked returns copies of the calls that have just timed out, the time until the next check, and how long the
// connection may be silent. A large value shares the link with its other copies, so it may take half of its timeout.
// Not every Link can report an upload's progress, so after one such abort it may take the whole.
func (p *Peer) expireCallsLocked(now time.Duration) (failed []call, delay, maxSilence time.Duration) {
	timeoutTime, delay, maxSilence := p.timeouts.getTime(now), silenceTimeout, silenceTimeout
	for index := range p.calls.slots {
		c := &p.calls.slots[index]
		remaining := c.expiresAt - timeoutTime
		if c.state == callWaiting && remaining <= 0 {
			replyLimit := c.replyLimit
			if c.hasExpiredDatagram {
				replyLimit = wire.MaxSmallValueBytes
			}
			remaining = p.downlink.getRemainingWait(now, now+remaining, replyLimit)
		}
		switch {
		case c.state == callFree:
		case c.state == callWaiting && remaining > 0:
			if delay = min(delay, remaining); c.largeBytes > 0 {
				uploadTime := now - c.queuedAt + remaining
				if !p.hasAbortedUpload {
					uploadTime /= 2
				}
				maxSilence = max(maxSilence, silenceTimeout+GetTransferTime(int(c.largeBytes)), uploadTime)
			}
		case c.state == callWaiting:
			failed = append(failed, *c)
			p.setStateLocked(c, callTimedOut)
			c.expiresAt = timeoutTime + silenceTimeout
		case remaining > 0:
			delay = min(delay, remaining+cleanupDelay)
		default:
			p.setStateLocked(c, callFree)
		}
	}
	return failed, delay, maxSilence
}
