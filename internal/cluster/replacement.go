package cluster

import (
	"fmt"
	"slices"
)

// This file describes the groups while spares replace dead servers (journal/self-healing.md). They are the placement of
// the other servers, so a group's spares are the next sites in its rendezvous order, and nobody chooses a destination.

// maxReplacementStageCount bounds the work for a group. Stages accumulate only while some groups cannot move.
const maxReplacementStageCount = 32

// ListReplacedServers returns the servers that spares replace, or are about to.
func (m Membership) ListReplacedServers() []Server {
	return m.listReplacedServers(m.Transition)
}

// listReplacedServers takes a transition of the same servers.
func (m Membership) listReplacedServers(transition Transition) []Server {
	if !transition.IsReplacement || transition.IsZero() {
		return nil
	}
	return findMissingServers(m.Servers, sortServers(m.Servers).decodeSet(transition.Stages[len(transition.Stages)-1].Servers))
}

// WithFinishedReplacement returns the membership in which every group has replaced exactly the given servers.
func (m Membership) WithFinishedReplacement(replaced []Server) Membership {
	stage := Stage{Servers: sortServers(m.Servers).encodeSet(findMissingServers(m.Servers, replaced))}
	return Membership{m.Servers, Transition{Stages: []Stage{stage}, IsReplacement: true}}
}

// StepTowardReplacement returns the membership in which each group, except those of frozenPartitions, has exchanged one
// member on its way to WithFinishedReplacement. The replaced servers leave first. m is a replacement or has no transition.
func (m Membership) StepTowardReplacement(replaced []Server, frozenPartitions []uint32) Membership {
	sorted, available := sortServers(m.Servers), findMissingServers(m.Servers, replaced)
	stages := slices.Clone(m.Transition.Stages)
	if len(stages) == 0 {
		stages = append(stages, sorted.encodeStage(m.Servers, nil))
	}
	step := sorted.encodeStage(available, [][]Server{replaced, available})
	step.FrozenPartitions = newBitmap(frozenPartitions)
	return Membership{m.Servers, Transition{Stages: appendStep(stages, step), IsReplacement: true}}
}

// CountReplacements returns how often the epochs in History have begun to replace the server.
func (m *Map) CountReplacements(serverID string) (count int) {
	isReplacedIn := func(transition Transition) bool {
		return slices.ContainsFunc(m.Membership().listReplacedServers(transition), func(server Server) bool { return server.ID == serverID })
	}
	isReplacedLater := isReplacedIn(m.Transition)
	for _, change := range slices.Backward(m.History) {
		if len(change.Added)+len(change.Removed) > 0 {
			break // The earlier transitions number other servers.
		}
		if change.FormerTransition != nil {
			wasReplaced := isReplacedIn(*change.FormerTransition)
			if isReplacedLater && !wasReplaced {
				count++
			}
			isReplacedLater = wasReplaced
		}
	}
	return count
}

// CheckReplaceable returns an error unless spares may replace all of replaced at once.
func (m *Map) CheckReplaceable(replaced []Server) error {
	if err := m.checkAffectedSites(replaced); err != nil {
		return err
	}
	available := findMissingServers(m.Servers, replaced)
	if err := validateNames(available, m.GroupSize); err != nil {
		return fmt.Errorf("too few spares: %w", err)
	}
	getOwnerLimit := func(servers []Server) int {
		return newRendezvousRule(servers, m.thresholds, m.PartitionCount).getLimits()[DomainOwner]
	}
	if limit, expected := getOwnerLimit(available), getOwnerLimit(m.Servers); HasDomains(available) && limit > expected {
		return fmt.Errorf("a group would have %d members of one owner, expected at most %d", limit, expected)
	}
	return nil
}

// checkReplacement returns an error unless an amendment of m may have transition.
func (m *Map) checkReplacement(transition Transition) error {
	if stageCount := len(transition.Stages); stageCount > maxReplacementStageCount || transition.IsReplacement != (stageCount > 0) {
		return fmt.Errorf("transition has %d stages, expected a replacement of at most %d", stageCount, maxReplacementStageCount)
	}
	var replaced []Server // by any stage, because a frozen group keeps the spares of earlier ones
	for _, stage := range transition.Stages {
		if len(stage.Domains) > 0 {
			return fmt.Errorf("replacement changes the domains of %d sites, expected none", len(stage.Domains))
		}
		ofStage := Membership{m.Servers, Transition{Stages: []Stage{stage}, IsReplacement: true}}.ListReplacedServers()
		if err := m.CheckReplaceable(ofStage); err != nil {
			return err
		}
		replaced = append(replaced, ofStage...)
	}
	return m.checkAffectedSites(replaced)
}

// checkAffectedSites keeps each group within its first 2n sites, so that few groups can be moved to colluding sites.
func (m *Map) checkAffectedSites(replaced []Server) error {
	sites := map[string]bool{}
	for _, server := range replaced {
		sites[server.Site] = true
	}
	if len(sites) > m.GroupSize {
		return fmt.Errorf("servers at %d sites are replaced, expected at most %d sites", len(sites), m.GroupSize)
	}
	return nil
}
