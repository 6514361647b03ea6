package membership

import (
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
)

// A group that has lost its write quorum to a revocation can confirm no map. A member that never answers again cannot
// be told from one that has confirmed every map and then stays silent, so it counts toward each fence. The revocation
// list carries the administrator's statement to the repair agents. See journal/stopped-members.md.

// declareStoppedServers signs that statement for those of StoppedIDs that are revoked permanently and that the target lacks.
func (c *change) declareStoppedServers() error {
	var entries []string
	for _, server := range c.listRevokedServers() {
		if slices.Contains(c.StoppedIDs, server.ID) {
			entries = append(entries, revocation.NewStoppedEntry(server.ID, server.Site))
		}
	}
	if len(entries) == 0 {
		return nil
	}
	_, err := c.env.Store().PublishRevocations(entries, nil, c.SigningKey)
	return err
}

// listRevokedServers returns the departing servers that are revoked permanently.
func (c *change) listRevokedServers() []cluster.Server {
	return slices.DeleteFunc(subtractServers(remote.GetServers(c.env.Store().Map()), c.Target), func(server cluster.Server) bool {
		return !c.env.Store().Revocations().IsRevokedPermanently(server.ID, server.Site)
	})
}

// isStopped reports whether server counts as having every map. Only a change of the members relies on that,
// because the other commands that sign maps would then wait for a write quorum that does not exist.
func (c *change) isStopped(server cluster.Server) bool {
	return c.Target != nil && c.env.Store().Revocations().IsStopped(server.ID, server.Site)
}

// isReplacingStoppedMember reports whether the member that leaves partition in the epoch of clusterMap is stopped.
// That step loses no copy and no term, whatever the state of the other members.
func (c *change) isReplacingStoppedMember(clusterMap *cluster.Map, partition uint32) bool {
	_, leavingIDs := clusterMap.GetChange(partition)
	return slices.ContainsFunc(clusterMap.GetPreviousGroup(partition), func(index uint16) bool {
		server := clusterMap.PreviousServers[index]
		return slices.Contains(leavingIDs, server.ID) && c.isStopped(server)
	})
}

// deferReplacements drops the stalled joins that replace stopped members, while a group still has such a member.
// A group with too few sources needs recover, and that needs the write quorum which the later steps supply.
func (c *change) deferReplacements(joins []scan.Join) (remaining []scan.Join) {
	if !slices.ContainsFunc(listDepartingMembers(c.current, c.Target), c.isStopped) {
		return joins
	}
	for _, join := range joins {
		join.Partitions = slices.DeleteFunc(slices.Clone(join.Partitions), func(partition uint32) bool {
			return c.isReplacingStoppedMember(c.current, partition)
		})
		if len(join.Partitions) > 0 {
			remaining = append(remaining, join)
		}
	}
	return remaining
}

// suggestStoppedFlag adds the remedy to an error of confirmCurrentMap, if some revoked server is not declared stopped.
func (c *change) suggestStoppedFlag(err error) error {
	revoked := slices.DeleteFunc(c.listRevokedServers(), c.isStopped)
	if len(revoked) == 0 || !errors.Is(err, register.ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%w; the revoked servers %s could go on answering clients that have missed the revocation; "+
		"make sure that they are permanently off, not just unreachable, and name their IDs in --stopped", err, FormatServers(revoked))
}
