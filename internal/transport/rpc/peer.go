package rpc

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// writeGracePeriod is how long after its timeout a Store or Commit is still delivered. A slow member
// that misses a write dissents on that record until it is repaired, which costs more than the write.
const writeGracePeriod = 5 * time.Second

var errTooManyRequests = fmt.Errorf("%w: %d requests are unanswered", ErrQueueFull, maxCallCount)

// ReplyHandler receives one reply or one failure for each request that Send accepted. For a Read with a
// Window it also receives up to wire.MaxFollowUpCount follow-ups, before or after the reply. No lock is
// held, and a call never comes from inside Send or Flush. It must not block, nor call Close.
type ReplyHandler interface {
	// HandleReply receives a reply of the request's Kind or of wire.KindFollowUp, which is valid only during the call.
	HandleReply(tag uint64, reply *wire.Reply)
	// HandleFailure reports that no reply will come.
	HandleFailure(tag uint64, err error)
}

// PeerOptions configures a Peer. Clock and NewLink are required.
type PeerOptions struct {
	Clock   clock.Clock
	NewLink func(Receiver) Link
	// Downlink, if set, is shared with the client's other Peers.
	Downlink *Downlink
	// Round, if set, is shared likewise.
	Round *Round
	// OnBatchEnd, if set, is called after each batch of ReplyHandler calls,
	// so that the requests which they queued can be flushed together.
	OnBatchEnd func()
	// OnMalformed, if set, is called for each failure with ErrMalformedReply, even if no handler awaits a reply.
	OnMalformed func()
}

// Peer is a client's view of one server. It is safe for concurrent use.
// An idle Peer has no timer and no call table.
type Peer struct {
	Link           // its Flush, Connect, Abort and Identity are the Peer's
	clock          clock.Clock
	downlink       *Downlink
	onBatchEnd     func()
	onMalformed    func()
	health         healthEstimator // written under mutex and read without it
	isUploading    atomic.Bool     // likewise; see Attempt.IsBehindUpload
	cutoff         cutoffReport
	timerCallbacks sync.WaitGroup

	roundState

	latestInspection atomic.Pointer[wire.Inspection] // written under mutex and read without it

	mutex         sync.Mutex // acquired before the Link's locks
	calls         callTable
	waitingCount  int32
	timedOutCount int32
	largeBytes    int // the sum over the waiting calls
	timeouts      timeoutClock
	silentSince   time.Duration // since when input of any kind has been due, or 0
	timer         clock.Timer
	timerAt       time.Duration // 0 unless timer is active
	isClosed      bool

	// uploadSilentSince is silentSince for the waiting large values alone. Other replies
	// may come in datagrams or on a later connection, and so do not show that theirs works.
	uploadSilentSince time.Duration
	hasAbortedUpload  bool // since the last reply to a large value
}

// NewPeer returns a Peer over the Link that options.NewLink returns.
func NewPeer(options PeerOptions) *Peer {
	p := &Peer{clock: options.Clock, onBatchEnd: options.OnBatchEnd, onMalformed: options.OnMalformed}
	p.downlink = cmp.Or(options.Downlink, new(Downlink))
	p.round = cmp.Or(options.Round, new(Round))
	p.Link = options.NewLink(receiver{p})
	return p
}

// Send queues request, which it neither modifies nor retains. A Commit has no reply, and ignores handler.
// An error means that it is not sent, and that handler will not be called.
//
// The request fails with ErrTimeout after timeout. That does not count the time in which
// a large reply arrives, nor what this and earlier large values may need on a slow link.
func (p *Peer) Send(request *wire.Request, handler ReplyHandler, tag uint64, timeout time.Duration) error {
	return p.SendValue(p.clock.Now(), request, handler, tag, timeout, timeout, IsLookup(request.Kind))
}

// SendValue is Send for a request that may take up to maxTimeout as long as its upload progresses.
// mayOvertake allows Attempt.IsBehindUpload, and requires a lookup. The requests of a batch may share now.
func (p *Peer) SendValue(
	now time.Duration, request *wire.Request, handler ReplyHandler, tag uint64,
	timeout, maxTimeout time.Duration, mayOvertake bool,
) error {
	switch {
	case request.Kind == wire.KindCommit:
	case handler == nil:
		return fmt.Errorf("kind is %v, but handler is nil", request.Kind)
	case timeout <= 0:
		return ErrTimeout
	case request.Priority.IsShedAt(p.cutoff.getCutoff(now, localRefusalTime)):
		return ErrBusy
	}
	largeBytes := 0
	if request.GetPayloadBytes() > MaxSmallBytes {
		largeBytes = request.GetPayloadBytes()
	} else if request.Control != nil && len(request.Control.SignedRevocations) > MaxSmallBytes {
		// Its link is shared and reports no progress, and a connection may be silent for half of the timeout.
		largeBytes = len(request.Control.SignedRevocations)
		timeout += GetTransferTime(2 * concurrentValueCount * largeBytes)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	timeout += GetTransferTime(p.largeBytes + largeBytes)
	attempt := Attempt{QueuedAt: now, Deadline: now + max(timeout, maxTimeout), QueueingDelay: p.health.getQueueingDelay(now)}
	attempt.IsBehindUpload = mayOvertake && p.isUploading.Load()
	if request.Kind == wire.KindStore || request.Kind == wire.KindCommit {
		attempt.Deadline += writeGracePeriod
	}
	switch {
	case p.isClosed:
		return ErrClosed
	case request.Kind == wire.KindCommit:
		attempt.ID = p.calls.allocateID(0)
		return p.Link.Send(request, attempt)
	case p.calls.getCount() == maxCallCount:
		return errTooManyRequests
	}

	c := p.calls.allocateCall()
	attempt.ID = c.id
	if err := p.Link.Send(request, attempt); err != nil {
		p.calls.freeCall(c)
		return err
	}
	c.handler, c.tag, c.kind, c.state = handler, tag, request.Kind, callWaiting
	c.queuedAt, c.expiresAt, c.largeBytes = now, p.timeouts.getTime(now)+timeout, int32(largeBytes)
	c.replyLimit = int32(request.GetReplyLimit())
	c.tableLimit = int32(request.GetTableLimit())
	c.window, c.deadline = request.Window, attempt.Deadline
	c.isRepeated = false
	c.hasExpiredDatagram = false
	if request.Kind == wire.KindTicket {
		c.ticketNumber = p.health.ticketLoss.allocateNumber()
	}
	if IsAwaitable(request) {
		p.lastLookupID = c.id
	}
	if p.largeBytes == 0 {
		p.uploadSilentSince = now
	}
	p.addLargeBytesLocked(largeBytes)
	p.startWaitingLocked(now, 1, timeout)
	return nil
}

// startWaitingLocked follows the transmission of callCount requests.
func (p *Peer) startWaitingLocked(now time.Duration, callCount int, timeout time.Duration) {
	p.waitingCount += int32(callCount)
	p.silentSince = cmp.Or(p.silentSince, now)
	if p.health.waitingSince.Load() == 0 {
		p.health.waitingSince.Store(int64(now))
	}
	p.scheduleCheckLocked(now, min(timeout, silenceTimeout))
}

func (p *Peer) addLargeBytesLocked(byteCount int) {
	if byteCount != 0 {
		p.largeBytes += byteCount
		p.isUploading.Store(p.largeBytes > wire.MaxSmallValueBytes)
	}
}

// IsUploading reports whether a lookup gets Attempt.IsBehindUpload, and so may need Repeat. It takes no lock.
func (p *Peer) IsUploading() bool { return p.isUploading.Load() }

// Health takes no lock.
func (p *Peer) Health() Health { return p.health.getHealth(p.State()) }

// Close transmits what is queued until ctx ends, closes the Link, and returns after the last ReplyHandler call.
func (p *Peer) Close(ctx context.Context) {
	p.mutex.Lock()
	p.isClosed = true
	if p.timer != nil {
		p.timer.Stop()
	}
	p.mutex.Unlock()
	p.Link.Close(ctx)
	receiver{p}.HandleFailure(0, math.MaxUint64, ErrClosed)
	p.timerCallbacks.Wait()
}

// setStateLocked moves c out of its current state, and frees its slot if state is callFree.
func (p *Peer) setStateLocked(c *call, state callState) {
	switch c.state {
	case callWaiting:
		p.waitingCount--
		p.addLargeBytesLocked(-int(c.largeBytes))
	case callTimedOut:
		p.timedOutCount--
	}
	c.state = state
	switch state {
	case callTimedOut:
		p.timedOutCount++
		c.handler = nil
	case callFree:
		p.calls.freeCall(c)
	}
	if p.waitingCount+p.timedOutCount == 0 {
		p.health.waitingSince.Store(0)
	}
}

// reportFailures calls the handlers of failed, which are copies of calls. The mutex is not held.
func (p *Peer) reportFailures(failed []call, err error) {
	for index := range failed {
		failed[index].handler.HandleFailure(failed[index].tag, err)
	}
	if len(failed) > 0 {
		receiver{p}.HandleBatchEnd()
	}
}
