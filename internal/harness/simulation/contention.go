package simulation

import (
	"math/rand/v2"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// CountContendedSeeds counts the seeds that run scheduleContention.
const CountContendedSeeds = "seeds: with contention outside the queue"

// hasContention selects three of eleven seeds. Eleven shares no factor with the other intervals of seeds.
func (r *run) hasContention() bool { return r.seed%11 < 3 }

// scheduleContention lets several clients write one record without the queue, while each of their rounds reaches
// only some members in time. The queue decides no result, but it makes preempted and partial Stores rare.
func (r *run) scheduleContention() {
	r.counts[CountContendedSeeds]++
	r.hasConditionalWrites = true
	r.scheduleFault(r.drawUniformDuration(r.duration/2), func() {
		duration := r.drawDuration(500*time.Millisecond, 4*time.Second)
		r.queues.bypassedUntil = r.now + duration
		r.addTimedRule(refuseMessage, duration, func(m message) bool { return m.request.Kind == wire.KindTicket && m.responder == nil })
		r.splitRounds(duration)
		w := workload{
			writeRate: 0.8, conditionalRate: drawElement(r.random, 0.2, 0.6, 1), burstRate: 1,
			pauseRate: drawElement(r.random, 0, 0.3), crashRate: drawElement(r.random, 0, 0.5), meanThinkTime: duration / 20,
			records: r.records[:1],
		}
		for range 3 + r.random.IntN(3) {
			client := r.addClient()
			r.clients = append(r.clients, client)
			r.scheduleOperation(client, w, 2+r.random.IntN(4))
		}
		for range r.random.IntN(3) {
			r.scheduleFault(r.drawUniformDuration(duration/4), func() { r.startRepetition(r.records[0], w) })
		}
	})
}

// splitRounds delays the requests of each round to a random subset of the correct members.
func (r *run) splitRounds(duration time.Duration) {
	delayedShare := drawElement(r.random, 0.2, 0.4, 0.6)
	maxDelay := r.drawDuration(10*time.Millisecond, duration)
	released := map[message]bool{}
	r.addTimedRule(dropMessage, duration, func(m message) bool {
		request := m.request
		if m.reply != nil || m.server.isByzantine || request.Record != r.records[0].id || released[m] {
			return false
		}
		round := request.Minimum.Nonce ^ request.Version.RecordBallot.Nonce ^ request.Version.GetOrigin() ^ uint64(request.Kind)
		random := rand.New(rand.NewPCG(round, uint64(m.host.index<<8|m.server.index)*0x9e3779b97f4a7c15))
		if random.Float64() >= delayedShare || (request.Kind.IsLookup() && random.IntN(2) == 0) {
			return false
		}
		r.schedule(r.drawDuration(time.Millisecond, maxDelay), func() {
			released[m] = true
			r.transmit(m)
		})
		return true
	})
}
