package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

func TestTargetsThatShareAScanEachGetTheirOwnPendingWrite(t *testing.T) {
	s := newScript(t)
	s.records[1].id = wire.RecordID{2} // with another short ID than the first record
	targets := s.holders[:2]
	var missed []wire.Version
	for index, target := range targets {
		s.record = s.records[index]
		s.writeToAll()
		others := slices.DeleteFunc(slices.Clone(s.servers[:9]), func(other *server) bool { return other == target })
		missed = append(missed, s.storeDirectly(s.record, 2, 0, others...))
	}
	s.startLying(imitateOldest, imitateInactive)
	for _, target := range targets {
		target.crash(false)
		target.start()
	}
	s.startAgent(agent.Options{PageSize: 2, AntiEntropyInterval: time.Hour})
	earlyCopies := s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindList}})
	s.runFor(quorum.AckWindow)
	s.removeRule(earlyCopies)
	s.waitUntil("all servers are active", s.areAllServersActive)
	for index, target := range targets {
		state, _ := target.readState(s.records[index].id, pki.RoleClient)
		s.require(!state.excludes(missed[index]), "the server is %v, expected it to hold %v", state, missed[index])
	}
}

// As with 80 million records in 16,384 partitions.
const largePartitionRecordCount = 4900

// newMissedWritesScript returns a cluster with one large partition. Its first server is down, and lacks missedCount records.
func newMissedWritesScript(t *testing.T, missedCount int) *script {
	s := newScriptWithOptions(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 1}, Options{Ballots: BallotsFromStart})
	s.liars, s.segmentBytes = s.servers[2:4], 1<<20
	s.applySettings()
	s.installRecords(largePartitionRecordCount-missedCount, s.servers[:10])
	s.require(s.servers[0].replica.Sync(s.now) == nil, "the first server cannot sync its Commits")
	s.servers[0].crash(false)
	s.installRecords(missedCount, s.servers[1:10])
	return s
}

// catchUpFirstServer returns the bytes of the requests and replies that compare the servers.
func (s *script) catchUpFirstServer() (comparisonBytes int) {
	s.t.Helper()
	s.interceptMessage = func(m message) {
		if m.reply != nil && matchesKind(m.request.Kind, wire.KindSummarize, wire.KindSketch, wire.KindList) {
			comparisonBytes += len(wire.AppendRequest(nil, m.request)) + len(wire.AppendReply(nil, m.reply))
		}
	}
	target := s.servers[0]
	target.start()
	s.startAgent(agent.Options{AntiEntropyInterval: time.Hour})
	s.waitUntil("the server is active", func() bool { return target.replica.Status().ActiveCount == 1 })
	count, expected := target.replica.Status().RecordCount, s.servers[9].replica.Status().RecordCount
	s.require(count == expected, "the server is active with %d records, expected %d", count, expected)
	return comparisonBytes
}

func TestCatchUpCostsWhatWasMissed(t *testing.T) {
	const missedCount, maxBytesPerRecord = 125, 1300 // Whole listings would cost 25,000.
	for _, lie := range []strategy{imitateNewest, imitateInactive, inventState, staySilent} {
		t.Run(string(lie), func(t *testing.T) {
			s := newMissedWritesScript(t, missedCount)
			s.startLying(lie, lie)
			// The copy during the wait gets the first writes, and the pass these.
			s.schedule(2*time.Second, func() { s.installRecords(missedCount, s.servers[1:10]) })
			cost := s.catchUpFirstServer() / (2 * missedCount)
			t.Logf("finding a missed record cost %d bytes", cost)
			s.require(cost <= maxBytesPerRecord, "finding a missed record cost %d bytes, expected at most %d", cost, maxBytesPerRecord)
		})
	}
}

func TestCatchUpListsAPartitionThatNoSketchDecodes(t *testing.T) {
	newMissedWritesScript(t, largePartitionRecordCount*3/4).catchUpFirstServer()
}

// The write quorum had both liars and the first server, whose disk is an old copy. So x-1 active members and that server agree.
func TestLiarsThatCopyTheTargetsSketchHideNoWrite(t *testing.T) {
	s := newMissedWritesScript(t, 0)
	s.installRecords(1, s.servers[5:10])
	s.installRecords(3, s.servers[1:10]) // No summary equals that of the first server.
	s.startLying(imitateInactive, imitateInactive)
	early := s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindList}})
	s.schedule(quorum.AckWindow, func() { s.removeRule(early) })
	s.catchUpFirstServer()
}

func TestLyingTargetCausesFewRoundsOfSketches(t *testing.T) {
	const maxRoundCount = 7 // from 48 cells to wire.MaxSketchCellCount
	s := newMissedWritesScript(t, 0)
	target, roundCount := s.servers[0], 0
	s.interceptMessage = func(m message) {
		if m.server == target && m.reply != nil && m.reply.Kind == wire.KindSketch {
			roundCount++
			forged := m.reply.Control.Sketch // Twice its size is just above the requested one.
			forged.Cells = forged.Cells[:len(forged.Cells)/2+1]
		}
	}
	s.installRecords(1, s.servers[1:10])
	target.start()
	s.startAgent(agent.Options{AntiEntropyInterval: time.Hour})
	s.waitUntil("the server is active", func() bool { return target.replica.Status().ActiveCount == 1 })
	s.require(roundCount > 0 && roundCount <= 2*maxRoundCount, "two scans took %d rounds, expected 1 to %d", roundCount, 2*maxRoundCount)
}
