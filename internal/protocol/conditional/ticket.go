package conditional

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// QueueEnvironment adds the requests of a record's queue (docs/auxiliary-patches.md) to an Environment.
type QueueEnvironment interface {
	Environment
	GetThresholds() quorum.Thresholds
	// Broadcast sends request once to each member of its record's group, even after the call's deadline.
	Broadcast(request *wire.Request) Broadcast
	// RepeatBroadcast sends request count times in the background, each time after interval. None is sent once stop has returned.
	RepeatBroadcast(request *wire.Request, interval time.Duration, count int) (stop func())
}

// ValueReleaser is a QueueEnvironment that accounts for the memory of the values that it reads.
type ValueReleaser interface {
	// ReleaseValues precedes each wait for a turn. The call no longer holds any value that it has read.
	ReleaseValues()
}

// Broadcast is one request to each member of a group.
type Broadcast interface {
	// Wait returns the replies with StatusOK, one for each member, once there are replyCount of them, no
	// more can come, or BroadcastTimeout has passed. It returns an error if the call is canceled, or reaches its deadline, before that.
	Wait(replyCount int) ([]*wire.Reply, error)
}

// BroadcastTimeout keeps a silent member from stopping the writers while other members keep no queue.
const BroadcastTimeout = time.Second

const (
	// minPollStep keeps the writers on a local network from polling many times during one fsync.
	minPollStep = time.Millisecond
	// maxPollInterval lets a waiting patch see its range end before the log has dropped the range's entries.
	maxPollInterval = 500 * time.Millisecond
)

// ticket is one call's position in the record's queue. A call takes a position only when it meets
// another writer, and then proposes only in its turn. That affects the order of the writers, and no result.
type ticket struct {
	env    QueueEnvironment
	record wire.RecordID
	id     uint64
	// order is the slot in which the call met another writer, or zero. Slots serve as the clock that all clients share.
	order wire.Version
	patch []byte // the encrypted announcement, or nil

	probe        Broadcast // asks for the queue's length beside the first read
	hasTurn      bool
	isFirst      bool // the members have confirmed the turn
	isPatchHeld  bool // the members have the patch, so a poll need not carry it
	hasSeenQueue bool // x members have answered a poll
	turnCount    uint32
	lossCount    int

	proposed  wire.Version // by an Update, whose turn can end before its write of the record has
	lostSlot  wire.Version // of the last proposal
	hasOutbid bool         // in lostSlot

	startedAt, readAt          time.Time
	renewedAt                  time.Time // zero unless the members may have the ticket
	answeredAt                 time.Time // the end of the last step that succeeded
	readDuration, stepDuration time.Duration
	leaseState
}

func newTicket(env QueueEnvironment, record wire.RecordID) *ticket {
	t := &ticket{env: env, record: record, id: env.Random(), hasTurn: true, startedAt: env.Now()}
	t.probe = t.sendAnnounce(wire.MaxETag, 0, nil)
	return t
}

// UpdateInTurn is Update for a caller that has to win eventually. Contending callers win in order of arrival.
func UpdateInTurn(env QueueEnvironment, record wire.RecordID, change Change) (wire.Version, error) {
	return updateWithTicket(env, record, change, func(*proposal) {})
}

// updateWithTicket is UpdateInTurn, and passes each proposal to configure before it runs.
func updateWithTicket(env QueueEnvironment, record wire.RecordID, change Change, configure func(*proposal)) (wire.Version, error) {
	t := newTicket(env, record)
	defer t.release()
	for {
		env := &generationEnvironment{Environment: env}
		current, err := t.readRecord(env)
		if err != nil {
			return wire.Version{}, t.explainError(register.ErrUnavailable, err)
		}
		if t.hasTurn {
			stored, err := change(current, GetSuccessor(current.Version))
			if err != nil {
				return wire.Version{}, err
			}
			p := newProposal(t.wrapEnvironment(env), record, current.Version, stored)
			configure(p)
			t.proposed = p.own.Version
			if isWon, err := t.runProposal(p); err != nil {
				if err = t.explainError(p.getFailureOutcome(), err); !CanRestart(err) {
					return wire.Version{}, err
				}
			} else if isWon {
				return p.own.Version, nil
			}
		}
		if err := t.waitForTurn(func([]*wire.Reply) bool { return false }); err != nil {
			return wire.Version{}, t.explainError(register.ErrUnavailable, err)
		}
	}
}

// readRecord is step 0. The first one joins the queue if others wait, at no cost in time to a lone writer.
func (t *ticket) readRecord(env Environment) (register.ReadResult, error) {
	t.readAt = env.Now()
	t.beginStep(t.readAt, 2*t.readDuration)
	current, err := env.Read(t.record, register.ReadOptions{IsBase: true})
	if err != nil {
		return current, err
	}
	t.answeredAt = env.Now()
	t.readDuration = t.answeredAt.Sub(t.readAt)
	t.recordRoundTrip(t.readDuration)
	if !t.order.IsZero() {
		return current, nil
	}
	replies, _ := t.probe.Wait(0)
	t.turnCount = t.getTurnCount(replies)
	if t.turnCount > 0 {
		t.order, t.hasTurn = GetSuccessor(current.Version), false
	}
	return current, nil
}

// runProposal makes the call's attempt of one turn.
func (t *ticket) runProposal(p *proposal) (isWon bool, err error) {
	p.baseReadAt = t.readAt
	if p.slot != t.lostSlot {
		t.hasOutbid = false
	}
	// The competitor may have been first too, so the call asks again. After a second outbidding it backs off.
	p.yields = t.order.IsZero() || t.isFirst && !t.hasOutbid
	p.outbids = t.isFirst && p.slot == t.lostSlot
	if t.isFirst {
		p.highestRound = 1 // Its first ballot exceeds that of any writer who has not waited, whatever their clocks.
	}
	result, err := p.run()
	if t.order.IsZero() && (result == outcomeLost || p.waitCount > 0) {
		t.order = p.slot
	}
	if result == outcomeLost {
		t.lossCount++
		t.lostSlot, t.hasOutbid = p.slot, t.hasOutbid || p.outbids
		// A call that has outbid and lost has usually completed an abandoned value, and is still first.
		t.hasTurn = p.outbids && !p.hasYielded
		t.isFirst = t.hasTurn
	}
	return result == outcomeWon, err
}

// waitForTurn polls the group until hasTurn is set, or until isDone accepts the replies to a poll.
func (t *ticket) waitForTurn(isDone func([]*wire.Reply) bool) error {
	if !t.hasTurn {
		t.releaseValues()
	}
	for !t.hasTurn {
		t.stopRenewing()
		var patch []byte
		if !t.isPatchHeld {
			patch = t.patch
		}
		lease := t.getLease()
		t.renewedAt = t.env.Now()
		replies, err := t.waitForPoll(t.sendAnnounce(t.order, lease, patch))
		if err != nil {
			return err
		}
		t.recordRoundTrip(t.env.Now().Sub(t.renewedAt))
		t.turnCount = t.getTurnCount(replies)
		t.isPatchHeld = !slices.ContainsFunc(replies, func(reply *wire.Reply) bool { return !reply.Queue.HasPatch })
		isAvailable := t.isAvailable(replies)
		// In a burst, the first poll overtakes earlier tickets, and dozens of calls would take the turn.
		t.isFirst = isAvailable && t.turnCount == 0 && t.hasSeenQueue
		if isAvailable {
			t.answeredAt, t.hasSeenQueue = t.env.Now(), true
		}
		t.hasTurn = t.isFirst || !isAvailable
		switch {
		case isDone(replies), t.isFirst:
			return nil
		case !isAvailable:
			// Too few members keep a queue, so the writers contend as in Update.
			return t.env.Sleep(getUpdateBackoff(t.readDuration, t.lossCount, t.env.Random()))
		}
		if err := t.env.Sleep(min(t.getPollInterval(), lease/3)); err != nil {
			return err
		}
	}
	return nil
}

func (t *ticket) releaseValues() {
	if releaser, isReleaser := t.env.(ValueReleaser); isReleaser {
		releaser.ReleaseValues()
	}
}

// waitForPoll waits for x replies, or for q if only some have a receipt, which needs the votes of b+1.
func (t *ticket) waitForPoll(poll Broadcast) ([]*wire.Reply, error) {
	thresholds := t.env.GetThresholds()
	replies, err := poll.Wait(thresholds.Exclusion)
	receiptCount := 0
	for _, reply := range replies {
		receiptCount += len(reply.Queue.Receipts)
	}
	if err == nil && t.patch != nil && receiptCount > 0 && receiptCount < len(replies) {
		return poll.Wait(thresholds.WriteQuorum)
	}
	return replies, err
}

// isAvailable reports whether replies are enough for their (b+1)th highest to lie between those of correct members.
func (t *ticket) isAvailable(replies []*wire.Reply) bool {
	return len(replies) >= t.env.GetThresholds().Exclusion
}

func (t *ticket) getTurnCount(replies []*wire.Reply) uint32 {
	getCount := func(reply *wire.Reply) uint32 { return reply.Queue.TurnCount }
	return selectVouched(t.env, replies, getCount, cmp.Compare)
}

// selectVouched returns the (b+1)th highest value of a field of replies, which liars cannot inflate, or zero.
func selectVouched[T any](env QueueEnvironment, replies []*wire.Reply, get func(*wire.Reply) T, compare func(a, b T) int) T {
	vouch := env.GetThresholds().Vouch
	values := make([]T, max(len(replies), vouch))
	for index, reply := range replies {
		values[index] = get(reply)
	}
	slices.SortFunc(values, compare)
	return values[len(values)-vouch]
}

// getPollInterval is under a third of the time that the earlier tickets need, since a turn takes six round trips.
// The next Update polls without a pause, because the record is idle until it notices its turn. Patches are too many for that.
func (t *ticket) getPollInterval() time.Duration {
	stepCount := 2 * (time.Duration(min(t.turnCount, math.MaxUint16)) - 1)
	if t.patch != nil {
		stepCount++
	}
	return min(max(stepCount*max(t.stepDuration, minPollStep), minPollStep/2), maxPollInterval)
}

func (t *ticket) sendAnnounce(order wire.Version, lease time.Duration, patch []byte) Broadcast {
	return t.env.Broadcast(t.newAnnounce(order, lease, patch))
}

func (t *ticket) newAnnounce(order wire.Version, lease time.Duration, patch []byte) *wire.Request {
	return &wire.Request{
		Kind: wire.KindAnnounce, Record: t.record, Version: order, Value: patch,
		Queue: &wire.QueueRequest{TicketID: t.id, Lease: lease},
	}
}

// release ends the call's position, so that the next writer does not wait for the lease.
func (t *ticket) release() {
	t.stopRenewing()
	if !t.renewedAt.IsZero() {
		t.sendAnnounce(t.order, 0, nil)
		t.renewedAt = time.Time{}
	}
}

// explainError names other writers as the cause of a timeout if the group still answered in the second half
// of the call. The step that happened to reach the deadline would blame the servers.
func (t *ticket) explainError(outcome, cause error) error {
	now := t.env.Now()
	isGroupResponsive := now.Sub(t.answeredAt) <= now.Sub(t.startedAt)/2
	if !t.order.IsZero() && isGroupResponsive {
		cause = blameWriters(cause)
	}
	return outcomeError{outcome, cause}
}
