// Package domainloss computes what the loss of each region and of each owner would cost.
package domainloss

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"pickett.example/maskstore/internal/cluster"
)

// Report describes the failure domains of one map.
type Report struct {
	PartitionCount int    `json:"partition_count"`
	Losses         []Loss `json:"losses"`
	// FullestServerID has FullestServerRatio times the mean number of partitions. Limits on domains of unequal size raise it.
	FullestServerID    string  `json:"fullest_server"`
	FullestServerRatio float64 `json:"fullest_server_ratio"`
}

// Loss counts the partitions that the loss of one domain would affect.
type Loss struct {
	Kind        string `json:"kind"`
	Name        string `json:"name"`
	ServerCount int    `json:"server_count"`
	// MaxMemberCount is the highest number of the domain's servers in one group.
	MaxMemberCount int `json:"max_member_count"`
	// UnwritableCount partitions would have fewer than q healthy members, and UnreadableCount fewer than x.
	UnwritableCount int `json:"unwritable_partitions"`
	UnreadableCount int `json:"unreadable_partitions"`
	// ForgeableCount partitions have more than b members in the domain, so its breach could cause wrong answers.
	ForgeableCount int `json:"forgeable_partitions"`
	// BlocksConfirmation means that no majority of the sites would remain, which clients need to confirm their map.
	BlocksConfirmation bool `json:"blocks_confirmation"`
}

// ComputeReport returns nil if clusterMap has no domains. isHealthy is parallel to its servers, or nil if all are healthy.
func ComputeReport(clusterMap *cluster.Map, isHealthy []bool) *Report {
	if !cluster.HasDomains(clusterMap.Servers) {
		return nil
	}
	if isHealthy == nil {
		isHealthy = slices.Repeat([]bool{true}, len(clusterMap.Servers))
	}
	partitionCounts := make([]int, len(clusterMap.Servers))
	for partition := range uint32(clusterMap.PartitionCount) {
		for _, index := range clusterMap.GetGroup(partition) {
			partitionCounts[index]++
		}
	}
	maxCount := slices.Max(partitionCounts)
	meanCount := float64(clusterMap.PartitionCount*clusterMap.GroupSize) / float64(len(clusterMap.Servers))
	return &Report{
		PartitionCount: clusterMap.PartitionCount,
		Losses: slices.Concat(
			computeLosses(clusterMap, cluster.DomainRegion, isHealthy),
			computeLosses(clusterMap, cluster.DomainOwner, isHealthy)),
		FullestServerID:    clusterMap.Servers[slices.Index(partitionCounts, maxCount)].ID,
		FullestServerRatio: float64(maxCount) / meanCount,
	}
}

// computeLosses returns the losses of the domains of one kind, ordered by name.
func computeLosses(clusterMap *cluster.Map, kind cluster.DomainKind, isHealthy []bool) (losses []Loss) {
	serverSets := map[string][]bool{}
	for index, server := range clusterMap.Servers {
		name := server.GetDomain(kind)
		if serverSets[name] == nil {
			serverSets[name] = make([]bool, len(clusterMap.Servers))
		}
		serverSets[name][index] = true
	}
	delete(serverSets, "")
	for _, name := range slices.Sorted(maps.Keys(serverSets)) {
		loss := computeLoss(clusterMap, serverSets[name], isHealthy)
		loss.Kind, loss.Name = kind.String(), name
		losses = append(losses, loss)
	}
	return losses
}

func computeLoss(clusterMap *cluster.Map, isInDomain, isHealthy []bool) (loss Loss) {
	survives := slices.Clone(isHealthy)
	isLostSite := map[string]bool{}
	for index, server := range clusterMap.Servers {
		if isInDomain[index] {
			isLostSite[server.Site] = true
			survives[index] = false
			loss.ServerCount++
		}
	}
	loss.BlocksConfirmation = 2*len(isLostSite) >= len(clusterMap.GetSites())
	thresholds := clusterMap.Thresholds()
	for partition := range uint32(clusterMap.PartitionCount) {
		memberCount := clusterMap.CountMembers(partition, isInDomain)
		survivorCount := clusterMap.CountMembers(partition, survives)
		loss.MaxMemberCount = max(loss.MaxMemberCount, memberCount)
		if survivorCount < thresholds.WriteQuorum {
			loss.UnwritableCount++
		}
		if survivorCount < thresholds.Exclusion {
			loss.UnreadableCount++
		}
		if memberCount > thresholds.Faults {
			loss.ForgeableCount++
		}
	}
	return loss
}

// WriteText prints the report as a table between blank lines, or nothing if r is nil.
func (r *Report) WriteText(output io.Writer) error {
	if r == nil {
		return nil
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nLOSS OF\tSERVERS\tMOST IN A GROUP\tUNWRITABLE\tUNREADABLE\tFORGEABLE")
	for _, loss := range r.Losses {
		fmt.Fprintf(table, "%s %s\t%d\t%d\t%s\t%s\t%s\n", loss.Kind, loss.Name, loss.ServerCount, loss.MaxMemberCount,
			r.formatShare(loss.UnwritableCount), r.formatShare(loss.UnreadableCount), r.formatShare(loss.ForgeableCount))
	}
	for _, loss := range r.Losses {
		if loss.BlocksConfirmation {
			fmt.Fprintf(table, "Without %s %s, no majority of the sites confirms the map, so every client stops within a day.\n", loss.Kind, loss.Name)
		}
	}
	fmt.Fprintf(table, "The percentages are shares of all records. The fullest server, %s, holds %.2f times the mean.\n\n",
		r.FullestServerID, r.FullestServerRatio)
	return table.Flush()
}

// formatShare never rounds an affected partition down to none.
func (r *Report) formatShare(partitionCount int) string {
	if partitionCount == 0 {
		return "none"
	}
	return fmt.Sprintf("%.1f%%", max(100*float64(partitionCount)/float64(r.PartitionCount), 0.1))
}
