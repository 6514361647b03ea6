package simulation

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The counts of the removal of abandoned writes.
const (
	CountRemovedVersions  = "repair: abandoned versions removed"
	CountCanceledRemovals = "repair: Remove requests without effect"
)

// checkRemoval runs after the server has executed a Remove. before is its earlier state of the record.
func (s *server) checkRemoval(id wire.RecordID, before recordState) {
	after, isReadable := s.readState(id, pki.RoleRepair)
	if removedCount := len(before.pending) - len(after.pending); isReadable && removedCount > 0 {
		s.sim.counts[CountRemovedVersions] += removedCount
	} else {
		s.sim.counts[CountCanceledRemovals]++
	}
	s.sim.checkAllExclusions()
}

// scheduleRemovalRace stalls a write of a record of its own on a few servers. At one step of the write's
// removal, the writer or a reader goes on to complete it on the fewest servers possible, and its Commit is lost.
func (r *run) scheduleRemovalRace() {
	raced := &record{id: wire.RecordID{r.records[0].id[0] + 1}}
	r.inventedRecords = append(r.inventedRecords, raced) // The workload leaves these alone.
	r.duration = max(r.duration, 4*quorum.AckWindow)
	options := r.agentOptions
	options.AntiEntropyInterval, options.AbandonedWriteAge = quorum.AckWindow/2, time.Millisecond
	r.startAgent(options)

	candidates := slices.DeleteFunc(r.getMembers(r.initialMap, raced.id), func(s *server) bool { return s.isByzantine || r.lagging.Contains(s.index) })
	holders := getServerSet(drawSample(r.random, candidates, 1+r.random.IntN(r.thresholds.Faults))...)
	writer, reader := r.addClient(), r.addClient()
	isRequest := func(m message, kind wire.Kind) bool {
		return m.reply == nil && m.request.Kind == kind && m.request.Record == raced.id && !m.server.isByzantine
	}
	r.addRule(dropMessage, func(m message) bool {
		return isRequest(m, wire.KindCommit) || isRequest(m, wire.KindStore) && r.lagging.Contains(m.server.index)
	})
	stores := r.addRule(holdMessage, func(m message) bool { return isRequest(m, wire.KindStore) && !holders.Contains(m.server.index) })

	heldKind, holdDuration := drawElement(r.random, wire.KindMark, wire.KindRemove, wire.KindRemove), r.drawDuration(10*time.Millisecond, 2*quorum.AckWindow)
	losesRenewals, repeatsMarks := r.drawBool(0.5), r.drawBool(0.5)
	var marks []message
	var held *linkRule
	held = r.addRule(holdMessage, func(m message) bool {
		if isRequest(m, wire.KindMark) && repeatsMarks {
			marks = append(marks, m)
		}
		if !isRequest(m, heldKind) || len(held.held) > 0 {
			return isRequest(m, heldKind)
		}
		r.scheduleFault(0, func() {
			r.addRule(dropMessage, func(m message) bool {
				return losesRenewals && isRequest(m, wire.KindStore) && holders.Contains(m.server.index)
			})
			r.removeRule(stores)
		})
		r.scheduleOn(reader, holdDuration/2, func() { r.startRacedRead(reader, raced) })
		r.scheduleFault(holdDuration, func() {
			for _, duplicate := range marks {
				duplicate.server.handleCall(duplicate.call)
			}
			r.removeRule(held)
		})
		return true
	})
	writer.newWrite(raced, 0).start(r.duration)
}

// startRacedRead first makes a regular read in half of the seeds. The reader then knows the members' inspections, and counts their pages.
func (r *run) startRacedRead(reader *host, raced *record) {
	startRead := func() { reader.newRead(raced, register.ReadOptions{}).start(quorum.AckWindow) }
	if r.seed%2 == 0 {
		startRead()
		return
	}
	first := reader.newRead(raced, register.ReadOptions{IsRegular: true})
	first.onDone = func() { r.scheduleOn(reader, 0, startRead) }
	first.start(quorum.AckWindow)
}
