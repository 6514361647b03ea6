package simulation

import (
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// This file gives the production proposer its queue and its batches, and lets the liars attack both.

// CountReplacedRequests counts the requests with an ID that another call's unconditional write has replaced.
const CountReplacedRequests = "ballots: requests recorded as replaced"

// minFullQueueCount writers always get a ticket, so a refusal in a run with no more than that is a violation.
const minFullQueueCount = 32

// SendTicket implements proposer.Environment.
func (c *proposerCall) SendTicket(request *wire.Request) proposer.TicketAnswers {
	if request.Ticket != nil && request.Ticket.Action != wire.TicketRelease {
		if c.record.ticketIDs == nil {
			c.record.ticketIDs = map[uint64]bool{}
		}
		c.record.ticketIDs[request.TicketID] = true
	}
	sendCount := noCrash
	if c.beforeBroadcast != nil && !c.hasCrashed && request.Ticket != nil {
		sendCount = c.beforeBroadcast(request)
	}
	return c.sendTicketToMembers(request, sendCount)
}

// RequiresRelease8 implements proposer.Environment.
func (c *proposerCall) RequiresRelease8() bool { return c.host.store.Map().RequiresRelease8() }

// RepeatTicket implements proposer.Environment.
func (c *proposerCall) RepeatTicket(request *wire.Request, interval time.Duration, count int) (stop func()) {
	return c.repeatInBackground(func() { c.sendTicketToMembers(request, noCrash) }, interval, count)
}

// sendTicketToMembers takes the result of beforeBroadcast.
func (c *proposerCall) sendTicketToMembers(request *wire.Request, sendCount int) *ticketAnswers {
	h, clusterMap := c.host, c.host.store.Map()
	answers := &ticketAnswers{call: c, generation: clusterMap.Recovery.GetGeneration(request.Record), changed: h.NewSignal()}
	if c.hasCrashed || h.err != nil {
		return answers
	}
	c.hasCrashed = sendCount != noCrash
	request.Map = clusterMap.ID()
	if request.Ticket != nil && request.Ticket.Action != wire.TicketRenew {
		c.lastTicket = answers
	}
	isNeeded := func() bool { return request.Window > 0 && c.lastTicket == answers && !c.hasCrashed }
	members := h.sim.getMembers(clusterMap, request.Record)
	for index, member := range members[:min(sendCount, len(members))] {
		h.getEngine().Call(member.Server, request, isNeeded, func(reply *wire.Reply, _ error) {
			if reply != nil && reply.Chunks != nil && len(reply.Chunks.Matches) > 0 && !member.isByzantine {
				h.sim.counts[CountChunkMatches]++
			}
			if reply != nil && reply.Ticket != nil && c.alterReply != nil {
				c.alterReply(request, reply)
			}
			if reply != nil && reply.Ticket != nil && reply.Ticket.State == wire.TicketInvited && !member.isByzantine {
				c.recordSeenPosition(reply.Ticket.Version.Position())
			}
			answers.received = append(answers.received, proposer.NewTicketAnswer(index, reply))
			answers.changed.Notify()
		})
	}
	return answers
}

// ticketAnswers implements proposer.TicketAnswers.
type ticketAnswers struct {
	call       *proposerCall
	generation uint64
	changed    task.Signal
	received   []*proposer.TicketAnswer
}

func (a *ticketAnswers) Thresholds() quorum.Thresholds { return a.call.host.sim.thresholds }

func (a *ticketAnswers) Generation() uint64 { return a.generation }

func (a *ticketAnswers) Receive(timeout time.Duration, handle func(*proposer.TicketAnswer) bool) (bool, error) {
	h := a.call.host
	for timeoutAt := h.Now() + timeout; !a.call.hasCrashed; {
		for len(a.received) > 0 {
			answer := a.received[0]
			a.received = a.received[1:]
			if handle(answer) {
				return true, nil
			}
		}
		switch {
		case h.err != nil:
			return false, h.err
		case h.Now() >= a.call.deadline:
			return false, errTimeout
		case h.Now() >= timeoutAt:
			return false, nil
		}
		a.changed.Wait(min(timeoutAt, a.call.deadline))
	}
	return false, errCrashed
}

// batcher implements proposer.Batcher. patch is nil for an unconditional write.
type batcher struct {
	record *record
	patch  *patchCall
}

func (b batcher) SealAnnouncement(message []byte) ([]byte, error) {
	b.record.ballots.announcements = append(b.record.ballots.announcements, message)
	return message, nil
}

// OpenAnnouncement accepts every message, because the liars have the secrets.
func (batcher) OpenAnnouncement(sealed []byte) []byte { return sealed }

func (b batcher) ApplyPatches(
	current register.ReadResult, slot wire.Version, patches [][]byte, _ int,
) (stored []byte, outcomes []requesttable.Outcome, err error) {
	document := b.patch.newBatch(current)
	for _, patch := range patches {
		outcome := requesttable.Applied
		if refusal := document.applyPatch(patch); refusal != 0 {
			outcome = requesttable.NewRefusal(refusal)
		}
		outcomes = append(outcomes, outcome)
	}
	if slices.Contains(outcomes, requesttable.Applied) {
		stored = document.sealValue(slot)
	} else {
		b.record.ballots.refusedBatches = append(b.record.ballots.refusedBatches, document)
	}
	return stored, outcomes, nil
}

// isRefusedWithoutChange reports whether a batch that kept etag has refused the patch of c for the reason refusal.
func (c *patchCall) isRefusedWithoutChange(etag wire.Version, refusal uint16) bool {
	return slices.ContainsFunc(c.record.ballots.refusedBatches, func(b *batch) bool {
		index := slices.Index(b.calls, c)
		return b.base == etag && index >= 0 && b.refusals[index] == refusal
	})
}

// inventTicketReply reports any state and result, and hides, replays and forges announcements.
func (a *adversary) inventTicketReply(request *wire.Request) *wire.TicketReply {
	r := a.sim.getRecord(request.Record)
	reply := &wire.TicketReply{
		State:           wire.TicketState(a.random.IntN(int(wire.TicketRefused) + 1)),
		HasAnnouncement: true,
		Version:         a.drawWrite(r).version,
		Outcome:         uint32(drawElement(a.random, requesttable.Applied, requesttable.Replaced, requesttable.Conflict)),
	}
	switch {
	case request.Ticket.Action == wire.TicketCollect, request.Ticket.Action == wire.TicketCollectNext:
		reply.State = wire.TicketHasTurn
	case reply.State == wire.TicketRecorded:
		reply.Version = requesttable.TruncateETag(reply.Version)
		return reply
	default:
		reply.Version.Counter = drawElement(a.random, reply.Version.Counter, math.MaxUint32)
		return reply
	}
	known := r.ballots.announcements
	for _, message := range drawSample(a.random, known, min(drawElement(a.random, 0, 1, 64), len(known))) {
		if a.random.IntN(3) == 0 {
			message = slices.Clone(message)
			message[1]++ // Under another ID, a patch would apply twice.
		}
		reply.Announcements = append(reply.Announcements, message, message)
	}
	return reply
}
