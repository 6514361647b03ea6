package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// newWriteScript is newDefaultSizeScript for a cluster that has ballots, or will get them.
func newWriteScript(t *testing.T, ballots Ballots) *script {
	s := newScriptWithOptions(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 1}, Options{Ballots: ballots})
	s.lagging, s.liars, s.holders = s.servers[:2], s.servers[2:4], s.servers[4:10]
	s.departing, s.joining = s.servers[9], s.servers[10]
	return s
}

func (s *script) startUpdate(client *host) *execution {
	return client.newConditionalCall(s.record, nil).start(0).progress
}

// runUpdate returns the ETag of an Update by a new client.
func (s *script) runUpdate() wire.Version {
	s.t.Helper()
	return s.waitForResult(s.startUpdate(s.addClient()))
}

// updatePartially crashes an Update once exactly the given servers have its version, which it returns.
func (s *script) updatePartially(to ...*server) wire.Version {
	writer := s.addClient()
	s.addRule(dropMessage, func(m message) bool {
		return m.host == writer && (m.request.Kind == wire.KindCommit || (m.request.Kind == wire.KindStore && !slices.Contains(to, m.server)))
	})
	s.startUpdate(writer)
	s.runFor(time.Second)
	writer.stop()
	return s.record.writes[len(s.record.writes)-1].version
}

func (s *script) requireETag(expected wire.Version) {
	s.t.Helper()
	actual := s.waitForResult(s.startRead(s.addClient()))
	s.require(actual.ETag() == expected.ETag(), "the read returned %v, expected %v", actual, expected)
}

// raisePromises gives servers the Prepare of a writer that has crashed since.
func (s *script) raisePromises(round uint64, servers ...*server) {
	for _, server := range servers {
		minimum := wire.RecordBallot{Term: wire.FirstTerm, Round: round, Nonce: 1}
		server.callDirectly(pki.RoleClient, wire.Request{Kind: wire.KindPrepare, Record: s.record.id, Minimum: minimum})
	}
}

func (s *script) getCommitted(server *server) wire.Version {
	state, _ := server.readState(s.record.id, pki.RoleRepair)
	return state.committed
}

// delayRequests adds getDelay to the time that each request of client takes.
func (s *script) delayRequests(client *host, getDelay func(*server) time.Duration) {
	s.addRule(dropMessage, func(m message) bool {
		if m.host == client && m.reply == nil {
			s.schedule(getDelay(m.server), func() { s.scheduleDelivery(m) })
		}
		return m.host == client && m.reply == nil
	})
}

// repeatOperation starts each operation when the last has ended, and returns their durations so far.
func (s *script) repeatOperation(count int, start func() *execution) *[]time.Duration {
	var durations []time.Duration
	var startNext func()
	startNext = func() {
		e, startedAt := start(), s.now
		e.onDone = func() {
			if e.err != nil {
				s.t.Errorf("the %s failed: %v", e.kind, e.err)
			}
			if durations = append(durations, s.now-startedAt); len(durations) < count {
				startNext()
			}
		}
	}
	startNext()
	return &durations
}
