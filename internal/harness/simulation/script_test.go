package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

var printsTrace = flag.Bool("messages", false, "print every message of the scripted tests")

// observationTime is how long a script waits for something that must happen, or must not.
const observationTime = 20 * time.Second

// script is a cluster with n=9 and b=2 in which only the test injects faults. The checker runs throughout.
type script struct {
	*simulation
	t      *testing.T
	record *record

	lagging []*server // 2 correct servers
	liars   []*server // 2 servers, which lie once startLying is called
	// holders are the other 5 correct servers. With the liars they are exactly a write quorum.
	holders []*server
	// departing is the last of the holders, and joining is the standby server of its site.
	departing, joining *server
}

func newScript(t *testing.T) *script {
	s := newScriptWithTopology(t, topology{faults: 2, groupSize: 9, serverCount: 9, partitionCount: 1})
	s.lagging, s.liars, s.holders = s.servers[:2], s.servers[2:4], s.servers[4:9]
	s.departing, s.joining = s.servers[8], s.servers[9]
	return s
}

// newDefaultSizeScript is newScript with n=10, and so with six holders.
func newDefaultSizeScript(t *testing.T) *script {
	s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 1})
	s.lagging, s.liars, s.holders = s.servers[:2], s.servers[2:4], s.servers[4:10]
	s.departing, s.joining = s.servers[9], s.servers[10]
	return s
}

// newScriptWithTopology assigns the servers no roles.
func newScriptWithTopology(t *testing.T, layout topology) *script {
	return newScriptWithOptions(t, layout, Options{Ballots: BallotsFromStart})
}

func newScriptWithOptions(t *testing.T, layout topology, options Options) *script {
	s := &script{simulation: newSimulation(1, options), t: t}
	if *printsTrace {
		s.trace = t.Output()
	}
	s.createCluster(layout, 2)
	s.record = s.records[0]
	t.Cleanup(func() {
		if s.close(); s.violation != nil {
			t.Error(s.violation)
		}
	})
	return s
}

// startLying makes the liars answer clients in one way and repair agents in another.
func (s *script) startLying(toClients, toAgents strategy) {
	for _, liar := range s.liars {
		s.makeByzantine(liar)
	}
	s.adversary.selectStrategy = func(c *call) strategy {
		if c.host.role == pki.RoleClient {
			return toClients
		}
		return toAgents
	}
}

func (s *script) startDefaultAgent() *host { return s.startAgent(agent.Options{}) }

// link selects requests. A zero field matches all.
type link struct {
	from  *host
	to    []*server
	kinds []wire.Kind
}

// matchesKind lets wire.KindStore match an Install too, which is how repair stores a version.
func matchesKind(actual wire.Kind, expected ...wire.Kind) bool {
	if related, isRelated := relatedKinds[actual]; isRelated && slices.Contains(expected, related) {
		return true
	}
	return slices.Contains(expected, actual)
}

// relatedKinds lets a rule for the value also apply to the key, which is another step of the same procedure.
var relatedKinds = map[wire.Kind]wire.Kind{
	wire.KindSketch:            wire.KindSummarize,
	wire.KindInstall:           wire.KindStore,
	wire.KindInstallBatch:      wire.KindStore,
	wire.KindMarkStaleDisk:     wire.KindStatus,
	wire.KindChangeDirectoryID: wire.KindStatus,
	wire.KindAcceptDisk:        wire.KindStatus,
	wire.KindResetPartition:    wire.KindRemove,
	wire.KindMarkIncomplete:    wire.KindActivate,
	wire.KindConfirmCopies:     wire.KindActivate,
}

func (s *script) interruptLink(action linkAction, l link) *linkRule {
	return s.addRule(action, func(m message) bool {
		return m.reply == nil && (l.from == nil || l.from == m.host) && (l.to == nil || slices.Contains(l.to, m.server)) &&
			(l.kinds == nil || matchesKind(m.request.Kind, l.kinds...))
	})
}

func (s *script) dropStores(to ...*server) {
	s.interruptLink(dropMessage, link{to: to, kinds: []wire.Kind{wire.KindStore}})
}

// hideRecords drops the requests of agent to servers, except those that a write quorum must answer for a floor.
func (s *script) hideRecords(agent *host, servers ...*server) {
	s.addRule(dropMessage, func(m message) bool {
		return m.reply == nil && m.host == agent && slices.Contains(servers, m.server) &&
			!matchesKind(m.request.Kind, wire.KindStatus, wire.KindReportTerms, wire.KindAdvance)
	})
}

func (s *script) require(isTrue bool, format string, arguments ...any) {
	s.t.Helper()
	if s.violation != nil {
		s.t.FailNow()
	}
	if !isTrue {
		s.t.Fatalf(format, arguments...)
	}
}

func (s *script) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	s.require(s.runUntil(observationTime, isDone), "timeout until %s", description)
}

func (s *script) requireNever(description string, hasHappened func() bool) {
	s.t.Helper()
	s.require(!s.runUntil(observationTime, hasHappened), "unexpectedly, %s", description)
}

func (e *execution) hasSucceeded() bool { return e.isDone && e.err == nil }

func (s *script) waitForResult(e *execution) wire.Version {
	s.t.Helper()
	s.waitUntil("the "+string(e.kind)+" finishes", e.hasSucceeded)
	if e.plainWrite != nil { // Its result is only an ETag.
		for _, w := range slices.Backward(e.record.writes) {
			if w.version.ETag() == e.version {
				return w.version
			}
		}
	}
	return e.version
}

func (s *script) startWrite(client *host) *execution {
	return client.newWrite(s.record, 0).start(0)
}

func (s *script) startRead(client *host) *execution {
	return client.newRead(s.record, register.ReadOptions{}).start(0)
}

func (s *script) write() wire.Version {
	s.t.Helper()
	return s.waitForResult(s.startWrite(s.addClient()))
}

// writeToAll returns once every server has committed the write on its disk.
func (s *script) writeToAll() wire.Version {
	s.t.Helper()
	version := s.write()
	s.runFor(2 * maintenancePeriod)
	return version
}

// writeToExactQuorum completes a write that the lagging servers never get.
func (s *script) writeToExactQuorum() wire.Version {
	s.t.Helper()
	s.dropStores(s.lagging...)
	return s.write()
}

// writePartially crashes a writer once exactly the given servers have its value.
func (s *script) writePartially(to ...*server) wire.Version {
	writer := s.addClient()
	s.addRule(dropMessage, func(m message) bool {
		return m.host == writer && m.request.Kind == wire.KindStore && !slices.Contains(to, m.server)
	})
	s.startWrite(writer)
	s.runFor(time.Second)
	writer.stop()
	return s.record.writes[len(s.record.writes)-1].version
}

func (s *script) requireRead(expected wire.Version) {
	s.t.Helper()
	actual := s.waitForResult(s.startRead(s.addClient()))
	s.require(actual.ETag() == expected.ETag(), "the read returned %v, expected %v", actual, expected)
}

// isServing returns a function that reports whether any of servers answers clients for the record.
func (s *script) isServing(servers ...*server) func() bool {
	return func() bool {
		return slices.ContainsFunc(servers, func(server *server) bool {
			_, isServing := server.readState(s.record.id, pki.RoleClient)
			return isServing
		})
	}
}

// requireRecovery ends the network faults, and waits until every server is active and a read returns expected.
func (s *script) requireRecovery(expected wire.Version) {
	s.t.Helper()
	s.removeAllRules()
	s.waitUntil("all servers are active", s.areAllServersActive)
	s.requireRead(expected)
}

func (s *script) restartAllServers() {
	for _, server := range s.selectServers((*server).isRunning) {
		server.crash(true)
		server.start()
	}
}

func (s *server) restoreLastSnapshot() {
	s.replaceDisk(s.snapshots[len(s.snapshots)-1])
	s.start()
}

// getReplacedMembership returns the first membership with joining instead of departing.
func (s *script) getReplacedMembership() []cluster.Server {
	return append(slices.Clone(s.initialMap.Servers[:s.departing.index]), s.joining.Server)
}

// publishMap signs the next epoch and gives it to hosts only, without the precautions of membership.Apply.
func (s *script) publishMap(servers []cluster.Server, hosts ...*host) *cluster.Map {
	s.t.Helper()
	if s.joining.disk == nil {
		s.joining.provision(false)
	}
	spec := s.adminStore.Map().NewSuccessor(servers, s.adminStore.Map().Servers)
	next, err := cluster.SignMap(spec, signingKey)
	s.require(err == nil, "sign epoch %d: %v", spec.Epoch, err)
	s.require(s.adminStore.PublishMap(next) == nil, "cannot publish epoch %d", spec.Epoch)
	for _, h := range hosts {
		s.require(h.store.PublishMap(next) == nil, "%s refused epoch %d", h.name, spec.Epoch)
	}
	return next
}

func installMap(clusterMap *cluster.Map, servers ...*server) {
	for _, server := range servers {
		server.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: clusterMap.Signed()}})
	}
}

// collectReplies returns the replies that server sends from now on to requests of kind.
func (s *script) collectReplies(server *server, kind wire.Kind) *[]*wire.Reply {
	var replies []*wire.Reply
	s.interceptMessage = func(m message) {
		if m.server == server && m.reply != nil && matchesKind(m.reply.Kind, kind) {
			replies = append(replies, m.reply)
		}
	}
	return &replies
}
