package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// forkMap gives the departing server a map in which it stays, and all others one of the same epoch that replaces it.
// It then completes a write that the departing server misses, and returns that and the store which signed the first map.
func (s *script) forkMap() (missed wire.Version, otherStore *cluster.Store) {
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	otherStore = s.adminStore.CloneInMemory()
	other, err := cluster.SignMap(s.initialMap.NewSuccessor(s.initialMap.Servers, nil), signingKey)
	s.require(err == nil && otherStore.PublishMap(other) == nil, "cannot publish the other map: %v", err)
	installMap(other, s.departing)
	s.publishMap(s.getReplacedMembership(), s.startDefaultAgent())
	s.waitUntil("the new member is active", s.isServing(s.joining))
	// A writer that fetched the other map would reach no quorum.
	defer s.removeRule(s.interruptLink(refuseMessage, link{to: []*server{s.departing}, kinds: []wire.Kind{wire.KindExchange}}))
	return s.writeToExactQuorum(), otherStore
}

// requireCatchUpAfterFork fails if the departing server answers clients under a later map without missed.
func (s *script) requireCatchUpAfterFork(missed wire.Version) {
	s.t.Helper()
	s.requireNever("the server votes without the write that it missed", func() bool {
		state, isServing := s.departing.readState(s.record.id, pki.RoleClient)
		return s.departing.replica.Map().Epoch > 2 && isServing && state.excludes(missed)
	})
	s.requireRecovery(missed)
}

func TestReconcileKeepsAWriteThatOneMapMissed(t *testing.T) {
	for _, usesOtherStore := range []bool{false, true} {
		s := newScript(t)
		missed, otherStore := s.forkMap()
		if usesOtherStore {
			s.adminStore = otherStore
		}
		admin, isReconciled := s.addHost(pki.RoleAdmin, s.adminStore), false
		admin.Go(func() {
			wasForked, err := membership.Reconcile(
				admin,
				signingKey,
				func(...[]byte) ([]byte, error) { return nil, nil },
			)
			isReconciled = wasForked && err == nil
		})
		s.requireCatchUpAfterFork(missed)
		s.require(isReconciled, "Reconcile did not end the fork")
	}
}

func (s *script) startReconcile() *command {
	return s.startCommand(func(admin *host) error {
		s.adminStore = admin.store
		_, err := membership.Reconcile(admin, signingKey, func(...[]byte) ([]byte, error) { return nil, nil })
		return err
	})
}

// isolateForkedGroup leaves a reader with x servers of the forked group: its new member, the lagging ones and the
// liars, which tell every other host the truth. It returns the reader and the store that signed the other map.
func (s *script) isolateForkedGroup() (reader *host, otherStore *cluster.Store) {
	s.checksOnlyResults = true // Only a read shows that a forked group still answers.
	_, otherStore = s.forkMap()
	s.removeAllRules()
	reader = s.addHost(pki.RoleClient, s.adminStore.CloneInMemory())
	s.waitForResult(s.startWrite(reader))
	s.runFor(time.Second)
	s.addRule(dropMessage, func(m message) bool {
		isIsolated := m.server == s.joining || slices.Contains(s.lagging, m.server)
		return !m.server.isByzantine && isIsolated != (m.host == reader)
	})
	s.adversary.behaviors = []byzantine.Behavior{byzantine.Honest}
	s.adversary.selectStrategy = func(c *call) strategy {
		if c.host == reader {
			return imitateOldest
		}
		return useBehavior
	}
	return reader, otherStore
}

// requireNoStaleRead lets the checker judge a read by reader after any write that can complete. It returns that write.
func (s *script) requireNoStaleRead(reader *host) *execution {
	write := s.startWrite(s.addClient())
	s.runUntil(observationTime, write.hasSucceeded)
	s.runUntil(observationTime, s.startRead(reader).hasSucceeded)
	return write
}

func TestReconcileServesNothingWhileAForkedGroupCanAnswer(t *testing.T) {
	for name, usesOtherStore := range map[string]bool{"its own map's group": false, "the other map's group": true} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			reader, otherStore := s.isolateForkedGroup()
			if usesOtherStore {
				s.adminStore = otherStore
			}
			err := s.waitForCommand(s.startReconcile())
			write := s.requireNoStaleRead(reader)
			s.require(
				errors.Is(err, register.ErrUnavailable),
				"Reconcile returned %v, expected %v",
				err,
				register.ErrUnavailable,
			)

			err = s.waitForCommand(s.startCommand(func(admin *host) error {
				return membership.PublishValueKey(admin, signingKey, []byte{1}, func(*cluster.Map) error { return nil })
			}))
			s.require(errors.Is(err, cluster.ErrFork), "another command returned %v, expected %v", err, cluster.ErrFork)

			s.removeAllRules()
			s.requireSuccess(s.startReconcile())
			s.waitForResult(write)
			s.requireRead(s.write())
		})
	}
}

// One server holds the map of a third copy of the directory, and no server that answers shows the map in service.
func TestReconcileSignsNothingWithoutAWriteQuorum(t *testing.T) {
	s := newDefaultSizeScript(t)
	spec := s.initialMap.NewSuccessor(s.initialMap.Servers, nil)
	spec.ValueKeyID = []byte{1}
	third, err := cluster.SignMap(spec, signingKey)
	s.require(err == nil, "sign the third map: %v", err)
	installMap(third, s.lagging[0])
	s.lagging[0].crash(false)
	_, s.adminStore = s.forkMap()
	s.lagging[0].start()
	s.removeAllRules()
	s.interruptLink(refuseMessage, link{to: slices.Concat(s.lagging[1:], s.liars, s.holders[:5])})
	err = s.waitForCommand(s.startReconcile())
	epoch := s.adminStore.Map().Epoch
	s.require(
		err != nil && epoch == third.Epoch,
		"Reconcile returned %v in epoch %d, expected an error in epoch %d",
		err,
		epoch,
		third.Epoch,
	)
}

func TestServerThatHeldTheLosingMapCatchesUp(t *testing.T) {
	s := newScript(t)
	missed, _ := s.forkMap()
	installMap(s.publishMap(s.initialMap.Servers), s.departing)
	s.requireCatchUpAfterFork(missed)
}

func TestMemberThatAForkRemovedIsNoSourceAfterReconcile(t *testing.T) {
	s := newDefaultSizeScript(t)
	_, s.adminStore = s.forkMap()
	s.agents[0].stop()
	s.stopLiars()
	s.requireSuccess(s.startReconcile())
	for server, expected := range map[*server]wire.State{s.departing: wire.StateIncomplete, s.holders[0]: wire.StateRecovering} {
		s.require(server.getPartitionState(0) == expected, "%s is %v, expected %v", server.ID, server.getPartitionState(0), expected)
	}
}

func (s *script) stopLiars() {
	for _, liar := range s.liars {
		liar.isLying = false
	}
}

// addressedHost reaches a server only at its address in servers.
type addressedHost struct {
	*host
	servers []cluster.Server
}

func (h addressedHost) Send(to cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	if slices.Contains(h.servers, to) {
		h.host.Send(to, request, timeout, done)
	} else {
		h.scheduleAt(h.Now(), func() { done(nil, errRefused) })
	}
}

func TestReconcileFencesMovedServersAtTheirNewAddresses(t *testing.T) {
	s := newDefaultSizeScript(t)
	version, moved := s.writeToAll(), s.moveServers(s.servers[:3]...)
	other, err := cluster.SignMap(s.initialMap.NewSuccessor(s.initialMap.Servers, nil), signingKey)
	s.require(err == nil, "sign the other map: %v", err)
	installMap(other, s.departing)
	s.publishMap(moved)
	s.requireSuccess(s.startCommand(func(admin *host) error {
		_, err := membership.Reconcile(addressedHost{admin, moved}, signingKey, func(...[]byte) ([]byte, error) { return nil, nil })
		return err
	}))
	s.startDefaultAgent()
	s.requireRecovery(version)
}
