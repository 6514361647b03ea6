package remote

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

var signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// mockEnvironment has one recovering server, which replies synchronously.
type mockEnvironment struct {
	Environment
	store      *cluster.Store
	serverList *revocation.List
	// timePerByte is that of the server's link to this host.
	timePerByte time.Duration
}

type mockSignal struct{ task.Signal }

func (mockSignal) Notify() {}

func (e *mockEnvironment) Store() *cluster.Store { return e.store }
func (*mockEnvironment) Now() time.Duration      { return 0 }
func (*mockEnvironment) Err() error              { return nil }
func (*mockEnvironment) NewSignal() task.Signal  { return mockSignal{} }

func (e *mockEnvironment) Send(_ cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	control := &wire.ControlReply{}
	if request.Kind == wire.KindExchange {
		if update, err := revocation.ParseList(request.Control.SignedRevocations, e.store.PublicKey()); err == nil {
			e.serverList = e.serverList.Merge(update)
		}
		if e.serverList.GetVersion() > request.Control.RevocationVersion {
			control.SignedRevocations = e.serverList.Signed()
		}
	}
	if timeout < time.Duration(len(control.SignedRevocations))*e.timePerByte {
		done(nil, context.DeadlineExceeded)
		return
	}
	control.RevocationVersion, control.Server.RecoveringCount = e.serverList.GetVersion(), 1
	done(&wire.Reply{Kind: request.Kind, Map: request.Map, State: wire.StateRecovering, Control: control}, nil)
}

func signList(t *testing.T, version uint64, sharedCount int, serials ...int) *revocation.List {
	spec := revocation.List{Version: version}
	for index := range sharedCount {
		serials = append(serials, 100+index)
	}
	for _, serial := range serials {
		spec.Serials = append(spec.Serials, fmt.Sprintf("%024x", serial))
	}
	list, err := revocation.SignList(spec, signingKey)
	if err != nil {
		t.Fatal(err)
	}
	return list
}

func newMockEnvironment(t *testing.T, agentList, serverList *revocation.List) *mockEnvironment {
	spec := cluster.Map{ClusterID: "test", Epoch: 1, Faults: 1, GroupSize: 6, PartitionCount: 1, RecordIDCheck: make([]byte, sha256.Size)}
	for index := range 6 {
		spec.Servers = append(spec.Servers, cluster.Server{ID: fmt.Sprint("s", index), Site: fmt.Sprint("site", index), Address: fmt.Sprintf("127.0.1.%d:1", index+1)})
	}
	clusterMap, err := cluster.SignMap(spec, signingKey)
	if err != nil {
		t.Fatal(err)
	}
	env := &mockEnvironment{store: cluster.NewMemoryStore(clusterMap), serverList: serverList, timePerByte: 4 * wire.SlowestTimePerByte}
	if _, err := env.store.InstallRevocations(agentList.Signed()); err != nil {
		t.Fatal(err)
	}
	return env
}

// checkPoll requires that PollServer succeeds exactly if the server ends up with every entry of agentList.
func checkPoll(t *testing.T, agentList, serverList *revocation.List, expectedMissingCount int) {
	env := newMockEnvironment(t, agentList, serverList)
	_, err := NewCaller(env).PollServer(env.store.Map().Servers[0])
	if count := agentList.CountMissing(env.serverList); count != expectedMissingCount || (err == nil) != (count == 0) {
		t.Errorf("PollServer returned %v for a server that lacks %d entries", err, count)
	}
}

func TestPollRefusesARecoveringServerThatLacksARevocation(t *testing.T) {
	const largeCount = 100_000 // Two such lists exceed the size of a union.
	for _, serverVersion := range []uint64{1, 3} {
		checkPoll(t, signList(t, 2, largeCount, 1), signList(t, serverVersion, largeCount, 2), 1)
		checkPoll(t, signList(t, 2, 0, 1), signList(t, serverVersion, 0, 2), 0)
	}
	checkPoll(t, signList(t, 1, 0, 1), nil, 0)
	checkPoll(t, signList(t, 1, 0, 1).Merge(signList(t, 2, 0, 2)), signList(t, 3, 0, 1, 2), 0)
}

// keys16-1
func TestPollDownloadsALargeListOverASlowLink(t *testing.T) {
	checkPoll(t, signList(t, 1, 12000, 1), signList(t, 2, 12000, 1, 2), 0)
}
