package server

import (
	"bytes"
	"fmt"
	"net/netip"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/clock"
)

var (
	startTime = time.Unix(1_800_000_000, 0)
	// The clients' cookies name the first address.
	addresses = []netip.AddrPort{
		netip.MustParseAddrPort("192.0.2.1:1000"), netip.MustParseAddrPort("[2001:db8::1]:1000"),
		netip.MustParseAddrPort("192.0.2.2:1000"), netip.MustParseAddrPort("192.0.2.1:2000"),
	}
)

// datagramFixture is a DatagramServer together with its clock and its network. It has no goroutine.
type datagramFixture struct {
	server     *DatagramServer
	keyring    *datagram.Keyring
	handler    Handler
	elapsed    time.Duration
	sent       [][]byte // by the server
	goroutines []func() // that the server has asked for
}

func newDatagramFixture(handler Handler) *datagramFixture {
	f := &datagramFixture{keyring: datagram.LoadKeyring("", nil), handler: handler}
	must(0, f.keyring.Rotate(startTime, serverCredentials.Identity(), nil, nil))
	f.restartServer()
	return f
}

func (f *datagramFixture) restartServer() {
	f.server = NewDatagramServer(ListenerOptions{Handler: f.handler, Keyring: f.keyring}, f, Environment{
		GetWallTime: func() time.Time { return startTime.Add(f.elapsed) }, Random: func() uint64 { return 1 }, Sender: f,
		StartGoroutine:   func(run func()) { f.goroutines = append(f.goroutines, run) },
		SessionCacheSize: 2, ReplayCacheSize: 4,
	})
}

func (f *datagramFixture) Now() time.Duration { return time.Hour + f.elapsed }

func (*datagramFixture) AfterFunc(time.Duration, func()) clock.Timer {
	panic("a request is delayed although none reports queueing")
}

func (f *datagramFixture) Send(batch *udp.Batch) {
	batch.Drain(func(data []byte, _ udp.Path) { f.sent = append(f.sent, bytes.Clone(data)) })
}

func (f *datagramFixture) deliver(sender netip.AddrPort, datagrams ...[]byte) {
	for _, data := range datagrams {
		f.server.HandleDatagram(data, udp.Path{Remote: sender})
	}
	f.server.EndBatch()
}

// testMessage is a client's message. Like that of release 0.2.0, it keeps its ID when it gets another cookie.
type testMessage struct {
	datagram.Envelope
	datagram.Header
	keys        datagram.Keys
	payload     []byte
	reassembler datagram.Reassembler
}

func (f *datagramFixture) newMessage(clientNumber, messageNumber byte, requests ...*wire.Request) *testMessage {
	m := &testMessage{keys: datagram.Keys{0: clientNumber, 31: 1}}
	identity := pki.Identity{ID: fmt.Sprint(clientNumber), Serial: "1"}
	var grant control.Grant
	f.server.FillGrant(&grant, datagram.Session{Keys: m.keys, Client: identity, Address: addresses[0].Addr()})
	m.Envelope = datagram.Envelope{Type: datagram.TypeRequest, ID: datagram.MessageID{messageNumber}, Cookie: grant.Cookie}
	m.Time, m.reassembler.GenerationBytes = grant.ServerTime, datagram.MaxMessageBytes
	for _, request := range requests {
		request.Deadline = time.Minute
		m.payload = wire.AppendRequest(m.payload, request)
	}
	return m
}

// transmit returns the datagrams of the next transmission.
func (m *testMessage) transmit() (datagrams [][]byte) {
	new(datagram.Sealer).SealMessage(datagram.NewCiphers(m.keys), m.Envelope, m.Header, m.payload, func(data []byte) {
		datagrams = append(datagrams, bytes.Clone(data))
	})
	m.Transmission++
	return datagrams
}

// receive returns the bodies of the frames that datagrams complete.
func (m *testMessage) receive(datagrams ...[]byte) (bodies [][]byte) {
	for _, data := range datagrams {
		packet, isValid := datagram.ParsePacket(data)
		if !isValid || packet.Type != datagram.TypeReply || packet.ID != m.ID {
			continue
		}
		if fragment, isValid := packet.Open(datagram.NewCiphers(m.keys), new([datagram.MaxBytes]byte)); isValid {
			payload, _ := m.reassembler.AddFragment(m.keys, m.ID, fragment)
			must(0, control.VisitFrames(payload, func(body []byte) error {
				bodies = append(bodies, body)
				return nil
			}))
		}
	}
	return bodies
}

// exchange delivers one transmission of m, and returns the bodies of the frames that answer it at once.
func (f *datagramFixture) exchange(m *testMessage) [][]byte {
	f.sent = nil
	f.deliver(addresses[0], m.transmit()...)
	return m.receive(f.sent...)
}
