package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file has the waits for members to catch up. Only a member itself says whether it has caught up, so a
// Byzantine one could prolong them for ever. After a timeout, the change therefore runs the member's catch-up
// itself. If the group supplies the data and the member stays inactive, it is one of the group's b faults.

// stallTimeout is how long new members may go without finishing a partition.
const stallTimeout = 30 * time.Second

// halvingTimeout is how long they may take for half of their remaining partitions.
const halvingTimeout = 2 * time.Minute

// ErrFaultyMembers means that a change is complete, but went on without members that failed to catch up.
var ErrFaultyMembers = errors.New("the change is complete, but these servers failed to catch up, so repair or replace them")

var errTooManyIncomplete = errors.New("these servers have not caught up")

// countSpareSources returns how many members beyond the x+1 that a restart needs remain while one joins and b others fail.
func countSpareSources(thresholds quorum.Thresholds) int {
	return thresholds.GroupSize - 1 - thresholds.Faults - thresholds.GetRecoveryExclusion()
}

// waitForNewMembers returns once the server of each of joins has caught up or is known to be faulty.
func (c *change) waitForNewMembers(joins []scan.Join) error {
	stallsAt := c.env.Now() + stallTimeout
	nextCheckAt, checkedCount := c.env.Now()+halvingTimeout, countPartitions(joins)
	return c.pollPhase(PhaseCatchUp, countPartitions(joins), func() (remainingCount int, waitingFor []string) {
		var supplied []cluster.Server
		previousCount, isStalled := countPartitions(joins), c.env.Now() >= stallsAt
		isSlow := c.env.Now() >= nextCheckAt
		if isStalled {
			joins = c.deferUndecidedRecords(joins)
			supplied, _ = c.catchUpServers(listJoiningServers(joins))
			joins = c.deferReplacements(joins)
		} else if isSlow { // A failed request proves nothing here: an agent may have a better link to the member.
			_, supplied = c.catchUpServers(listJoiningServers(joins))
		}
		if joins = c.replicator.FindUnfinishedJoins(c.current, joins); isStalled || countPartitions(joins) < previousCount {
			stallsAt = c.env.Now() + stallTimeout
		}
		if count := countPartitions(joins); isStalled || isSlow || 2*count <= checkedCount {
			nextCheckAt, checkedCount = c.env.Now()+halvingTimeout, count
		}
		// A member that does not answer shows nothing about its group, which may need the departing member's copy.
		if (isStalled || isSlow) && c.requireCompleteGroups(listPartitions(joins)) == nil {
			c.addFaultyMembers(supplied, listJoiningServers(joins))
		}
		faultyByID := indexByID(c.faulty)
		joins = slices.DeleteFunc(joins, func(join scan.Join) bool { return faultyByID[join.Server.ID].ID != "" })
		for _, join := range joins {
			waitingFor = append(waitingFor, join.Server.ID)
		}
		return countPartitions(joins), waitingFor
	})
}

// catchUpServers is agent.CatchUpServers. It runs again if a server has restarted meanwhile, but only once, because a liar can always claim that.
func (c *change) catchUpServers(servers []cluster.Server) (supplied, completed []cluster.Server) {
	before := c.replicator.ExchangeMaps(servers)
	supplied, completed = agent.CatchUpServers(c.env, servers)
	hasSameBootID := func(a, b *wire.Reply) bool {
		return a == b || a != nil && b != nil && a.Control.BootID == b.Control.BootID
	}
	if slices.EqualFunc(before, c.replicator.ExchangeMaps(servers), hasSameBootID) {
		return supplied, completed
	}
	return agent.CatchUpServers(c.env, servers)
}

// deferUndecidedRecords drops the joins that lack only undecided records, unless this is the last step.
// Their write-backs may need the members that later steps add, as when the present ones have full disks.
func (c *change) deferUndecidedRecords(joins []scan.Join) (remaining []scan.Join) {
	if hasTarget(c.current, c.Target) {
		return joins
	}
	// Any x members include a correct holder of every completed write. The closing epoch still needs q.
	sourceCount := c.current.Thresholds().Exclusion
	lacksSources := func(members []cluster.Server) bool { return len(members) < sourceCount }
	if slices.ContainsFunc(c.replicator.FindFullyActiveMembers(c.current, sourceCount, listPartitions(joins)), lacksSources) {
		return joins
	}
	for index, status := range c.replicator.FetchStatuses(listJoiningServers(joins)) {
		if status == nil || status.RecoveringCount > 0 || status.IncompleteCount > 0 {
			remaining = append(remaining, joins[index])
		}
	}
	return remaining
}

func listJoiningServers(joins []scan.Join) (servers []cluster.Server) {
	for _, join := range joins {
		servers = append(servers, join.Server)
	}
	return servers
}

// addFaultyMembers records the servers that are still inactive after their groups have supplied their data.
func (c *change) addFaultyMembers(supplied, inactive []cluster.Server) {
	if c.replicator.ExchangeMaps(supplied); c.env.Store().Map() != c.current {
		return // Another command has signed an epoch, so correct servers have refused requests too.
	}
	for _, server := range subtractServers(supplied, c.faulty) {
		if slices.Contains(inactive, server) {
			c.faulty = append(c.faulty, server)
		}
	}
}

func (c *change) getFaultyMembersError() error {
	if remaining := subtractServers(c.faulty, subtractServers(c.faulty, c.Target)); len(remaining) > 0 {
		return fmt.Errorf("%w: %s", ErrFaultyMembers, FormatServers(remaining))
	}
	return nil
}

// waitForSources returns once every group that draft changes can afford a new member, which starts incomplete.
func (c *change) waitForSources(draft *cluster.Map) error {
	var blocking []cluster.Server
	checkSources := func() error {
		if err := c.checkConflict(); err != nil {
			return err
		}
		if blocking = c.findBlockingMembers(draft); len(blocking) > 0 {
			return fmt.Errorf("a group cannot change a member while %w: %s", errTooManyIncomplete, FormatServers(blocking))
		}
		return nil
	}
	// A group of a size that can stall has no room for a new member beside a faulty one.
	if err := c.retryContact(checkSources); !errors.Is(err, errTooManyIncomplete) || c.current.Thresholds().CanStall() {
		return err
	}
	supplied, _ := c.catchUpServers(blocking)
	c.addFaultyMembers(supplied, c.findBlockingMembers(draft))
	return c.retryContact(checkSources)
}

// findBlockingMembers returns the incomplete members of the groups that draft changes and that have too many of them.
func (c *change) findBlockingMembers(draft *cluster.Map) (blocking []cluster.Server) {
	spareCount, partitions := max(0, countSpareSources(c.current.Thresholds())), listPartitions(findJoins(draft))
	partitions = slices.DeleteFunc(partitions, func(partition uint32) bool { return c.isReplacingStoppedMember(draft, partition) })
	// A new member that finishStep did not wait for counts until it reports that it has every record.
	unfinished := c.replicator.FindUnfinishedJoins(c.current, findJoins(c.current))
	for index, incomplete := range c.replicator.FindMembers(c.current, 0, partitions, verdict.IsIncomplete) {
		for _, join := range unfinished {
			if _, isUnfinished := slices.BinarySearch(join.Partitions, partitions[index]); isUnfinished && !slices.Contains(incomplete, join.Server) {
				incomplete = append(incomplete, join.Server)
			}
		}
		_, leaving := draft.GetChange(partitions[index])
		incomplete = slices.DeleteFunc(incomplete, func(server cluster.Server) bool { return slices.Contains(leaving, server.ID) })
		// spareCount already allows for b faulty members.
		if len(subtractServers(incomplete, c.faulty)) > spareCount || len(incomplete) > spareCount+c.current.Faults {
			blocking = append(blocking, subtractServers(incomplete, blocking)...)
		}
	}
	return blocking
}
