package provision_test

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
)

var (
	firstCommandSeed = flag.Uint64("first-command-seed", 1, "first seed of each TestRandomCommands test")
	commandSeedCount = flag.Uint64("command-seeds", 0, "number of seeds of each TestRandomCommands test; 0 means its default")
)

const (
	commandStepCount = 40
	// outageCommandTimeout lets a command outlast its attempt to ask the servers.
	outageCommandTimeout = 2500 * time.Millisecond
)

// adminCommand is a command, and what the operator does or may assume once it has exited with 0.
type adminCommand struct {
	arguments     []string
	handleSuccess func(output []byte)
}

type modelHost struct {
	id, site         string
	keyPath          string
	certificatePaths []string
	isRevoked        bool
}

// commandSequence is an operator who runs random commands in random copies of the admin directory.
type commandSequence struct {
	liveCluster
	random          *rand.Rand
	adminDirectory  string
	hosts           []*modelHost
	valueKeyIDs     []string
	activatedKeyIDs []string
	recordKeys      []string // of the acknowledged writes
}

func selectElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (s *commandSequence) drawCommand() adminCommand {
	breachedSite := s.Servers[len(s.Servers)-1].Site
	host, name := selectElement(s.random, s.hosts), fmt.Sprintf("host-%08x", s.random.Uint32())
	earlierHosts := s.hosts // A concurrent bundle may follow the revocation.
	markSiteRevoked := func([]byte) {
		for _, other := range earlierHosts {
			other.isRevoked = other.isRevoked || other.site == breachedSite
		}
	}
	markHostRevoked := func([]byte) { host.isRevoked = true }
	keyID := selectElement(s.random, s.valueKeyIDs[max(0, len(s.valueKeyIDs)-2):])
	first := s.hosts[0] // Every backup has its key. For other keys, see TestKeyThatARestoredDirectoryRevokedIsNotCertified.
	return selectElement(s.random, []adminCommand{
		s.newBundleCommand(name, selectElement(s.random, []string{breachedSite, s.Servers[1].Site})),
		{[]string{"key", "add", "--json"}, s.distributeSecrets},
		{[]string{"key", "activate", keyID}, func([]byte) { s.activatedKeyIDs = append(s.activatedKeyIDs, keyID) }},
		{
			[]string{"cert", "issue", "first.csr", "--id", first.id, "--role=client", "--site", first.site, "--output", name},
			func([]byte) { first.certificatePaths = append(first.certificatePaths, s.getPath(name)) },
		},
		{[]string{"cert", "renew", host.id, "--output", name}, func([]byte) { host.certificatePaths = append(host.certificatePaths, s.getPath(name)) }},
		{[]string{"cert", "revoke", host.id}, markHostRevoked},
		{[]string{"cert", "revoke", "--serial", s.getSerial(selectElement(s.random, host.certificatePaths))}, markHostRevoked},
		{selectElement(s.random, [][]string{{"cert", "revoke", "--site", breachedSite}, {"cluster", "quarantine", breachedSite}}), markSiteRevoked},
	})
}

func (s *commandSequence) newBundleCommand(id, site string) adminCommand {
	expectedKeyIDs := s.activatedKeyIDs
	return adminCommand{[]string{"bundle", "client", "--id", id, "--site", site, "--dir", id}, func([]byte) {
		s.expectBundledKeys(id, expectedKeyIDs)
		s.hosts = append(s.hosts, &modelHost{id: id, site: site, keyPath: s.getPath(id + "/client.key"), certificatePaths: []string{s.getPath(id + "/client.crt")}})
	}}
}

func (s *commandSequence) expectBundledKeys(id string, expectedKeyIDs []string) {
	secrets, err := os.ReadFile(s.getPath(id + "/secrets.toml"))
	s.check(err)
	for _, keyID := range expectedKeyIDs {
		s.expectText(secrets, keyID)
	}
}

// writeRequest writes a signing request for the key of the host's bundle.
func (s *commandSequence) writeRequest(host *modelHost) {
	key, err := pki.LoadKey(s.getPath(host.id + "/client.key"))
	s.check(err)
	request, err := pki.CreateRequest(pki.Identity{ID: host.id, Site: host.site, Role: pki.RoleClient}, key)
	s.check(err)
	s.check(os.WriteFile(s.getPath(host.id+".csr"), request, 0o600))
}

func (s *commandSequence) distributeSecrets(keyAddOutput []byte) {
	var added struct{ ID string }
	s.check(json.Unmarshal(keyAddOutput, &added))
	s.valueKeyIDs = append(s.valueKeyIDs, added.ID)
	s.copyFile(filepath.Join(s.adminDirectory, "secrets.toml"), s.getPath("writer/secrets.toml"))
}

// runConcurrently kills the commands that outlast timeout.
func (s *commandSequence) runConcurrently(timeout time.Duration, commands ...adminCommand) {
	ctx, cancel := context.WithTimeout(s.Context(), timeout)
	defer cancel()
	var running sync.WaitGroup
	var mutex sync.Mutex
	for _, command := range commands {
		running.Go(func() {
			output, err := s.newCommand(ctx, append(command.arguments, getConfigFlag(s.adminDirectory))...).Output()
			s.Logf("%v with a timeout of %v returned %v", command.arguments, timeout, err)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				command.handleSuccess(output)
			}
		})
	}
	running.Wait()
}

// runStep runs one or two commands under a random fault.
func (s *commandSequence) runStep() {
	commands, timeout := []adminCommand{s.drawCommand(), s.drawCommand()}[:1+s.random.IntN(2)], waitTimeout
	switch s.random.IntN(10) {
	case 0:
		timeout = time.Duration(s.random.Int64N(int64(100 * time.Millisecond)))
	case 1:
		timeout = outageCommandTimeout
		for _, server := range s.Servers[s.random.IntN(len(s.Servers)):] {
			s.check(server.Pause())
			defer func() { s.check(server.Resume()) }()
		}
	case 2:
		timeout = outageCommandTimeout
		server := selectElement(s.random, s.Servers)
		s.killProcesses(server)
		defer s.startProcesses(server)
	}
	s.runConcurrently(timeout, commands...)
}

func (s *commandSequence) expectRevokedHostsRefused() (revokedCount int) {
	for _, host := range s.hosts {
		if !host.isRevoked {
			continue
		}
		revokedCount++
		files, err := config.LoadClient(s.getPath("first/client.toml"))
		s.check(err)
		files.KeyFile = host.keyPath
		for _, files.CertificateFile = range host.certificatePaths {
			for _, server := range s.Servers[:len(s.Servers)-1] {
				s.expectReply(s.dialServer(server, s.newHostTLSConfig(files.Host, server)), queryRequest, false)
			}
		}
	}
	return revokedCount
}

// A seed selects the commands and the faults. The point at which a command is killed also depends on the machine.
func TestRandomCommandsKeepKeysAndRevocations(t *testing.T) {
	checkRandomCommands(t, 8, func(s *commandSequence) {
		s.runStep()
		// This completes the delivery of a killed command's map. It exits with 1 while a server is revoked or recovering.
		_ = s.newCommand(s.Context(), "status").Run()
	})
}

func checkRandomCommands(t *testing.T, defaultSeedCount uint64, runStep func(*commandSequence)) {
	t.Parallel()
	for seed := *firstCommandSeed; seed < *firstCommandSeed+cmp.Or(*commandSeedCount, defaultSeedCount); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &commandSequence{liveCluster: startWithSpareSites(t), random: rand.New(rand.NewPCG(seed, 0))}
			writerFlag := "--config=" + s.createWorkstation("writer")
			s.adminDirectory = s.copyAdminDirectory(s.Directory)
			s.runConcurrently(waitTimeout, s.newBundleCommand("first", s.Servers[1].Site), adminCommand{[]string{"key", "add", "--json"}, s.distributeSecrets})
			s.writeRequest(s.hosts[0])
			var backups []string
			for step := range commandStepCount {
				if backups = append(backups, s.copyAdminDirectory(s.adminDirectory)); s.random.IntN(4) == 0 {
					backupIndex := s.random.IntN(len(backups))
					t.Logf("step %d restores the directory of step %d", step, backupIndex)
					s.adminDirectory = s.copyAdminDirectory(backups[backupIndex])
				}
				runStep(s)
				if key := fmt.Sprint(step); s.newCommand(t.Context(), "put", key, "--allow-empty", writerFlag).Run() == nil {
					s.recordKeys = append(s.recordKeys, key)
				}
			}
			// Every drawn revocation may have named a host that its directory lacks. Otherwise another one could hide a lost entry.
			if !slices.ContainsFunc(s.hosts, func(host *modelHost) bool { return host.isRevoked }) {
				s.runConcurrently(waitTimeout, adminCommand{[]string{"cert", "revoke", s.hosts[0].id}, func([]byte) { s.hosts[0].isRevoked = true }})
			}
			for _, key := range s.recordKeys {
				s.runCommand(0, "get", key, "--timeout", waitTimeout.String(), writerFlag)
			}
			s.expectAccess(s.getPath("writer/client.toml"), s.Servers[0], true)
			if revokedCount := s.expectRevokedHostsRefused(); revokedCount == 0 || len(s.recordKeys) == 0 {
				t.Errorf("the sequence revoked %d hosts and wrote %d records, expected some of each", revokedCount, len(s.recordKeys))
			}
		})
	}
}
