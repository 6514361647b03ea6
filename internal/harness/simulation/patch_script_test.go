package simulation

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// stepPoll is every poll of the queue but the first, which announces the patch.
const stepPoll step = "poll the queue again"

// rangeSlotCount is the number of slots in an announcement's range, as the manual says.
const rangeSlotCount = 64

// patcher is a Patch that a script advances from step to step. The script, and not the queue, gives it its turn.
type patcher struct {
	*pausableCall
	call         *patchCall
	hasTurn      bool
	announcement []byte // the first
}

// newPatchScript has a record, and two liars that forge, replay and hide the queue's messages.
func newPatchScript(t *testing.T) *script {
	s := newConditionalScript(t)
	s.write()
	return s
}

// newPatcher returns a Patch that finds other writers in the queue, paused before its first step.
func (s *script) newPatcher() *patcher {
	call := s.addClient().newPatchCall(s.record)
	p := &patcher{call: call, pausableCall: s.addPauses(call.conditionalCall)}
	pollCount := 0
	call.beforeBroadcast = func(request *wire.Request) int {
		if request.Kind == wire.KindAnnounce && request.Queue.Lease > 0 {
			request.Queue.Lease = wire.MaxLease
			if pollCount++; pollCount > 1 {
				p.beforeStep(stepPoll, nil)
			} else {
				p.announcement = request.Value
			}
		}
		p.beforeStep(step(request.Kind.String()), nil)
		return noCrash
	}
	call.alterReply = func(request *wire.Request, reply *wire.Reply) {
		reply.Queue.TurnCount = 1
		if p.hasTurn && request.Version != wire.MaxETag {
			reply.Queue.TurnCount = 0
		}
	}
	call.start(0)
	p.runUntilStep(stepReadRecord)
	return p
}

// newWaiter returns a Patch that has announced its patch, and is paused.
func (s *script) newWaiter() *patcher {
	p := s.newPatcher()
	p.runUntilStep(stepPoll)
	return p
}

// newLeader returns a Patch that has the turn, paused before its first step.
func (s *script) newLeader() *patcher {
	p := s.newPatcher()
	p.hasTurn = true
	return p
}

// runUntilBroadcast pauses the call when it is about to send a request of kind.
func (p *patcher) runUntilBroadcast(kind wire.Kind) {
	p.script.t.Helper()
	p.runUntilStep(step(kind.String()))
}

// takeTurn requires that the call ends with expected once it has the turn.
func (p *patcher) takeTurn(expected error) wire.Version {
	p.script.t.Helper()
	p.hasTurn = true
	return p.requireResult(expected)
}

// replayAnnouncement gives every server the patch under a new ticket, as a delayed request would.
func (s *script) replayAnnouncement(p *patcher) {
	for _, server := range s.selectServers((*server).isRunning) {
		server.callDirectly(pki.RoleClient, wire.Request{
			Kind: wire.KindAnnounce, Record: s.record.id, Value: p.announcement,
			Queue: &wire.QueueRequest{TicketID: s.random.Uint64(), Lease: wire.MaxLease},
		})
	}
}

// loseReceipts restarts every server.
func (s *script) loseReceipts() {
	s.t.Helper()
	s.startDefaultAgent()
	s.restartAllServers()
	s.waitUntil("all servers are active", s.areAllServersActive)
}

// requireAlone completes a Patch, and requires that its write applies no other.
func (s *script) requireAlone() {
	s.t.Helper()
	version := s.newLeader().requireResult(nil)
	index := slices.IndexFunc(s.record.batches, func(b *batch) bool { return b.version == version })
	s.require(len(s.record.batches[index].calls) == 1, "%v has %d patches, expected 1", version, len(s.record.batches[index].calls))
}

func (s *script) requireVersion(actual, expected wire.Version) {
	s.t.Helper()
	s.require(actual == expected, "the patch has version %v, expected %v", actual, expected)
}

func (p *patcher) requireRefusal(expected uint16) {
	p.script.t.Helper()
	p.script.require(p.call.result.Refusal == expected, "the refusal is %d, expected %d", p.call.result.Refusal, expected)
}

// failsFromNowOn makes the patch's test fail on every later value.
func (p *patcher) failsFromNowOn() { p.call.isRefused = func(uint64) bool { return true } }
