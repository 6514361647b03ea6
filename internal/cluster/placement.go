package cluster

import (
	"slices"
	"sync"
	"sync/atomic"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// placementRule computes the groups of one membership. Members are indexes into its servers.
type placementRule interface {
	computeGroup(partition uint32, group []uint16)
	// newCandidateFilter returns a function that is cheaper than computeGroup, and true for each partition of the server.
	newCandidateFilter(serverIndex int) func(partition uint32) bool
	getLimits() domainLimits
}

// placement is the table of a membership's groups.
type placement struct {
	Membership
	thresholds     quorum.Thresholds
	partitionCount int
	indexByID      map[string]int
	sites          []string
	rule           placementRule

	// A group is computed on first use. Its row in groups is written under mutex, before its bit in isComputed is set.
	mutex      sync.Mutex
	isComputed []atomic.Uint64
	groups     []uint16
}

// maxCachedPlacementCount covers two consecutive maps of a transition: three memberships and two stages.
const maxCachedPlacementCount = 5

// placementCache lets consecutive maps share their groups, which are expensive to compute.
var placementCache struct {
	sync.Mutex
	entries []*placement // the most recently used first
}

// getPlacement is like newPlacement, but may return an existing one. The caller must not modify membership afterwards.
func getPlacement(membership Membership, thresholds quorum.Thresholds, partitionCount int) *placement {
	isMatch := func(p *placement) bool {
		return p.thresholds == thresholds && p.partitionCount == partitionCount && p.Equal(membership)
	}
	var p *placement
	placementCache.Lock()
	if index := slices.IndexFunc(placementCache.entries, isMatch); index >= 0 {
		p = placementCache.entries[index]
	}
	placementCache.Unlock()
	if p == nil {
		p = newPlacement(membership, thresholds, partitionCount) // It calls getPlacement for each stage.
	}
	placementCache.Lock()
	defer placementCache.Unlock()
	entries := slices.Insert(slices.DeleteFunc(placementCache.entries, isMatch), 0, p)
	placementCache.entries = slices.Delete(entries, min(len(entries), maxCachedPlacementCount), len(entries))
	return p
}

func newPlacement(membership Membership, thresholds quorum.Thresholds, partitionCount int) *placement {
	p := &placement{
		Membership:     membership,
		thresholds:     thresholds,
		partitionCount: partitionCount,
		indexByID:      make(map[string]int, len(membership.Servers)),
		isComputed:     make([]atomic.Uint64, (partitionCount+63)/64),
		groups:         make([]uint16, partitionCount*thresholds.GroupSize),
	}
	isListedSite := map[string]bool{}
	for index, server := range p.Servers {
		p.indexByID[server.ID] = index
		if !isListedSite[server.Site] {
			isListedSite[server.Site] = true
			p.sites = append(p.sites, server.Site)
		}
	}
	if p.Transition.IsZero() {
		p.rule = newRendezvousRule(p.Servers, thresholds, partitionCount)
	} else {
		p.rule = newTransitionRule(p)
	}
	return p
}

// hasGroup reports whether the group of partition has been computed.
func (p *placement) hasGroup(partition uint32) bool {
	return p.isComputed[partition/64].Load()&(1<<(partition%64)) != 0
}

func (p *placement) getGroup(partition uint32) []uint16 {
	start := int(partition) * p.thresholds.GroupSize
	end := start + p.thresholds.GroupSize
	group := p.groups[start:end:end]
	if !p.hasGroup(partition) {
		p.mutex.Lock()
		if !p.hasGroup(partition) {
			p.rule.computeGroup(partition, group)
			p.isComputed[partition/64].Or(1 << (partition % 64))
		}
		p.mutex.Unlock()
	}
	return group
}

// newMemberFilter accepts the partitions of a server. It computes a group only if the server is a candidate for it.
func (p *placement) newMemberFilter(serverIndex int) func(partition uint32) bool {
	isCandidate := p.rule.newCandidateFilter(serverIndex)
	return func(partition uint32) bool {
		return (p.hasGroup(partition) || isCandidate(partition)) && slices.Contains(p.getGroup(partition), uint16(serverIndex))
	}
}

// getPartitionsOf must be fast. A server calls it for each
// new map, and its groups cannot answer while their members differ in the map. See journal/placement.md.
func (p *placement) getPartitionsOf(serverID string) []uint32 {
	index, ok := p.indexByID[serverID]
	if !ok {
		return nil
	}
	isMember := p.newMemberFilter(index)
	var partitions []uint32
	for partition := range uint32(p.partitionCount) {
		if isMember(partition) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}
