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
		next = m.NewSuccessorWith(m.PreviousMembership(), m.PreviousMembership())
	} else if len(m.PreviousServers) == 0 && slices.ContainsFunc(forks, hasChangedServers) {
		next = m.NewSuccessorWith(m.Membership(), m.Membership())
	}
	next.ClearForkedMemberships()
	for _, forked := range append([]*Map{m}, forks...) {
		next.BallotEpoch = max(next.BallotEpoch, forked.BallotEpoch)
		next.Release8Epoch = max(next.Release8Epoch, forked.Release8Epoch)
		next.RegisterDeletionEpoch = max(next.RegisterDeletionEpoch, forked.RegisterDeletionEpoch)
		if forked.BallotTime.After(next.BallotTime) {
			next.BallotTime = forked.BallotTime
		}
		next.Recovery.mergeFork(&forked.Recovery)
		for _, membership := range append([]Membership{forked.Membership()}, forked.ListForkedMemberships()...) {
			next.addForkedMembership(membership)
		}
	}
	// The skipped epochs pass through each forked membership, so a member that one of them lacks becomes incomplete.
	before := next.Membership()
	for _, after := range append(next.ListForkedMemberships(), next.Membership()) {
		if change := newChange(next.Epoch+1, before, after); !change.isEmpty() {
			next.Epoch, next.History, before = change.Epoch, append(next.History, change), after
		}
	}
	next.Epoch++
	next.History = append(next.History, Change{Epoch: next.Epoch})
	next.Recovery.MinGeneration = next.Epoch // The forked epoch does not show which generation a call has read.
	return next
}

// ListForkedMemberships combines ForkedMemberships with ForkedTransitions.
func (m *Map) ListForkedMemberships() (memberships []Membership) {
	for index, servers := range m.ForkedMemberships {
		memberships = append(memberships, Membership{servers, m.ForkedTransitions[index]})
	}
	return memberships
}

// addForkedMembership adds membership to an unsigned map that does not have it yet.
func (m *Map) addForkedMembership(membership Membership) {
	if membership.Equal(m.Membership()) || slices.ContainsFunc(m.ListForkedMemberships(), membership.Equal) {
		return
	}
	if !membership.Transition.IsZero() {
		if m.ForkedTransitions == nil {
			m.ForkedTransitions = map[int]Transition{}
		}
		m.ForkedTransitions[len(m.ForkedMemberships)] = membership.Transition
	}
	m.ForkedMemberships = append(m.ForkedMemberships, membership.Servers)
}

// ClearForkedMemberships ends the suspension of an unsigned map.
func (m *Map) ClearForkedMemberships() { m.ForkedMemberships, m.ForkedTransitions = nil, nil }

// IsSuspended reports whether a server may become active under m only once its ForkedMemberships are fenced.
func (m *Map) IsSuspended() bool { return len(m.ForkedMemberships) > 0 }

// WithPreviousMembership returns a copy of m, with the same ID, whose previous groups are those of a valid membership.
func (m *Map) WithPreviousMembership(membership Membership) *Map {
	view := *m
	view.PreviousServers, view.PreviousTransition = membership.Servers, membership.Transition
	view.previousPlacement = getPlacement(membership, m.thresholds, m.PartitionCount)
	return &view
}
