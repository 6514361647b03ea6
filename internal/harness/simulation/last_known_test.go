package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

// lastKnownCounts are the outcomes of the downtime reads of some seeds.
type lastKnownCounts struct{ stale, current, forged, falselyCurrent int }

// runDowntimeReads asks a random part of the group until the host stops, and judges each result.
func (h *host) runDowntimeReads(thresholds quorum.Thresholds, counts *lastKnownCounts) {
	s, caller := h.sim, remote.NewCaller(h)
	for r := s.records[0]; h.err == nil; task.Sleep(h, 200*time.Millisecond) {
		clusterMap, floor := s.adminStore.Map(), r.floor
		members := remote.GetMembers(clusterMap, clusterMap.GetPartition(r.id))
		replies, reachedShare := make([]*wire.Reply, len(members)), s.random.Float64()
		caller.RunFanOut(remote.FanOut{
			Servers: members,
			GetRequest: func(index int) *wire.Request {
				if !s.serversByID[members[index].ID].isByzantine && !s.drawBool(reachedShare) {
					return nil
				}
				return &wire.Request{Kind: wire.KindRead, Map: clusterMap.ID(), Record: r.id}
			},
			HandleReply: func(index int, reply *wire.Reply) { replies[index] = reply },
		})
		found, isFound := register.FindLastKnown(thresholds, replies)
		_, isWritten := r.findValue(found.Version)
		isStale := found.Version.Less(floor) && found.Version.ETag() != floor.ETag()
		switch {
		case !isFound || s.adminStore.Map().Recovery.TermEpoch != 0: // A recovery may lose writes.
		case !found.Version.ETag().IsZero() && (!isWritten || r.stable.Less(found.Version)):
			counts.forged++
		case isStale && found.IsCurrent:
			counts.falselyCurrent++
		case isStale:
			counts.stale++
		case found.IsCurrent:
			counts.current++
		}
	}
}

// countDowntimeReads adds a reader to the fault phase of each seed, until isDone accepts the counts.
func countDowntimeReads(
	t *testing.T, seedCount uint64, alterThresholds func(*quorum.Thresholds), isDone func(lastKnownCounts) bool,
) (counts lastKnownCounts) {
	for seed := uint64(0); seed < seedCount && !isDone(counts); seed++ {
		s := newSimulation(seed, Options{Ballots: BallotsFromStart})
		r := s.drawRun()
		reader, thresholds := s.addHost(pki.RoleClient, cluster.NewMemoryStore(s.initialMap)), s.thresholds
		alterThresholds(&thresholds)
		reader.Go(func() { reader.runDowntimeReads(thresholds, &counts) })
		r.injectFaults()
		if s.close(); s.violation != nil {
			t.Error(s.violation)
		}
	}
	return counts
}

func TestLastKnownValueIsNeverForgedOrFalselyCurrent(t *testing.T) {
	counts := countDowntimeReads(t, *voteSeedCount, func(*quorum.Thresholds) {}, func(lastKnownCounts) bool { return false })
	if t.Logf("%+v", counts); counts.forged+counts.falselyCurrent > 0 || counts.stale == 0 || counts.current == 0 {
		t.Errorf("the counts are %+v, expected only stale and current values", counts)
	}
}

func TestLowerThresholdsBreakTheDowntimeRead(t *testing.T) {
	isForged := func(counts lastKnownCounts) bool { return counts.forged > 0 }
	if !isForged(countDowntimeReads(t, 1000, func(t *quorum.Thresholds) { t.Vouch-- }, isForged)) {
		t.Error("no value is forged with b vouchers")
	}
	isFalselyCurrent := func(counts lastKnownCounts) bool { return counts.falselyCurrent > 0 }
	if !isFalselyCurrent(countDowntimeReads(t, 1000, func(t *quorum.Thresholds) { t.Exclusion-- }, isFalselyCurrent)) {
		t.Error("no value is falsely current with x-1 confirmations")
	}
}
