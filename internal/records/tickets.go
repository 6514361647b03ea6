package records

import (
	"context"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// SendTicket implements proposer.Environment.
func (e *environment) SendTicket(request *wire.Request) proposer.TicketAnswers {
	clusterMap := e.store.coordinator.Map()
	group := clusterMap.GetGroup(clusterMap.GetPartition(request.Record))
	answers := &ticketAnswers{
		ctx:        e.ctx,
		thresholds: clusterMap.Thresholds(),
		generation: clusterMap.Recovery.GetGeneration(request.Record),
		received:   make(chan *proposer.TicketAnswer, len(group)*(1+wire.MaxFollowUpCount)),
	}
	request.Map = clusterMap.ID()
	// A lost request whose answers matter is repeated until the call sends its next one.
	var isNeeded func() bool
	if request.Window > 0 {
		number := e.ticketCount.Add(1)
		isNeeded = func() bool { return e.ticketCount.Load() == number && e.ctx.Err() == nil }
	}
	for member, index := range group {
		e.store.coordinator.Engine.Call(clusterMap.Servers[index], request, isNeeded, func(reply *wire.Reply, _ error) {
			answers.received <- proposer.NewTicketAnswer(member, reply)
		})
	}
	return answers
}

// RequiresRelease8 implements proposer.Environment.
func (e *environment) RequiresRelease8() bool { return e.store.coordinator.Map().RequiresRelease8() }

// RepeatTicket implements proposer.Environment.
func (e *environment) RepeatTicket(request *wire.Request, interval time.Duration, count int) (stop func()) {
	return e.repeatInBackground(func() { e.SendTicket(request) }, interval, count)
}

// repeatInBackground calls action count times, each time after interval. It ends at the call's deadline.
func (e *environment) repeatInBackground(action func(), interval time.Duration, count int) (stop func()) {
	ctx, cancel := context.WithCancel(e.ctx)
	var repeating sync.WaitGroup
	repeating.Go(func() {
		for ; count > 0 && clock.Sleep(ctx, interval); count-- {
			action()
		}
	})
	return func() {
		cancel()
		repeating.Wait()
	}
}

type ticketAnswers struct {
	ctx        context.Context
	thresholds quorum.Thresholds
	generation uint64
	received   chan *proposer.TicketAnswer // has space for all that the connections pass on
}

func (a *ticketAnswers) Thresholds() quorum.Thresholds { return a.thresholds }

func (a *ticketAnswers) Generation() uint64 { return a.generation }

func (a *ticketAnswers) Receive(timeout time.Duration, handle func(*proposer.TicketAnswer) bool) (bool, error) {
	expired := time.After(timeout)
	for {
		var answer *proposer.TicketAnswer
		select {
		case answer = <-a.received: // After a pause of the process, the answers count before the timeout.
		default:
			select {
			case answer = <-a.received:
			case <-expired:
				return false, nil
			case <-a.ctx.Done():
				return false, a.ctx.Err()
			}
		}
		if handle(answer) {
			return true, nil
		}
	}
}
