package replica

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
)

// batchClient sends the requests of 32 calls at a time, as a busy client does. Its values are small, so with
// TMPDIR in memory the benchmarks show the cost of the replica's own state.
type batchClient struct {
	*fixture
	random   *rand.Rand
	records  [32]wire.RecordID
	request  wire.Request
	promises []wire.RecordBallot
	output   []byte
	counter  uint64
}

var (
	batchValue, batchTable = make([]byte, 64), make([]byte, 64)
	batchDigest            = sha256.Sum256(batchValue)
	batchTableDigest       = wire.ComputeTableDigest(batchTable)
)

func (c *batchClient) Respond(reply *wire.Reply) {
	if reply.Status != wire.StatusOK {
		c.t.Fatalf("%v status is %v, expected ok", reply.Kind, reply.Status)
	}
	if reply.Kind.StartsWrite() {
		c.promises = append(c.promises, reply.Promise)
	}
	c.output = wire.AppendReply(c.output[:0], reply)
}

func (c *batchClient) sendBatch(kind wire.Kind, fill func(index int, request *wire.Request)) {
	c.PrefetchRecords(c.records[:])
	for index, record := range c.records {
		c.request = wire.Request{Kind: kind, Map: c.Map().ID(), Record: record, AsksInspections: kind != wire.KindCommit}
		fill(index, &c.request)
		c.Handle(c.now, access.Principal{Role: pki.RoleClient}, &c.request, c)
	}
}

func (c *batchClient) selectRecords(firstNumber int) {
	for index := range c.records {
		c.records[index] = xxh3.Hash128Seed(nil, uint64(firstNumber+index)).Bytes()
	}
}

// writeBatch advances the clock as 5,000 writes a second would.
func (c *batchClient) writeBatch(isEdit bool) {
	c.counter++
	c.now += time.Duration(len(c.records)) * 200 * time.Microsecond
	c.promises = c.promises[:0]
	kind := wire.KindQuery
	if isEdit {
		kind = wire.KindPrepare
	}
	c.sendBatch(kind, func(_ int, request *wire.Request) {
		request.TicketID, request.Minimum.Nonce = c.counter, c.counter
	})
	setVersion := func(index int, request *wire.Request) {
		request.Version = wire.Version{Counter: c.counter, Digest: batchDigest, RecordBallot: c.promises[index]}
		if isEdit {
			request.Version.TableDigest = batchTableDigest
		}
	}
	c.sendBatch(wire.KindStore, func(index int, request *wire.Request) {
		setVersion(index, request)
		request.TicketID, request.Value = c.counter, batchValue
		if isEdit {
			request.Table = batchTable
		}
	})
	requireNoError(c.t, c.Sync(c.now))
	c.sendBatch(wire.KindCommit, setVersion)
	if c.counter%64 == 0 {
		c.maintainUntilIdle()
	}
}

func BenchmarkBatches(b *testing.B) {
	for name, isEdit := range map[string]bool{"plain": false, "edited": true} {
		b.Run(name, func(b *testing.B) {
			c := startBatchClient(b, isEdit)
			measure := func(name string, runBatch func()) {
				b.Run(name, func(b *testing.B) {
					b.ReportAllocs()
					for range b.N/len(c.records) + 1 {
						c.selectRecords(c.random.IntN(*benchmarkRecordCount - len(c.records)))
						runBatch()
					}
				})
			}
			measure("vote", func() { c.sendBatch(wire.KindRead, func(int, *wire.Request) {}) })
			measure("write", func() { c.writeBatch(isEdit) })
		})
	}
}

func startBatchClient(b *testing.B, isEdit bool) *batchClient {
	options := newOptions(b)
	spec := *options.BootstrapMap
	spec.PartitionCount = cluster.DefaultPartitionCount
	options.BootstrapMap = signWithBallots(b, spec)
	options.FS, options.SegmentBytes, options.Directory = nil, 0, b.TempDir()
	requireNoError(b, Format(options))
	c := &batchClient{fixture: openFixture(b, options), random: rand.New(rand.NewPCG(1, 1))}
	floors := wire.SetFloorRequest{BootID: c.getBootID()}
	activation := wire.ControlRequest{BootID: floors.BootID}
	for partition := range uint32(spec.PartitionCount) {
		activation.Partitions = append(activation.Partitions, partition)
		floors.Terms = append(floors.Terms, wire.PartitionTerm{Partition: partition, Term: testTerm})
	}
	c.call(wire.Request{Kind: wire.KindActivate, Control: &activation})
	c.call(wire.Request{Kind: wire.KindSetFloor, SetFloor: &floors})
	for number := 0; number < *benchmarkRecordCount; number += len(c.records) {
		c.selectRecords(number)
		c.writeBatch(isEdit)
	}
	return c
}
