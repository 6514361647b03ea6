package simulation

import (
	"context"
	"log/slog"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

// This file gives a host's production engine a simulated clock and network.

// getEngine returns the host's engine, which it creates on first use.
func (h *host) getEngine() *engine.Engine {
	if h.engine != nil {
		return h.engine
	}
	s := h.sim
	h.engine = engine.New(engine.Options{
		Store: h.store, Clock: h, Random: h.Random, Logger: slog.New(slog.DiscardHandler), Limits: s.engineLimits, AlterGroup: s.alterGroup,
		Go:    func(task func()) { s.scheduleOn(h, 0, task) },
		Yield: func(resume func()) { s.scheduleOn(h, s.drawUniformDuration(time.Millisecond), resume) },
		NewLink: func(to cluster.Server, receiver rpc.Receiver) rpc.Link {
			if h.workstation != nil {
				return h.workstation.newLink(to, receiver)
			}
			return &simulatedLink{host: h, server: s.serversByID[to.ID], receiver: receiver}
		},
	})
	return h.engine
}

// Evidence implements remote.Environment.
func (h *host) Evidence() []engine.Evidence { return h.getEngine().Evidence() }

// checkEvidence requires that the host's engine has proof only against Byzantine servers.
func (h *host) checkEvidence() {
	if h.engine == nil {
		return
	}
	for _, evidence := range h.engine.Evidence() {
		if evidence.DigestMismatches+evidence.FalseCommits+evidence.MalformedReplies > 0 {
			h.sim.counts[CountClientSuspects]++
			h.sim.checkAccusation(h, h.sim.serversByID[evidence.ID])
		}
	}
}

// CountClientSuspects counts the servers against which a host's own reads found proof.
const CountClientSuspects = "liars that a client detected"

// hostTimer implements clock.Timer.
type hostTimer struct {
	host       *host
	callback   func()
	generation int // distinguishes the current event from those of earlier calls of Reset
	isActive   bool
}

// AfterFunc implements clock.Clock.
func (h *host) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	t := &hostTimer{host: h, callback: callback}
	t.Reset(delay)
	return t
}

func (t *hostTimer) Reset(delay time.Duration) (wasActive bool) {
	wasActive, t.isActive = t.isActive, true
	t.generation++
	generation := t.generation
	t.host.scheduleAt(t.host.Now()+delay, func() {
		if t.generation == generation && t.Stop() {
			t.callback()
		}
	})
	return wasActive
}

func (t *hostTimer) Stop() (wasActive bool) {
	wasActive, t.isActive = t.isActive, false
	return wasActive
}

// simulatedLink implements rpc.Link. It is always connected, and it ignores deadlines, so
// that a request or its duplicate may be executed arbitrarily late.
type simulatedLink struct {
	host     *host
	server   *server
	receiver rpc.Receiver
	queued   []*call
	lastID   uint64 // of the latest request
}

func (l *simulatedLink) Send(request *wire.Request, attempt rpc.Attempt) error {
	l.lastID = attempt.ID
	if !l.host.countRequest() {
		return nil
	}
	if !l.server.isRunning() && l.host.sim.drawBool(0.5) {
		return errRefused
	}
	numbered := *request
	numbered.ID = attempt.ID
	c := &call{server: l.server, request: &numbered, acceptsDuplicates: true}
	if request.Kind != wire.KindCommit {
		c.done = func(reply *wire.Reply, err error) {
			if err != nil {
				l.receiver.HandleFailure(attempt.ID, attempt.ID, err)
				return
			}
			if !l.receiver.HoldReply(l.host.Now(), wire.AppendReply(nil, reply)[wire.HeaderBytes:]) {
				l.receiver.HandleReply(l.host.Now(), reply)
			}
			l.receiver.HandleBatchEnd()
		}
	}
	if l.host.encodeCall(c) {
		l.queued = append(l.queued, c)
	}
	return nil
}

func (l *simulatedLink) Flush() {
	queued := l.queued
	l.queued = nil
	for _, c := range queued {
		l.host.sim.transmit(message{call: c})
	}
}

// Abort fails the requests so far, as the transport does when it closes a silent connection.
// Those in transit may still be executed.
func (l *simulatedLink) Abort(cause error) {
	lastID := l.lastID
	l.host.sim.scheduleOn(l.host, 0, func() { l.receiver.HandleFailure(0, lastID, cause) })
}

func (*simulatedLink) State() rpc.LinkState           { return rpc.LinkConnected }
func (*simulatedLink) Identity() (pki.Identity, bool) { return pki.Identity{}, false }

func (*simulatedLink) IsRejected() bool      { return false }
func (*simulatedLink) Connect()              {}
func (*simulatedLink) Close(context.Context) {}

func (*simulatedLink) Repeat(uint64, time.Duration, rpc.Repetition) time.Duration { return 0 }

// planSource says which plans the operations of a run use.
type planSource uint8

const (
	fixedPlans      planSource = iota // every member, in order, which scripts rely on
	productionPlans                   // the planner's own
	randomPlans                       // any that the register accepts, however unreasonable: a plan must never affect a result
)

func (s *simulation) alterGroup(group register.Group, operation register.Operation, options register.ReadOptions) register.Group {
	kind := getReadKind(options)
	switch operation.(type) {
	case *register.Store:
		kind = kindWrite
	case *register.Prepare:
		kind = kindPrepare
	default:
		group.Sender = checkedSender{group.Sender, s}
	}
	if s.planSource != productionPlans {
		group.Plan = s.drawPlan(kind)
	}
	group.Thresholds = s.mutation.alterThresholds(group.Thresholds, kind)
	return group
}

func (s *simulation) drawPlan(kind operationKind) register.Plan {
	thresholds := s.thresholds
	plan := register.Plan{AskCount: thresholds.GroupSize, ValueCount: thresholds.Vouch, AsksPendingValues: true, HedgeDelay: 100 * time.Millisecond}
	for member := range thresholds.GroupSize {
		plan.Order = append(plan.Order, uint8(member))
	}
	if s.planSource == fixedPlans {
		return plan
	}
	plan.Order = drawSample(s.random, plan.Order, len(plan.Order))
	plan.AskCount = drawElement(s.random, thresholds.Exclusion, thresholds.Exclusion+1, thresholds.WriteQuorum, thresholds.GroupSize)
	plan.ValueCount = drawElement(s.random, 0, 1, thresholds.Vouch, thresholds.GroupSize)
	plan.AsksPendingValues = s.drawBool(0.5)
	if kind != kindPrepare && plan.ValueCount == thresholds.Vouch && plan.AsksPendingValues {
		plan.SpareCount, plan.SpareDelay = thresholds.Faults, 10*time.Millisecond
	}
	plan.OmitsSupersededCommit = kind != kindCatchUpRead && s.drawBool(0.5)
	plan.Silent = quorum.Set(s.random.Uint64() & s.random.Uint64())
	if kind != kindCatchUpRead || s.drawBool(0.5) {
		plan.HedgeDelay = s.drawDuration(500*time.Microsecond, 500*time.Millisecond)
	}
	if kind != kindCatchUpRead && s.drawBool(0.1) {
		plan.Excluded = plan.Silent
	}
	if s.drawBool(0.5) {
		plan.FollowUpDelay = s.drawUniformDuration(wire.MaxWindow)
		plan.WriteRoundTrip = 5 * plan.FollowUpDelay // With a long one, a few concurrent writers count as a burst.
		for range thresholds.GroupSize {
			plan.StoreOffsets = append(plan.StoreOffsets, s.drawUniformDuration(plan.FollowUpDelay))
			plan.Windows = append(plan.Windows, drawElement(s.random, 0, time.Millisecond, wire.MaxWindow, wire.MaxWindow))
		}
	}
	return plan
}
