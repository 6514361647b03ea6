package cluster

import (
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// transitionRule computes the groups of a membership with a transition. Its choices are part of the map format.
type transitionRule struct {
	servers []Server
	stages  []placedStage
}

// placedStage is a decoded Stage. Its server indexes are those of the membership.
type placedStage struct {
	placement    *placement
	indexes      []uint16 // parallel to placement.Servers
	stepCount    int
	frozen       []byte // see Stage.FrozenPartitions
	limits       domainLimits
	domains      []Domains // by server index
	leavingOrder [][]bool  // by server index
}

func newTransitionRule(p *placement) *transitionRule {
	rule, sorted := &transitionRule{servers: p.Servers}, sortServers(p.Servers)
	domains := make([]Domains, len(p.Servers))
	for _, stage := range p.Transition.Stages {
		servers, leavingOrder := sorted.decodeStage(stage)
		// A server that the stage lacks keeps the domains of its last stage, because later epochs may change its own.
		domains = slices.Clone(domains)
		placed := placedStage{
			placement: getPlacement(Membership{Servers: servers}, p.thresholds, p.partitionCount),
			stepCount: stage.StepCount,
			frozen:    stage.FrozenPartitions,
			domains:   domains,
		}
		placed.limits = placed.placement.rule.getLimits()
		for _, server := range servers {
			placed.indexes = append(placed.indexes, uint16(p.indexByID[server.ID]))
			domains[p.indexByID[server.ID]] = server.Domains
		}
		for _, leaving := range leavingOrder {
			isLeaving := make([]bool, len(p.Servers))
			for _, server := range leaving {
				isLeaving[p.indexByID[server.ID]] = true
			}
			placed.leavingOrder = append(placed.leavingOrder, isLeaving)
		}
		rule.stages = append(rule.stages, placed)
	}
	return rule
}

func (r *transitionRule) getLimits() domainLimits { return r.stages[len(r.stages)-1].limits }

// newCandidateFilter accepts the partitions that the server has in the placement of any stage.
func (r *transitionRule) newCandidateFilter(serverIndex int) func(partition uint32) bool {
	var filters []func(uint32) bool
	for _, stage := range r.stages {
		if index := slices.Index(stage.indexes, uint16(serverIndex)); index >= 0 {
			filters = append(filters, stage.placement.newMemberFilter(index))
		}
	}
	return func(partition uint32) bool {
		return slices.ContainsFunc(filters, func(isCandidate func(uint32) bool) bool { return isCandidate(partition) })
	}
}

// computeGroup fills group in the order in which its members joined.
func (r *transitionRule) computeGroup(partition uint32, group []uint16) {
	var buffer [quorum.MaxGroupSize]uint16
	target := buffer[:len(group)]
	for stageIndex := range r.stages {
		stage := &r.stages[stageIndex]
		for position, index := range stage.placement.getGroup(partition) {
			target[position] = stage.indexes[index]
		}
		if stageIndex == 0 {
			copy(group, target)
		}
		if hasBit(stage.frozen, int(partition)) {
			continue
		}
		for range min(stage.stepCount, len(group)) {
			r.replaceMember(stage, group, target)
		}
	}
}

// replaceMember replaces one member that target lacks with one that group lacks, if the stage permits any.
// It takes the first pair that exceeds the domain limits least. Both groups have distinct sites,
// so every leaving member has a replacement that keeps the sites distinct.
func (r *transitionRule) replaceMember(stage *placedStage, group, target []uint16) {
	var buffer [quorum.MaxGroupSize]uint16
	var bestLeaving, bestJoining uint16
	bestCost := math.MaxInt
search:
	for _, leaving := range stage.appendLeavingMembers(buffer[:0], group, target) {
		for _, joining := range target {
			if cost, isValid := r.getReplacementCost(stage, group, leaving, joining); isValid && cost < bestCost {
				bestLeaving, bestJoining, bestCost = leaving, joining, cost
			}
			if bestCost == 0 {
				break search
			}
		}
	}
	if bestCost < math.MaxInt {
		position := slices.Index(group, bestLeaving)
		copy(group[position:], group[position+1:])
		group[len(group)-1] = bestJoining
	}
}

// appendLeavingMembers appends the members that may leave group next, the latest to have joined first.
// With a leaving order that is only one: among equally urgent members, the latest may not have its data.
func (s *placedStage) appendLeavingMembers(members, group, target []uint16) []uint16 {
	for _, member := range slices.Backward(group) {
		if !slices.Contains(target, member) {
			members = append(members, member)
		}
	}
	if len(s.leavingOrder) == 0 {
		return members
	}
	for _, isLeaving := range s.leavingOrder {
		if position := slices.IndexFunc(members, func(member uint16) bool { return isLeaving[member] }); position >= 0 {
			return members[position : position+1]
		}
	}
	return nil
}

// getReplacementCost returns by how many members the domains of joining would exceed their limits, with the
// owner's excess as the more significant digit. isValid is false if a staying member is at the site of joining.
func (r *transitionRule) getReplacementCost(stage *placedStage, group []uint16, leaving, joining uint16) (cost int, isValid bool) {
	isAtSameSite := func(member uint16) bool {
		return member != leaving && r.servers[member].Site == r.servers[joining].Site
	}
	if slices.Contains(group, joining) || slices.ContainsFunc(group, isAtSameSite) {
		return 0, false
	}
	for kind := range DomainKindCount {
		name, memberCount := stage.domains[joining].GetDomain(kind), 1
		for _, member := range group {
			if name != "" && member != leaving && stage.domains[member].GetDomain(kind) == name {
				memberCount++
			}
		}
		cost = cost*quorum.MaxGroupSize + max(memberCount-stage.limits[kind], 0)
	}
	return cost, true
}
