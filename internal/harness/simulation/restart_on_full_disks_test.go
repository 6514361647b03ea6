package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// restartOnFullDisks stands for another program that takes whatever the servers free.
func restartOnFullDisks(servers ...*server) {
	for _, server := range servers {
		server.crash(true)
		server.disk.SetFault(func(memfs.Operation, string) error {
			server.disk.SetAvailableBytes(0)
			return nil
		})
		server.start()
	}
}

// uncommitted-catch-up: the disk may be an old one. Its page would then exclude an earlier acknowledged write, and
// a read that began before the pending version would return neither.
func TestServerThatCannotCommitItsCatchUpDoesNotVoteOnTheRecord(t *testing.T) {
	s := newDefaultSizeScript(t)
	full := s.servers[0]
	s.writeToAll()
	s.interruptLink(dropMessage, link{to: []*server{full}, kinds: []wire.Kind{wire.KindCommit}})
	latest := s.writeToAll()
	s.removeAllRules()
	restartOnFullDisks(full)
	s.startAgent(newAgentOptions())
	s.waitUntil("the other record is served", func() bool {
		_, isServing := full.readState(s.records[1].id, pki.RoleClient)
		return isServing
	})
	s.requireNever("the server answers without the Commit", s.isServing(full))
	full.disk.SetFault(nil)
	s.limitDisks(-1, full)
	s.waitUntil("the record is decided", s.isServing(full))
	s.requireRead(latest)
}

// 0.6 repair-5
func TestServersThatLostACommitServeOnFullDisks(t *testing.T) {
	knownbug.ExpectFailure(t, "0.6 repair-5", "does not answer for the record", checkServiceAfterLostCommits)
}

func checkServiceAfterLostCommits(t *testing.T) {
	s := newDefaultSizeScript(t)
	full := s.servers[:7]
	s.writeToAll()
	s.interruptLink(dropMessage, link{to: full, kinds: []wire.Kind{wire.KindCommit}})
	latest := s.writeToAll()
	s.removeAllRules()
	restartOnFullDisks(full...)
	s.startAgent(newAgentOptions())
	s.runFor(10 * time.Second)
	for _, server := range full {
		s.require(s.isServing(server)(), "%s does not answer for the record", server.ID)
	}
	s.requireRead(latest)
}

// 0.6 repair-5
func TestCopyThatAFullDiskRefusesLeavesOnlyItsRecordUndecided(t *testing.T) {
	s := newDefaultSizeScript(t)
	full := s.lagging[0]
	s.writeToAll()
	latest := s.writeToExactQuorum()
	s.runFor(2 * maintenancePeriod)
	s.removeAllRules()
	restartOnFullDisks(full)
	s.startAgent(newAgentOptions())
	s.waitUntil("the other record is served", func() bool {
		_, isServing := full.readState(s.records[1].id, pki.RoleClient)
		return isServing
	})
	s.requireNever("the server answers without the write", s.isServing(full))
	full.disk.SetFault(nil)
	s.limitDisks(-1, full)
	s.waitUntil("the record is decided", s.isServing(full))
	s.requireRead(latest)
}
