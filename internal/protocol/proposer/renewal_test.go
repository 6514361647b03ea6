package proposer

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// congestedEnvironment lets each Prepare wait in the client for slotWait. The members decline it unless its ticket has lasted.
type congestedEnvironment struct {
	*scriptedEnvironment
	slotWait, renewalTime time.Duration
}

func (e *congestedEnvironment) RepeatTicket(_ *wire.Request, interval time.Duration, count int) func() {
	e.renewalTime = interval * time.Duration(count)
	return func() { e.renewalTime = 0 }
}

func (e *congestedEnvironment) Prepare(record wire.RecordID, options register.PrepareOptions) (register.PrepareResult, error) {
	e.clockOffset += e.slotWait
	if e.renewalTime+minLease < e.slotWait && e.clockOffset < time.Minute {
		return register.PrepareResult{IsDeclined: true}, nil
	}
	return e.scriptedEnvironment.Prepare(record, options)
}

// A call's polls need no slot of its client, so the calls of one congested client declined each other without end.
func TestTicketOutlastsTheWaitOfItsPrepareInTheClient(t *testing.T) {
	isNext := repeatAnswer(10, wire.TicketReply{State: wire.TicketIsNext})
	env := &congestedEnvironment{slotWait: 800 * time.Millisecond, scriptedEnvironment: &scriptedEnvironment{
		stores:        []bool{true},
		ticketAnswers: map[wire.TicketAction][]scriptedAnswers{wire.TicketWait: slices.Repeat([]scriptedAnswers{isNext}, 100)},
	}}
	env.addPrepare(2, true, makeBase(1, 1))
	change := func(register.ReadResult, wire.Version) (Effect, error) { return Effect{Stored: []byte("value")}, nil }
	if _, err := Write(env, Request{Change: change}); err != nil || env.clockOffset > 5*time.Second {
		t.Errorf("Write returned %v after %v, expected success within 5s", err, env.clockOffset)
	}
}
