package simulation

import (
	"errors"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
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
			s.require(errors.Is(err, repair.ErrRecoveryMapChanged), "recover returned %v, expected %v", err, repair.ErrRecoveryMapChanged)
			s.requireSuccess(s.startRecover(0))
			s.require(s.holders[1].isUndecided(s.record), "a wiped server does not abstain on the survivor's record")
		})
	}
}

func TestRecoverNamesAServerAsBlockingOnlyWithoutItsListing(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindList, wire.KindStore, wire.KindCommit, wire.KindActivate} {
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

func (s *script) runRecoverForSummary() (summary repair.RecoverySummary, err error) {
	s.t.Helper()
	err = s.waitForCommand(s.startCommand(func(admin *host) (err error) {
		summary, err = repair.Recover(admin, newRecoverOptions(0))
		return err
	}))
	return summary, err
}
