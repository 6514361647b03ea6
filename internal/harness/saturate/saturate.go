// Package saturate measures the throughput, CPU time and latency of one server under the requests of many workstations.
//
// It starts a local cluster and stops every process but one server. It then seals the workstations' cookies
// with the key of that server, which replaces their handshakes, and sends it datagrams over loopback.
package saturate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	startTimeout = time.Minute
	// warmupTime precedes each measurement.
	warmupTime = 500 * time.Millisecond
)

// Options configures Run.
type Options struct {
	BinaryPath string // the maskstore executable
	// ServerCores, unless empty, confines the server to these cores.
	ServerCores []int
	ClientCount int
	RecordCount int
	ValueBytes  int
	// Rates has one element for each measurement: the requests per second, or 0 for as many as the server answers.
	Rates    []int
	Duration time.Duration // of each measurement
	// CachedShare, if below 1, is the share of the log that may stay in the page cache.
	CachedShare float64
}

// Result describes one measurement.
type Result struct {
	OfferedRate            int
	RequestsPerSecond      float64
	UsedCores              float64
	DiskReadBytesPerSecond float64
	// Latencies run from the scheduled time of a Read until its reply, and from that of a Query until the Store's reply.
	ReadLatency, WriteLatency Latency
	// LostCount counts the requests without a reply, and RefusedCount those with another status than OK.
	LostCount, RefusedCount int
}

// Latency holds two quantiles.
type Latency struct{ P50, P99 time.Duration }

func computeLatency(samples []time.Duration) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	slices.Sort(samples)
	return Latency{samples[len(samples)/2].Round(time.Microsecond), samples[len(samples)*99/100].Round(time.Microsecond)}
}

func (r Result) String() string {
	offered := "saturated"
	if r.OfferedRate > 0 {
		offered = fmt.Sprintf("%d/s offered", r.OfferedRate)
	}
	return fmt.Sprintf("%s: %.0f requests/s, %.2f cores, %.1f µs each; read p50 %v, p99 %v; write p50 %v, p99 %v;"+
		" %d lost, %d refused; %.0f MB/s read from the disk",
		offered, r.RequestsPerSecond, r.UsedCores, 1e6*r.UsedCores/r.RequestsPerSecond,
		r.ReadLatency.P50, r.ReadLatency.P99, r.WriteLatency.P50, r.WriteLatency.P99, r.LostCount, r.RefusedCount,
		r.DiskReadBytesPerSecond/1e6)
}

// Run stores the records, and passes the result of each measurement to report. A wrong answer is an error.
func Run(ctx context.Context, options Options, report func(Result)) (err error) {
	if min(options.ClientCount, options.RecordCount, options.ValueBytes) < 1 || options.ValueBytes > maxValueBytes {
		return fmt.Errorf("there are %d clients and %d records of %d bytes, expected positive numbers and at most %d bytes",
			options.ClientCount, options.RecordCount, options.ValueBytes, maxValueBytes)
	}
	directory, err := os.MkdirTemp("", "maskstore-saturate-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	clusterOptions := devcluster.Options{Directory: directory, BinaryPath: options.BinaryPath, Faults: new(1)}
	if coreCount := len(options.ServerCores); coreCount > 0 {
		// Go's default is also at least 2 in a container that has a CPU limit.
		clusterOptions.Environment = []string{"GOMAXPROCS=" + strconv.Itoa(max(coreCount, 2))}
	}
	cluster, err := devcluster.Open(clusterOptions)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	server, err := isolateServer(ctx, cluster, options.ServerCores)
	if err != nil {
		return err
	}
	g, err := newGenerator(options, cluster.Map().ID(), server)
	if err != nil {
		return err
	}
	defer g.close()
	if err := g.storeRecords(ctx); err != nil {
		return err
	}
	if options.CachedShare < 1 {
		defer startEviction(ctx, server.DataDirectory, options.CachedShare)()
	}
	for _, rate := range options.Rates {
		result, err := measureRate(ctx, g, server.PID(), rate)
		if err != nil {
			return err
		}
		report(result)
	}
	return nil
}

// isolateServer starts cluster, and returns its only process that still runs.
func isolateServer(ctx context.Context, cluster *devcluster.Cluster, cores []int) (*devcluster.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := cluster.Start(ctx); err != nil {
		return nil, err
	}
	server := cluster.Servers[0]
	for _, process := range cluster.ListProcesses()[1:] {
		if err := process.Kill(); err != nil {
			return nil, err
		}
	}
	if len(cores) == 0 {
		return server, nil
	}
	coreList := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	command := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", coreList, strconv.Itoa(server.PID()))
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("confine the server to cores %s: %w: %s", coreList, err, output)
	}
	return server, nil
}

func measureRate(ctx context.Context, g *generator, processID, rate int) (Result, error) {
	stopLoad := g.startLoad(ctx, rate)
	clock.Sleep(ctx, warmupTime)
	_, warmupErr := g.takeTotals()
	startedAt := time.Now()
	first, firstErr := readUsage(processID)
	clock.Sleep(ctx, g.options.Duration)
	last, lastErr := readUsage(processID)
	seconds := time.Since(startedAt).Seconds()
	measured, measuredErr := g.takeTotals()
	stopLoad()
	remaining, remainingErr := g.takeTotals()
	return Result{
		OfferedRate:            rate,
		RequestsPerSecond:      float64(measured.requestCount) / seconds,
		UsedCores:              (last.cpuSeconds - first.cpuSeconds) / seconds,
		DiskReadBytesPerSecond: float64(last.diskReadBytes-first.diskReadBytes) / seconds,
		ReadLatency:            computeLatency(measured.readLatencies),
		WriteLatency:           computeLatency(measured.writeLatencies),
		LostCount:              measured.lostCount + remaining.lostCount,
		RefusedCount:           measured.refusedCount,
	}, errors.Join(ctx.Err(), warmupErr, firstErr, lastErr, measuredErr, remainingErr)
}

type processUsage struct {
	cpuSeconds    float64
	diskReadBytes uint64
}

// readUsage adds up the scheduler's statistics, which are finer than the process's clock ticks.
func readUsage(processID int) (usage processUsage, err error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return usage, err
	}
	counters, countersErr := process.IO()
	usage.diskReadBytes = counters.ReadBytes
	threads, err := procfs.AllThreads(processID)
	for _, thread := range threads {
		statistics, threadErr := thread.Schedstat()
		usage.cpuSeconds += float64(statistics.RunningNanoseconds) / 1e9
		err = errors.Join(err, threadErr)
	}
	return usage, errors.Join(err, countersErr)
}
