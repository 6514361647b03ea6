package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// followUpTransitTime is how much longer than its Read's reply a follow-up may be in transit.
const followUpTransitTime = 50 * time.Millisecond

// receiver implements Receiver, so that those methods are not part of the Peer's interface.
type receiver struct{ *Peer }

func (r receiver) HandleConnect(now, roundTrip time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.health.seedRoundTrip(roundTrip)
	r.recordInputLocked(now)
}

func (r receiver) HandleDelayedSend(id uint64, sentAt time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c := r.calls.findCall(id); c != nil {
		c.queuedAt = sentAt
		c.isRepeated = true
	}
}

func (r receiver) HandleDatagramExpiry(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c := r.calls.findCall(id); c != nil {
		c.hasExpiredDatagram = true
	}
}

func (r receiver) HandleReply(now time.Duration, reply *wire.Reply) (isExpected bool) {
	var handler ReplyHandler
	var tag uint64
	r.mutex.Lock()
	r.timeouts.endTransfer(now)
	if c := r.calls.findCall(reply.ID); c != nil {
		if err := c.checkSizes(reply); err != nil {
			r.mutex.Unlock()
			r.HandleFailure(reply.ID, reply.ID, err)
			return false
		}
		handler, tag = c.handler, c.tag
		if reply.Kind == wire.KindFollowUp {
			isExpected = reply.Status == wire.StatusOK && r.acceptFollowUpLocked(now, c)
		} else if isExpected = reply.Kind == c.kind && c.state != callAnswered; isExpected {
			r.downlink.recordValue(c.queuedAt, len(reply.Value))
			r.acceptReplyLocked(now, c)
		}
	}
	if isExpected {
		r.recordInspectionLocked(reply.LatestInspection)
	}
	r.recordInputLocked(now)
	r.mutex.Unlock()
	r.recordArrival(reply.Kind, reply.ID)
	if isExpected && handler != nil {
		handler.HandleReply(tag, reply)
	}
	return isExpected
}

// checkSizes returns an error if the value or the table of reply exceeds what the request of c allows.
func (c *call) checkSizes(reply *wire.Reply) error {
	if limit := int(c.replyLimit - c.tableLimit); len(reply.Value) > limit {
		return fmt.Errorf("%w: value has %d bytes, expected at most %d", ErrMalformedReply, len(reply.Value), limit)
	}
	if limit := int(c.tableLimit); len(reply.Table) > limit {
		return fmt.Errorf("%w: request table has %d bytes, expected at most %d", ErrMalformedReply, len(reply.Table), limit)
	}
	return nil
}

func (r receiver) acceptFollowUpLocked(now time.Duration, c *call) bool {
	if c.window <= 0 || c.followUpCount == wire.MaxFollowUpCount || r.timeouts.getTime(now) > c.expiresAt {
		return false
	}
	c.followUpCount++
	return true
}

func (r receiver) acceptReplyLocked(now time.Duration, c *call) {
	r.health.recordReply(now)
	if c.largeBytes > 0 && !r.hasEarlierUploadLocked(c) {
		r.uploadSilentSince, r.hasAbortedUpload = now, false
	}
	// A call that was queued after its reply arrived can match only if the server guessed its ID.
	if IsLookup(c.kind) && c.queuedAt < now {
		r.health.recordRoundTrip(now, now-c.queuedAt)
	}
	if c.kind == wire.KindTicket && c.queuedAt < now {
		r.health.recordTicketRoundTrip(now - c.queuedAt)
		r.health.ticketLoss.recordReply(c.ticketNumber, c.isRepeated)
	}
	if c.window <= 0 {
		r.setStateLocked(c, callFree)
		return
	}
	r.setStateLocked(c, callAnswered)
	c.expiresAt = r.timeouts.getTime(now) + c.window + followUpTransitTime
	r.scheduleCheckLocked(now, c.window+followUpTransitTime+cleanupDelay)
}

// hasEarlierUploadLocked reports whether c has overtaken a large value, and so may have used another connection.
func (r receiver) hasEarlierUploadLocked(c *call) bool {
	return slices.ContainsFunc(r.calls.slots, func(other call) bool {
		return other.state == callWaiting && other.largeBytes > 0 && other.id < c.id
	})
}

func (r receiver) HandleProgress(now time.Duration, partialBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if partialBytes > 0 {
		// The rest of the reply is due even if no request is, because the Link holds its bytes until then.
		r.timeouts.continueTransfer(now, partialBytes)
		r.silentSince = cmp.Or(r.silentSince, now)
		r.scheduleCheckLocked(now, silenceTimeout)
	} else {
		r.recordInputLocked(now)
	}
}

// HandleUploadProgress keeps the Stores from timing out, because a second copy would only queue behind the first.
func (r receiver) HandleUploadProgress(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordInputLocked(now)
	r.uploadSilentSince = now
	for index := range r.calls.slots {
		if c := &r.calls.slots[index]; c.state == callWaiting && c.kind == wire.KindStore {
			c.expiresAt = max(c.expiresAt, r.timeouts.getTime(now)+min(maxUploadGap, c.deadline-now))
		}
	}
}

// recordInputLocked ends the connection's silence. Another begins at once if replies are still due.
func (r receiver) recordInputLocked(now time.Duration) {
	r.silentSince = 0
	if r.waitingCount > 0 {
		r.silentSince = now
	}
}

func (r receiver) HandleFailure(firstID, lastID uint64, err error) {
	if errors.Is(err, ErrMalformedReply) && r.onMalformed != nil {
		r.onMalformed()
	}
	r.prepareFailure(firstID, lastID, err)
	var failed []call
	now := r.clock.Now()
	r.mutex.Lock()
	slots := r.calls.slots
	if index := int(firstID % maxCallCount); firstID == lastID && index < len(slots) {
		slots = slots[index : index+1]
	}
	for index := range slots {
		if c := &slots[index]; c.state != callFree && firstID <= c.id && c.id <= lastID {
			if c.state == callWaiting {
				failed = append(failed, *c)
			}
			r.setStateLocked(c, callFree)
		}
	}
	r.timeouts.endTransfer(now)
	r.recordInputLocked(now)
	r.mutex.Unlock()
	r.reportFailures(failed, err)
}

func (r receiver) HandleBatchEnd() {
	if r.onBatchEnd != nil {
		r.onBatchEnd()
	}
}
