package simulation

import (
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/storage/memfs"
)

func failTableReads(servers ...*server) {
	for _, server := range servers {
		server.disk.SetFault(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationRead && name == "POSITIONS" {
				return syscall.EIO
			}
			return nil
		})
	}
}

// s1disk-4
func TestAgentWaitsForTheTableOfAServerThatAnswers(t *testing.T) {
	s := newDefaultSizeScript(t)
	current, restored := s.servers[:2], s.servers[2:10]
	s.restoreAfterAWrite(newAgentOptions(), restored...)
	failTableReads(current...)
	s.startAgent(newAgentOptions())
	s.requireNever("a server answers clients during the read errors", s.isServing(restored...))
	current[0].disk.SetFault(nil)
	for range 2 { // The other table stays unreadable beyond the agent's timeout.
		s.requireNever("a server answers clients", s.isServing(restored...))
	}
}

func TestTableThatStaysUnreadableOnlyDelaysARestartOfAllServers(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startAgent(newAgentOptions())
	latest := s.writeToAll()
	s.runFor(publicationTime)
	s.restartAllServers()
	failTableReads(s.servers[0])
	s.runFor(observationTime)
	s.requireRecovery(latest)
}

func TestUnreadableTableDelaysNoCatchUpFromActiveSources(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startAgent(newAgentOptions())
	s.writeToAll()
	s.runFor(publicationTime)
	for _, server := range s.servers[:5] {
		server.crash(true)
		server.start()
	}
	failTableReads(s.servers[0])
	s.require(s.runUntil(5*time.Second, s.areAllServersActive), "the servers are not active after 5 s")
}
