package cluster

import "slices"

// maxHistoryLength bounds History, from which a server that has skipped epochs tells which groups it stayed in.
const maxHistoryLength = 64

// Change is how the membership of an epoch differs from that of the epoch before it.
// A server whose domains change is both added and removed.
type Change struct {
	Epoch   uint64   `json:"epoch"`
	Added   []string `json:"added,omitempty"`   // server IDs
	Removed []Server `json:"removed,omitempty"` // stored maps may lack the addresses
	// FormerTransition is that of the epoch before, if it differs.
	FormerTransition *Transition `json:"former_transition,omitempty"`
}

// NewSuccessor is NewSuccessorWith for an epoch that keeps m's transitions. If m has one, the server IDs must stay the same.
func (m *Map) NewSuccessor(servers, previousServers []Server) Map {
	var previous Membership
	if len(previousServers) > 0 {
		previous = Membership{previousServers, m.PreviousTransition}
	}
	return m.NewSuccessorWith(Membership{servers, m.Transition}, previous)
}

// NewSuccessorWith returns the unsigned map of the next epoch, with the change recorded in its History.
func (m *Map) NewSuccessorWith(membership, previous Membership) Map {
	change := newChange(m.Epoch+1, m.Membership(), membership)
	next := *m
	next.Epoch, next.ParentHash = change.Epoch, m.id.Hash
	next.Servers, next.Transition = membership.Servers, membership.Transition
	next.PreviousServers, next.PreviousTransition = previous.Servers, previous.Transition
	if len(previous.Servers) == 0 {
		next.Recovery.ChangeEpoch = 0
	} else if len(m.PreviousServers) == 0 {
		next.Recovery.ChangeEpoch = next.Epoch
	}
	next.History = append(trimHistory(m.History), change)
	return next
}

func newChange(epoch uint64, before, after Membership) Change {
	change := Change{Epoch: epoch, Removed: findMissingServers(before.Servers, after.Servers)}
	if !before.Transition.Equal(after.Transition) {
		change.FormerTransition = &before.Transition
	}
	for _, server := range findMissingServers(after.Servers, before.Servers) {
		change.Added = append(change.Added, server.ID)
	}
	return change
}

// findMissingServers returns the elements of servers whose ID, site and domains no element of others has.
func findMissingServers(servers, others []Server) (missing []Server) {
	isPresent := make(map[Server]bool, len(others))
	for _, other := range others {
		isPresent[Server{ID: other.ID, Site: other.Site, Domains: other.Domains}] = true
	}
	for _, server := range servers {
		if !isPresent[Server{ID: server.ID, Site: server.Site, Domains: server.Domains}] {
			missing = append(missing, server)
		}
	}
	return missing
}

func (c Change) isEmpty() bool { return len(c.Added)+len(c.Removed) == 0 && c.FormerTransition == nil }

// trimHistory returns a copy of history with room for one entry. The first entry shows how far a history reaches,
// so empty entries after it are dropped first. The newer half has no gaps.
func trimHistory(history []Change) []Change {
	history = slices.Clone(history)
	for len(history) >= maxHistoryLength {
		index := 1 + slices.IndexFunc(history[1:maxHistoryLength/2], Change.isEmpty)
		history = slices.Delete(history, index, index+1)
	}
	return history
}

// IsDerivedFrom reports whether m directly follows parent, and not another map of parent's epoch.
func (m *Map) IsDerivedFrom(parent *Map) bool {
	return m.Epoch == parent.Epoch+1 && (m.ParentHash == 0 || m.ParentHash == parent.id.Hash)
}

// HasChangedServersSince reports whether History shows that an epoch above sinceEpoch changed the membership, apart from addresses.
func (m *Map) HasChangedServersSince(sinceEpoch uint64) bool {
	return slices.ContainsFunc(m.History, func(change Change) bool {
		return change.Epoch > sinceEpoch && !change.isEmpty()
	})
}

// HasAddedServerSince reports whether History shows that an epoch above sinceEpoch added the server.
func (m *Map) HasAddedServerSince(serverID string, sinceEpoch uint64) bool {
	isServer := func(server Server) bool { return server.ID == serverID }
	return slices.ContainsFunc(m.History, func(change Change) bool {
		return change.Epoch > sinceEpoch && slices.Contains(change.Added, serverID) && !slices.ContainsFunc(change.Removed, isServer)
	})
}

// GetUninterruptedPartitions returns, in ascending order, the partitions whose groups contained the
// server in every epoch above sinceEpoch, up to m's. It returns nil if History does not reach back that far.
func (m *Map) GetUninterruptedPartitions(serverID string, sinceEpoch uint64) []uint32 {
	partitions, membership, history := m.GetPartitionsOf(serverID), m.Membership(), m.History
	for epoch := m.Epoch; epoch > sinceEpoch+1 && len(partitions) > 0; epoch-- {
		if len(history) == 0 {
			return nil
		}
		change := history[len(history)-1]
		if change.Epoch != epoch {
			continue // trimHistory has dropped an empty entry.
		}
		if history = history[:len(history)-1]; change.isEmpty() {
			continue
		}
		membership = change.revertMembership(membership)
		earlier := newPlacement(membership, m.thresholds, m.PartitionCount)
		index, ok := earlier.indexByID[serverID]
		partitions = slices.DeleteFunc(partitions, func(partition uint32) bool {
			return !ok || !slices.Contains(earlier.getGroup(partition), uint16(index))
		})
	}
	return partitions
}

// revertMembership returns the membership of the epoch before c, given that of its own.
func (c Change) revertMembership(membership Membership) Membership {
	isAdded := func(server Server) bool { return slices.Contains(c.Added, server.ID) }
	membership.Servers = append(slices.DeleteFunc(slices.Clone(membership.Servers), isAdded), c.Removed...)
	if c.FormerTransition != nil {
		membership.Transition = *c.FormerTransition
	}
	return membership
}

// GetOriginalMembership returns m with the membership from before its unfinished change as PreviousServers.
// Outside a change, that is the current one.
func (m *Map) GetOriginalMembership() *Map {
	if former := m.ListFormerMemberships(); len(former) > 0 {
		return former[len(former)-1]
	}
	return m.WithPreviousMembership(m.Membership())
}

// ListFormerMemberships returns m with each earlier membership of its unfinished change as PreviousServers,
// the latest first. The members of those groups keep their copies until the change ends.
func (m *Map) ListFormerMemberships() (former []*Map) {
	membership := m.Membership()
	for _, change := range slices.Backward(m.History) {
		if m.Recovery.ChangeEpoch != 0 && change.Epoch >= m.Recovery.ChangeEpoch && !change.isEmpty() {
			membership = change.revertMembership(membership)
			former = append(former, m.WithPreviousMembership(membership))
		}
	}
	if len(former) == 0 && len(m.PreviousServers) > 0 {
		return []*Map{m}
	}
	return former
}
