// Package devcluster runs a cluster on one machine: a process for each server and repair
// agent, and a gateway. It is behind "maskstore dev", the harness and the process tests.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
)

const (
	// minServerProcessorCount lets a server handle requests while one thread is in fsync.
	minServerProcessorCount = 2
	maxConcurrentProbeCount = 16
)

// Options are the arguments of Open. A count that is zero has its default in a new
// cluster, and its recorded value in an existing one.
type Options struct {
	Directory  string
	BinaryPath string // the maskstore binary

	ServerCount      int  // default: the group size
	SiteCount        int  // default: one site for each server
	RegionCount      int  // of a new cluster, whose sites take turns; default: none
	Faults           *int // default 2
	GroupSize        int  // default provision.GetMinGroupSize
	PartitionCount   int  // default cluster.DefaultPartitionCount
	RepairAgentCount int  // default 1
	ArchiveCount     int  // the repair agents of a new cluster that keep an archive
	// UsesPreferredGroupSize makes GroupSize default to that of "maskstore init". Tests leave it
	// unset, because the smallest groups have the least slack.
	UsesPreferredGroupSize bool

	// BasePort is the gateway's port; the other ports follow it. If it is zero, a new
	// cluster uses DefaultBasePort. If both are zero, it reserves a free range.
	BasePort        int
	DefaultBasePort int

	// Environment holds NAME=VALUE entries that the children get on top of this process's own.
	Environment []string
	// OnExit, if set, is called when a child has exited for any reason.
	OnExit func(process *Process, reason error)
	// OnReady, if set, is called concurrently when WaitUntilActive has found a process ready.
	OnReady func(process *Process)
}

// Cluster is a cluster's directory and processes. It never restarts a process by itself.
type Cluster struct {
	Directory    string     // absolute
	Servers      []*Process // the servers of Map that have a bundle in Directory, in its order
	RepairAgents []*Process
	Gateway      *Process

	options    Options
	clusterMap *cluster.Map
	lock       *flock.Flock
	ports      *PortRange
}

// Open creates a cluster in options.Directory, or reopens the one that is there. It starts no process.
func Open(options Options) (_ *Cluster, err error) {
	c := &Cluster{options: options}
	if c.Directory, err = config.GetAbsolutePath(options.Directory); err != nil {
		return nil, err
	}
	if c.ports, err = openOrCreate(options); err != nil {
		c.ports.Release()
		return nil, err
	}
	c.lock = flock.New(filepath.Join(c.Directory, "dev.lock"))
	isLocked, err := c.lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("another process is already running the cluster in %s", options.Directory)
	}
	if err == nil {
		err = c.loadProcesses()
	}
	if err != nil {
		c.ports.Release()
		return nil, errors.Join(err, c.lock.Close())
	}
	return c, nil
}

func (c *Cluster) loadProcesses() error {
	admin, err := config.LoadClient(c.AdminConfigPath())
	if err != nil {
		return err
	}
	_, store, err := admin.Open()
	if err != nil {
		return err
	}
	c.clusterMap = store.Map()
	for _, server := range slices.Concat(c.clusterMap.Servers, c.clusterMap.PreviousServers) {
		if c.FindServer(server.ID) != nil {
			continue
		}
		if _, err := c.AddServer(server, filepath.Join(provision.GetServerDirectory(c.Directory, server.ID), "server.toml")); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, agent := range admin.RepairAgents {
		process := c.newProcess(agent, "repair", filepath.Join(provision.GetRepairDirectory(c.Directory, agent.ID), "repair.toml"))
		file, err := config.LoadRepair(process.ConfigPath)
		if err != nil {
			return err
		}
		process.MonitorAddress = file.MonitorListen
		c.RepairAgents = append(c.RepairAgents, process)
	}
	gatewayPath := filepath.Join(c.Directory, "gateway.toml")
	gateway, err := config.LoadGateway(gatewayPath)
	c.Gateway = c.newProcess(cluster.Server{ID: "gateway", Address: gateway.Listen}, "gateway", gatewayPath)
	c.Gateway.MonitorAddress, c.Gateway.pidPath = gateway.MonitorListen, filepath.Join(c.Directory, "gateway.pid")
	return err
}

// AddServer appends to c.Servers, without starting it, a server whose bundle already exists.
// It does not change the cluster map, and must not run concurrently with another method.
func (c *Cluster) AddServer(server cluster.Server, configPath string) (*Process, error) {
	file, err := config.LoadServer(configPath)
	if err != nil {
		return nil, err
	}
	process := c.newProcess(server, "server", configPath)
	process.MonitorAddress, process.DataDirectory = file.MonitorListen, file.DataDirectory
	// The servers share half of the cores, and clients get the rest. Without this, each would run
	// a scheduler and a collector for all of them. A later entry wins, so an explicit GOMAXPROCS overrides this one.
	serverCount := len(c.clusterMap.Servers)
	processorCount := max(minServerProcessorCount, (runtime.NumCPU()/2+serverCount-1)/serverCount)
	process.environment = slices.Insert(process.environment, 0, "GOMAXPROCS="+strconv.Itoa(processorCount))
	c.Servers = append(c.Servers, process)
	return process, nil
}

func (c *Cluster) newProcess(description cluster.Server, subcommand, configPath string) *Process {
	return &Process{
		ID:          description.ID,
		Site:        description.Site,
		Address:     description.Address,
		ConfigPath:  configPath,
		LogPath:     filepath.Join(filepath.Dir(configPath), subcommand+".log"),
		pidPath:     filepath.Join(filepath.Dir(configPath), "pid"),
		binaryPath:  c.options.BinaryPath,
		subcommand:  subcommand,
		environment: append(os.Environ(), c.options.Environment...),
		onExit:      c.options.OnExit,
	}
}

// Map returns the administrator's cluster map as it was at Open, or else at the activation.
func (c *Cluster) Map() *cluster.Map { return c.clusterMap }

// ClientConfigPath returns the path of client.toml.
func (c *Cluster) ClientConfigPath() string { return filepath.Join(c.Directory, "client.toml") }

// AdminConfigPath returns the path of admin.toml.
func (c *Cluster) AdminConfigPath() string {
	return filepath.Join(c.Directory, provision.AdminConfigFileName)
}

// GatewayTokenPath returns the path of the file with the gateway's bearer token.
func (c *Cluster) GatewayTokenPath() string {
	return filepath.Join(c.Directory, provision.GatewayTokenFileName)
}

// GatewayURL returns the gateway's URL, without a trailing slash.
func (c *Cluster) GatewayURL() string { return "http://" + c.Gateway.Address }

// ReadGatewayToken returns the gateway's bearer token.
func (c *Cluster) ReadGatewayToken() (string, error) {
	content, err := os.ReadFile(c.GatewayTokenPath())
	return strings.TrimSpace(string(content)), err
}

// FindServer returns the server with the given ID, or nil.
func (c *Cluster) FindServer(id string) *Process {
	if index := slices.IndexFunc(c.Servers, func(p *Process) bool { return p.ID == id }); index >= 0 {
		return c.Servers[index]
	}
	return nil
}

// ListProcesses returns the servers, the repair agents and the gateway.
func (c *Cluster) ListProcesses() []*Process {
	return slices.Concat(c.Servers, c.RepairAgents, []*Process{c.Gateway})
}

// Start starts every process that is not running, and waits until all of those are ready.
func (c *Cluster) Start(ctx context.Context) error {
	stopped := slices.DeleteFunc(c.ListProcesses(), (*Process).IsRunning)
	for _, process := range stopped {
		// Otherwise a readiness probe could reach another program on the same port.
		if err := errors.Join(checkAddressIsFree(process.Address), checkAddressIsFree(process.MonitorAddress)); err != nil {
			return fmt.Errorf("cannot start %s: %w", process.ID, err)
		}
	}
	for _, process := range stopped {
		if err := errors.Join(ctx.Err(), process.Start()); err != nil {
			return err
		}
	}
	return c.waitUntilReady(ctx, stopped)
}

// WaitUntilActive waits until all partitions of the given servers are active. Without arguments it waits for
// every running server. It activates a new cluster, for which all servers and repair agents must have been started.
func (c *Cluster) WaitUntilActive(ctx context.Context, servers ...*Process) error {
	if len(servers) == 0 {
		servers = slices.DeleteFunc(slices.Clone(c.Servers), func(p *Process) bool { return !p.IsRunning() })
	}
	return c.waitUntilReady(ctx, servers)
}

func (c *Cluster) waitUntilReady(ctx context.Context, processes []*Process) error {
	if err := c.activateOnce(ctx); err != nil {
		return err
	}
	return probeEach(ctx, processes, func(process *Process, ctx context.Context) error {
		err := process.WaitUntilReady(ctx)
		if err == nil && c.options.OnReady != nil {
			c.options.OnReady(process)
		}
		return err
	})
}

// activateOnce does what "maskstore cluster activate" does, unless the cluster is activated.
func (c *Cluster) activateOnce(ctx context.Context) error {
	if c.clusterMap.IsActivated() {
		return nil
	}
	if err := probeEach(ctx, slices.Concat(c.Servers, c.RepairAgents), (*Process).WaitUntilLive); err != nil {
		return err
	}
	admin, err := config.LoadClient(c.AdminConfigPath())
	if err != nil {
		return err
	}
	issuer, err := provision.OpenIssuer(admin)
	if err != nil {
		return err
	}
	if _, err = issuer.Activate(ctx); err == nil {
		c.clusterMap = issuer.Map()
	}
	return err
}

func probeEach(ctx context.Context, processes []*Process, probe func(*Process, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentProbeCount)
	// The agents come first, because no server becomes active if they have failed to start.
	for _, process := range slices.Backward(processes) {
		group.Go(func() error { return probe(process, ctx) })
	}
	return group.Wait()
}

// Close stops all processes, removes their pid files and releases the directory and the ports.
func (c *Cluster) Close() error {
	err := errors.Join(stopProcesses(append([]*Process{c.Gateway}, c.RepairAgents...)), stopProcesses(c.Servers))
	c.ports.Release()
	return errors.Join(err, c.lock.Close())
}

func stopProcesses(processes []*Process) error {
	failures := make([]error, len(processes))
	var stopping sync.WaitGroup
	for index, process := range processes {
		stopping.Go(func() {
			failures[index] = process.Stop()
			_ = os.Remove(process.pidPath) // absent if the process was never started
		})
	}
	stopping.Wait()
	return errors.Join(failures...)
}
