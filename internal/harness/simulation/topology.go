package simulation

import (
	"crypto/ed25519"
	"fmt"
	"sync"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// standbyCount servers are outside the first map. The first replaces a server
// within a site, and each of the others has a site of its own.
const standbyCount = 3

var signingKey = ed25519.NewKeyFromSeed([]byte("the simulated administrator key."))

// serverSet is a set of servers, by their index in the simulation.
type serverSet = quorum.Set

// topology determines a cluster's first map.
type topology struct {
	faults           int
	groupSize        int
	serverCount      int // at least groupSize
	siteCount        int // 0 gives each server a site of its own
	partitionCount   int
	ballotEpoch      uint64
	allowsAmendments bool
	isBeforeRelease8 bool // although it has ballots
}

// initialMaps caches one map for each topology, because signing costs as much as a hundred messages.
var initialMaps sync.Map

func (t topology) describeServer(index int) cluster.Server {
	siteIndex := index
	if index == t.serverCount {
		siteIndex = t.serverCount - 1
	}
	if t.siteCount > 0 {
		siteIndex %= t.siteCount
	}
	return cluster.Server{ID: fmt.Sprintf("s%d", index), Site: fmt.Sprintf("site%d", siteIndex), Address: fmt.Sprintf("s%d.invalid:1", index)}
}

func (t topology) getInitialMap() *cluster.Map {
	if cached, isCached := initialMaps.Load(t); isCached {
		return cached.(*cluster.Map)
	}
	spec := cluster.Map{ClusterID: "simulation", Epoch: 1, Faults: t.faults, GroupSize: t.groupSize, PartitionCount: t.partitionCount}
	spec.BallotEpoch = t.ballotEpoch
	spec.AllowsAmendments = t.allowsAmendments
	if !t.isBeforeRelease8 {
		spec.Release8Epoch = t.ballotEpoch
	}
	for index := range t.serverCount {
		spec.Servers = append(spec.Servers, t.describeServer(index))
	}
	clusterMap, err := cluster.SignMap(spec, signingKey)
	if err != nil {
		panic(err)
	}
	initialMaps.Store(t, clusterMap)
	return clusterMap
}

// createCluster starts the servers of a new, empty cluster as active. The standby servers stay stopped.
func (s *simulation) createCluster(t topology, recordCount int) {
	if s.ballots == BallotsFromStart {
		t.ballotEpoch = 1
	}
	s.initialMap = t.getInitialMap()
	s.thresholds, s.adminStore = s.initialMap.Thresholds(), cluster.NewMemoryStore(s.initialMap)
	for index := range recordCount {
		s.records = append(s.records, &record{id: wire.RecordID{byte(index*256/recordCount + 1)}})
	}
	for index := range t.serverCount + standbyCount {
		server := &server{Server: t.describeServer(index), sim: s, index: index}
		s.servers, s.serversByID[server.ID] = append(s.servers, server), server
		if index < t.serverCount {
			server.provision(true)
			server.activate()
			server.joinVoters()
		}
	}
}

func (s *simulation) makeByzantine(server *server) {
	options := byzantine.Options{Keyring: plainKeyring{}}
	if !s.adversary.isColluding {
		options.Salt = uint64(server.index)
	}
	server.isByzantine, server.isLying, server.liar = true, true, byzantine.NewLiar(byzantine.Honest, options)
}

// addClient returns a client that has the first map, however old that is.
func (s *simulation) addClient() *host {
	return s.startWorkstation(s.addHost(pki.RoleClient, cluster.NewMemoryStore(s.initialMap)))
}

func (s *simulation) startAgent(options agent.Options) *host {
	h := s.addHost(pki.RoleRepair, cluster.NewMemoryStore(s.initialMap))
	options.PositionSigner = positionSigner{}
	h.agent = agent.New(h, options)
	h.Go(h.agent.Run)
	s.agents = append(s.agents, h)
	return h
}

func (s *simulation) getMembers(clusterMap *cluster.Map, id wire.RecordID) []*server {
	return s.getGroup(clusterMap, clusterMap.GetPartition(id))
}

func (s *simulation) getGroup(clusterMap *cluster.Map, partition uint32) []*server {
	members := make([]*server, 0, clusterMap.GroupSize)
	for _, index := range clusterMap.GetGroup(partition) {
		members = append(members, s.serversByID[clusterMap.Servers[index].ID])
	}
	return members
}

func (s *simulation) selectServers(isSelected func(*server) bool) (selected []*server) {
	for _, server := range s.servers {
		if server.disk != nil && isSelected(server) {
			selected = append(selected, server)
		}
	}
	return selected
}

func getServerSet(servers ...*server) (set serverSet) {
	for _, server := range servers {
		set.Add(server.index)
	}
	return set
}
