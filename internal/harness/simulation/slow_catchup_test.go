package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/testutil/knownbug"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// addBottleneck passes the messages that match through one queue of the given rate.
func (s *script) addBottleneck(megabitsPerSecond int, matches func(message) bool) {
	var freeAt time.Duration
	hasPassed := map[message]bool{}
	s.addRule(dropMessage, func(m message) bool {
		if !matches(m) || hasPassed[m] {
			delete(hasPassed, m)
			return false
		}
		frameBytes := len(wire.AppendRequest(nil, m.request))
		if m.reply != nil {
			frameBytes = len(wire.AppendReply(nil, m.reply))
		}
		hasPassed[m], freeAt = true, max(freeAt, s.now)+time.Duration(8*frameBytes/megabitsPerSecond)*time.Microsecond
		s.schedule(freeAt-s.now, func() { s.transmit(m) })
		return true
	})
}

func (s *script) requireActivation(timeout time.Duration, servers ...*server) {
	s.t.Helper()
	isInactive := func(server *server) bool {
		status := server.replica.Status()
		return status.RecoveringCount+status.IncompleteCount+status.UndecidedCount > 0
	}
	for deadline := s.now + timeout; slices.ContainsFunc(servers, isInactive); s.runFor(time.Second) {
		s.require(s.now < deadline, "the catch-up has not finished after %v", timeout)
	}
}

func TestSummariesPassASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct{ serverCount, megabitsPerSecond int }{"the agent's link": {10, 4}, "one server's link": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 1 << 14})
			restarted := s.servers[:c.serverCount]
			s.addBottleneck(c.megabitsPerSecond, func(m message) bool { return slices.Contains(restarted, m.server) })
			for _, server := range restarted {
				server.crash(false)
				server.start()
			}
			s.startDefaultAgent()
			s.requireActivation(time.Minute, restarted...)
		})
	}
}

// slowHost needs slowTransferTime for each read and each Store.
type slowHost struct{ *host }

const slowTransferTime = 30 * time.Second

func (h slowHost) Read(record wire.RecordID, options register.ReadOptions, timeout time.Duration) (register.ReadResult, error) {
	if task.Sleep(h, min(timeout, slowTransferTime)); timeout <= slowTransferTime {
		return register.ReadResult{}, errTimeout
	}
	return h.host.Read(record, options, timeout-slowTransferTime)
}

func (h slowHost) Send(to cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	switch {
	case request.Kind != wire.KindStore:
		h.host.Send(to, request, timeout, done)
	case timeout <= slowTransferTime:
		h.scheduleAt(h.Now()+timeout, func() { done(nil, errTimeout) })
	default:
		h.scheduleAt(h.Now()+slowTransferTime, func() { h.host.Send(to, request, timeout-slowTransferTime, done) })
	}
}

func TestLargeValuesPassASlowLinkInACatchUp(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.waitForResult(s.addClient().newWrite(s.record, 1<<20).start(0))
	s.runFor(time.Second)
	wipeDisks(s.departing)
	h := slowHost{s.addHost(pki.RoleRepair, s.adminStore.CloneInMemory())}
	h.Go(agent.New(h, agent.Options{}).Run)
	s.requireActivation(2*time.Minute, s.departing)
}

// Connections share a full link unevenly, so a batch can time out although its server answers.
func TestTimeoutOfOneBatchDiscardsNoSummaries(t *testing.T) {
	s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 1 << 14})
	restarted, batchCount := s.servers[0], 0
	s.addBottleneck(1, func(m message) bool { return m.server == restarted })
	s.addRule(dropMessage, func(m message) bool {
		if m.server != restarted || m.reply != nil || m.request.Kind != wire.KindSummarize {
			return false
		}
		batchCount++
		return batchCount%3 == 0
	})
	restarted.crash(false)
	restarted.start()
	s.startDefaultAgent()
	s.requireActivation(time.Minute, restarted)
}

// addConnectionStalls holds the messages of each of servers for stallDuration once in every period,
// as lost packets do to a connection on a full link. The servers' stalls begin at evenly spaced times.
func (s *script) addConnectionStalls(servers []*server, stallDuration, period time.Duration) {
	s.addRule(dropMessage, func(m message) bool {
		offset := period * time.Duration(slices.Index(servers, m.server)) / time.Duration(len(servers))
		remaining := stallDuration - (s.now+offset)%period
		if remaining > 0 {
			s.schedule(remaining, func() { s.transmit(m) })
		}
		return remaining > 0
	})
}

func TestSummariesPassASlowLinkWhoseConnectionsStall(t *testing.T) {
	slowtest.SkipIfShort(t)
	knownbug.ExpectFailure(t, "s4checks-1", "the catch-up has not finished", func(t *testing.T) {
		s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 1 << 12})
		restarted := s.servers[:10]
		s.addConnectionStalls(restarted, 5*time.Second, 20*time.Second)
		s.addBottleneck(1, func(message) bool { return true })
		for _, server := range restarted {
			server.crash(false)
			server.start()
		}
		s.startDefaultAgent()
		s.requireActivation(2*time.Minute, restarted...)
	})
}
