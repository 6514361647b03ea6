package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file has what SettleIDs and Recover share. Both work where too few sources remain for a
// register read, so they compare the listings of all servers that may have a copy.

// ErrReadErrors means that a decision would give up versions that may become readable again.
var ErrReadErrors = errors.New("read errors may hide an acknowledged write")

// Publisher signs the successor of the current map as edit has changed it, makes it durable, and sends it to the servers.
// It calls edit again if another process has signed that epoch first.
type Publisher func(edit func(next *cluster.Map) error) error

// survey is one pass of SettleIDs or Recover, under one map and one boot ID of each server.
type survey struct {
	*scan.Replicator
	env        remote.Environment
	clusterMap *cluster.Map
	former     []*cluster.Map    // see ListFormerMemberships
	allServers []cluster.Server  // those of clusterMap and of former
	bootIDs    map[string]uint64 // of the servers that take part; never iterated
	// hasRestarted holds the servers that have shown another boot ID since. Their copies still count, but they
	// are not activated and count toward no write quorum, because they may have returned to an older map.
	hasRestarted map[string]bool
	unfenced     []uint32
	// unreadCopies holds, by partition, the IDs of the former members whose copies no recovery is known to have read.
	unreadCopies map[uint32][]string
	// lists has an entry for each server that takes part or was admitted late; never iterated.
	lists map[string]*serverList
}

// startSurvey installs the latest map. The servers that answer take part, except those that isRequired rejects.
// If isRequired is nil, all may take part, and the survey starts without the slow ones.
func startSurvey(env remote.Environment, isRequired func(id string) bool) *survey {
	s := &survey{Replicator: scan.NewReplicator(env), env: env, hasRestarted: map[string]bool{}}
	for s.clusterMap != env.Store().Map() {
		s.clusterMap = env.Store().Map()
		s.bootIDs = map[string]uint64{}
		s.lists = map[string]*serverList{}
		s.former, s.allServers = s.clusterMap.ListFormerMemberships(), remote.GetServers(s.clusterMap)
		for _, former := range s.former {
			for _, server := range former.PreviousServers {
				if _, isKnown := s.findServer(server.ID); !isKnown {
					s.allServers = append(s.allServers, server)
				}
			}
		}
		for index, reply := range s.ExchangeMapsWithRequired(s.allServers, isRequired) {
			if id := s.allServers[index].ID; reply != nil && reply.Map == s.clusterMap.ID() && (isRequired == nil || isRequired(id)) {
				s.bootIDs[id] = reply.Control.BootID
				s.lists[id] = &serverList{version: reply.Control.RevocationVersion}
			}
		}
	}
	return s
}

// isOutdated reports whether the cluster has a newer map, under which correct servers refuse the survey's requests.
func (s *survey) isOutdated() bool {
	s.ExchangeMaps(remote.GetServers(s.clusterMap))
	return s.env.Store().Map().Epoch != s.clusterMap.Epoch
}

// hasConfirmedMap reports whether the server has shown the survey's map, whose suspensions it therefore enforces.
func (s *survey) hasConfirmedMap(id string) bool {
	_, hasBootID := s.bootIDs[id]
	return hasBootID
}

func (s *survey) findServer(id string) (cluster.Server, bool) {
	index, isCurrent := s.clusterMap.FindServer(id)
	if !isCurrent {
		index = slices.IndexFunc(s.allServers, func(server cluster.Server) bool { return server.ID == id })
	}
	if index < 0 {
		return cluster.Server{}, false
	}
	return s.allServers[index], true
}

// waitForEarlierWrites makes the same wait as a catch-up. Afterwards no write to partitions can
// complete with an acknowledgement from an earlier boot ID or epoch, unless the partition is in unfenced.
func (s *survey) waitForEarlierWrites(partitions []uint32) {
	task.Sleep(s.env, s.fenceEarlierWrites(partitions)-s.env.Now())
}

// fenceEarlierWrites begins the wait of waitForEarlierWrites, and returns the time at which it ends.
func (s *survey) fenceEarlierWrites(partitions []uint32) time.Duration {
	s.unfenced = s.FencePreviousEpoch(s.clusterMap, slices.DeleteFunc(slices.Clone(partitions), func(partition uint32) bool {
		return remote.FindJoiningMember(s.clusterMap, partition) == verdict.NoMember
	}))
	return s.env.Now() + scan.CatchUpDelay
}

// activate sends each server its Activate, if getActivation returns one, and returns the IDs of those that did not confirm it.
func (s *survey) activate(servers []cluster.Server, getActivation func(index int) *wire.ControlRequest) (failedIDs []string) {
	return s.changeStates(servers, func(index int, bootID uint64) *wire.Request {
		activation := getActivation(index)
		if activation == nil {
			return nil
		}
		activation.BootID = bootID
		return &wire.Request{Kind: wire.KindActivate, Map: s.clusterMap.ID(), Control: activation}
	})
}

// changeStates sends each server its request, if getRequest returns one, and returns the IDs of those that did not confirm it.
// A server that lacks a revocation gets no request, and counts as failed.
func (s *survey) changeStates(servers []cluster.Server, getRequest func(index int, bootID uint64) *wire.Request) (failedIDs []string) {
	s.RunFanOut(remote.FanOut{
		Servers: servers,
		GetRequest: func(index int) *wire.Request {
			id := servers[index].ID
			request := getRequest(index, s.bootIDs[id])
			if request != nil && s.hasStaleList(id) {
				failedIDs = append(failedIDs, id)
				return nil
			}
			return request
		},
		HandleReply: func(index int, reply *wire.Reply) {
			if reply == nil {
				failedIDs = append(failedIDs, servers[index].ID)
			}
		},
	})
	return failedIDs
}

// groupSurvey is the part of a survey that concerns one partition.
type groupSurvey struct {
	*survey
	quorum.Thresholds
	partition  uint32
	servers    []cluster.Server  // the members, followed by the departing member if there is one, and by the earlier ones
	joining    int               // the member that replaces the departing one, or NoMember
	earlier    *cluster.Recovery // what the commands before this one have signed
	isRecovery bool
}

func (s *survey) getGroup(partition uint32) (*groupSurvey, error) {
	if slices.Contains(s.unfenced, partition) {
		return nil, scan.ErrUnfenced
	}
	return &groupSurvey{
		survey: s, Thresholds: s.clusterMap.Thresholds(), partition: partition,
		servers: s.listGroupServers(partition), joining: remote.FindJoiningMember(s.clusterMap, partition),
		earlier: &s.clusterMap.Recovery,
	}, nil
}

// listGroupServers returns groupSurvey.servers for partition.
func (s *survey) listGroupServers(partition uint32) []cluster.Server {
	servers := remote.GetMembers(s.clusterMap, partition)
	if _, leavingIDs := s.clusterMap.GetChange(partition); len(leavingIDs) > 0 {
		departing, _ := agent.FindServer(s.clusterMap, leavingIDs[0])
		servers = append(servers, departing)
	}
	for _, former := range s.former {
		for _, index := range former.GetPreviousGroup(partition) {
			server, _ := s.findServer(former.PreviousServers[index].ID)
			if !slices.Contains(servers, server) {
				servers = append(servers, server)
			}
		}
	}
	return servers
}

// checkSuspension returns an error unless too few members still answer clients for a read or a write.
func (g *groupSurvey) checkSuspension() error {
	ids := g.selectIDs(func(index int) bool {
		return index < g.GroupSize && !g.hasConfirmedMap(g.servers[index].ID)
	})
	if len(ids) > g.GroupSize-g.WriteQuorum {
		return fmt.Errorf("%w: %s did not confirm the suspension of epoch %d; start these servers",
			scan.ErrNoWriteQuorum, strings.Join(ids, ", "), g.clusterMap.Epoch)
	}
	return nil
}

// newPager returns a pager over all servers of g, at the start of the partition.
func (g *groupSurvey) newPager() *scan.Pager {
	pager := g.NewPager(g.clusterMap, g.partition, nil)
	pager.Servers = g.servers
	return pager
}

// listPages returns each server's page of at most limit records from cursor, or nil. isComplete may end the wait.
func (g *groupSurvey) listPages(cursor wire.RecordID, limit int, isComplete func(pages []*wire.Reply) bool) []*wire.Reply {
	pager := g.newPager()
	pager.Cursor, pager.PageSize = cursor, limit
	return g.collectPages(pager, isComplete)
}

// collectPages asks the servers that take part, and notes those that have restarted before isComplete sees their pages.
func (g *groupSurvey) collectPages(pager *scan.Pager, isComplete func(pages []*wire.Reply) bool) []*wire.Reply {
	takesPart := func(index int) bool {
		id := g.servers[index].ID
		return g.hasConfirmedMap(id) || g.hasRestarted[id]
	}
	noteRestarts := func(pages []*wire.Reply) {
		for index, page := range pages {
			if id := g.servers[index].ID; page != nil && page.Control.BootID != g.bootIDs[id] {
				g.hasRestarted[id] = true
			}
		}
	}
	pages := pager.CollectPages(takesPart, func(pages []*wire.Reply) bool {
		noteRestarts(pages)
		return isComplete != nil && isComplete(pages)
	})
	noteRestarts(pages)
	return pages
}

// isParticipant reports whether a server that has listed its copies counts toward a write quorum.
func (g *groupSurvey) isParticipant(index int) bool { return !g.hasRestarted[g.servers[index].ID] }

// selectIDs returns the IDs of the servers whose index isSelected accepts.
func (g *groupSurvey) selectIDs(isSelected func(index int) bool) []string {
	ids := []string{}
	for index, server := range g.servers {
		if isSelected(index) {
			ids = append(ids, server.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// findUnreadableIDs returns the servers whose pages may lack versions because of read errors.
func (g *groupSurvey) findUnreadableIDs(pages []*wire.Reply) []string {
	return g.selectIDs(func(index int) bool { return pages[index] != nil && pages[index].Control.HasReadErrors })
}

// copies has each server's entry for one record, or nil for a server that did not answer.
// The entry of a server that lacks the record has only a state.
type copies []*wire.ListEntry

func getCopies(pages []*wire.Reply, record wire.RecordID) copies {
	entries := make(copies, len(pages))
	for index, page := range pages {
		if page == nil || verdict.GetListingEnd(page).Compare(record) < 0 {
			continue
		}
		entry := wire.ListEntry{Record: record}
		if position, isListed := slices.BinarySearchFunc(page.Control.Entries, record, compareEntry); isListed {
			entry = page.Control.Entries[position]
		}
		entry.State = max(entry.State, page.State)
		entries[index] = &entry
	}
	return entries
}

func compareEntry(entry wire.ListEntry, record wire.RecordID) int {
	return entry.Record.Compare(record)
}

func (c copies) lists(index int, version wire.Version) bool {
	return c[index] != nil && !version.Less(c[index].Committed) && c.holds(index, version)
}

func (c copies) holds(index int, version wire.Version) bool {
	return c[index] != nil && verdict.HoldsVersion(c[index].Committed, c[index].Pending, version)
}

func (c copies) hasCommitted(index int, version wire.Version) bool {
	return c[index] != nil && c[index].Committed == version
}

// hasCorrectVoter reports whether hasVoted holds for b+1 members of the current group or of the previous one.
// Each group may have b Byzantine members, so the joining and the departing member count as one voter.
// Earlier members have no vote, because any number of retired servers may have been breached.
func (g *groupSurvey) hasCorrectVoter(hasVoted func(index int) bool) bool {
	var voters quorum.Set
	for index := range g.servers {
		switch {
		case !hasVoted(index):
		case index == g.GroupSize && g.joining != verdict.NoMember:
			voters.Add(g.joining)
		case index < g.GroupSize:
			voters.Add(index)
		}
	}
	return voters.Len() >= g.Vouch
}

// findHighestVouched returns the highest version that a correct server is known to list, or the zero version.
func (g *groupSurvey) findHighestVouched(c copies) wire.Version {
	for _, version := range slices.Backward(verdict.FindVouchedVersions(c, g.Vouch)) {
		if g.hasCorrectVoter(func(index int) bool { return c.lists(index, version) }) && !g.isOvertakenByEdit(c, version) && !g.wasDropped(c, version) && !g.isUnordered(c, version) {
			return version
		}
	}
	return wire.Version{}
}

// IsOvertakenByEdit applies the function of that name to copies, whose entries include their partitions' states.
func (g *groupSurvey) isOvertakenByEdit(c copies, version wire.Version) bool {
	if g.isKnownStable(c, version) {
		return false // The write has succeeded, so the members that exclude it have lost it.
	}
	listings := make([]*wire.Reply, g.GroupSize)
	for member := range listings {
		if c[member] != nil {
			listings[member] = &wire.Reply{State: c[member].State, Control: &wire.ControlReply{}}
		}
	}
	return verdict.IsOvertakenByEdit(wire.RecordID{}, version, listings, c[:g.GroupSize], g.Thresholds)
}

// judgeVersion says whether a completed write may be above version. The departing member can show a higher
// version but never exclude one, because it has missed the writes of the current epoch.
func (g *groupSurvey) judgeVersion(c copies, version wire.Version) Verdict {
	if g.getSourceRule().IsEnough(g.countSources(c, version)) {
		return VerdictCurrent
	}
	hasHigherVersion := func(entry *wire.ListEntry) bool { return entry != nil && !listsNothingAbove(entry, version) }
	if slices.ContainsFunc(c, hasHigherVersion) {
		return VerdictUndecided
	}
	return VerdictMayBeStale
}

// countSources counts the members by whether they exclude every version above version.
func (g *groupSurvey) countSources(c copies, version wire.Version) (sources verdict.Tally) {
	for _, entry := range c[:g.GroupSize] {
		if entry != nil {
			sources.Add(entry.State, listsNothingAbove(entry, version))
		}
	}
	return sources
}

func listsNothingAbove(entry *wire.ListEntry, version wire.Version) bool {
	return verdict.Covers(&wire.ListEntry{Committed: version}, entry)
}

// fetchCopy returns version with its bytes, from one of the servers that list it. The zero version and an erasure have none.
func (g *groupSurvey) fetchCopy(c copies, record wire.RecordID, version wire.Version) (fetched remote.Copy, isFound bool) {
	if version.IsZero() || g.clusterMap.ProvesErasure(record, version) {
		return remote.Copy{Version: version}, true
	}
	var holders []cluster.Server
	for index, server := range g.servers {
		if c.lists(index, version) {
			holders = append(holders, server)
		}
	}
	return g.FetchCopy(g.clusterMap, holders, record, version)
}

// isKnownStable reports whether a correct server has committed version.
func (g *groupSurvey) isKnownStable(c copies, version wire.Version) bool {
	return version.IsZero() || g.hasCorrectVoter(func(index int) bool { return c.hasCommitted(index, version) })
}
