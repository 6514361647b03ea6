package provision_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/util/clock"
)

// drawHostCommand returns a command that certifies a new host, and that drawCommand never returns.
func (s *commandSequence) drawHostCommand() adminCommand {
	id, kind := fmt.Sprintf("host-%08x", s.random.Uint32()), selectElement(s.random, []string{"request", "gateway", "repair"})
	site := selectElement(s.random, []string{s.Servers[1].Site, s.Servers[len(s.Servers)-1].Site})
	arguments, basePath := []string{"bundle", kind, "--dir", id}, s.getPath(id+"/"+kind)
	switch kind {
	case "request":
		s.runCommand(0, "cert", "request", "--id", id, "--role=client", "--site", site)
		arguments, basePath = []string{"cert", "issue", id + ".csr", "--role=client"}, s.getPath(id)
	case "repair":
		arguments = append(arguments, "--address", s.RepairAgents[0].Address) // The new agent never starts.
	}
	expectedKeyIDs := s.activatedKeyIDs
	return adminCommand{append(arguments, "--id", id, "--site", site), func([]byte) {
		if kind == "gateway" {
			s.expectBundledKeys(id, expectedKeyIDs)
		}
		s.hosts = append(s.hosts, &modelHost{id: id, site: site, keyPath: basePath + ".key", certificatePaths: []string{basePath + ".crt"}})
	}}
}

// drawServers returns from one to all of the servers.
func (s *commandSequence) drawServers() (servers []*devcluster.Process) {
	for _, index := range s.random.Perm(len(s.Servers))[:1+s.random.IntN(len(s.Servers))] {
		servers = append(servers, s.Servers[index])
	}
	return servers
}

// pauseServers resumes each of servers after its own delay below maxDelay, or when the result is called.
func (s *commandSequence) pauseServers(servers []*devcluster.Process, maxDelay time.Duration) (resumeAll func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var paused sync.WaitGroup
	for _, server := range servers {
		delay := time.Duration(s.random.Int64N(int64(maxDelay)))
		s.check(server.Pause())
		paused.Go(func() {
			clock.Sleep(ctx, delay)
			if err := server.Resume(); err != nil {
				s.Error(err)
			}
		})
	}
	return func() {
		cancel()
		paused.Wait()
	}
}

// runOutageStep differs from runStep in three ways: paused servers resume while the commands run,
// any number of servers is down, and no status command delivers what a killed command has signed.
func (s *commandSequence) runOutageStep() {
	commands, timeout := []adminCommand{s.drawCommand(), s.drawCommand()}[:1+s.random.IntN(2)], waitTimeout
	if s.random.IntN(4) == 0 {
		commands = append(commands, s.drawHostCommand())
	}
	switch s.random.IntN(10) {
	case 0, 1:
		timeout = time.Duration(s.random.Int64N(int64(200 * time.Millisecond)))
	case 2:
		timeout = 2 * outageCommandTimeout
		defer s.pauseServers(s.drawServers(), timeout-time.Second)()
	case 3:
		timeout = outageCommandTimeout
		servers := s.drawServers()
		s.killProcesses(servers...)
		defer s.startProcesses(servers...)
	}
	s.runConcurrently(timeout, commands...)
}

func TestRandomCommandsInOutagesKeepKeysAndRevocations(t *testing.T) {
	checkRandomCommands(t, 2, (*commandSequence).runOutageStep)
}
