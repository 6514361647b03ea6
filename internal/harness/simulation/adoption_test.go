package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

func (p *pausableCall) requireConflict() {
	p.script.t.Helper()
	p.requireResult(errConflict)
}

// excludeUnstableEdit leaves an edit on three servers. It returns a competing edit
// whose ballot has excluded that one, and which is paused before its Store.
func (s *script) excludeUnstableEdit() (unstable wire.Version, competitor *pausableCall) {
	base := s.runUpdate()
	s.runFor(2 * maintenancePeriod)
	unstable = s.updatePartially(s.holders[:3]...)
	competitor = s.addPauses(s.addClient().newConditionalCall(s.record, &base))
	s.interruptLink(dropMessage, link{from: competitor.host, to: s.holders[:2], kinds: []wire.Kind{wire.KindPrepare}})
	competitor.start(0)
	return unstable, competitor.runUntilStep(stepStore)
}

func TestCatchUpAdoptsAnExcludedVersionInANewBallot(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	unstable, competitor := s.excludeUnstableEdit()
	s.restartAllServers()
	s.interruptLink(dropMessage, link{from: s.startDefaultAgent(), to: s.holders[:3], kinds: []wire.Kind{wire.KindRead}})
	s.waitUntil("a server without the edit is active", s.isServing(s.lagging[0]))
	s.require(s.counts[CountAdoptions] > 0, "the catch-up has not adopted the vouched version")
	s.requireRecovery(unstable)
	competitor.requireConflict()
}

// The competitor's version is above the unstable one, and liars vouch for it once the recovery has ended.
func TestRecoverAdoptsAnExcludedVersionInANewBallot(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	unstable, competitor := s.excludeUnstableEdit()
	s.interruptLink(dropMessage, link{from: competitor.host, to: s.servers[:8]})
	competitor.resume("")
	s.runFor(time.Second)
	competitor.host.stop()
	wipeDisks(s.lagging[0])
	s.recoverWithoutResuming()
	s.requireETag(unstable)
	s.startLying(imitateNewest, imitateNewest)
	s.runUpdate()
}

// Four old disks are beyond the fault model. With the two members that lag, they exclude an acknowledged edit.
func TestCatchUpKeepsAnAcknowledgedEditThatSeveralOldDisksExclude(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	earlier := s.writeToAll()
	old, current := slices.Concat(s.liars, s.holders[:2]), s.holders[2:]
	takeSnapshots(old...)
	s.dropStores(s.lagging...)
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	edit := s.runUpdate()
	s.runFor(time.Second)
	s.removeAllRules()
	restoreSnapshots(old...)
	s.record.floor = earlier // The catch-up's first read is stale. The checker still requires the edit on active servers.
	s.restartAllServers()
	s.interruptLink(dropMessage, link{from: s.startDefaultAgent(), to: current, kinds: []wire.Kind{wire.KindRead}})
	s.waitUntil("the catch-up has used its read", func() bool { return s.counts[CountAdoptions] > 0 || s.isServing(old...)() })
	s.requireRecovery(edit)
}

func TestRecoverAdoptsNoVersionThatAnEditHasReplacedSinceItsListing(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.runUpdate()
	s.updatePartially(s.holders[:3]...)
	wipeDisks(s.lagging[0])
	recovery := s.startCommand(func(admin *host) error {
		_, err := admin.runRecover(newRecoverOptions(0))
		return err
	})
	prepares := s.interruptLink(holdMessage, link{from: recovery.host, kinds: []wire.Kind{wire.KindPrepare}})
	s.waitUntil("recover prepares a ballot", func() bool { return len(prepares.held) > 0 })
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	edit := s.runUpdate()
	s.removeRule(prepares)
	s.requireSuccess(recovery)
	s.requireETag(edit)
}

func TestAntiEntropyRemovesAnExcludedWriteThatMoreThanBMembersHold(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	stable := s.runUpdate()
	s.updatePartially(s.holders[:3]...)
	s.startAgent(agent.Options{AntiEntropyInterval: time.Second, AbandonedWriteAge: time.Second})
	s.waitUntilNoneIsPending(s.record)
	s.requireETag(stable)
}
