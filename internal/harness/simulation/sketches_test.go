package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

const largePartitionRecordCount = 4900 // as with 80 million records in 16,384 partitions

// newMissedWritesScript returns a cluster with one large partition, of which the first server lacks missedCount records.
func newMissedWritesScript(t *testing.T, missedCount int) *script {
	layout := topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 1}
	s := newScriptWithOptions(t, layout, Options{Ballots: BallotsFromStart})
	s.liars = s.servers[2:4]
	s.segmentBytes = 1 << 20
	s.applySettings()
	s.installRecords(largePartitionRecordCount-missedCount, s.servers[:10])
	s.installRecords(missedCount, s.servers[1:10])
	return s
}

func (s *script) catchUpFirstServer() {
	s.t.Helper()
	target := s.servers[0]
	target.crash(false)
	target.start()
	s.startAgent(repair.Options{AntiEntropyInterval: time.Hour})
	s.waitUntil("the server is active", func() bool { return target.replica.Status().ActiveCount == 1 })
	count := target.replica.Status().RecordCount
	expected := s.servers[1].replica.Status().RecordCount
	s.require(count == expected, "the server is active with %d records, expected %d", count, expected)
}

func TestCatchUpCostsWhatWasMissed(t *testing.T) {
	const missedCount, maxBytesPerRecord = 125, 4000 // Listings would cost 24,000.
	for _, lie := range []strategy{imitateNewest, imitateInactive, inventState, staySilent} {
		t.Run(string(lie), func(t *testing.T) {
			s := newMissedWritesScript(t, missedCount)
			s.startLying(lie, lie)
			s.adversary.isColluding = true
			replyBytes := 0
			s.interceptMessage = func(m message) {
				if m.reply != nil {
					replyBytes += len(wire.AppendReply(nil, m.reply))
				}
			}
			// The copy during the wait gets the first writes, and the pass these.
			s.schedule(2*time.Second, func() { s.installRecords(missedCount, s.servers[1:10]) })
			s.catchUpFirstServer()
			cost := replyBytes / (2 * missedCount)
			t.Logf("%d reply bytes for each missed record", cost)
			s.require(cost <= maxBytesPerRecord, "a missed record cost %d reply bytes, expected at most %d", cost, maxBytesPerRecord)
		})
	}
}

func TestFalseSketchesOfAllServersHideNoWrite(t *testing.T) {
	s := newMissedWritesScript(t, 125)
	forgedCount := 0
	s.interceptMessage = func(m message) {
		if m.reply != nil && m.reply.Kind == wire.KindSketch {
			clear(m.reply.Sketch)
			forgedCount++
		}
	}
	s.catchUpFirstServer()
	s.require(forgedCount > 0, "the agent requested no sketch")
}

func TestCatchUpListsWhatNoSketchHolds(t *testing.T) {
	newMissedWritesScript(t, largePartitionRecordCount/2).catchUpFirstServer()
}
