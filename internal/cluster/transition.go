package cluster

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
)

// Membership is everything in a map that determines the groups of one epoch. It is immutable.
type Membership struct {
	Servers    []Server
	Transition Transition
}

// Transition describes groups that are between two placements, because an epoch may replace only one member of each.
// Without stages, the groups are the placement of all servers.
type Transition struct {
	// Stages begins with the placement that the groups started from. Each further stage moves them toward its own.
	Stages []Stage `json:"stages,omitempty"`
	// IsReplacement means that the servers which the last stage lacks stay in the cluster, and get their groups back.
	IsReplacement bool `json:"replacement,omitempty"`
}

// Stage is the placement of some of a membership's servers.
type Stage struct {
	Servers ServerSet `json:"servers"`
	// Domains holds, by site, those that differ from the domains of the membership's servers.
	Domains map[string]Domains `json:"domains,omitempty"`
	// StepCount is how many members of each group the stage has replaced, at most. It is 0 in the first stage.
	StepCount int `json:"step_count,omitempty"`
	// LeavingOrder, unless it is empty, holds the only servers that the stage replaces, the most urgent ones first.
	LeavingOrder []ServerSet `json:"leaving_order,omitempty"`
	// FrozenPartitions has a bit for each partition whose group the stage does not change.
	FrozenPartitions []byte `json:"frozen_partitions,omitempty"`
}

// ServerSet has a bit for each server of a membership, in ascending order of ID.
// A map's history has one for each stage of each epoch, so lists of IDs would be too large.
type ServerSet []byte

func (s ServerSet) contains(position int) bool { return hasBit(s, position) }

func hasBit(bitmap []byte, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0
}

// newBitmap returns nil if partitions is empty.
func newBitmap(partitions []uint32) (bitmap []byte) {
	if len(partitions) > 0 {
		bitmap = make([]byte, slices.Max(partitions)/8+1)
	}
	for _, partition := range partitions {
		bitmap[partition/8] |= 1 << (partition % 8)
	}
	return bitmap
}

// sortedServers are the servers of a membership in the order of a ServerSet.
type sortedServers []Server

func compareServerIDs(a, b Server) int { return cmp.Compare(a.ID, b.ID) }

func sortServers(servers []Server) sortedServers {
	return slices.SortedFunc(slices.Values(servers), compareServerIDs)
}

func (s sortedServers) encodeSet(servers []Server) ServerSet {
	set := make(ServerSet, (len(s)+7)/8)
	for _, server := range servers {
		if position, isFound := slices.BinarySearchFunc(s, server, compareServerIDs); isFound {
			set[position/8] |= 1 << (position % 8)
		}
	}
	return set
}

func (s sortedServers) decodeSet(set ServerSet) (servers []Server) {
	for position, server := range s {
		if set.contains(position) {
			servers = append(servers, server)
		}
	}
	return servers
}

// encodeStage returns the stage that places servers with their own domains. s contains the ID of each.
func (s sortedServers) encodeStage(servers []Server, leavingOrder [][]Server) Stage {
	stage := Stage{Servers: s.encodeSet(servers)}
	for _, server := range servers {
		if position, _ := slices.BinarySearchFunc(s, server, compareServerIDs); s[position].Domains != server.Domains {
			if stage.Domains == nil {
				stage.Domains = map[string]Domains{}
			}
			stage.Domains[server.Site] = server.Domains
		}
	}
	for _, leaving := range leavingOrder {
		if len(leaving) > 0 {
			stage.LeavingOrder = append(stage.LeavingOrder, s.encodeSet(leaving))
		}
	}
	return stage
}

// decodeStage is the inverse of encodeStage.
func (s sortedServers) decodeStage(stage Stage) (servers []Server, leavingOrder [][]Server) {
	servers = s.decodeSet(stage.Servers)
	for index, server := range servers {
		if domains, ok := stage.Domains[server.Site]; ok {
			servers[index].Domains = domains
		}
	}
	for _, set := range stage.LeavingOrder {
		leavingOrder = append(leavingOrder, s.decodeSet(set))
	}
	return servers, leavingOrder
}

// IsZero reports whether the groups are the placement of all servers.
func (t Transition) IsZero() bool { return len(t.Stages) == 0 }

// Equal reports whether both have the same stages.
func (t Transition) Equal(other Transition) bool { return reflect.DeepEqual(t, other) }

// Equal reports whether both have the same transition, and the same servers in the same order.
func (m Membership) Equal(other Membership) bool {
	return slices.Equal(m.Servers, other.Servers) && m.Transition.Equal(other.Transition)
}

// StepToward returns the membership in which each group that differs from its placement on target has replaced
// one member with one of that placement. It has the servers of both, with the addresses and domains of target.
// If leavingOrder has any server, only those are replaced; see Stage.LeavingOrder.
func (m Membership) StepToward(target []Server, leavingOrder ...[]Server) Membership {
	next := Membership{Servers: mergeServers(m.Servers, target)}
	before, after := sortServers(m.Servers), sortServers(next.Servers)
	var stages []Stage
	if m.Transition.IsZero() {
		stages = append(stages, after.encodeStage(m.Servers, nil))
	}
	for _, stage := range m.Transition.Stages {
		encoded := after.encodeStage(before.decodeStage(stage))
		encoded.StepCount = stage.StepCount
		encoded.FrozenPartitions = stage.FrozenPartitions
		stages = append(stages, encoded)
	}
	next.Transition.Stages = appendStep(stages, after.encodeStage(target, leavingOrder))
	return next
}

// appendStep modifies stages, so that each group takes one step of the kind that step describes.
func appendStep(stages []Stage, step Stage) []Stage {
	last := stages[len(stages)-1]
	last.StepCount = 0
	if len(stages) == 1 || !reflect.DeepEqual(step, last) {
		stages = append(stages, step)
	}
	stages[len(stages)-1].StepCount++
	return stages
}

// ListTargetServers returns Servers without those that the transition removes.
func (m Membership) ListTargetServers() []Server {
	if m.Transition.IsZero() || m.Transition.IsReplacement {
		return m.Servers
	}
	return sortServers(m.Servers).decodeSet(m.Transition.Stages[len(m.Transition.Stages)-1].Servers)
}

// mergeServers returns target, followed by the other elements of servers with the domains that target gives their sites.
func mergeServers(servers, target []Server) []Server {
	isInTarget, domainsBySite := map[string]bool{}, map[string]Domains{}
	for _, server := range target {
		isInTarget[server.ID] = true
		domainsBySite[server.Site] = server.Domains
	}
	merged := slices.Clone(target)
	for _, server := range servers {
		if domains, ok := domainsBySite[server.Site]; ok {
			server.Domains = domains
		}
		if !isInTarget[server.ID] {
			merged = append(merged, server)
		}
	}
	return merged
}

// validate applies ValidateServers to each stage. A new server may have the address of a departing one.
func (m Membership) validate(groupSize int) error {
	if m.Transition.IsZero() {
		return ValidateServers(m.Servers, groupSize)
	}
	if err := validateNames(m.Servers, groupSize); err != nil {
		return err
	}
	sorted := sortServers(m.Servers)
	for index, stage := range m.Transition.Stages {
		servers, _ := sorted.decodeStage(stage)
		if err := ValidateServers(servers, groupSize); err != nil {
			return fmt.Errorf("stage %d: %w", index, err)
		}
	}
	return nil
}
