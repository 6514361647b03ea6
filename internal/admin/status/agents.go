package status

import (
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/repair/agent"
)

// listMissedServers returns the IDs of the reachable ones of servers that the agent with this report does not reach.
// An agent with an outdated map does not list the servers that were added since, not even as unreachable.
func listMissedServers(report agent.Report, servers []Server) (ids []string) {
	for _, server := range servers {
		isOmitted := report.Reached != nil && !slices.Contains(report.Reached, server.ID)
		isMissed := isOmitted || slices.Contains(report.Unreachable, server.ID)
		if isMissed && server.State != StateUnreachable {
			ids = append(ids, server.ID)
		}
	}
	return ids
}

// checkAgents returns an error unless, for each of servers, one of agents could activate it after a restart.
func (r *Report) checkAgents(agents []Agent, servers []Server) error {
	agents = slices.DeleteFunc(slices.Clone(agents), func(agent Agent) bool { return !agent.Reachable })
	if len(agents) == 0 {
		return errors.New("no repair agent is available, so a restarted server would stay out of service; start one, and list it in [[repair_agents]]")
	}
	servers = slices.Clone(servers)
	for _, agent := range agents {
		isUncovered := r.findUncoveredServers(agent)
		servers = slices.DeleteFunc(servers, func(server Server) bool { return !isUncovered[server.ID] })
	}
	if len(servers) > 0 {
		return fmt.Errorf("no repair agent reaches %s and enough members of its groups, so it would stay out of service after a restart; see the agents' logs", servers[0].ID)
	}
	return nil
}

// findUncoveredServers returns the IDs of the servers that agent misses, or in one of whose groups it reaches too few sources.
func (r *Report) findUncoveredServers(agent Agent) map[string]bool {
	isUncovered, isReached := map[string]bool{}, make([]bool, len(r.Servers))
	for _, id := range agent.MissedServers {
		isUncovered[id] = true
	}
	for index, server := range r.Servers {
		isReached[index] = server.State != StateUnreachable && !isUncovered[server.ID]
	}
	for partition := range uint32(r.clusterMap.PartitionCount) {
		if r.clusterMap.CountMembers(partition, isReached) < r.clusterMap.Thresholds().GetRecoveryExclusion() {
			for _, index := range r.clusterMap.GetGroup(partition) {
				isUncovered[r.Servers[index].ID] = true
			}
		}
	}
	return isUncovered
}
