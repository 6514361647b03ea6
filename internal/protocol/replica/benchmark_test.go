package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
)

var (
	benchmarkRecordCount = flag.Int("records", 100_000, "records of 2 KB in the benchmarks' data directory")
)

// benchmarkClient sends requests to a replica with the default partition count, on a real directory.
type benchmarkClient struct {
	*fixture
	request wire.Request
	value   [2048]byte
	counter uint64
}

func (c *benchmarkClient) Respond(reply *wire.Reply) {
	if reply.Status != wire.StatusOK {
		c.t.Fatalf("%v status is %v, expected ok", reply.Kind, reply.Status)
	}
}

func (c *benchmarkClient) sendRequest(kind wire.Kind, recordNumber int) {
	c.request.Kind, c.request.Map = kind, c.Map().ID()
	c.request.Record = xxh3.Hash128Seed(nil, uint64(recordNumber)).Bytes()
	c.Handle(c.now, access.Principal{Role: pki.RoleRepair}, &c.request, c)
}

// writeRecord syncs after every 32 writes, and advances the clock as 10,000 writes a second would.
func (c *benchmarkClient) writeRecord(recordNumber int) {
	c.counter++
	c.now += 100 * time.Microsecond
	binary.BigEndian.PutUint64(c.value[:], c.counter)
	c.request.Value, c.request.Version = c.value[:], wire.Version{Counter: c.counter, Digest: sha256.Sum256(c.value[:])}
	c.sendRequest(wire.KindStore, recordNumber)
	c.sendRequest(wire.KindCommit, recordNumber)
	if c.counter%32 == 0 {
		requireNoError(c.t, c.Sync(c.now))
	}
	if c.counter%1024 == 0 {
		c.maintainUntilIdle()
	}
}

func startBenchmarkClient(b *testing.B) *benchmarkClient {
	options := newOptions(b)
	spec := *options.BootstrapMap
	spec.PartitionCount = cluster.DefaultPartitionCount
	var err error
	options.BootstrapMap, err = cluster.SignMap(spec, signingKey)
	requireNoError(b, err)
	options.FS, options.SegmentBytes, options.Directory = nil, 0, b.TempDir()
	requireNoError(b, Format(options))
	c := &benchmarkClient{fixture: openFixture(b, options), request: wire.Request{ValueChoice: wire.ValueHighest}}
	_, _ = rand.NewChaCha8([32]byte{}).Read(c.value[:])
	for recordNumber := range *benchmarkRecordCount {
		c.writeRecord(recordNumber)
	}
	requireNoError(b, c.Sync(c.now))
	b.ReportAllocs()
	return c
}

func BenchmarkRead(b *testing.B) {
	c, random := startBenchmarkClient(b), rand.New(rand.NewPCG(1, 1))
	for _, name := range []string{"version", "value"} {
		c.request.ValueChoice = map[string]wire.ValueChoice{"version": wire.ValueNone, "value": wire.ValueHighest}[name]
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				c.sendRequest(wire.KindRead, random.IntN(*benchmarkRecordCount))
			}
		})
	}
}

func BenchmarkWrite(b *testing.B) {
	c, random := startBenchmarkClient(b), rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		c.writeRecord(random.IntN(*benchmarkRecordCount))
	}
	requireNoError(b, c.Sync(c.now))
}

func BenchmarkRestart(b *testing.B) {
	c := startBenchmarkClient(b)
	for b.Loop() {
		c.reopen()
	}
	requireEqual(b, "record count", c.Status().RecordCount, uint64(*benchmarkRecordCount))
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
}
