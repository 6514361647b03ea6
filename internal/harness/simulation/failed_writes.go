package simulation

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file adds calls that begin right after another has failed, while that one can still take effect.
// Independent operations rarely meet in that order.

// failedWriteSeedInterval shares no factor with the other intervals of seeds.
const failedWriteSeedInterval = 13

// failedWriteDuration is the length of each schedule.
const failedWriteDuration = 2 * time.Second

// runFailedWrites precedes the other faults, which would mostly derail its schedules. The seed's network and liars apply.
func (r *run) runFailedWrites() {
	kind := r.seed % failedWriteSeedInterval
	if r.ballots != BallotsFromStart || (kind != 5 && kind != 6) {
		return
	}
	r.hasConditionalWrites = true
	clients, record := []*host{r.addClient(), r.addClient(), r.addClient()}, r.records[0]
	r.clients = append(r.clients, clients...)
	var writeDuration time.Duration // of a client that has its routes
	for _, client := range append(slices.Clone(clients), clients[0]) {
		startedAt, isDone := r.now, false
		r.startOn(client, 0, func() *execution { return client.newWrite(record, 0).startRecorded(0) }, func() {
			writeDuration = r.now - startedAt
			isDone = true
		})
		r.runUntil(failedWriteDuration, func() bool { return isDone })
	}
	if kind == 5 {
		r.confirmAboveFailedUpdate(record, clients)
	} else {
		r.batchWithFailedPatch(record, clients, min(max(writeDuration, 20*time.Millisecond), 100*time.Millisecond))
	}
	r.runFor(failedWriteDuration)
}

// startOn calls start on client after delay, unless the fault phase has ended. onDone, unless nil, follows that call.
func (r *run) startOn(client *host, delay time.Duration, start func() *execution, onDone func()) {
	r.scheduleOn(client, delay, func() {
		if r.isFaulty {
			e := start()
			e.onDone = onDone
			r.operations = append(r.operations, e)
		}
	})
}

// dropRequests cuts client off from servers, for the requests of kind, until the schedule ends.
func (r *run) dropRequests(client *host, kind wire.Kind, servers []*server) {
	r.addTimedRule(dropMessage, failedWriteDuration, func(m message) bool {
		return m.host == client && m.reply == nil && m.request.Kind == kind && slices.Contains(servers, m.server)
	})
}

// confirmAboveFailedUpdate leaves an Update on b+1 members. An Update that keeps the value then misses most of
// those, and a further one finds them (0.6 fhir-19).
func (r *run) confirmAboveFailedUpdate(record *record, clients []*host) {
	members := r.getMembers(r.adminStore.Map(), record.id)
	members = drawSample(r.random, members, len(members))
	holders, others := members[:r.thresholds.Vouch], members[r.thresholds.Vouch:]
	absentCount := r.thresholds.GroupSize - r.thresholds.WriteQuorum
	r.dropRequests(clients[0], wire.KindStore, others)
	r.dropRequests(clients[1], wire.KindPrepare, holders[:min(absentCount, len(holders))])
	r.dropRequests(clients[2], wire.KindPrepare, others[:absentCount])
	startUpdate := func(client *host, keepsValue bool, timeout time.Duration) func() *execution {
		return func() *execution {
			c := client.newConditionalCall(record, nil)
			c.keepsValue = keepsValue
			return c.start(timeout).progress
		}
	}
	r.startOn(clients[0], 0, startUpdate(clients[0], false, 300*time.Millisecond), func() {
		r.startOn(clients[1], 150*time.Millisecond, startUpdate(clients[1], true, 0), func() {
			r.startOn(clients[2], 0, startUpdate(clients[2], false, 0), nil)
		})
	})
}

// batchWithFailedPatch delays the first patch in a queue. Meanwhile a second one is announced and fails without
// releasing its ticket, and a third begins on another clock (0.6 core-2). stepTime is about two round trips.
func (r *run) batchWithFailedPatch(record *record, clients []*host, stepTime time.Duration) {
	delayStep := func(c *conditionalCall, delayed step, skippedCount int, duration time.Duration) {
		c.beforeStep = func(name step, _ *execution) {
			if name != delayed {
				return
			}
			if skippedCount--; skippedCount == -1 {
				_ = c.Sleep(duration) // The step then reports the error.
			}
		}
	}
	r.startOn(clients[0], 0, func() *execution { // It wastes its turn, so that the others take tickets.
		c := clients[0].newConditionalCall(record, nil)
		delayStep(c, stepStore, 0, time.Second)
		return c.start(2 * stepTime).progress
	}, nil)
	r.startOn(clients[0], stepTime/2, func() *execution {
		c := clients[0].newPatchCall(record)
		delayStep(c.conditionalCall, stepPrepare, 1, 4*stepTime)
		return c.start(0).progress
	}, nil)
	r.addTimedRule(dropMessage, time.Second, func(m message) bool {
		return m.host == clients[1] && m.request.Kind == wire.KindTicket && m.request.Ticket.Action == wire.TicketRelease
	})
	r.startOn(clients[1], stepTime, func() *execution { return clients[1].newPatchCall(record).start(2 * stepTime).progress }, func() {
		r.startOn(clients[2], 0, func() *execution { return clients[2].newPatchCall(record).start(0).progress }, nil)
	})
}
