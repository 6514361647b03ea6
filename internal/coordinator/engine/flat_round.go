package engine

import (
	"bytes"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// This file lets a job wait for its first round without a register operation. See journal/flat-first-round.md.
//
// An operation's state spans kilobytes. With thousands in flight, each reply would find it in memory or in
// another processor's cache. So a job releases the state once its first requests are queued, and only appends the replies
// to a flat buffer. When enough have arrived for a result, or anything unusual happens, it starts the operation again
// with the same arguments, without sending, and delivers them. An uncontended operation then ends at once, in state
// that never left the cache. Package register takes every decision, and sees only that the replies were slower.

// maxReusedFrameBytes bounds the buffer that an idle execution keeps.
const maxReusedFrameBytes = 4 << 10

// flatPhase says what execution.Send does, and whether the execution has an operationState.
type flatPhase uint8

const (
	phaseOrdinary  flatPhase = iota // it transmits
	phaseRecording                  // it transmits, and adds to flatRound.requests
	phaseSuspended                  // there is no operationState
	phaseReplaying                  // it transmits only the requests that are not in flatRound.requests
)

// flatReplies is the part of a flatRound that each reply changes.
type flatReplies struct {
	phase flatPhase
	// awaitedCount is the number of further replies after which the operation resumes.
	awaitedCount int
	// frames has each held reply as the index of its request, followed by its frame without the value.
	frames []byte
	value  []byte // that of the held replies which have one
}

// flatRound is all that an execution keeps of its first round.
type flatRound struct {
	flatReplies
	requests []flatRequest

	group   register.Group
	startAt time.Duration
	// inspections are those that preceded the requests, by member. A later one would let a holder count too early.
	inspections []wire.Inspection
}

// flatRequest is one request of the first round.
type flatRequest struct {
	requestShape
	tag        uint32 // in the resumed operation
	isReplayed bool   // the resumed operation awaits the reply
}

// requestShape has the fields in which the first requests of two operations with equal arguments could differ.
type requestShape struct {
	member         uint8
	kind           wire.Kind
	valueChoice    wire.ValueChoice
	tableChoice    wire.TableChoice
	smallValueOnly bool
}

func getShape(member int, request *wire.Request) requestShape {
	return requestShape{uint8(member), request.Kind, request.ValueChoice, request.TableChoice, request.SmallValueOnly}
}

func (f *flatRound) reset() {
	f.phase = phaseOrdinary
	f.requests = f.requests[:0]
	f.frames = f.frames[:0]
	if cap(f.frames) > maxReusedFrameBytes {
		f.frames = nil
	}
	f.value = nil
	f.group = register.Group{}
}

// startFlatRound starts the operation, and suspends it until awaitedCount replies have arrived.
func (e *execution) startFlatRound(group register.Group, awaitedCount int) {
	f := &e.flat
	f.phase = phaseRecording
	f.awaitedCount = awaitedCount
	f.group = group
	f.startAt = e.now
	f.inspections = f.inspections[:0]
	for _, s := range e.members {
		f.inspections = append(f.inspections, s.peer.LatestInspection())
	}
	e.operation.Start(e.now, group)
	if f.phase != phaseRecording || len(f.requests) < awaitedCount {
		f.phase = phaseOrdinary
		return
	}
	e.setTimer(e.now, e.getWakeTime(e.now))
	e.releaseState()
	f.phase = phaseSuspended
}

// recordRequest returns the tag under which the peer reports the outcome of a request of the first round.
func (f *flatRound) recordRequest(member int, tag uint32, request *wire.Request) uint64 {
	// Follow-ups are not counted, and the cached tables that a request names may be gone when the operation resumes.
	if request.Window > 0 {
		f.phase = phaseOrdinary
	}
	f.requests = append(f.requests, flatRequest{requestShape: getShape(member, request), tag: tag, isReplayed: true})
	return flatTagFlag | uint64(member)<<memberShift | uint64(len(f.requests)-1)
}

// dropLastRequest follows a Send that has failed. The operation has seen that, so it cannot start again in the same way.
func (f *flatRound) dropLastRequest() {
	f.requests = f.requests[:len(f.requests)-1]
	f.phase = phaseOrdinary
}

// replayRequest reports whether request has been sent already, and if so directs its reply to tag.
func (f *flatRound) replayRequest(member int, tag uint32, request *wire.Request) bool {
	shape := getShape(member, request)
	for index := range f.requests {
		if sent := &f.requests[index]; !sent.isReplayed && sent.requestShape == shape {
			sent.tag = tag
			sent.isReplayed = true
			return true
		}
	}
	return false
}

// holdReply reports whether it has kept reply for later. The reply that resumes the operation is not kept.
func (f *flatRound) holdReply(tag uint64, reply *wire.Reply) bool {
	isUsual := reply.Status == wire.StatusOK && reply.State == wire.StateActive
	isSmall := len(reply.Value)+len(reply.Table) <= rpc.MaxSmallBytes
	if f.phase != phaseSuspended || f.awaitedCount == 1 || !isUsual || !isSmall {
		return false
	}
	value := reply.Value
	switch {
	case reply.ValueVersion.IsZero():
	case f.value == nil:
		f.value = append([]byte{}, value...)
	case !bytes.Equal(f.value, value):
		return false
	}
	f.awaitedCount--
	reply.Value = nil
	f.frames = wire.AppendReply(append(f.frames, uint8(tag)), reply)
	reply.Value = value
	return true
}

// resume gives a suspended execution its operation back, and delivers the held replies. It reports whether it did.
func (e *execution) resume(now time.Duration) bool {
	f := &e.flat
	if f.phase != phaseSuspended {
		return false
	}
	for index := range f.requests {
		f.requests[index].isReplayed = false
	}
	e.now = now
	e.acquireState()
	f.phase = phaseReplaying
	e.operation.Start(f.startAt, f.group)
	f.phase = phaseOrdinary
	for rest := f.frames; len(rest) > 0; {
		index := uint64(rest[0])
		body, frameBytes, _ := wire.SplitFrame(rest[1:])
		rest = rest[1+frameBytes:]
		reply, err := &e.heldReply, wire.DecodeReply(body, &e.heldReply)
		if !reply.ValueVersion.IsZero() {
			reply.Value = f.value
			reply.IsValueShareable = true
		}
		e.handleOutcome(now, flatTagFlag|uint64(f.requests[index].member)<<memberShift|index, reply, err)
	}
	e.heldReply.Value = nil
	f.value = nil
	return true
}
