package daemon_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/daemon"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/corelock"
)

const (
	keyPrefix         = "load/"
	keyCount          = 1000
	minOperationCount = 2000 // including the final read of every key
	operationTimeout  = time.Minute
)

func TestMain(m *testing.M) {
	corelock.Reserve()
	clustertest.Main(m)
}

// fixture is a cluster of nine server processes at b=2.
type fixture struct {
	*testing.T
	*devcluster.Cluster
}

func startFixture(t *testing.T, partitionCount, agentCount int) fixture {
	return startFixtureWithOptions(t, devcluster.Options{PartitionCount: partitionCount, RepairAgentCount: agentCount})
}

func startFixtureWithOptions(t *testing.T, options devcluster.Options) fixture {
	t.Parallel()
	return fixture{t, clustertest.Start(t, options)}
}

func (f fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// waitUntil polls check until it returns nil.
func (f fixture) waitUntil(check func() error) {
	f.Helper()
	deadline := time.Now().Add(clustertest.StartTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			f.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (f fixture) startServers(servers ...*devcluster.Process) {
	f.Helper()
	for _, server := range servers {
		f.requireSuccess(server.Start())
	}
	ctx, cancel := context.WithTimeout(f.Context(), clustertest.StartTimeout)
	defer cancel()
	f.requireSuccess(f.WaitUntilActive(ctx, servers...))
}

func (f fixture) killServers(servers ...*devcluster.Process) {
	f.Helper()
	for _, server := range servers {
		f.requireSuccess(server.Kill())
	}
}

func (f fixture) startLiar(server *devcluster.Process, behavior string) {
	f.Helper()
	f.killServers(server)
	f.requireSuccess(server.StartCommand(clustertest.BuildBinary(f, "maskstore-harness"),
		"server", "--config", server.ConfigPath, "--secrets", f.ClientConfigPath(), "--behavior", behavior))
}

func (f fixture) newAdminCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(f.Context(), clustertest.BuildBinary(f, "maskstore"), append(arguments, "--config", f.AdminConfigPath())...)
}

func (f fixture) runAdminCommand(arguments ...string) string {
	f.Helper()
	output, err := f.newAdminCommand(arguments...).CombinedOutput()
	if err != nil {
		f.Fatalf("maskstore %v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

// connectAdmin returns a connection that leaves the administrator's state directory alone.
func (f fixture) connectAdmin() (*daemon.Connection, config.Client) {
	admin, err := config.LoadClient(f.AdminConfigPath())
	f.requireSuccess(err)
	admin.StateDirectory = ""
	connection, err := daemon.Connect(f.Context(), admin.Host, nil)
	f.requireSuccess(err)
	f.Cleanup(func() { f.requireSuccess(connection.Close()) })
	return connection, admin
}

// fetchReport asks the first agent, with a client's certificate.
func (f fixture) fetchReport() agent.Report {
	f.Helper()
	client, err := config.LoadClient(f.ClientConfigPath())
	f.requireSuccess(err)
	credentials, store, err := client.Open()
	f.requireSuccess(err)
	report, err := daemon.FetchReport(f.Context(), credentials, store, client.RepairAgents[0])
	f.requireSuccess(err)
	return report
}

// loadClientConfig returns a configuration with which every client starts from the cluster's first map.
func (f fixture) loadClientConfig(path string) maskstore.Config {
	configuration, err := maskstore.LoadConfig(path)
	f.requireSuccess(err)
	configuration.StateDirectory, configuration.Logger = "", slog.New(slog.DiscardHandler)
	return configuration
}

func (f fixture) openClient(path string) *maskstore.Client {
	client, err := maskstore.Open(f.Context(), f.loadClientConfig(path))
	f.requireSuccess(err)
	f.Cleanup(func() { f.requireSuccess(client.Close()) })
	return client
}

// loadClient adapts the public client to load.Client. Without a client, it opens one for each operation.
type loadClient struct {
	client        *maskstore.Client
	configuration maskstore.Config
	finishedCount *atomic.Int64 // of operations; may be nil
}

// runOperation lets the operation finish even if the load is stopped.
func (c loadClient) runOperation(ctx context.Context, operation func(context.Context, *maskstore.Client) error) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
	defer cancel()
	if c.finishedCount != nil {
		defer c.finishedCount.Add(1)
	}
	if c.client == nil {
		if c.client, err = maskstore.Open(ctx, c.configuration); err != nil {
			return err
		}
		defer c.client.Close()
	}
	if err = operation(ctx, c.client); errors.Is(err, maskstore.ErrNotFound) {
		return load.ErrNotFound
	}
	return err
}

func (c loadClient) Get(ctx context.Context, key string) (value []byte, _ load.Trace, err error) {
	err = c.runOperation(ctx, func(ctx context.Context, client *maskstore.Client) error {
		record, err := client.Get(ctx, key)
		value = record.Value
		return err
	})
	return value, load.Trace{}, err
}

func (c loadClient) Put(ctx context.Context, key string, value []byte) (load.Trace, error) {
	return load.Trace{}, c.runOperation(ctx, func(ctx context.Context, client *maskstore.Client) error {
		_, err := client.Put(ctx, key, value)
		return err
	})
}

// runUnderLoad calls action while four long-lived clients, and new clients with the first map, read and
// write. Every operation must succeed, and the history with a final read of every key must be linearizable.
func (f fixture) runUnderLoad(action func()) {
	plan := load.Plan{
		Seed: 1, Duration: load.Duration{Duration: time.Hour}, Timeout: load.Duration{Duration: operationTimeout},
		KeyCount: keyCount, KeyPrefix: keyPrefix, PreloadOutstanding: 64, ReadBackAll: true,
		Workloads: []load.Workload{{ClientCount: 4, Rate: 300, ReadWeight: 2, WriteWeight: 1}, {ClientCount: 1, Rate: 4, ReadWeight: 1, WriteWeight: 1}},
	}
	f.requireSuccess(plan.Normalize())
	var clients []load.Client
	var finishedCount atomic.Int64
	for range plan.CountClients() {
		clients = append(clients, loadClient{client: f.openClient(f.ClientConfigPath()), finishedCount: &finishedCount})
	}
	generator := load.NewGenerator(&plan, load.Shard{}, clients)
	f.requireSuccess(generator.Preload(f.Context()))
	finishedCount.Store(0)

	last := len(clients) - 1
	longLived := clients[last]
	clients[last] = loadClient{configuration: f.loadClientConfig(f.ClientConfigPath()), finishedCount: &finishedCount}
	ctx, stop := context.WithCancel(f.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		generator.Run(ctx, time.Now(), nil)
	}()
	func() {
		defer func() { stop(); <-stopped }()
		action()
		f.waitUntil(func() error {
			if count := finishedCount.Load(); count < minOperationCount-keyCount {
				return fmt.Errorf("the load finished %d operations, expected at least %d", count, minOperationCount-keyCount)
			}
			return nil
		})
	}()
	clients[last] = longLived
	f.requireSuccess(generator.ReadBack(f.Context()))
	f.requireSuccess(checkRecording(f.Context(), &plan, generator.GetRecording()))
}

func checkRecording(ctx context.Context, plan *load.Plan, recording load.Recording) error {
	for operation := range recording.Operations.All {
		if operation.Outcome != history.Succeeded {
			return fmt.Errorf("an operation ended as %v: %q", operation.Outcome, recording.ErrorSamples)
		}
	}
	if result := history.Check(ctx, recording.Operations, plan.MayBeInitial); !result.IsLinearizable() || result.OperationCount < minOperationCount {
		return fmt.Errorf("check result is %+v, expected a linearizable history of at least %d operations", result, minOperationCount)
	}
	return nil
}

// placeInSharedBallot returns version in a shared ballot that the first server admits.
func (f fixture) placeInSharedBallot(connection *daemon.Connection, record wire.RecordID, version wire.Version) wire.Version {
	reply, err := callServer(connection, f.Servers[0], wire.Request{Kind: wire.KindPrepare, Record: record, Cursor: wire.MaxVersion})
	f.requireSuccess(err)
	version.RecordBallot = wire.RecordBallot{Term: reply.Promise.Term, Round: reply.Promise.Round + 1}
	return version
}
