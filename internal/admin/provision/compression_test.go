package provision_test

import (
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
)

// expectRefusedCompression expects the conversion to fail because of host, and to sign nothing.
func (c liveCluster) expectRefusedCompression(host *devcluster.Process, timeoutFlag string) {
	c.Helper()
	c.expectText(c.runFailingCommand(1, "cert", "revoke", "gateway", "--compress-list", timeoutFlag), host.ID+": ")
	if _, store := c.openAdminStore(); store.Revocations() != nil {
		c.Fatalf("the list is %s, expected none", store.Revocations().Signed())
	}
}

// expectCompression expects the conversion to succeed if the command also selects id.
func (c liveCluster) expectCompression(id string) {
	c.Helper()
	c.runCommand(0, "cert", "revoke", "gateway", id, "--compress-list", "--timeout", waitTimeout.String())
	if !c.readServerList(0).HasCompressionEntry() {
		c.Error("the server's list is plain, expected a compressed one")
	}
}

func TestCompressionIsRefusedBesideAStoppedServer(t *testing.T) {
	c := startCluster(t)
	stopped := c.Servers[len(c.Servers)-1]
	c.killProcesses(stopped)
	c.expectRefusedCompression(stopped, "--timeout=4s")
	c.expectCompression(stopped.ID)
}

// replaceAgent serves handler with the address and the certificate of the repair agent, which it returns.
func (c liveCluster) replaceAgent(handler http.HandlerFunc) *devcluster.Process {
	c.Helper()
	agent := c.RepairAgents[0]
	c.killProcesses(agent)
	file, err := config.LoadRepair(agent.ConfigPath)
	c.check(err)
	credentials, store, err := file.Open()
	c.check(err)
	listener, err := tls.Listen("tcp", agent.Address, credentials.NewServerTLSConfig(store.IsRevoked))
	c.check(err)
	server := &http.Server{Handler: handler, ReadTimeout: waitTimeout}
	c.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	return agent
}

func TestCompressionIsRefusedBesideAnAgentOfThePreviousRelease(t *testing.T) {
	c := startCluster(t)
	agent := c.replaceAgent(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path != "/v1/report" && path != "/v1/map" { // the routes of release 0.3.0
			http.NotFound(writer, request)
		}
	})
	c.expectRefusedCompression(agent, "--timeout="+waitTimeout.String())
	c.expectCompression(agent.ID)
}

func TestCompressionWaitsForASlowHost(t *testing.T) {
	c := startCluster(t)
	c.replaceAgent(func(http.ResponseWriter, *http.Request) { time.Sleep(3 * time.Second) })
	c.expectCompression("client")
}
