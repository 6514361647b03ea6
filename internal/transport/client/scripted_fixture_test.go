package client

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/clock"
)

const scriptedRoundTrip = 10 * time.Millisecond

// scriptedFixture is a Client with cookies for six servers (b=1), and its Environment under simulated time.
// It has no socket. Its servers answer only when the test says so, and every dial fails after one round trip.
type scriptedFixture struct {
	t       *testing.T
	client  *Client
	servers []*scriptedServer
	retries *rpc.Budget

	now    time.Duration
	timers []*scriptedTimer
	// revocationCheckCount rises with each datagram that the client decrypts.
	revocationCheckCount int
}

type scriptedServer struct {
	*rpc.Peer
	fixture     *scriptedFixture
	description cluster.Server
	received    []transmission
	dialCount   int
	clockOffset time.Duration
}

// transmission is a message that has reached a server. request is zero in a probe.
type transmission struct {
	server  *scriptedServer
	id      datagram.MessageID
	number  uint8
	request wire.Request
}

var scriptedCiphers = datagram.NewCiphers(datagram.Keys{})

func newScriptedFixture(t *testing.T) *scriptedFixture {
	f := &scriptedFixture{t: t, now: time.Hour, retries: rpc.NewBudget(16, time.Hour)}
	f.client = New(f, Options{
		GetIdentity: clientCredentials.Identity, Thresholds: must(quorum.NewThresholds(1, 6)), HasSocket: true,
		IsRevoked: func(pki.Identity) bool { f.revocationCheckCount++; return false },
	})
	var routes []SavedRoute
	for index := range 6 {
		s := &scriptedServer{fixture: f, description: cluster.Server{ID: fmt.Sprint("s", index)}}
		grant := &Grant{
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index)), Revision: wire.OldestRevision,
			ClientSerial: clientCredentials.Identity().Serial, RenewAt: f.now, ExpiresAt: f.now + time.Hour,
		}
		f.servers = append(f.servers, s)
		routes = append(routes, SavedRoute{
			Server: s.description, Grant: grant, RoundTrip: scriptedRoundTrip, IsUsable: true,
		})
	}
	f.client.LoadRoutes(routes)
	for _, s := range f.servers {
		s.Peer = rpc.NewPeer(rpc.PeerOptions{Clock: f, NewLink: func(receiver rpc.Receiver) rpc.Link {
			return f.client.NewLink(s.description, receiver)
		}})
	}
	return f
}

type scriptedTimer struct {
	fixture  *scriptedFixture
	dueAt    time.Duration
	callback func()
}

func (t *scriptedTimer) Stop() (wasActive bool) {
	index := slices.Index(t.fixture.timers, t)
	if index >= 0 {
		t.fixture.timers = slices.Delete(t.fixture.timers, index, index+1)
	}
	return index >= 0
}

func (t *scriptedTimer) Reset(delay time.Duration) (wasActive bool) {
	wasActive = t.Stop()
	t.dueAt, t.fixture.timers = t.fixture.now+max(delay, 0), append(t.fixture.timers, t)
	return wasActive
}

func (f *scriptedFixture) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	timer := &scriptedTimer{fixture: f, callback: callback}
	timer.Reset(delay)
	return timer
}

func (f *scriptedFixture) runFor(duration time.Duration) {
	endsAt := f.now + duration
	for len(f.timers) > 0 {
		next := slices.MinFunc(f.timers, func(a, b *scriptedTimer) int { return int(a.dueAt - b.dueAt) })
		if next.dueAt > endsAt {
			break
		}
		next.Stop()
		f.now = next.dueAt
		next.callback()
	}
	f.now = endsAt
}

func (f *scriptedFixture) Now() time.Duration                  { return f.now }
func (f *scriptedFixture) GetUptime() time.Duration            { return f.now }
func (f *scriptedFixture) GetWallTime() time.Duration          { return f.now }
func (f *scriptedFixture) Go(task func())                      { f.AfterFunc(0, task) }
func (*scriptedFixture) Random() uint64                        { return 0 }
func (*scriptedFixture) LookUp(string, func([]netip.AddrPort)) {}

func (f *scriptedFixture) Dial(server cluster.Server, handler ConnectionHandler) Connection {
	f.servers[slices.IndexFunc(f.servers, func(s *scriptedServer) bool { return s.description == server })].dialCount++
	f.AfterFunc(scriptedRoundTrip, func() { handler.HandleClose(rpc.ErrTimeout, false, 0, 0) })
	return nil
}

// Send records the first fragment of each message.
func (f *scriptedFixture) Send(batch *udp.Batch) {
	batch.Drain(func(data []byte, path udp.Path) {
		packet, _ := datagram.ParsePacket(data)
		fragment, _ := packet.Open(scriptedCiphers, new([datagram.MaxBytes]byte))
		if fragment.Index == 0 {
			s := f.servers[path.Remote.Port()]
			received := transmission{server: s, id: packet.ID, number: fragment.Transmission}
			if m := f.client.messages[packet.ID]; !m.isProbe() {
				body, _, _ := wire.SplitFrame(m.payload)
				must(0, wire.DecodeRequest(body, &received.request))
			}
			s.received = append(s.received, received)
		}
	})
}

// startRequest sends request, and repeats it as the engine would if the operation stalled after stallTime.
func (s *scriptedServer) startRequest(request *wire.Request, timeout, stallTime time.Duration) resultQueue {
	f, results := s.fixture, make(resultQueue, 1+wire.MaxFollowUpCount)
	if err := s.Send(request, results, 0, timeout); err != nil {
		results.HandleFailure(0, err)
	}
	s.Flush()
	s.RepeatWhile(results, rpc.Repetition{Budget: f.retries, StallsAt: f.now + stallTime}, func() bool { return true })
	return results
}

func (s *scriptedServer) getLatest() transmission { return s.received[len(s.received)-1] }

func (r transmission) answerWith(payload []byte, storeTime time.Duration) {
	f := r.server.fixture
	header := datagram.Header{Time: f.now + r.server.clockOffset, StoreTime: storeTime, Transmission: r.number}
	envelope := datagram.Envelope{Type: datagram.TypeReply, ID: r.id}
	new(datagram.Sealer).SealMessage(scriptedCiphers, envelope, header, payload, func(data []byte) {
		f.client.HandleDatagram(data, udp.Path{})
	})
	f.client.EndBatch()
}

func (r transmission) encodeReply(kind wire.Kind) []byte {
	return wire.AppendReply(nil, &wire.Reply{Kind: kind, ID: r.request.ID})
}

func (r transmission) answer() { r.answerWith(r.encodeReply(r.request.Kind), 0) }

func (f *scriptedFixture) expectBetween(name string, actual, lowest, highest int) {
	f.t.Helper()
	if actual < lowest || actual > highest {
		f.t.Errorf("%s is %d, expected %d to %d", name, actual, lowest, highest)
	}
}
