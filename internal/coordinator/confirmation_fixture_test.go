package coordinator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	siteCount         = 6
	majorityCount     = 4
	serverCountOfSite = 3
)

var signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// fixture is a Coordinator whose map is trusted, but has never been confirmed. The test answers each of its requests.
type fixture struct {
	*Coordinator
	t     *testing.T
	polls chan poll
	// handleRepeat, if set, replaces every link's Repeat.
	handleRepeat func(rpc.Repetition) (nextAt time.Duration)
	isClosed     bool
	// observeRequest, if set, receives every request that a link sends.
	observeRequest func(*wire.Request)
}

func (f *fixture) Close() error {
	f.isClosed = true
	return f.Coordinator.Close()
}

// poll is an Exchange that a mock server has received.
type poll struct {
	server   cluster.Server
	receiver rpc.Receiver
	reply    wire.Reply // that of a server with the client's map

	revocationVersion uint64 // of the request
}

// mockLink implements only the methods that an Exchange needs.
type mockLink struct {
	rpc.Link
	server   cluster.Server
	receiver rpc.Receiver
	fixture  *fixture
}

func (l *mockLink) Send(request *wire.Request, attempt rpc.Attempt) error {
	if l.fixture.observeRequest != nil {
		l.fixture.observeRequest(request)
	}
	reply := wire.Reply{Kind: request.Kind, ID: attempt.ID, Map: request.Map, Control: &wire.ControlReply{}}
	l.fixture.polls <- poll{l.server, l.receiver, reply, cmp.Or(request.Control, &wire.ControlRequest{}).RevocationVersion}
	return nil
}

func (l *mockLink) Repeat(_ uint64, _ time.Duration, repetition rpc.Repetition) (nextAt time.Duration) {
	if l.fixture.handleRepeat == nil {
		return 0
	}
	return l.fixture.handleRepeat(repetition)
}

func (*mockLink) Connect()              {}
func (*mockLink) State() rpc.LinkState  { return rpc.LinkLossy }
func (*mockLink) IsRejected() bool      { return false }
func (*mockLink) Flush()                {}
func (*mockLink) Abort(error)           {}
func (*mockLink) Close(context.Context) {}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, polls: make(chan poll, 1000)}
	spec := cluster.Map{
		ClusterID: "test", Epoch: 1, Faults: 1, GroupSize: 6, PartitionCount: 1, RecordIDCheck: make([]byte, sha256.Size),
	}
	for index := range siteCount * serverCountOfSite {
		id, site := fmt.Sprint("s", index), fmt.Sprint("site", index%siteCount)
		spec.Servers = append(spec.Servers, cluster.Server{ID: id, Site: site, Address: formatAddress(index)})
	}
	store, logger := cluster.NewMemoryStore(f.signMap(spec)), slog.New(slog.DiscardHandler)
	f.Coordinator = &Coordinator{options: Options{Store: store, Logger: logger}}
	f.confirmation.extendTrust(maxTimeout)
	f.background, f.stopBackground = context.WithCancel(t.Context())
	f.Engine = engine.New(engine.Options{
		Store: store, Clock: clock.System{}, Random: rand.Uint64, Logger: logger,
		Go: func(task func()) { task() }, Yield: func(resume func()) { resume() },
		NewLink: func(server cluster.Server, receiver rpc.Receiver) rpc.Link {
			return &mockLink{server: server, receiver: receiver, fixture: f}
		},
	})
	t.Cleanup(func() {
		for _, peer := range f.Stop() {
			peer.Close(context.Background())
		}
	})
	return f
}

func (f *fixture) signMap(spec cluster.Map) *cluster.Map {
	signed, err := cluster.SignMap(spec, signingKey)
	if err != nil {
		f.t.Fatal(err)
	}
	return signed
}

func (f *fixture) signNextMap() *cluster.Map {
	return f.signMap(f.Map().NewSuccessor(f.Map().Servers, nil))
}

// answer returns after the client has processed the reply.
func (p poll) answer() { p.receiver.HandleReply(clock.Now(), &p.reply) }

func (f *fixture) startPoll(turn int) poll {
	f.pollSite(turn)
	return <-f.polls
}

func (f *fixture) completePolls(firstTurn, count int) {
	for turn := range count {
		f.startPoll(firstTurn + turn).answer()
	}
}

// advanceClock has the effect of a suspend of that duration on the recorded times.
func (f *fixture) advanceClock(duration time.Duration) {
	f.confirmation.expiresAt.Add(-int64(duration))
	f.confirmation.nextRoundAt -= duration
	for site := range f.confirmation.askedAt {
		f.confirmation.askedAt[site] -= duration
	}
}

func (f *fixture) requireValid(expected bool, situation string) {
	f.t.Helper()
	if f.confirmation.isValid() != expected {
		f.t.Fatalf("isValid is %t %s, expected %t", !expected, situation, expected)
	}
}

// formatAddress returns no host name, because the resolver's global state must not cross the boundary of a synctest bubble.
func formatAddress(index int) string { return fmt.Sprintf("127.0.1.%d:1", index+1) }
