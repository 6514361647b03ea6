package rpc

import (
	"cmp"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// StallTime is how long an operation must have waited before a Link may do more for it than repeat a request.
// No healthy operation takes that long, so b faulty members cannot cause that work.
const StallTime = 250 * time.Millisecond

// Repetition says why and how an unanswered request may be sent again. A Link never does that by itself.
type Repetition struct {
	// Budget pays for each transmission.
	Budget *Budget
	// StallsAt is the time from which the operation counts as stalled, or 0 if it never does.
	StallsAt time.Duration
	// HasReplies says that some server has answered the operation.
	HasReplies bool
	// IsBehindUpload says that Attempt.IsBehindUpload still holds, and that one of those values precedes the request. The Peer sets it.
	IsBehindUpload bool
	// OnlyStores leaves the other requests alone.
	OnlyStores bool
}

// Repeat sends the unanswered requests of handler again if they may have been lost. It returns when
// to call it next, or 0 if no request remains that it could repeat. The caller flushes nothing.
func (p *Peer) Repeat(handler ReplyHandler, repetition Repetition) (nextAt time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	timeout := p.Health().GetTimeout()
	for index := range p.calls.slots {
		c := &p.calls.slots[index]
		if c.state == callWaiting && c.handler == handler && (c.kind == wire.KindStore || !repetition.OnlyStores) {
			repetition.IsBehindUpload = IsLookup(c.kind) && p.IsUploading() && receiver{p}.hasEarlierUploadLocked(c)
			nextAt = GetEarlierTime(nextAt, p.Link.Repeat(c.id, timeout, repetition))
		}
	}
	return nextAt
}

// RepeatWhile calls Repeat whenever that is due, as long as isNeeded returns true.
func (p *Peer) RepeatWhile(handler ReplyHandler, repetition Repetition, isNeeded func() bool) {
	if !isNeeded() {
		return
	}
	if nextAt := p.Repeat(handler, repetition); nextAt != 0 {
		p.clock.AfterFunc(nextAt-p.clock.Now(), func() { p.RepeatWhile(handler, repetition, isNeeded) })
	}
}

// GetEarlierTime returns the earlier of two times, where 0 means never.
func GetEarlierTime(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }
