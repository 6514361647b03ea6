package membership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/scan"
)

// This file has the checks that keep an epoch from causing a stale read, an outage or the loss of a last copy.

// ErrCannotStore means that a server which the target adds reports a full or failed disk, so that step has not begun.
var ErrCannotStore = errors.New("a new server must be able to store records before it joins")

// requireFormerHosts returns an error unless the map that changes addresses can reach a write quorum of each group's
// present hosts. A server that has moved without its data is another host, and the former one may still answer reads.
func (c *change) requireFormerHosts() error {
	servers := updateAddresses(c.current.Membership(), c.Target).Servers
	statuses := c.replicator.FetchStatuses(servers)
	var replaced []cluster.Server
	for index, server := range c.current.Servers {
		isEmpty := statuses[index] != nil && statuses[index].ActiveCount == 0 && statuses[index].RecoveringCount == 0
		if isEmpty && server != servers[index] && !slices.Contains(c.StoppedIDs, server.ID) {
			replaced, statuses[index] = append(replaced, server), nil
		}
	}
	isFenced := func(index int) bool { return statuses[index] != nil || c.isStopped(servers[index]) }
	err := requireWriteQuorums(c.current, c.current.Servers, isFenced)
	if err != nil && len(replaced) > 0 {
		return fmt.Errorf("%w; the new addresses have no data of %s, so the former hosts could go on answering reads with stale values; "+
			"make sure that they are permanently off, not just unreachable, and name their IDs in --stopped", err, FormatServers(replaced))
	}
	return err
}

// requireWritableGroups returns an error if draft would replace a working member by a failed
// server in a group that has no member to spare. failed are the servers that have refused their copies.
func (c *change) requireWritableGroups(draft *cluster.Map, failed []cluster.Server) error {
	servers := slices.Concat(c.current.Servers, subtractServers(draft.Servers, c.current.Servers))
	failedByID := indexByID(slices.Concat(failed, c.faulty))
	for index, status := range c.replicator.FetchStatuses(servers) {
		if status != nil && !canStore(status) && index >= len(c.current.Servers) {
			return fmt.Errorf("%w: the disk of %s is full or has failed", ErrCannotStore, FormatServers(servers[index:index+1]))
		}
		if status == nil || !canStore(status) {
			failedByID[servers[index].ID] = servers[index]
		}
	}
	isWorking := func(id string) bool { return failedByID[id].ID == "" }
	partitions := listPartitions(slices.DeleteFunc(findJoins(draft), func(join scan.Join) bool { return isWorking(join.Server.ID) }))
	isActive := func(summary *wire.Summary) bool { return summary.State == wire.StateActive }
	for index, active := range c.replicator.FindMembers(c.current, c.current.Thresholds().WriteQuorum, partitions, isActive) {
		writable := slices.DeleteFunc(active, func(server cluster.Server) bool { return !isWorking(server.ID) })
		joining, leaving := draft.GetChange(partitions[index])
		isLeaving := func(server cluster.Server) bool { return slices.Contains(leaving, server.ID) }
		if len(writable) <= c.current.Thresholds().WriteQuorum && slices.ContainsFunc(writable, isLeaving) {
			return fmt.Errorf("partition %d would be left without a write quorum: %s does not store records, and would replace %s; "+
				"repair the failed servers, or apply an inventory without them", partitions[index], joining[0], leaving[0])
		}
	}
	return nil
}

func canStore(status *wire.ServerStatus) bool { return !status.DiskFull && !status.StorageFailed }

// requireCompleteGroups returns an error unless a write quorum of each of partitions is active and has no
// undecided record. Then b+1 correct members hold every completed write, and no former member's copy is needed.
func (c *change) requireCompleteGroups(partitions []uint32) error {
	writeQuorum := c.current.Thresholds().WriteQuorum
	for index, complete := range c.replicator.FindFullyActiveMembers(c.current, writeQuorum, partitions) {
		if len(complete) < writeQuorum {
			return fmt.Errorf(`former members keep their copies while only %d members of partition %d serve every record, expected %d; see "maskstore status"`,
				len(complete), partitions[index], writeQuorum)
		}
	}
	return nil
}

// checkRecoverySuspension lets an epoch change only addresses while a recovery suspends partitions.
// Their members may be active without data, and a departing one may have the last copies on a returned disk.
func (c *change) checkRecoverySuspension(next, previous cluster.Membership) error {
	recovery := &c.current.Recovery
	hasSameMembers := func(a, b cluster.Membership) bool { return updateAddresses(a, b.Servers).Equal(b) }
	keepsMembers := hasSameMembers(next, c.current.Membership()) && hasSameMembers(previous, c.current.PreviousMembership())
	if keepsMembers || !recovery.IsAwaitingRestore() || recovery.CountSuspendedPartitions() == 0 {
		return nil
	}
	return fmt.Errorf("the membership cannot change while a recovery suspends partitions: %w", cluster.ErrAwaitsRestore)
}

// requireFloors returns an error unless a write quorum of each group that draft changes has floors.
// Successive steps could otherwise replace every member that knows the group's terms.
func (c *change) requireFloors(draft *cluster.Map) error {
	lacksFloors := c.replicator.FindPartitionsWithoutFloors(c.current)
	for _, partition := range listPartitions(findJoins(draft)) {
		if lacksFloors[partition] && !c.isReplacingStoppedMember(draft, partition) {
			return cmp.Or(c.checkConflict(),
				fmt.Errorf(`too few members of partition %d accept writes; check the agents with "maskstore status"`, partition))
		}
	}
	return c.requireFloorsOfNewMembers(draft)
}

// requireFloorsOfNewMembers returns an error if a write quorum would depend on the floor of the member that joins,
// while another one still awaits its own. This command activates members, but only an agent sets floors.
// A liar can report that too, so the other one must have joined in this change, unless the agents have failed.
func (c *change) requireFloorsOfNewMembers(draft *cluster.Map) error {
	if len(c.current.PreviousServers) == 0 && !c.lacksAgent {
		return nil
	}
	original := c.current.GetOriginalMembership()
	partitions := listPartitions(findJoins(draft))
	states := c.replicator.FetchTermStates(c.current, partitions)
	for _, partition := range partitions {
		floorCount := 0
		for _, state := range states[partition] {
			if state == wire.TermFloored {
				floorCount++
			}
		}
		_, leaving := draft.GetChange(partition)
		if floorCount > c.current.Thresholds().WriteQuorum || len(leaving) == 0 || states[partition][leaving[0]] != wire.TermFloored {
			continue
		}
		joined, _ := original.GetChange(partition)
		for _, id := range slices.Sorted(maps.Keys(states[partition])) {
			if states[partition][id] != wire.TermFloored && (c.lacksAgent || slices.Contains(joined, id)) {
				return cmp.Or(c.checkConflict(), fmt.Errorf("partition %d would be left without a write quorum: %s "+
					`accepts no writes until a repair agent reaches it; check the agents with "maskstore status"`, partition, id))
			}
		}
	}
	return nil
}
