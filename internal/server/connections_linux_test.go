package server

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/harness/timer"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/transport/rpc"
)

// These benchmarks measure one server process, with this process as its clients. Run them with -benchtime 1x.
var (
	clientCount  = flag.Int("clients", 15000, "number of separate clients")
	readRate     = flag.Int("rate", 2000, "reads per second")
	loadDuration = flag.Duration("duration", 5*time.Second, "duration of the reads")
)

const (
	benchmarkValueBytes = 2048
	setupConcurrency    = 32
)

type benchmarkFixture struct {
	*fixture
	b     *testing.B
	peers []*rpc.Peer
}

// newBenchmarkFixture starts an active server that holds one record, and creates unconnected clients.
func newBenchmarkFixture(b *testing.B) *benchmarkFixture {
	f := &benchmarkFixture{fixture: newFixture(b, clustertest.BuildBinary(b, "maskstore")), b: b}
	f.startServer()
	agent := f.newPeer(f.newCredentials(pki.RoleRepair))
	f.waitUntil("the server listens", func() bool {
		_, err := f.call(agent, wire.Request{Kind: wire.KindStatus})
		return err == nil
	})
	f.activate(agent)
	f.expectStatus(agent, newStore(1, make([]byte, benchmarkValueBytes)), wire.StatusOK)
	for range *clientCount {
		f.peers = append(f.peers, f.newPeer(f.newCredentials(pki.RoleClient)))
	}
	b.ReportMetric(0, "ns/op")
	return f
}

func (f *benchmarkFixture) startServer() {
	if err := f.process.Start(); err != nil {
		f.Fatal(err)
	}
}

func getResidentBytes(pid int) float64 {
	return float64(must(must(procfs.NewProc(pid)).NewStatus()).VmRSS)
}

// getCPUSeconds sums the scheduler's nanosecond counters, because /proc/PID/stat counts only ticks.
func getCPUSeconds(pid int) (seconds float64) {
	for _, thread := range must(procfs.AllThreads(pid)) {
		seconds += float64(must(thread.Schedstat()).RunningNanoseconds) / 1e9
	}
	return seconds
}

// reportCPU reports each side's CPU time for each of the count operations that run performs.
func (f *benchmarkFixture) reportCPU(unit string, count int, run func()) {
	serverSeconds, clientSeconds := getCPUSeconds(f.process.PID()), getCPUSeconds(os.Getpid())
	run()
	f.b.ReportMetric((getCPUSeconds(f.process.PID())-serverSeconds)*1e6/float64(count), "server-µs/"+unit)
	f.b.ReportMetric((getCPUSeconds(os.Getpid())-clientSeconds)*1e6/float64(count), "client-µs/"+unit)
}

// sendFromEveryClient sends requestCount copies of request in one flush from each client, and waits for the replies.
func (f *benchmarkFixture) sendFromEveryClient(request wire.Request, requestCount int) {
	request.Map = f.clusterMap.ID()
	var group errgroup.Group
	group.SetLimit(setupConcurrency)
	for _, peer := range f.peers {
		group.Go(func() error {
			results := make(chan error, requestCount)
			for range requestCount {
				if err := peer.Send(&request, resultFunction(func(reply *wire.Reply, err error) { results <- checkReply(reply, err) }), 0, time.Minute); err != nil {
					return err
				}
			}
			peer.Flush()
			for range requestCount {
				if err := <-results; err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		f.Fatal(err)
	}
}

func checkReply(reply *wire.Reply, err error) error {
	if err == nil && (reply.Status != wire.StatusOK || reply.Kind == wire.KindRead && len(reply.Value) != benchmarkValueBytes) {
		return fmt.Errorf("%v reply has status %q and a value of %d bytes", reply.Kind, reply.Status, len(reply.Value))
	}
	return err
}

// BenchmarkIdleConnections reports the resident memory of each connection at both ends,
// without forcing a collection, and the CPU time of full and resumed handshakes.
func BenchmarkIdleConnections(b *testing.B) {
	f := newBenchmarkFixture(b)
	debug.FreeOSMemory()
	serverBytes, clientBytes := getResidentBytes(f.process.PID()), getResidentBytes(os.Getpid())
	b.ReportMetric(serverBytes/(1<<20), "server-MiB-empty")
	reportMemory := func(phase string) {
		b.ReportMetric((getResidentBytes(f.process.PID())-serverBytes)/1024/float64(*clientCount), "server-KiB/"+phase)
		b.ReportMetric((getResidentBytes(os.Getpid())-clientBytes)/1024/float64(*clientCount), "client-KiB/"+phase)
	}
	query, store := wire.Request{Kind: wire.KindQuery}, newStore(1, make([]byte, benchmarkValueBytes))

	f.reportCPU("full", *clientCount, func() { f.sendFromEveryClient(query, 1) })
	reportMemory("1-connected")
	f.sendFromEveryClient(store, 1)
	f.sendFromEveryClient(readRequest, 1)
	reportMemory("2-after-value")
	f.sendFromEveryClient(store, 16)
	f.sendFromEveryClient(readRequest, 16)
	reportMemory("3-after-16-values")
	for _, peer := range f.peers {
		f.disconnect(peer)
	}
	time.Sleep(time.Second)
	f.reportCPU("resumed", *clientCount, func() { f.sendFromEveryClient(query, 1) })
	reportMemory("4-reconnected")
}

// BenchmarkOpenLoopReads sends each read from a random client. With more clients than the
// server has file descriptors, it measures eviction and resumption.
func BenchmarkOpenLoopReads(b *testing.B) {
	f := newBenchmarkFixture(b)
	f.sendFromEveryClient(readRequest, 1)
	request, random := readRequest, rand.New(rand.NewPCG(1, 1))
	request.Map = f.clusterMap.ID()
	latencies := make([]time.Duration, int(float64(*readRate)*loadDuration.Seconds()))
	var reads sync.WaitGroup
	var failedCount atomic.Int64
	reconnectCount := 0
	f.reportCPU("read", len(latencies), func() {
		startedAt := time.Now()
		for index := range latencies {
			scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(*readRate))
			_ = timer.SleepUntil(b.Context(), scheduledAt)
			finish := func(reply *wire.Reply, err error) {
				if latencies[index] = time.Since(scheduledAt); checkReply(reply, err) != nil {
					failedCount.Add(1)
				}
				reads.Done()
			}
			peer := f.peers[random.IntN(len(f.peers))]
			if !peer.Health().Connected {
				reconnectCount++
			}
			reads.Add(1)
			if err := peer.Send(&request, resultFunction(finish), 0, time.Minute); err != nil {
				finish(nil, err)
			}
			peer.Flush()
		}
		reads.Wait()
	})
	slices.Sort(latencies)
	for _, percentile := range []int{25, 50, 75, 99} {
		b.ReportMetric(float64(latencies[len(latencies)*percentile/100].Microseconds()), fmt.Sprintf("p%d-µs", percentile))
	}
	b.ReportMetric(100*float64(reconnectCount)/float64(len(latencies)), "%-reconnected")
	b.ReportMetric(float64(failedCount.Load()), "failed")
	b.ReportMetric(getResidentBytes(f.process.PID())/(1<<20), "server-MiB")
}
