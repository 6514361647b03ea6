package queue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// checkIndexes compares the indexes with a scan of all tickets, and each open subscription with its ticket's state.
func (f *fixture) checkIndexes() {
	f.t.Helper()
	q := f.queues[wire.RecordID{}]
	if q == nil {
		return
	}
	var ready, window ticketList
	freeBytes, countLimit := maxWindowBytes, cmp.Or(q.offers.countLimit, maxWindowCount)
	for _, t := range slices.SortedFunc(maps.Values(q.tickets), compareTickets) {
		open := &t.subscription
		if state := q.computeState(t); q.now < open.expiresAt && open.remainingCount > 0 && state != open.reportedState {
			f.t.Fatalf("ticket %d has the state %d, and has reported %d", t.id, state, open.reportedState)
		}
		if q.isInvited(t) && q.now < t.awaitedUntil && !slices.Contains(q.awaited, t) {
			f.t.Fatalf("the announcement of ticket %d is not awaited", t.id)
		}
		if !t.needsTurn(q.now) {
			continue
		}
		ready = append(ready, t)
		if freeBytes -= t.countOfferBytes(); t.countOfferBytes() > 0 && freeBytes >= 0 && len(window) < countLimit {
			window = append(window, t)
		}
	}
	if !slices.Equal(ready, q.ready) || !slices.Equal(window, q.offers.getWindow()) || len(q.timers) != len(q.tickets) {
		f.t.Fatalf("%d tickets have %d timers, %d are ready and %d in the window; expected %d and %d",
			len(q.tickets), len(q.timers), len(q.ready), q.offers.windowCount, len(ready), len(window))
	}
}

func TestFullQueueRefusesOnlyNewTicketsThatAskToJoin(t *testing.T) {
	for name, test := range map[string]struct {
		action        wire.TicketAction
		patchBytes    uint32
		age           time.Duration
		expectedCount uint64
	}{
		"many writers":    {wire.TicketJoin, 0, 0, maxAdmittedCount},
		"late writers":    {wire.TicketJoinLate, 0, 0, burstCount},
		"large patches":   {wire.TicketJoin, 4096 - wire.QueueItemOverheadBytes, 0, maxAdmittedBytes / 4096},
		"slow turns":      {wire.TicketJoin, 0, maxAdmittedWait, burstCount},
		"very slow turns": {wire.TicketJoin, 0, maxBurstWait, minAdmittedCount},
	} {
		t.Run(name, func(t *testing.T) {
			f, join := newFixture(t), wire.TicketRequest{Action: test.action, PatchBytes: test.patchBytes}
			f.sendTicket(1, join)
			for endsAt := f.now + test.age; f.now < endsAt; f.sendTicket(1, join) {
				f.advanceTime(testLease / 2)
			}
			for writer := range test.expectedCount + 1 {
				f.sendTicket(writer+1, join)
			}
			last, excess := test.expectedCount, test.expectedCount+1
			f.checkState(excess, wire.TicketRefused)
			f.sendTicket(last, join)
			f.checkState(last, wire.TicketWaiting)
			f.sendTicket(last, wire.TicketRequest{Action: wire.TicketRelease})
			f.sendTicket(excess, join)
			f.checkState(excess, wire.TicketWaiting)
			f.sendTicket(excess+1, wire.TicketRequest{Action: wire.TicketWait})
			f.checkState(excess+1, wire.TicketWaiting)
			f.checkIndexes()
		})
	}
}

// BenchmarkTicket measures the time for which a request holds the lock of a server's queues.
func BenchmarkTicket(b *testing.B) {
	for _, ticketCount := range []int{64, 512, 2048, 4095} {
		var table Table
		sendTicket := func(index int, action wire.TicketAction) {
			id := uint64(index + 1)
			arguments := &wire.TicketRequest{Action: action, Lease: time.Second, UnixMicro: id, RequestID: id, PatchBytes: 300}
			request := &wire.Request{Kind: wire.KindTicket, TicketID: id, Window: time.Second, Ticket: arguments}
			table.HandleTicket(time.Second, request, RecordState{}, Caller{SendFollowUp: func(*wire.TicketReply) {}})
		}
		for index := range ticketCount {
			sendTicket(index, wire.TicketWait)
		}
		b.Run(fmt.Sprint("poll-", ticketCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				sendTicket(index%ticketCount, wire.TicketWait)
			}
		})
		b.Run(fmt.Sprint("release-and-add-", ticketCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				sendTicket(index%ticketCount, wire.TicketRelease)
				sendTicket(index%ticketCount, wire.TicketWait)
			}
		})
	}
}
