package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// selectIDs returns the IDs of the members whose state or verdict is expected.
func selectIDs(members []member, expected string) (ids []string) {
	for _, m := range members {
		if m.State == expected || m.Verdict == expected {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func TestOutageIsNeverNotFound(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	cli := commandLine{t, cluster.ClientConfigPath()}
	killServers := func(servers []*devcluster.Process) {
		for _, server := range servers {
			requireNoError(t, server.Kill())
		}
	}

	killServers(cluster.Servers[:2])
	cli.putValue("key", "value")
	cli.requireValue("key", "value")
	if status := cli.readReport(1, "status"); status.ToleratedFailureCount != 0 {
		t.Errorf("with 2 servers down, %d more failures are tolerated, expected 0", status.ToleratedFailureCount)
	}
	cli.requireExit(1, "status", "--can-stop", "s3")

	// Six servers decide a write's counter, but are not a write quorum. The client stores nothing until a seventh answers.
	requireNoError(t, cluster.Servers[2].Pause())
	cli.requireExitWithInput(4, strings.NewReader("value"), "put", "uncertain", "--timeout", "3s")

	killServers(cluster.Servers[2:5])
	killedIDs := []string{"s1", "s2", "s3", "s4", "s5"}
	for _, key := range []string{"key", "absent"} {
		failure := cli.requireExit(4, "get", key, "--timeout", "2s")
		requireSubstrings(t, failure.stderr, killedIDs...)
		if failure.stdout != "" {
			t.Errorf("a failed get printed %q", failure.stdout)
		}
	}
	cli.requireExitWithInput(4, strings.NewReader("rejected"), "put", "key", "--timeout", "1s")
	inspection := cli.readReport(4, "inspect", "key", "--timeout", "3s")
	if !slices.Equal(selectIDs(inspection.Replicas, "unreachable"), killedIDs) || len(selectIDs(inspection.Replicas, "replied")) != 4 {
		t.Errorf("inspect reports %+v, expected %v unreachable and 4 replies", inspection, killedIDs)
	}
	if actual := selectIDs(cli.readReport(1, "status").Servers, "unreachable"); !slices.Equal(actual, killedIDs) {
		t.Errorf("status reports %v as unreachable, expected %v", actual, killedIDs)
	}
	requireNoError(t, cluster.Gateway.Stop())
	requireNoError(t, cluster.Gateway.StartCommand(clustertest.BuildBinary(t, "maskstore"), "gateway", "--config", cluster.Gateway.ConfigPath, "--timeout", "1s"))
	requireSubstrings(t, waitUntilMonitorStatus(t, cluster.Gateway, "/readyz", http.StatusServiceUnavailable), "no read quorum")
	requireSubstrings(t, requireGatewayStatus(t, cluster, http.StatusServiceUnavailable, http.MethodGet, "absent", ""), killedIDs...)

	requireNoError(t, cluster.Start(t.Context()))
	requireNoError(t, cluster.Gateway.WaitUntilReady(t.Context()))
	cli.requireValue("key", "value")
	cli.requireExit(3, "get", "uncertain")
}

var forgerIDs = []string{"s1", "s2"}

func startClusterWithForgers(t *testing.T, behavior string) (*devcluster.Cluster, commandLine) {
	cluster := clustertest.Start(t, devcluster.Options{})
	for _, id := range forgerIDs {
		server := cluster.FindServer(id)
		requireNoError(t, server.Kill())
		requireNoError(t, server.StartCommand(clustertest.BuildBinary(t, "maskstore-harness"),
			"server", "--config", server.ConfigPath, "--secrets", cluster.ClientConfigPath(), "--behavior", behavior))
	}
	return cluster, commandLine{t, cluster.ClientConfigPath()}
}

func (c commandLine) namesBothForgers() bool {
	output := c.run(nil, "status").stdout
	return strings.Contains(output, "Suspect: s1 ") && strings.Contains(output, "Suspect: s2 ")
}

func TestServersThatLieOnlyToClientsAreNamed(t *testing.T) {
	t.Parallel()
	cluster, cli := startClusterWithForgers(t, "forge-to-clients")
	config, err := maskstore.LoadConfig(cluster.ClientConfigPath())
	requireNoError(t, err)
	client, err := maskstore.Open(t.Context(), config)
	requireNoError(t, err)
	defer client.Close()
	waitUntil(t, "status names both forgers", func() bool {
		if _, err := client.Get(t.Context(), "absent"); !errors.Is(err, maskstore.ErrNotFound) {
			t.Fatalf("Get returned %v, expected ErrNotFound", err)
		}
		return cli.namesBothForgers()
	})
}

func TestByzantineServers(t *testing.T) {
	t.Parallel()
	cluster, cli := startClusterWithForgers(t, "forge")
	for index := range 10 {
		key := fmt.Sprint("key", index)
		cli.putValue(key, "penicillin")
		cli.requireValue(key, "penicillin")
	}

	waitUntil(t, "status names both forgers", cli.namesBothForgers)
	inspection := cli.readReport(0, "inspect", "--values", "key0")
	if !slices.Equal(selectIDs(inspection.Replicas, "outvoted"), forgerIDs) || string(inspection.Vote.Value) != "penicillin" {
		t.Errorf("inspect reports %+v, expected that %v are outvoted", inspection, forgerIDs)
	}
	if status := cli.readReport(1, "status", "--can-stop", "s3"); len(status.Suspects) != 2 || status.ToleratedFailureCount != 0 {
		t.Errorf("status is %+v, expected 2 suspects and no tolerated failure", status)
	}
	// The clients' accusations may reach status before the agent has evidence of its own.
	waitUntil(t, "the agent's metrics name s1", func() bool {
		return strings.Contains(scrapeMetrics(t, cluster), forgeryMetric+`{kind="false_commit",server="s1",site="site-1"}`)
	})
}
