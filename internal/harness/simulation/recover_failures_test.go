package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// An administrator may give up the copies of a server that recover names. These tests check which servers it names.

// newScriptWithOneSurvivor returns a script in which only holders[0] still has an acknowledged write.
func newScriptWithOneSurvivor(t *testing.T) *script {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	s.writeToExactQuorum()
	s.removeAllRules()
	wipeDisks(s.holders[1:]...)
	return s
}

func TestRecoverNamesNoServerAfterAMapChange(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindSummarize, wire.KindList, wire.KindActivate} {
		t.Run(kind.String(), func(t *testing.T) {
			s := newScriptWithOneSurvivor(t)
			s.interceptMessage = func(m message) {
				if m.request.Kind == kind {
					s.interceptMessage = nil
					installMap(s.publishMap(s.adminStore.Map().Servers), s.servers[:s.thresholds.GroupSize]...)
				}
			}
			summary, err := s.runRecoverForSummary()
			s.require(len(summary.FailedIDs)+len(summary.BlockingIDs) == 0, "recover named servers that only have a newer map: %+v", summary)
			expected := recovery.ErrRecoveryMapChanged
			if kind == wire.KindSummarize {
				expected = nil // The summaries precede the run's own epoch.
			}
			s.require(errors.Is(err, expected), "recover returned %v, expected %v", err, expected)
			s.requireSuccess(s.startRecover(0))
			s.require(s.holders[1].isUndecided(s.record), "a wiped server does not abstain on the survivor's record")
		})
	}
}

func TestRecoverNamesAServerAsBlockingOnlyWithoutItsListing(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindList, wire.KindStore, wire.KindActivate} {
		t.Run(kind.String(), func(t *testing.T) {
			s := newScript(t)
			s.writeToAll()
			wipeDisks(s.holders...)
			s.interruptLink(refuseMessage, link{to: s.holders[:1], kinds: []wire.Kind{kind}})
			summary, err := s.runRecoverForSummary()
			expectedIDs := []string{s.holders[0].ID}
			s.require(err != nil && slices.Equal(summary.FailedIDs, expectedIDs), "recover returned %+v, %v; expected FailedIDs %v", summary, err, expectedIDs)
			if kind != wire.KindList {
				expectedIDs = nil
			}
			s.require(slices.Equal(summary.BlockingIDs, expectedIDs), "BlockingIDs are %v, expected %v", summary.BlockingIDs, expectedIDs)
		})
	}
}

func (s *script) runRecoverForSummary() (summary recovery.Summary, err error) {
	s.t.Helper()
	err = s.waitForCommand(s.startCommand(func(admin *host) (err error) {
		summary, err = admin.runRecover(newRecoverOptions(0))
		return err
	}))
	return summary, err
}

func TestRecoverCountsTheCopiesOfAServerThatRestarts(t *testing.T) {
	for name, c := range map[string]struct{ stopsAt, startsAt time.Duration }{
		"during the wait":         {time.Second, time.Second},
		"down during the listing": {time.Second, 4 * time.Second},
		"in the second pass":      {3 * time.Second, 3 * time.Second},
		"down from the start":     {0, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScriptWithOneSurvivor(t)
			wipeDisks(s.lagging[0]) // Too few sources remain, so the run has two passes.
			s.schedule(c.stopsAt, func() { s.holders[0].crash(false) })
			s.schedule(c.startsAt+1, s.holders[0].start)
			summary, _ := s.runRecoverForSummary()
			s.require(len(summary.BlockingIDs) == 0, "summary is %+v, expected no blocking server", summary)
			summary, err := s.runRecoverForSummary()
			s.require(err == nil && summary.UndecidedCount == 1, "the next run returned %+v, %v; expected an undecided record", summary, err)
		})
	}
}

func TestRecoverKeepsALargePartitionOfTheLastSurvivors(t *testing.T) {
	const recordCount = 17_000
	s := newScriptWithTopology(t, topology{faults: 1, groupSize: 6, serverCount: 6, partitionCount: 64})
	s.skipsMaintenance, s.segmentBytes = true, 1<<24
	s.restartAllServers()
	survivor := s.servers[0]
	survivor.setFirstFloors()
	for index := range recordCount {
		id := wire.RecordID{1: byte(index >> 8), 2: byte(index)}
		stored := forgeWrite(id, 1, nil)
		stored.version = s.placeInSharedBallot(id, stored.version)
		survivor.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: id, Version: stored.version, Value: stored.value})
	}
	s.require(survivor.replica.Sync(s.now) == nil, "%s cannot store the records", survivor.ID)
	wipeDisks(s.servers[1:6]...)
	_, err := s.runRecover(recovery.RecoverOptions{AllowsMissingRecords: true})
	undecidedCount := s.servers[1].replica.Status().UndecidedCount
	s.require(err == nil && undecidedCount == recordCount, "recover returned %v and left %d records undecided, expected %d", err, undecidedCount, recordCount)
}
