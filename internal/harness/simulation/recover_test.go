package simulation

import (
	"errors"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// runRecover runs recover once, and returns what it reported of s.record.
func (s *script) runRecover(options recovery.RecoverOptions) (reported recovery.RecoveredRecord, err error) {
	s.t.Helper()
	options.ReportRecord = func(found recovery.RecoveredRecord) error {
		if found.Record == s.record.id {
			reported = found
		}
		return nil
	}
	err = s.waitForCommand(s.startCommand(func(admin *host) error {
		_, err := admin.runRecover(options)
		return err
	}))
	return reported, err
}

func (s *script) requireVerdict(options recovery.RecoverOptions, verdict recovery.Verdict, version wire.Version) {
	s.t.Helper()
	reported, err := s.runRecover(options)
	s.require(err == nil && reported.Verdict == verdict && reported.Version == version, "recover reported %+v, %v; expected %v as %s", reported, err, version, verdict)
}

func TestRecoverFreesAGroupWithTooFewSources(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.startDefaultAgent()
	wipeDisks(s.holders...)
	s.requireVerdict(recovery.RecoverOptions{IsDryRun: true}, recovery.VerdictMayBeStale, v1)
	s.requireNever("a wiped server became active without recover", s.isServing(s.holders...))
	s.require(s.holders[0].replica.Status().RecordCount == 0, "the dry run stored a record")
	s.requireVerdict(recovery.RecoverOptions{}, recovery.VerdictMayBeStale, v1)
	s.requireRecovery(v1)
}

func TestRecoverFreesTheSizesThatCanStall(t *testing.T) {
	for _, groupSize := range []int{5, 7} {
		s := newScriptWithTopology(t, topology{faults: 1, groupSize: groupSize, serverCount: groupSize, partitionCount: 1})
		s.departing, s.joining = s.servers[groupSize-1], s.servers[groupSize]
		v1 := s.writeToAll()
		wipeDisks(s.servers[:groupSize-s.thresholds.WriteQuorum]...)
		s.publishMap(s.getReplacedMembership(), s.startDefaultAgent())
		s.restartAllServers()
		s.requireNever("a server became active with x sources", s.isServing(s.servers[:groupSize+1]...))
		s.requireVerdict(recovery.RecoverOptions{}, recovery.VerdictMayBeStale, v1)
		s.requireRecovery(v1)
	}
}

func TestRecoverKeepsAWriteThatOneSurvivorHolds(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	v2 := s.writeToExactQuorum()
	s.removeAllRules()
	wipeDisks(s.holders[1:]...)

	silence := s.interruptLink(refuseMessage, link{to: s.holders[:1]})
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err != nil && !s.isServing(s.holders[1:]...)(), "recover went on without a server that was not ignored")
	s.require(s.holders[1].getPartitionState(0) != wire.StateActive, "the failed run has activated the partition")
	s.removeRule(silence)

	reported, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err == nil && reported.Verdict == recovery.VerdictUndecided, "recover reported %+v, %v; expected %v to dispute %v", reported, err, v2, v1)
	s.require(s.holders[1].isUndecided(s.record), "a wiped server does not abstain on the disputed record")
	s.requireSuccess(s.startSettle(func(dispute recovery.Dispute) []byte {
		if highest := dispute.Candidates[0]; highest.Version != v2 || highest.Value == nil {
			t.Errorf("the highest candidate is %+v, expected %v with its value", highest, v2)
		}
		return dispute.Candidates[0].Value
	}, s.record.id))
	s.requireRead(s.getLastWrite())
}

func TestRecoverActivatesNothingWithoutASilentSurvivor(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	wipeDisks(s.holders...)
	s.interruptLink(refuseMessage, link{to: s.lagging[:1]})
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err != nil && s.holders[0].getPartitionState(0) == wire.StateIncomplete, "recover returned %v, expected an error and no activation", err)
}

func TestRecoverStoresNoForgery(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.adversary.behaviors = []byzantine.Behavior{byzantine.Forge}
	s.startLying(useBehavior, useBehavior)
	wipeDisks(s.holders[1:]...)
	s.requireVerdict(recovery.RecoverOptions{}, recovery.VerdictUndecided, v1)
	s.requireVerdict(recovery.RecoverOptions{IgnoredIDs: []string{s.liars[0].ID, s.liars[1].ID}}, recovery.VerdictMayBeStale, v1)
	s.requireRecovery(v1)
}

func TestRecoverDoesNotTakeTheLiarsWordThatARecordIsAbsent(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	wipeDisks(slices.Concat(s.lagging, s.holders)...)
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(errors.Is(err, recovery.ErrTooFewSurvivors), "recover returned %v, expected %v", err, recovery.ErrTooFewSurvivors)
}

func TestRecoverUsesTheDepartingMembersCopy(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.publishMap(s.getReplacedMembership())
	wipeDisks(slices.Concat(s.liars, s.holders[:4])...)
	s.interruptLink(refuseMessage, link{to: s.lagging, kinds: []wire.Kind{wire.KindFetch}})
	s.requireVerdict(recovery.RecoverOptions{AllowsMissingRecords: true}, recovery.VerdictMayBeStale, v1)
	s.requireRecovery(v1)
}

// replaceOneLiarByAnother returns a script in which each of the two groups has two liars, and five correct servers hold a write.
func replaceOneLiarByAnother(t *testing.T, toAgents strategy) (s *script, holders []*server) {
	s = newScript(t)
	s.writeToAll()
	holders = slices.Concat(s.liars[1:], s.holders[:4])
	agent := s.startDefaultAgent()
	s.publishMap(s.getReplacedMembership(), agent)
	s.waitUntil("the new member is active", s.isServing(s.joining))
	agent.stop()
	s.liars = []*server{s.liars[0], s.departing, s.joining}
	s.startLying(imitateOldest, toAgents)
	return s, holders
}

func TestDepartingAndJoiningMemberAreOneVoter(t *testing.T) {
	s, holders := replaceOneLiarByAnother(t, useBehavior)
	s.adversary.behaviors = []byzantine.Behavior{byzantine.Forge}
	wipeDisks(holders[:4]...)
	s.requireVerdict(recovery.RecoverOptions{}, recovery.VerdictUndecided, s.record.floor)
}

func TestDepartingMemberExcludesNothing(t *testing.T) {
	t.Run("correct", func(t *testing.T) {
		s := newScript(t)
		s.writeToAll()
		s.startLying(imitateOldest, imitateOldest)
		s.publishMap(s.getReplacedMembership(), s.startDefaultAgent())
		s.waitUntil("the new member is active", s.isServing(s.joining))
		v2 := s.writeToExactQuorum()
		s.interruptLink(refuseMessage, link{to: s.holders[:4]})
		wipeDisks(s.joining)
		_, err := s.runRecover(recovery.RecoverOptions{})
		s.require(err != nil, "recover succeeded without any holder of %v", v2)
		s.requireNever("the new member became active", s.isServing(s.joining))
		s.requireRecovery(v2)
	})
	t.Run("claiming to be active", func(t *testing.T) {
		s, holders := replaceOneLiarByAnother(t, imitateOldest)
		s.record = s.records[1]
		s.writeToExactQuorum()
		wipeDisks(holders[:3]...)
		s.requireVerdict(recovery.RecoverOptions{}, recovery.VerdictUndecided, wire.Version{})
	})
}

func TestRecoverOutlastsAnAcknowledgementFromBeforeALostDisk(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	s.dropStores(s.lagging...)
	delay := s.interruptLink(holdMessage, link{to: s.holders[1:], kinds: []wire.Kind{wire.KindStore}})
	write := s.startWrite(s.addClient())
	s.runFor(quorum.AckWindow / 10)
	wipeDisks(s.holders[0])
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err == nil, "recover failed: %v", err)
	s.removeRule(delay)
	v2 := s.waitForResult(write)
	state, _ := s.holders[0].readState(s.record.id, pki.RoleClient)
	s.require(!state.excludes(v2), "the write finished without %v", state)
}

func TestRecoverActivatesNoNewMemberWhileTheOldGroupCanAnswer(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.publishMap(s.getReplacedMembership())
	s.interruptLink(refuseMessage, link{to: append(slices.Clone(s.lagging), s.departing)})
	_, err := s.runRecover(recovery.RecoverOptions{IgnoredIDs: []string{s.lagging[0].ID, s.lagging[1].ID, s.departing.ID}})
	s.require(err != nil && !s.isServing(s.joining)(), "recover activated the new member, although three servers have the old map")
}

// newUnfinishedChangeScript writes v1, and then removes three of its holders, one in each epoch.
func newUnfinishedChangeScript(t *testing.T) (s *script, v1 wire.Version, removed []*server) {
	s = newScriptWithTopology(t, topology{faults: 1, groupSize: 6, serverCount: 9, partitionCount: 1})
	v1 = s.writeToAll()
	removed = s.getMembers(s.initialMap, s.record.id)[:3]
	for _, server := range removed {
		s.joining = server // publishMap needs one that has a disk.
		s.publishMap(slices.DeleteFunc(slices.Clone(s.adminStore.Map().Servers), func(other cluster.Server) bool { return other == server.Server }))
	}
	return s, v1, removed
}

func TestRetiredServersVouchForNothing(t *testing.T) {
	s, v1, removed := newUnfinishedChangeScript(t)
	s.requireSuccess(s.startRecover(0))
	s.storeDirectly(s.record, 9, 0, removed[:2]...)
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireRead(v1)
}

func TestRecoverUsesTheMembersThatEarlierEpochsRemoved(t *testing.T) {
	s, v1, removed := newUnfinishedChangeScript(t)
	wipeDisks(append(s.getMembers(s.adminStore.Map(), s.record.id), removed[2])...)
	s.requireVerdict(recovery.RecoverOptions{AllowsMissingRecords: true}, recovery.VerdictUndecided, wire.Version{})
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireValue(v1)
}
