package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// In these scripts a call without a deadline, or a data directory, outlasts a recovery that loses writes.

func TestConditionalWritePausedAcrossARecoveryReplacesNoLaterEdit(t *testing.T) {
	for next, expected := range map[step]error{
		stepPrepare: errConflict, stepStore: register.ErrOutcomeUnknown,
	} {
		t.Run(string(next), func(t *testing.T) {
			s := newScript(t)
			paused := s.newProposerAt(s.writeToAll(), next)
			s.recoverWithoutData()
			s.extendChain(1)
			edit := s.record.floor
			paused.requireResult(expected)
			s.requireRead(edit)
			s.extendChain(1)
		})
	}
}

func TestBlindWritePausedAcrossARecoveryReplacesNoLaterEdit(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	writer := s.addClient()
	delay := s.interruptLink(holdMessage, link{from: writer, kinds: []wire.Kind{wire.KindStore}})
	write := s.startWrite(writer)
	s.runFor(time.Second)
	s.recoverWithoutData()
	edit := s.write()
	s.removeRule(delay)
	s.waitUntil("the write ends", func() bool { return write.isDone })
	s.require(errors.Is(write.err, register.ErrOutcomeUnknown), "the write returned %v, expected %v", write.err, register.ErrOutcomeUnknown)
	s.requireRead(edit)
}

func TestDirectoryThatMissedARecoveryStaysOutOfService(t *testing.T) {
	for name, isIgnored := range map[string]bool{"an ignored server": true, "a disk that is installed again": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.write()
			s.writeToAll()
			absent, options := s.servers[0], recovery.RecoverOptions{AllowsMissingRecords: true}
			absent.takeSnapshot()
			if isIgnored {
				options.IgnoredIDs = []string{absent.ID}
			} else {
				wipeDisks(absent)
			}
			s.ignoredServers.Add(absent.index)
			wipeDisks(s.servers[1:9]...)
			s.forgetLostWrites()
			var firstMap *cluster.Map
			s.interceptMessage = func(message) {
				if latest := s.adminStore.Map(); latest.Epoch == s.initialMap.Epoch+1 {
					firstMap = latest
				}
			}
			_, err := s.runRecover(options)
			s.require(err == nil, "recover failed: %v", err)

			if !isIgnored {
				absent.restoreLastSnapshot()
			}
			s.startDefaultAgent()
			hasLatestMap := func() bool { return absent.replica.Map().Epoch == s.adminStore.Map().Epoch }
			s.requireNever("the directory with the dropped version took the latest map", hasLatestMap)
			installMap(firstMap, absent)
			s.requireNever("the directory qualified through an earlier map", hasLatestMap)
			s.require(absent.replica.Status().RecordCount == 1, "the server has deleted its copy")
			wipeDisks(absent)
			s.requireRecovery(s.write())
		})
	}
}

// The liars and the copy ahead are b+1 servers that claim the dropped version, and they answer first.
func TestCopyAheadAndLiarsReviveNoDroppedVersion(t *testing.T) {
	for name, startReader := range map[string]func(*script){
		"agent":   func(s *script) { s.startDefaultAgent() },
		"client":  func(s *script) { s.startRead(s.addClient()) },
		"recover": func(s *script) { s.startRecover(0) },
		"settle":  func(s *script) { s.startSettle(chooseLowest, s.record.id) },
	} {
		for _, delay := range []time.Duration{0, 100 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprint(name, "/", delay), func(t *testing.T) {
				s := newScript(t)
				kept := s.copyAheadAndLoseAWrite()
				dropped := s.record.writes[len(s.record.writes)-1]
				installMap(s.publishMap(s.getReplacedMembership()), s.servers[:10]...)
				for _, liar := range s.liars {
					liar.isByzantine = true
					s.storeAndCommit(liar, dropped)
				}
				held := s.interruptLink(holdMessage, link{to: slices.Concat(s.lagging, s.holders), kinds: []wire.Kind{wire.KindRead}})
				startReader(s)
				s.runUntil(observationTime, func() bool { return len(held.held) > 0 })
				s.runFor(delay)
				s.removeRule(held)
				s.requireNever("a correct server stored the dropped version", func() bool {
					return slices.ContainsFunc(slices.Concat(s.lagging, s.holders), func(member *server) bool {
						state, _ := member.readState(s.record.id, pki.RoleRepair)
						return !state.excludes(dropped.version)
					})
				})
				s.startDefaultAgent()
				s.waitUntil("the new member is active", s.isServing(s.joining))
				state, _ := s.joining.readState(s.record.id, pki.RoleRepair)
				s.require(state.committed == kept && len(state.pending) == 0, "the new member is %v, expected only %v", state, kept)
				s.requireRead(kept)
			})
		}
	}
}

func TestAgentPausedAcrossARecoveryStoresNothing(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	wipeDisks(s.holders[0])
	delay := s.interruptLink(holdMessage, link{from: s.startDefaultAgent(), kinds: []wire.Kind{wire.KindStore}})
	s.waitUntil("the agent stores the version", func() bool { return len(delay.held) > 0 })
	s.agents[0].stop() // Its requests stay in the network.
	s.recoverWithoutData()
	s.removeRule(delay)
	s.requireNever("a server stored the dropped version", func() bool { return s.holders[0].replica.Status().RecordCount > 0 })
}

func TestRecoveredPartitionRefusesClientsUntilItIsResumed(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	var suspendedMaps []*cluster.Map
	for range 2 {
		wipeDisks(s.holders...)
		s.requireSuccess(s.startCommand(func(admin *host) error {
			options := newRecoverOptions(0)
			options.Publish = membership.NewPublisher(admin, signingKey)
			_, err := recovery.Recover(admin, options)
			return err
		}))
		suspendedMaps = append(suspendedMaps, s.adminStore.Map())
	}
	read := s.startRead(s.addClient())
	err := s.waitForCommand(s.startCommand(func(admin *host) error {
		return recovery.ResumePartitions(suspendedMaps[0], membership.NewPublisher(admin, signingKey))
	}))
	s.require(err != nil, "a restore from before the second recovery ended its suspension")
	s.requireNever("a client read a record that may be stale", read.hasSucceeded)
	s.resumePartitions()
	s.require(s.waitForResult(read).ETag() == v1.ETag(), "the read returned %v, expected %v", read.version, v1)
}

func TestDiskThatIsAbsentForPartOfARecoveryRevivesNoVersion(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	survivor := s.servers[0]
	wipeDisks(s.servers[1:9]...)
	s.ignoredServers.Add(survivor.index)
	s.forgetLostWrites()
	s.schedule(3*time.Second, func() { // The disk has both epochs of the run by now.
		survivor.takeSnapshot()
		wipeDisks(survivor)
	})
	for _, mustSucceed := range []bool{false, true} {
		_, err := s.runRecover(recovery.RecoverOptions{AllowsMissingRecords: true})
		s.require((err == nil) == mustSucceed && s.isServing(s.servers[1])() == mustSucceed, "recover returned %v, expected only its second run to activate a server", err)
		s.require(mustSucceed || s.servers[1].getPartitionState(0) != wire.StateActive, "the failed run has activated the suspended partition")
	}
	survivor.restoreLastSnapshot()
	s.require(survivor.hasMissedRecovery(), "the disk with the dropped version may return")
}
