package provision_test

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// revokeServerKey revokes the certificate with which server runs, and returns that certificate.
func (c liveCluster) revokeServerKey(server *devcluster.Process) tls.Certificate {
	c.Helper()
	files, err := config.LoadServer(server.ConfigPath)
	c.check(err)
	certificatePEM, err := os.ReadFile(files.CertificateFile)
	c.check(err)
	identity, _, err := pki.ParseCertificate(certificatePEM)
	c.check(err)
	c.runCommand(0, "cert", "revoke", "--serial", identity.Serial)
	certificate, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	c.check(err)
	return certificate
}

// replaceByImpostor presents certificate at the address of server.
func (c liveCluster) replaceByImpostor(server *devcluster.Process, certificate tls.Certificate) {
	c.Helper()
	c.check(server.Kill())
	listener, err := tls.Listen("tcp", server.Address, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: wire.ListProtocols()})
	c.check(err)
	c.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				_, _ = io.Copy(io.Discard, connection)
			}()
		}
	}()
}

// 0.6 access-1
func TestRevokedCertificateExcusesOnlyAServerWithoutAValidOne(t *testing.T) {
	c := startCluster(t)
	c.createWorkstation("ward")
	revoked, other := c.Servers[0], c.Servers[1]
	certificate := c.revokeServerKey(revoked)
	c.runCommand(0, "cert", "revoke", "ward")

	identityFlags := []string{"--id", revoked.ID, "--role", "server", "--site", revoked.Site}
	c.runCommand(0, append([]string{"cert", "request"}, identityFlags...)...)
	c.runCommand(0, append([]string{"cert", "issue", revoked.ID + ".csr"}, identityFlags...)...)
	c.replaceByImpostor(other, certificate)
	output := c.runCommand(1, "cert", "revoke", "ward")
	c.expectText(output, "unconfirmed: "+revoked.ID)
	c.expectText(output, "unconfirmed: "+other.ID)
}

// 0.6 access-1
func TestRevocationThatNoServerConfirmsFails(t *testing.T) {
	c := startCluster(t)
	arguments := []string{"cert", "revoke", "--accept-outage"}
	for _, server := range c.Servers {
		arguments = append(arguments, server.ID)
	}
	c.expectText(c.runCommand(1, arguments...), "unconfirmed: ")
}

// 0.6 cluster-3
func TestCommandCountsNoVoteOfARevokedServer(t *testing.T) {
	c := startCluster(t)
	configPath := c.createWorkstation("ward")
	c.putRecord("key", "--config", configPath) // It saves a confirmation of the map.
	c.revokeServerKey(c.Servers[0])
	c.killProcesses(c.Servers[1])
	c.runCommand(exitUnavailable, "put", "key", "value", "--config", configPath, "--timeout", "3s")
}

func startWithArchive(t *testing.T) liveCluster {
	t.Parallel()
	options := devcluster.Options{Faults: new(1), PartitionCount: 16, RepairAgentCount: 1, ArchiveCount: 1}
	return liveCluster{t, clustertest.Start(t, options), t.TempDir()}
}

// dialArchive returns a function that sends one query through the connection, and reports whether the archive answers it.
func (c liveCluster) dialArchive(configPath string) (isAnswered func() bool) {
	c.Helper()
	files, err := config.LoadClient(configPath)
	c.check(err)
	credentials, _, err := files.Open()
	c.check(err)
	agent := files.RepairAgents[0]
	connection, err := tls.Dial("tcp", agent.Address, credentials.NewClientTLSConfig(agent.ID, pki.RoleRepair, nil))
	c.check(err)
	c.Cleanup(func() { connection.Close() })
	return func() bool {
		body, err := json.Marshal(history.Query{Highest: wire.MaxETag, Limit: 1, IsContinuation: true})
		c.check(err)
		request, err := http.NewRequest(http.MethodPost, "https://"+agent.Address+history.QueryPath, bytes.NewReader(body))
		c.check(err)
		_ = request.Write(connection) // The agent may have refused the certificate already.
		response, _ := io.ReadAll(connection)
		return bytes.HasPrefix(response, fmt.Append(nil, "HTTP/1.1 ", http.StatusOK))
	}
}

// 0.6 access-3
func TestArchiveRefusesTheOpenConnectionOfARevokedClient(t *testing.T) {
	c := startWithArchive(t)
	configPath := c.createWorkstation("ward")
	if !c.dialArchive(configPath)() {
		t.Fatal("the archive refused a valid certificate")
	}
	isAnswered := c.dialArchive(configPath)
	c.runCommand(0, "cert", "revoke", "ward")
	if isAnswered() {
		t.Error("the archive answered a revoked certificate")
	}
}

// 0.6 access-2
func TestArchiveThatMissedARevocationRefusesTheClient(t *testing.T) {
	c := startWithArchive(t)
	configPath, agent := c.createWorkstation("ward"), c.RepairAgents[0]
	c.killProcesses(agent)
	c.runCommand(0, "cert", "revoke", "ward")
	c.killProcesses(c.Servers...)
	c.startProcesses(agent)
	if c.dialArchive(configPath)() {
		t.Error("the archive answered a revoked certificate")
	}
}

// wiped-lists
func TestArchiveTakesNoRevocationListFromWipedServers(t *testing.T) {
	c := startWithArchive(t)
	configPath, agent, wiped := c.createWorkstation("ward"), c.RepairAgents[0], c.Servers[:3]
	if !c.dialArchive(configPath)() {
		t.Fatal("the archive refused a valid certificate")
	}
	c.killProcesses(c.Gateway) // It would pass the list on.
	c.check(agent.Pause())
	c.runCommand(0, "cert", "revoke", "ward")
	c.killProcesses(c.Servers...)
	for _, server := range wiped {
		c.check(os.RemoveAll(server.DataDirectory))
	}
	c.startProcesses(wiped...)
	c.check(agent.Resume())
	// The agent's first requests may use its former connections.
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if c.dialArchive(configPath)() {
			t.Fatal("the archive answered a revoked certificate")
		}
	}
}

// s1access-4
func TestCommandCountsNoVoteOfARevokedServerAfterAnOutage(t *testing.T) {
	c := startCluster(t)
	configPath := c.createWorkstation("ward")
	c.putRecord("key", "--config", configPath)
	c.revokeServerKey(c.Servers[0])
	c.killProcesses(c.Servers[1], c.Servers[2], c.Servers[3])
	// The revoked server and the two paused ones are just enough for a read.
	for _, server := range c.Servers[4:] {
		c.check(server.Pause())
		defer time.AfterFunc(4*time.Second, func() { _ = server.Resume() }).Stop()
	}
	c.runCommand(exitUnavailable, "get", "key", "--config", configPath, "--timeout", "6s")
}

// s1access-7
func TestRevocationFailsIfTheRevokedServersCouldAnswerARead(t *testing.T) {
	c := startCluster(t)
	c.expectText(c.runCommand(1, "cert", "revoke", "--accept-outage", c.Servers[0].ID, c.Servers[1].ID, c.Servers[2].ID), "unconfirmed: ")
}

// s1access-5
func TestArchiveAnswersWhileOtherGroupsAreDown(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Faults: new(0), GroupSize: 1, ServerCount: 4, PartitionCount: 64, RepairAgentCount: 1, ArchiveCount: 1}
	c := liveCluster{t, clustertest.Start(t, options), t.TempDir()}
	c.killProcesses(c.Servers[1:]...)
	for range 10 {
		if !c.dialArchive(c.ClientConfigPath())() {
			t.Fatal("the archive refused a valid certificate")
		}
	}
}

// s1access-8
func TestAuditListsNoBlindWriteWithARequestIDAsARead(t *testing.T) {
	c := startWithArchive(t)
	configPath := c.createWorkstation("ward")
	c.waitUntil("the archive covered the present", func() bool {
		return c.newCommand(t.Context(), "audit", "--client", "ward", "--since", "1s").Run() == nil
	})
	for _, key := range []string{"key", "Patient/1/key"} {
		c.putRecord(key, "--request-id", "first", "--config", configPath)
	}
	output, _ := c.newCommand(t.Context(), "audit", "--client", "ward", "--since", "1h").Output() // It names a gap before the start.
	if regexp.MustCompile(`read +"?(Patient/1/)?key`).Match(output) {
		t.Errorf("audit lists the write as a read: %s", output)
	}
}
