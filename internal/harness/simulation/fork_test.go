package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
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
			wasForked, err := membership.Reconcile(admin, signingKey, func(...[]byte) ([]byte, error) { return nil, nil })
			isReconciled = wasForked && err == nil
		})
		s.requireCatchUpAfterFork(missed)
		s.require(isReconciled, "Reconcile did not end the fork")
	}
}

func TestServerThatHeldTheLosingMapCatchesUp(t *testing.T) {
	s := newScript(t)
	missed, _ := s.forkMap()
	installMap(s.publishMap(s.initialMap.Servers), s.departing)
	s.requireCatchUpAfterFork(missed)
}
