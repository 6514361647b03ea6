package replica

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"reflect"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

const (
	testServerID       = "s0"
	testPartitionCount = 4
)

// testingT is what testing.TB and rapid.T share.
type testingT interface {
	Helper()
	Cleanup(func())
	Fatal(...any)
	Fatalf(string, ...any)
}

var signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// signMap returns a map with groups of 5. The lists name servers by number, and each server is its own site.
func signMap(t testingT, epoch uint64, servers, previousServers []int) *cluster.Map {
	t.Helper()
	buildServers := func(numbers []int) (result []cluster.Server) {
		for _, number := range numbers {
			id := fmt.Sprintf("s%d", number)
			result = append(result, cluster.Server{ID: id, Site: id, Address: fmt.Sprintf("127.0.0.1:%d", 12000+number)})
		}
		return result
	}
	signed, err := cluster.SignMap(cluster.Map{
		ClusterID: "test", Epoch: epoch, Faults: 1, GroupSize: 5, PartitionCount: testPartitionCount,
		Servers: buildServers(servers), PreviousServers: buildServers(previousServers),
	}, signingKey)
	requireNoError(t, err)
	return signed
}

var withServer, withoutServer = []int{0, 1, 2, 3, 4}, []int{1, 2, 3, 4, 5}

func requireNoError(t testingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[T any](t testingT, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// replyRecorder keeps the reply to one request.
type replyRecorder struct{ reply *wire.Reply }

func (r *replyRecorder) Respond(reply *wire.Reply) {
	if r.reply != nil {
		panic("a request got two replies")
	}
	r.reply = reply.Clone()
}

// write is one version of one record.
type write struct {
	record  wire.RecordID
	version wire.Version
	value   []byte
}

// newWrite returns version counter of record recordNumber, which lies in partition recordNumber%testPartitionCount.
func newWrite(recordNumber int, counter uint64) write {
	value := fmt.Appendf(nil, "value %d of record %d.", counter, recordNumber)
	return newWriteWithValue(recordNumber, counter, value)
}

func newWriteWithValue(recordNumber int, counter uint64, value []byte) write {
	record := wire.RecordID{byte(recordNumber % testPartitionCount << 6), 0, 0, 0, byte(recordNumber >> 16), byte(recordNumber >> 8), byte(recordNumber)}
	return write{record, wire.Version{Counter: counter, Digest: sha256.Sum256(value)}, value}
}

// fixture drives one replica.
type fixture struct {
	*Replica
	t       testingT
	options Options
	now     time.Duration
}

func newOptions(t testingT) Options {
	return Options{
		ServerID: testServerID, FS: memfs.New(), SegmentBytes: 1024, BootstrapMap: signMap(t, 1, withServer, nil),
		PublicKey: signingKey.Public().(ed25519.PublicKey),
	}
}

// startFixture formats and opens a replica, and activates its partitions.
func startFixture(t testingT, options Options) *fixture {
	t.Helper()
	requireNoError(t, Format(options))
	f := openFixture(t, options)
	f.activateAll()
	return f
}

func openFixture(t testingT, options Options) *fixture {
	t.Helper()
	r, err := Open(options)
	requireNoError(t, err)
	f := &fixture{Replica: r, t: t, options: options, now: time.Second}
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func (f *fixture) reopen() {
	f.t.Helper()
	_ = f.Close()
	var err error
	f.Replica, err = Open(f.options)
	requireNoError(f.t, err)
}

// send handles request under the current map, unless request names one.
func (f *fixture) send(role pki.Role, request wire.Request) *replyRecorder {
	if request.Map == (wire.MapID{}) {
		request.Map = f.Map().ID()
	}
	recorder := &replyRecorder{}
	f.Handle(f.now, access.Principal{Role: role}, &request, recorder)
	return recorder
}

// call sends request as a repair agent and requires StatusOK.
func (f *fixture) call(request wire.Request) *wire.Reply {
	f.t.Helper()
	reply := f.send(pki.RoleRepair, request).reply
	requireEqual(f.t, request.Kind.String()+" status", reply.Status, wire.StatusOK)
	return reply
}

func (f *fixture) sendStore(role pki.Role, w write) *replyRecorder {
	return f.send(role, wire.Request{Kind: wire.KindStore, Record: w.record, Version: w.version, Value: w.value})
}

func (f *fixture) store(w write) *wire.Reply {
	f.t.Helper()
	recorder := f.sendStore(pki.RoleRepair, w)
	requireNoError(f.t, f.Sync(f.now))
	requireEqual(f.t, "Store status", recorder.reply.Status, wire.StatusOK)
	return recorder.reply
}

func (f *fixture) commit(w write) {
	f.send(pki.RoleRepair, wire.Request{Kind: wire.KindCommit, Record: w.record, Version: w.version})
}

func (f *fixture) storeAndCommit(w write) {
	f.t.Helper()
	f.store(w)
	f.commit(w)
}

func (f *fixture) sendRead(role pki.Role, record wire.RecordID) *wire.Reply {
	return f.send(role, wire.Request{Kind: wire.KindRead, Record: record, ValueChoice: wire.ValueHighest}).reply
}

func getVersions(writes []write) (versions []wire.Version) {
	for _, w := range writes {
		versions = append(versions, w.version)
	}
	return versions
}

// requireRecord checks the committed and the pending versions, and the value of the highest.
func (f *fixture) requireRecord(record wire.RecordID, committed write, pending ...write) {
	f.t.Helper()
	reply := f.sendRead(pki.RoleRepair, record)
	requireEqual(f.t, "Read status", reply.Status, wire.StatusOK)
	requireEqual(f.t, "committed version", reply.Committed, committed.version)
	requireEqual(f.t, "pending versions", append([]wire.Version(nil), reply.Versions...), getVersions(pending))
	highest := append([]write{committed}, pending...)[len(pending)]
	requireEqual(f.t, "value version", reply.ValueVersion, highest.version)
	requireEqual(f.t, "value", string(reply.Value), string(highest.value))
}

func (f *fixture) getBootID() uint64 {
	return f.call(wire.Request{Kind: wire.KindStatus}).Control.BootID
}

var allPartitions = []uint32{0, 1, 2, 3}

func (f *fixture) activateAll(undecided ...wire.RecordID) {
	f.t.Helper()
	f.call(wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{Partitions: allPartitions, BootID: f.getBootID(), Undecided: undecided}})
}

func (f *fixture) getSummaries() []wire.Summary {
	f.t.Helper()
	return f.call(wire.Request{Kind: wire.KindSummarize, Control: &wire.ControlRequest{Partitions: allPartitions}}).Control.Summaries
}

func (f *fixture) getStates() (states []wire.State) {
	f.t.Helper()
	for _, summary := range f.getSummaries() {
		states = append(states, summary.State)
	}
	return states
}

func (f *fixture) requireAllStates(state wire.State) {
	f.t.Helper()
	requireEqual(f.t, "partition states", f.getStates(), []wire.State{state, state, state, state})
}

func (f *fixture) sendMap(clusterMap *cluster.Map) *wire.Reply {
	f.t.Helper()
	return f.call(wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: clusterMap.Signed()}})
}

func newCommandRequest(command wire.Command) wire.Request {
	return *wire.NewCommandRequest(wire.MapID{}, command)
}
