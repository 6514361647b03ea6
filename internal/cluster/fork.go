package cluster

import (
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ErrFork means that two signed maps have one epoch.
var ErrFork = errors.New(`two copies of the administrator's directory have signed the same epoch; stop using one of them, and run "maskstore cluster reconcile" in the other`)

// FindFork returns the map in an Exchange reply if it is validly signed, has m's epoch and is not m.
// Otherwise it returns nil. reply may be nil.
func (m *Map) FindFork(reply *wire.Reply) *Map {
	if reply == nil || reply.Control == nil {
		return nil
	}
	other, err := ParseMap(reply.Control.SignedMap, m.publicKey)
	if err != nil || other.Epoch != m.Epoch || other.id == m.id || m.CheckSuccessor(other) != nil {
		return nil
	}
	return other
}

// NewRevertingSuccessor returns an unsigned map that skips epochs, and whose groups are those of the epoch before m.
// It is suspended if m or one of forks, the other maps of its epoch, has other servers.
func (m *Map) NewRevertingSuccessor(forks []*Map) Map {
	hasChangedServers := func(forked *Map) bool { return forked.HasChangedServersSince(m.Epoch - 1) }
	// A reverted change stays unfinished, so that its new and former members keep their copies.
	next := m.NewSuccessor(m.Servers, m.PreviousServers)
	if hasChangedServers(m) {
		next = m.NewSuccessor(m.PreviousServers, m.PreviousServers)
	} else if len(m.PreviousServers) == 0 && slices.ContainsFunc(forks, hasChangedServers) {
		next = m.NewSuccessor(m.Servers, m.Servers)
	}
	next.ForkedMemberships = nil
	for _, forked := range append([]*Map{m}, forks...) {
		next.BallotEpoch = max(next.BallotEpoch, forked.BallotEpoch)
		next.RegisterDeletionEpoch = max(next.RegisterDeletionEpoch, forked.RegisterDeletionEpoch)
		if forked.BallotTime.After(next.BallotTime) {
			next.BallotTime = forked.BallotTime
		}
		next.Recovery.mergeFork(&forked.Recovery)
		for _, servers := range append([][]Server{forked.Servers}, forked.ForkedMemberships...) {
			isSame := func(other []Server) bool { return slices.Equal(other, servers) }
			if !isSame(next.Servers) && !slices.ContainsFunc(next.ForkedMemberships, isSame) {
				next.ForkedMemberships = append(next.ForkedMemberships, servers)
			}
		}
	}
	// The skipped epochs pass through each forked membership, so a member that one of them lacks becomes incomplete.
	before := next.Servers
	for _, after := range append(slices.Clone(next.ForkedMemberships), next.Servers) {
		if change := newChange(next.Epoch+1, before, after); !change.isEmpty() {
			next.Epoch, next.History, before = change.Epoch, append(next.History, change), after
		}
	}
	next.Epoch++
	next.History = append(next.History, Change{Epoch: next.Epoch})
	next.Recovery.MinGeneration = next.Epoch // The forked epoch does not show which generation a call has read.
	return next
}

// IsSuspended reports whether a server may become active under m only once its ForkedMemberships are fenced.
func (m *Map) IsSuspended() bool { return len(m.ForkedMemberships) > 0 }

// WithPreviousServers returns a copy of m, with the same ID, whose previous groups are those of a valid membership.
func (m *Map) WithPreviousServers(servers []Server) *Map {
	view := *m
	view.PreviousServers, view.previousPlacement = servers, getPlacement(servers, m.GroupSize, m.PartitionCount)
	return &view
}
