package coordinator

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// fixture is a coordinator and a group of one server (b=0), which has one value for all records.
type fixture struct {
	*testing.T
	*Coordinator
	ctx context.Context

	mutex         sync.Mutex // guards the fields below
	value         string
	pendingCount  uint32 // in replies to Query
	isHolding     bool
	heldReplies   []func()
	requestCounts map[wire.Kind]int
}

func startFixture(t *testing.T) *fixture {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	f := &fixture{T: t, ctx: ctx, value: "old", requestCounts: map[wire.Kind]int{}}
	authority := must(pki.NewAuthority("test"))
	netListener := must(transport.Listen(ctx, "127.0.0.1:0"))
	description := cluster.Server{ID: "server-1", Site: "site-1", Address: netListener.Addr().String()}
	credentials := must(authority.NewCredentials(pki.Identity{ID: description.ID, Site: description.Site, Role: pki.RoleServer}))
	listener := transport.NewListener(netListener, transport.ListenerOptions{TLSConfig: credentials.NewServerTLSConfig(nil), Handler: f.handleRequest})
	served := make(chan error)
	go func() { served <- listener.Serve(ctx) }()

	store := cluster.NewMemoryStore(must(cluster.SignMap(cluster.Map{
		ClusterID: "test", Epoch: 1, GroupSize: 1, PartitionCount: 1, RecordIDCheck: make([]byte, sha256.Size), Servers: []cluster.Server{description},
	}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))))
	requireEqual(t, "error of MarkConfirmed", store.MarkConfirmed(time.Now()), nil)
	f.Coordinator = must(Open(ctx, Options{Credentials: must(authority.NewCredentials(pki.Identity{ID: "client-1", Role: pki.RoleClient})), Store: store}))
	t.Cleanup(func() {
		requireEqual(t, "error of Close", f.Close(), nil)
		cancel()
		requireEqual(t, "error of Serve", <-served, nil)
	})
	// Once connected, only a flush sends a request.
	must(f.Call(ctx, description, &wire.Request{Kind: wire.KindQuery}))
	return f
}

func getVersion(value string) wire.Version {
	return wire.Version{Counter: 1, Digest: sha256.Sum256([]byte(value))}
}

func (f *fixture) handleRequest(client transport.Responder, request *wire.Request) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestCounts[request.Kind]++
	reply := &wire.Reply{Kind: request.Kind, ID: request.ID}
	switch request.Kind {
	case wire.KindCommit:
		return
	case wire.KindQuery:
		reply.PendingCount = f.pendingCount
	case wire.KindRead:
		reply.Committed, reply.ValueVersion, reply.Value = getVersion(f.value), getVersion(f.value), []byte(f.value)
	}
	respond := func() { client.Respond(reply); client.Flush() }
	if f.isHolding {
		f.heldReplies = append(f.heldReplies, respond)
	} else {
		respond()
	}
}

// setServerState sets the value of later replies, and whether they wait for sendHeldReplies.
func (f *fixture) setServerState(value string, isHolding bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.value, f.isHolding = value, isHolding
}

func (f *fixture) sendHeldReplies() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, respond := range f.heldReplies {
		respond()
	}
	f.heldReplies = nil
}

func (f *fixture) getRequestCount(kind wire.Kind) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.requestCounts[kind]
}

func (f *fixture) waitUntil(description string, isTrue func() bool) {
	f.Helper()
	for !isTrue() {
		if !clock.Sleep(f.ctx, time.Millisecond) {
			f.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (f *fixture) waitForRequests(kind wire.Kind, count int) {
	f.Helper()
	f.waitUntil(fmt.Sprintf("the server has %d %v requests", count, kind), func() bool { return f.getRequestCount(kind) >= count })
}

// requireReleased checks that no operation holds a slot or is shared, and the count of those in progress.
func (f *fixture) requireReleased(operationCount int64) {
	f.Helper()
	requireEqual(f.T, "number of slots in use", len(f.slots), 0)
	requireEqual(f.T, "operationCount", f.batcher.operationCount.Load(), operationCount)
	f.batcher.mutex.Lock()
	defer f.batcher.mutex.Unlock()
	requireEqual(f.T, "number of shareable reads", len(f.batcher.reads), 0)
}

type readOutcome struct {
	value []byte
	err   error
}

func (f *fixture) startRead(ctx context.Context) <-chan readOutcome {
	outcome := make(chan readOutcome, 1)
	go func() {
		result, err := f.Read(ctx, wire.RecordID{}, register.ReadOptions{})
		outcome <- readOutcome{result.Value, err}
	}()
	return outcome
}

func (f *fixture) requireValue(read <-chan readOutcome, expected string) []byte {
	f.Helper()
	outcome := <-read
	requireEqual(f.T, "error of Read", outcome.err, nil)
	requireEqual(f.T, "value", string(outcome.value), expected)
	return outcome.value
}

var writeOptions = register.WriteOptions{Seal: func(uint64) (wire.Version, []byte) { return getVersion("new"), []byte("new") }}

func (f *fixture) writeValue(ctx context.Context) error {
	_, err := f.Write(ctx, wire.RecordID{}, writeOptions)
	return err
}
