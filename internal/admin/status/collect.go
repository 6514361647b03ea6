package status

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"pickett.example/maskstore/internal/admin/domainloss"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/detection"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/util/clock"
)

// agentRetryDelays give an agent time for its next poll before the report says that it does not reach a server.
var agentRetryDelays = []time.Duration{300 * time.Millisecond, 2 * time.Second}

// Options are the arguments of Collect.
type Options struct {
	Coordinator *coordinator.Coordinator
	Identity    pki.Identity // the caller's, for the expiry warning
	Agents      []cluster.Server
	FetchReport func(ctx context.Context, agent cluster.Server) (agent.Report, error)
	Timeout     time.Duration // for each server and agent
}

// Collect asks all servers and agents concurrently. If a server has a newer map, it starts again with that map.
func Collect(ctx context.Context, options Options) *Report {
	for retryCount := 0; ; {
		clusterMap := options.Coordinator.Map()
		report := collectOnce(ctx, options, clusterMap)
		if options.Coordinator.Map() != clusterMap {
			continue
		}
		missesServers := slices.ContainsFunc(report.RepairAgents, func(agent Agent) bool { return len(agent.MissedServers) > 0 })
		if !missesServers || retryCount == len(agentRetryDelays) || !clock.Sleep(ctx, agentRetryDelays[retryCount]) {
			return report
		}
		retryCount++
	}
}

func collectOnce(ctx context.Context, options Options, clusterMap *cluster.Map) *Report {
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	var asking sync.WaitGroup
	servers := make([]Server, len(clusterMap.Servers))
	for index, server := range clusterMap.Servers {
		asking.Go(func() { servers[index] = askServer(ctx, options.Coordinator, server) })
	}
	agents, findings := make([]Agent, len(options.Agents)), make([]agent.Report, len(options.Agents))
	for index, agent := range options.Agents {
		asking.Go(func() {
			agents[index] = Agent{ID: agent.ID, Site: agent.Site, Address: agent.Address, Reachable: true}
			var err error
			if findings[index], err = options.FetchReport(ctx, agent); err != nil {
				agents[index].Reachable, agents[index].Detail = false, err.Error()
			}
		})
	}
	asking.Wait()
	accused := agent.Report{Suspects: findAccusedServers(servers, clusterMap.Faults)}
	report := newReport(clusterMap, servers, mergeFindings(append(findings, accused)))
	for index, found := range findings {
		agents[index].Release = found.Release
		agents[index].ArchiveError = found.ArchiveError
		agents[index].OldDisks = found.OldDisks
		agents[index].UnorderedDisks = found.UnorderedDisks
		agents[index].MissedServers = listMissedServers(found, servers)
	}
	report.RepairAgents = agents
	report.ExpiringCertificates = findExpiringCertificates(options.Identity, servers, time.Now())
	return report
}

func newReport(clusterMap *cluster.Map, servers []Server, findings agent.Report) *Report {
	hasForkedMap := func(server Server) bool { return server.hasForkedMap }
	report := &Report{
		ClusterID:          clusterMap.ClusterID,
		Epoch:              clusterMap.Epoch,
		Faults:             clusterMap.Faults,
		GroupSize:          clusterMap.GroupSize,
		WriteQuorum:        clusterMap.Thresholds().WriteQuorum,
		BallotEpoch:        clusterMap.BallotEpoch,
		MembershipChanging: len(clusterMap.PreviousServers) > 0,
		Forked:             clusterMap.IsSuspended() || slices.ContainsFunc(servers, hasForkedMap),
		Sites:              summarizeSites(servers),
		Servers:            servers,
		Report:             findings,
		SuspendedRecords:   clusterMap.Recovery.ListSuspendedRecords(),
		clusterMap:         clusterMap,
	}
	for _, server := range clusterMap.Membership().ListReplacedServers() {
		report.ReplacedServers = append(report.ReplacedServers, server.ID)
	}
	report.SuspendedPartitionCount = clusterMap.Recovery.CountSuspendedPartitions()
	report.Tolerance = computeTolerance(clusterMap, report.findHealthyServers(), func([]uint16) bool { return true })
	report.Domains = domainloss.ComputeReport(clusterMap, report.findHealthyServers())
	return report
}

func askServer(ctx context.Context, c *coordinator.Coordinator, server cluster.Server) Server {
	result := Server{ID: server.ID, Site: server.Site, Address: server.Address}
	reply, err := fetchStatus(ctx, c, server)
	identity, _ := c.GetPeer(server).Identity()
	result.CertificateExpiry = identity.NotAfter
	if err != nil {
		result.State, result.Detail = StateUnreachable, err.Error()
		return result
	}
	result.setStatus(reply, c.Map().ID())
	if result.State == StateActive && c.Map().UsesBallots() {
		result.checkFloors(ctx, c, server)
	}
	recovery, counts := &c.Map().Recovery, reply.Control.Server
	isStillSuspended := recovery.RecoveredEpoch != 0 && recovery.RecoveredEpoch <= reply.Map.Epoch && reply.Map.Epoch < recovery.ResumedEpoch
	if reply.Map.Epoch < recovery.MinEpochs[server.ID] || isStillSuspended && counts.IncompleteCount > 0 && counts.RecordCount > 0 {
		result.Detail = cluster.ErrMissedRecovery.Error()
	}
	if reply.Map != c.Map().ID() {
		// A request that names epoch 0 makes the server send its map. Without that proof, it is only not active.
		proof, _ := c.Call(ctx, server, &wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{}})
		result.hasForkedMap = c.Map().FindFork(proof) != nil
	}
	return result
}

func (s *Server) setStatus(reply *wire.Reply, expectedMap wire.MapID) {
	status := reply.Control.Server
	s.RecordCount, s.StoredBytes, s.UndecidedCount = status.RecordCount, status.StoredBytes, status.UndecidedCount
	s.Release, s.isDiskFull = formatRelease(status.Release), status.DiskFull
	s.needsCatchUp = status.RecoveringCount > 0 || status.IncompleteCount > 0
	s.hasUnreadableData = reply.Control.Position.HasUnreadableData
	s.accusations = reply.Control.Accusations
	s.State, s.Detail = classifyServer(reply, expectedMap)
	if s.servesAllPartitions = s.State == StateActive; s.servesAllPartitions && s.UndecidedCount > 0 {
		s.State, s.Detail = StateRecovering, fmt.Sprintf("abstains on %d undecided records", s.UndecidedCount)
	}
}

// checkFloors makes an active server recovering unless it has a floor in each of its partitions.
func (s *Server) checkFloors(ctx context.Context, c *coordinator.Coordinator, server cluster.Server) {
	request := remote.NewReportTermsRequest(nil)
	request.Map = c.Map().ID()
	switch reply, err := c.Call(ctx, server, request); {
	case err != nil:
		s.Detail = err.Error()
	case reply.Status != wire.StatusOK:
		s.Detail = fmt.Sprintf("request for its terms refused: %v", reply.Status)
	case reply.Terms.FloorlessCount > 0:
		s.Detail = fmt.Sprintf("refuses writes in %d partitions until a repair agent has set their floors", reply.Terms.FloorlessCount)
	default:
		return
	}
	s.State = StateRecovering
	s.servesAllPartitions = false
}

// formatRelease escapes control characters, because a lying server chooses the text.
func formatRelease(release string) string {
	quoted := strconv.QuoteToASCII(release)
	return quoted[1 : len(quoted)-1]
}

// fetchStatus exchanges maps first, because a server's partition counts refer to its own map.
func fetchStatus(ctx context.Context, c *coordinator.Coordinator, server cluster.Server) (*wire.Reply, error) {
	if _, err := c.Exchange(ctx, server); err != nil {
		return nil, err
	}
	reply, err := c.Call(ctx, server, &wire.Request{Kind: wire.KindStatus, Map: c.Map().ID()})
	if err == nil && reply.Status != wire.StatusOK {
		return nil, fmt.Errorf("status request refused: %v", reply.Status)
	}
	return reply, err
}

func classifyServer(reply *wire.Reply, expectedMap wire.MapID) (state, detail string) {
	status := reply.Control.Server
	switch inactiveCount := uint64(status.RecoveringCount) + uint64(status.IncompleteCount); {
	case status.StorageFailed:
		return StateRecovering, "storage has failed, or a sync does not finish"
	case status.DiskFull:
		return StateRecovering, "its disk is full, so it refuses writes"
	case reply.Map != expectedMap:
		return StateRecovering, fmt.Sprintf("has another map, of epoch %d", reply.Map.Epoch)
	case inactiveCount > 0:
		return StateRecovering, fmt.Sprintf("%d of %d partitions are not active, %d of them incomplete",
			inactiveCount, inactiveCount+uint64(status.ActiveCount), status.IncompleteCount)
	}
	return StateActive, ""
}

// mergeFindings lists each server and record once, as the first agent that names it reported it.
// It adds up the backlogs, because each agent reports that of its own partitions.
func mergeFindings(findings []agent.Report) agent.Report {
	merged := agent.Report{Suspects: []detection.Suspect{}, Lagging: []detection.LaggingServer{}, Undecided: []agent.UndecidedRecord{}}
	merged.Backlog = map[string]int{}
	for _, found := range findings {
		for serverID, count := range found.Backlog {
			merged.Backlog[serverID] += count
		}
		merged.Suspects = appendMissing(merged.Suspects, found.Suspects, func(s detection.Suspect) string { return s.ID })
		merged.Lagging = appendMissing(merged.Lagging, found.Lagging, func(s detection.LaggingServer) string { return s.ID })
		merged.Undecided = appendMissing(merged.Undecided, found.Undecided, func(r agent.UndecidedRecord) string { return r.Record })
	}
	return merged
}

func appendMissing[T any](existing, additions []T, getID func(T) string) []T {
	isListed := make(map[string]bool, len(existing))
	for _, item := range existing {
		isListed[getID(item)] = true
	}
	for _, item := range additions {
		if !isListed[getID(item)] {
			existing = append(existing, item)
		}
	}
	return existing
}

func findExpiringCertificates(caller pki.Identity, servers []Server, now time.Time) []Certificate {
	certificates := []Certificate{{caller.ID, caller.NotAfter}}
	for _, server := range servers {
		certificates = append(certificates, Certificate{server.ID, server.CertificateExpiry})
	}
	return slices.DeleteFunc(certificates, func(c Certificate) bool {
		return c.Expiry.IsZero() || c.Expiry.Sub(now) > pki.ExpiryWarningPeriod
	})
}
