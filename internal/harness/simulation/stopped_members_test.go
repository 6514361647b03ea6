package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/protocol/wire"
)

var stoppedSeedCount = flag.Uint64("stopped-seeds", 12, "seeds of TestRandomReplacementsOfStoppedMembers")

// revokedGroupScript has a group of ten whose first members lose their certificates, and enough servers to replace them.
type revokedGroupScript struct {
	*script
	revoked, remaining []*server
	options            membership.Options
}

func newRevokedGroupScript(t *testing.T, seed uint64, revokedCount int) revokedGroupScript {
	layout := topology{faults: 2, groupSize: 10, serverCount: 10 + revokedCount, partitionCount: 1}
	s := revokedGroupScript{script: newScriptWithTopology(t, layout)}
	s.seed = seed
	s.random = rand.New(rand.NewPCG(seed, 0))
	members := slices.Clone(s.getMembers(s.initialMap, s.record.id))
	s.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	s.revoked, s.remaining = members[:revokedCount], members[revokedCount:]
	s.options.Target = slices.DeleteFunc(slices.Clone(s.initialMap.Servers), func(description cluster.Server) bool {
		return slices.Contains(s.revoked, s.serversByID[description.ID])
	})
	for _, server := range s.revoked {
		s.options.StoppedIDs = append(s.options.StoppedIDs, server.ID)
	}
	return s
}

func (s revokedGroupScript) stopRevokedMembers() {
	for _, server := range s.revoked {
		server.crash(false)
	}
}

func (s revokedGroupScript) revokeMembers() {
	var entries []string
	for _, server := range s.revoked {
		entries = append(entries, revocation.NewIDEntry(server.ID, revocation.PermanentCutoff))
	}
	list, err := s.adminStore.PublishRevocations(entries, nil, signingKey)
	s.require(err == nil, "sign the list: %v", err)
	installRevocations(list, s.remaining...)
	s.stopRevokedMembers()
}

func (s revokedGroupScript) requireRefusal(expected string) {
	s.t.Helper()
	err := s.runApply(s.options)
	s.require(err != nil && strings.Contains(err.Error(), expected), "Apply returned %v, expected %q", err, expected)
	s.require(s.adminStore.Map() == s.initialMap, "Apply has signed epoch %d", s.adminStore.Map().Epoch)
}

// 0.6 cluster-9
func TestChangeReplacesStoppedMembersOfAGroupWithoutAWriteQuorum(t *testing.T) {
	for revokedCount := 3; revokedCount <= 5; revokedCount++ {
		t.Run(fmt.Sprint(revokedCount), func(t *testing.T) {
			s := newRevokedGroupScript(t, 1, revokedCount)
			s.writeToAll()
			s.startDefaultAgent()
			s.dropStores(s.remaining[:2]...)
			version := s.write()
			s.revokeMembers()
			s.removeAllRules()
			err := s.runApply(s.options)
			s.require(err == nil, "Apply returned %v", err)
			s.requireRead(version)
			s.requireRead(s.write())
		})
	}
}

func TestOnlyRevokedMembersThatAreDeclaredStoppedCountAsFenced(t *testing.T) {
	s := newRevokedGroupScript(t, 1, 3)
	s.stopRevokedMembers() // They could return.
	s.requireRefusal("has no write quorum")
	s.revokeMembers()
	s.options.StoppedIDs = nil
	s.requireRefusal("--stopped")
}

// replaceAndRecover follows the runbook for a group that may have too few sources for its new members.
func (s revokedGroupScript) replaceAndRecover() {
	s.t.Helper()
	s.options.SigningKey = signingKey
	change := s.startCommand(func(admin *host) error { return membership.Apply(admin, s.options) })
	s.runUntil(changeTimeout, func() bool { return change.isDone })
	change.host.stop()
	var options recovery.RecoverOptions
	if len(s.adminStore.Map().PreviousServers) > 0 {
		options.IgnoredIDs = s.options.StoppedIDs
	}
	reported, err := s.runRecover(options)
	s.require(err == nil, "recover returned %v", err)
	if len(reported.WitnessIDs) > 0 {
		// The checker takes the choice for a blind write, which would hide a needless dispute or a stale candidate.
		hasUnfinishedWrite := slices.ContainsFunc(s.record.history, func(a *access) bool { return a.kind == kindWrite && a.endedAt == 0 })
		s.require(hasUnfinishedWrite, "recover names the witnesses %v, although every write has ended", reported.WitnessIDs)
		s.require(!reported.Version.ETag().Less(s.record.floor.ETag()), "recover offers %v, expected at least %v", reported.Version, s.record.floor)
		s.requireSuccess(s.startSettle(func(recovery.Dispute) []byte { return reported.Value }, s.record.id))
	}
	err = s.runApply(s.options)
	s.require(err == nil, "the repeated Apply returned %v", err)
}

func TestRecoverFollowsTheReplacementOfMostMembers(t *testing.T) {
	s := newRevokedGroupScript(t, 1, 6)
	version := s.writeToAll()
	s.startDefaultAgent()
	s.revokeMembers()
	s.replaceAndRecover()
	s.requireRead(version)
	s.write()
}

// Three members that have missed the map could answer under the former one, together with two liars.
func TestStoppedMembersDoNotReplaceTheFenceOfTheOthers(t *testing.T) {
	s := newRevokedGroupScript(t, 1, 3)
	s.writeToAll()
	s.startDefaultAgent()
	s.revokeMembers()
	s.addRule(dropMessage, func(m message) bool {
		hasMap := m.reply == nil && m.request.Kind == wire.KindExchange && len(m.request.Control.SignedMap) > 0
		return hasMap && slices.Contains(s.remaining[:3], m.server)
	})
	s.options.SigningKey = signingKey
	change := s.startCommand(func(admin *host) error { return membership.Apply(admin, s.options) })
	s.waitUntil("a map is signed", func() bool { return s.adminStore.Map() != s.initialMap })
	joining := slices.DeleteFunc(s.getMembers(s.adminStore.Map(), s.record.id), func(member *server) bool {
		return slices.Contains(s.remaining, member) || slices.Contains(s.revoked, member)
	})
	s.requireNever("the new member serves", s.isServing(joining...))
	s.removeAllRules()
	s.require(s.runUntil(changeTimeout, func() bool { return change.isDone }) && change.err == nil, "Apply returned %v", change.err)
	s.write()
}

// Writers and readers with the first map run throughout, beside liars. The command is killed, and members restart.
func TestRandomReplacementsOfStoppedMembers(t *testing.T) {
	for seed := range *stoppedSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newRevokedGroupScript(t, seed, 3+int(seed%3))
			s.writeToAll()
			s.startDefaultAgent()
			startCalls := func(duration time.Duration) {
				for range 4 {
					s.startWrite(s.addClient())
					s.startRead(s.addClient())
					s.runFor(time.Duration(s.random.Int64N(int64(duration))))
				}
			}
			s.liars = s.remaining[2 : 2+s.random.IntN(3)]
			for _, liar := range s.liars {
				s.makeByzantine(liar)
			}
			s.adversary.behaviors = byzantine.Behaviors
			s.adversary.selectStrategy = func(*call) strategy { return drawElement(s.adversary.random, strategies...) }
			s.dropStores(s.remaining[:s.random.IntN(3)]...)
			startCalls(5 * time.Millisecond)
			s.revokeMembers()
			s.removeAllRules()

			s.options.SigningKey = signingKey
			for range s.random.IntN(4) {
				change := s.startCommand(func(admin *host) error { return membership.Apply(admin, s.options) })
				startCalls(5 * time.Second)
				change.host.stop()
				restarted := drawElement(s.random, s.remaining...)
				restarted.crash(true)
				restarted.start()
			}
			for _, liar := range s.liars {
				liar.isLying = false // The group has no member to spare.
			}
			if len(s.remaining) < s.thresholds.GetRecoveryExclusion() { // The others cannot activate a restarted member.
				s.replaceAndRecover()
			} else {
				err := s.runApply(s.options)
				s.require(err == nil, "Apply returned %v", err)
			}
			s.waitForResult(s.startRead(s.addClient()))
			s.write()
		})
	}
}
