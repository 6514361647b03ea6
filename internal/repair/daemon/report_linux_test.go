package daemon_test

import (
	"context"
	"net"
	"net/http"
	"testing"

	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/util/connectionlimit"
)

func TestAgentConfirmsTheMapToManyClientsThatConnectTogether(t *testing.T) {
	const clientCount = connectionlimit.MaxAuxiliaryCount * 3 / 2 // That fits a limit of 1,024 descriptors.
	f := startFixture(t, 1, 1)
	client, err := config.LoadClient(f.ClientConfigPath())
	f.requireSuccess(err)
	credentials, store, err := client.Open()
	f.requireSuccess(err)
	agent := client.RepairAgents[0]
	confirmMap := func(dial func(context.Context, string, string) (net.Conn, error)) error {
		agentClient := distribution.AgentClient{Credentials: credentials, Store: store, Dialer: dial}
		_, err := agentClient.SendRequest(t.Context(), agent, http.MethodGet, distribution.ConfirmationPath, nil)
		return err
	}
	f.waitUntil(func() error { return confirmMap(nil) })
	var connections []net.Conn
	for range clientCount {
		connection, err := net.Dial("tcp", agent.Address)
		f.requireSuccess(err)
		t.Cleanup(func() { _ = connection.Close() })
		connections = append(connections, connection)
	}
	f.requireSuccess(confirmMap(nil)) // The agent accepts connections in order, so it has all the others.
	if err := confirmMap(func(context.Context, string, string) (net.Conn, error) { return connections[0], nil }); err != nil {
		t.Errorf("the confirmation on the first of %d connections failed: %v", clientCount, err)
	}
}
