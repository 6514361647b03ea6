package proposer

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// minPollInterval is how long a call first waits for follow-ups, which report every change of its ticket.
const minPollInterval = 500 * time.Millisecond

// A call that is minLateAge old when it takes a ticket has probably met a stall.
const minLateAge = time.Second

// verdict is what the members' answers to one poll say about a ticket.
type verdict uint8

const (
	verdictWaiting     verdict = iota
	verdictInvited             // the call should announce its patch for a newer value
	verdictNext                // the call should send its Prepare
	verdictFinished            // b+1 members report the same committed result, so one of them is correct
	verdictChanged             // the record has changed, but only a read shows how
	verdictUnavailable         // fewer than q members keep the ticket
	verdictRefused             // the queues of x members are full
)

// poll holds each member's latest answer to one Ticket request.
type poll struct {
	thresholds quorum.Thresholds
	replies    []*wire.TicketReply // by member; nil without an answer
	failed     quorum.Set
	isJoining  bool // a full queue may refuse the request
	// acceptsInvitation reports whether the call would announce its patch for the value of base.
	acceptsInvitation func(base wire.Version) bool
}

func newPoll(thresholds quorum.Thresholds) *poll {
	return &poll{thresholds: thresholds, replies: make([]*wire.TicketReply, thresholds.GroupSize)}
}

// recordAnswer ignores a reply that its follow-up has overtaken.
func (p *poll) recordAnswer(answer *TicketAnswer) {
	switch {
	case answer.Reply == nil:
		p.failed.Add(answer.Member)
	case answer.IsFollowUp || p.replies[answer.Member] == nil:
		p.replies[answer.Member] = answer.Reply
	}
}

func (p *poll) countReplies(matches func(*wire.TicketReply) bool) (count int) {
	for _, reply := range p.replies {
		if reply != nil && matches(reply) {
			count++
		}
	}
	return count
}

func (p *poll) countAnswers() int {
	return p.countReplies(func(*wire.TicketReply) bool { return true })
}

func isFinished(reply *wire.TicketReply) bool {
	return reply.State == wire.TicketRecorded || reply.State == wire.TicketPassed
}

func isNext(reply *wire.TicketReply) bool {
	return reply.State == wire.TicketIsNext || reply.State == wire.TicketHasTurn
}

func isWaiting(reply *wire.TicketReply) bool {
	return reply.State == wire.TicketWaiting || reply.State == wire.TicketInvited
}

func isRefused(reply *wire.TicketReply) bool { return reply.State == wire.TicketRefused }

// findVouchedResult returns nil unless b+1 members have finished the ticket with the same result.
func (p *poll) findVouchedResult() *wire.TicketReply { return p.findVouchedReply(isFinished) }

func (p *poll) findInvitation() *wire.TicketReply {
	return p.findVouchedReply(func(reply *wire.TicketReply) bool {
		return reply.State == wire.TicketInvited && p.acceptsInvitation(reply.Version)
	})
}

func (p *poll) findVouchedReply(matches func(*wire.TicketReply) bool) *wire.TicketReply {
	for _, result := range p.replies {
		if result == nil || !matches(result) {
			continue
		}
		voteCount := p.countReplies(func(other *wire.TicketReply) bool {
			return other.State == result.State && other.Version == result.Version && other.Outcome == result.Outcome
		})
		if voteCount >= p.thresholds.Vouch {
			return result
		}
	}
	return nil
}

// judgeAnswers returns verdictWaiting while further answers may change the verdict.
func (p *poll) judgeAnswers() verdict {
	switch {
	case p.findVouchedResult() != nil:
		return verdictFinished
	case p.countReplies(isFinished) >= p.thresholds.WriteQuorum:
		return verdictChanged
	case p.countReplies(isNext) >= p.thresholds.Exclusion:
		return verdictNext
	case p.isJoining && p.countReplies(isRefused) >= p.thresholds.Exclusion:
		return verdictRefused
	case p.findInvitation() != nil:
		return verdictInvited
	case p.failed.Len() > p.thresholds.GroupSize-p.thresholds.WriteQuorum:
		return verdictUnavailable
	}
	return verdictWaiting
}

// judgeExpiredPoll returns verdictWaiting only if a correct member has a reason for the wait.
func (p *poll) judgeExpiredPoll() verdict {
	switch {
	case p.countAnswers() < p.thresholds.WriteQuorum:
		return verdictUnavailable
	case p.countReplies(isFinished) >= p.thresholds.Vouch:
		return verdictChanged
	case p.countReplies(isWaiting)+p.countReplies(isRefused) < p.thresholds.Vouch:
		return verdictNext
	}
	return verdictWaiting
}

// selectPollInterval takes the number of polls in a row after which q members have told the call to wait. It doubles
// the interval for each, so a ticket outlasts its crashed call by at most its age. Only a poll repairs lost follow-ups.
func (c *call) selectPollInterval(quietPollCount int) (interval, window time.Duration) {
	interval = max(minPollInterval, 2*c.contention.roundTime)
	if !c.env.RequiresRelease8() {
		return interval, min(interval, wire.MaxRelease7TicketWindow)
	}
	if c.contention.lossPercent == 0 {
		interval = max(interval, min(minPollInterval<<min(quietPollCount, maxBackoffDoublings), wire.MaxTicketWindow))
	}
	return interval, min(interval, wire.MaxTicketWindow)
}

// selectWaitAction lets a full queue refuse the call only if that leaves its outcome known, and only before it has waited.
func (c *call) selectWaitAction() wire.TicketAction {
	switch {
	case c.ticket.state == ticketQueued || c.mayTakeEffect() || !c.env.RequiresRelease8():
		return wire.TicketWait
	case c.env.Now().Sub(c.calledAt) >= minLateAge:
		return wire.TicketJoinLate
	}
	return wire.TicketJoin
}

// pollQueue adds or renews the ticket, and waits for one poll interval at most.
func (c *call) pollQueue(announcement []byte, quietPollCount int) (*poll, verdict, error) {
	interval, window := c.selectPollInterval(quietPollCount)
	request := c.newTicketRequest(c.selectWaitAction(), window)
	request.Ticket.Announcement = announcement
	if count := len(c.announcedBaseIDs); count > 0 {
		request.Ticket.BaseID = c.announcedBaseIDs[count-1]
	}
	c.ticket.state = ticketQueued
	answers := c.env.SendTicket(request)
	sentAt := c.env.Now()
	if answers.Generation() > c.epoch {
		return nil, verdictUnavailable, register.ErrGenerationChanged
	}
	p := newPoll(answers.Thresholds())
	p.isJoining = request.Ticket.Action.MayBeRefused()
	p.acceptsInvitation = func(base wire.Version) bool {
		return c.countPatchBytes() > 0 && !slices.Contains(c.announcedBaseIDs, base.ValueID())
	}
	var quorumDuration time.Duration // until the q-th answer, or until the last one if there are fewer
	recordAnswer := func(answer *TicketAnswer) (isDecided bool) {
		if p.countAnswers() < p.thresholds.WriteQuorum {
			quorumDuration = c.env.Now().Sub(sentAt)
		}
		p.recordAnswer(answer)
		if p.countAnswers() == p.thresholds.Vouch {
			// The limit removes a pause of the process.
			c.ticket.recordPollDuration(min(c.env.Now().Sub(sentAt), c.contention.attemptDuration))
		}
		return p.judgeAnswers() != verdictWaiting
	}
	isDecided, err := c.receiveAnswers(p, answers, interval, recordAnswer)
	c.rankByPoll(quorumDuration, p.countAnswers() >= p.thresholds.WriteQuorum, !isDecided)
	if isDecided {
		return p, p.judgeAnswers(), nil
	}
	return p, p.judgeExpiredPoll(), wrapContentionError(err)
}

// receiveAnswers is answers.Receive. Once q members have told the call to wait, it may deliver its value meanwhile.
func (c *call) receiveAnswers(p *poll, answers TicketAnswers, timeout time.Duration, handle func(*TicketAnswer) bool) (bool, error) {
	if !c.canDeliverEarly() {
		return answers.Receive(timeout, handle)
	}
	startedAt, isDecided := c.env.Now(), false
	hasEnded, err := answers.Receive(timeout, func(answer *TicketAnswer) bool {
		isDecided = handle(answer)
		return isDecided || p.countAnswers() >= p.thresholds.WriteQuorum
	})
	if isDecided || !hasEnded || err != nil {
		return isDecided, err
	}
	elapsed := min(max(c.env.Now().Sub(startedAt), 0), timeout) // The wall clock may step.
	if err := c.deliverEarly(); err != nil {
		return false, err
	}
	return answers.Receive(timeout-elapsed, handle)
}

// waitInQueue returns any verdict but verdictWaiting, and the result if another writer has decided the request.
func (c *call) waitInQueue() (*Result, verdict, error) {
	if c.ticket.order == nil {
		c.ticket.order = new(c.ticket.committed)
		c.ticket.takenAt = c.start.votedTime.Add(min(c.contention.attemptDuration, minTurn))
		if err := c.announceReplaceable(); err != nil {
			return nil, verdictUnavailable, err
		}
	}
	quietPollCount := 0
	for announcement := c.announcement; ; {
		p, reached, err := c.pollQueue(announcement, quietPollCount)
		switch {
		case err != nil:
			return nil, reached, err
		case reached == verdictFinished:
			c.ticket.state = ticketAbsent // A finished ticket delays nobody, and needs no release.
			targetCounter := c.targetCounter
			// A plain write that has skipped an earlier one waits for the next writer's version.
			if result, err := c.concludeFromTicket(p.findVouchedResult()); result != nil || err != nil || c.targetCounter == targetCounter {
				return result, reached, err
			}
		case reached == verdictInvited:
			if err := c.announcePatch(p.findInvitation().Version); err != nil {
				return nil, reached, err
			}
		case reached != verdictWaiting:
			return nil, reached, nil
		}
		if quietPollCount++; reached != verdictWaiting || p.countReplies(isWaiting) < p.thresholds.WriteQuorum {
			quietPollCount = 0
		}
		announcement = nil
		holderCount := p.countReplies(func(reply *wire.TicketReply) bool { return reply.HasAnnouncement })
		if reached == verdictInvited || holderCount < p.thresholds.WriteQuorum {
			announcement = c.announcement
		}
	}
}

// concludeFromTicket takes a result that a correct member has committed. It returns nil if that does not decide the request.
func (c *call) concludeFromTicket(vouched *wire.TicketReply) (*Result, error) {
	committed := register.ReadResult{Version: vouched.Version}
	switch {
	case vouched.State == wire.TicketRecorded && requesttable.Outcome(vouched.Outcome) == requesttable.Unknown:
		return nil, ErrEntryEvicted
	case vouched.State == wire.TicketRecorded:
		c.isDelegated = true
		return c.finishResult(&Result{Outcome: requesttable.Outcome(vouched.Outcome), ETag: vouched.Version}, committed)
	case c.request.isPlain(): // It needs no request table.
		return c.concludeFromStable(committed)
	}
	return nil, nil
}
