package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/transport/udp"
)

const sessionCacheSize = 16

// endpoint is the production transport in front of one server.
type endpoint struct {
	server    *server
	clock     *host
	identity  pki.Identity
	address   netip.AddrPort
	roundTrip time.Duration // without jitter and queues
	// uplink and downlink, if they have a limit, replace those of the workstations.
	uplink, downlink bottleneck
	processor
	replayCacheSize int // 0 selects one entry, so that most repetitions are executed again

	keyring     *datagram.Keyring
	keyringDisk *memfs.FS // the disk that holds keyring
	datagrams   *transportserver.DatagramServer
	process     *replica.Replica // the one to which datagrams belongs
	isInBatch   bool
	unflushed   []transportserver.Responder // those that the batch has answered
	connections []*connection

	// selectLie, if set, returns how the transport treats the next datagram, request or handshake.
	selectLie func() transportLie
}

// getEndpoint returns the server's endpoint, which it creates on first use.
func (s *server) getEndpoint() *endpoint {
	if s.endpoint == nil {
		s.endpoint = &endpoint{
			server: s, clock: s.sim.newHost(pki.RoleServer, nil), roundTrip: s.sim.drawUniformDuration(s.sim.maxRoundTrip),
			identity: newIdentity(s.ID, pki.RoleServer, fmt.Sprintf("e%x", s.index)),
			address:  netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(s.index >> 8), byte(s.index)}), 1),
		}
	}
	return s.endpoint
}

// findEndpoint ignores the port, which changes when a server moves.
func (s *simulation) findEndpoint(address netip.AddrPort) *endpoint {
	return s.servers[binary.BigEndian.Uint16(address.Addr().AsSlice()[2:])].getEndpoint()
}

func (e *endpoint) getWallTime() time.Time { return wallClockOrigin.Add(e.clock.Now()) }

// getDatagramServer follows the server's restarts. Another disk, an old one too, has lost the cookie keys.
func (e *endpoint) getDatagramServer() *transportserver.DatagramServer {
	if e.keyring == nil || e.keyringDisk != e.server.disk {
		e.keyring, e.keyringDisk, e.datagrams = datagram.LoadKeyring("", nil), e.server.disk, nil
		if err := e.keyring.Rotate(e.getWallTime(), e.identity, nil, nil); err != nil {
			panic(err)
		}
	}
	if e.datagrams == nil || e.process != e.server.replica {
		options := transportserver.ListenerOptions{Handler: e.handleRequest, Keyring: e.keyring, IsRejected: e.isRejected}
		e.process = e.server.replica
		e.datagrams = transportserver.NewDatagramServer(options, e.clock, transportserver.Environment{
			StartGoroutine: func(run func()) { run() },
			GetWallTime:    e.getWallTime, Random: e.clock.Random, Sender: e, SessionCacheSize: sessionCacheSize,
			ReplayCacheSize: cmp.Or(e.replayCacheSize, 1),
		})
	}
	return e.datagrams
}

func (e *endpoint) isRejected(client pki.Identity) bool {
	return e.server.sim.adminStore.IsRevoked(client)
}

// issueGrant draws the keys that a TLS session would export.
func (e *endpoint) issueGrant(w *workstation) (issued control.Grant, keys datagram.Keys) {
	binary.BigEndian.PutUint64(keys[:], e.clock.Random())
	binary.BigEndian.PutUint64(keys[len(keys)-8:], e.clock.Random())
	e.getDatagramServer().FillGrant(&issued, datagram.Session{Keys: keys, Client: w.identity, Address: w.address.Addr()})
	return issued, keys
}

func (e *endpoint) handleDatagrams(socketDelay time.Duration, batch ...queuedDatagram) {
	if !e.server.isRunning() {
		return
	}
	batch = slices.DeleteFunc(batch, func(next queuedDatagram) bool { return e.lieAboutDatagram(next.data, next.source) })
	if len(batch) == 0 {
		return
	}
	datagrams := e.getDatagramServer()
	e.isInBatch = true
	datagrams.BeginBatch(socketDelay, len(batch))
	for _, next := range batch {
		datagrams.HandleDatagram(next.data, udp.Path{Remote: next.source})
	}
	datagrams.EndBatch()
	e.endBatch()
}

// Send implements udp.Sender.
func (e *endpoint) Send(batch *udp.Batch) {
	batch.Drain(func(data []byte, path udp.Path) { e.sendDatagram(bytes.Clone(data), path.Remote) })
}

func (e *endpoint) sendDatagram(data []byte, destination netip.AddrPort) {
	s := e.server.sim
	w := s.hosts[destination.Port()].workstation
	e.chargeProcessor(e.costs.perDatagram)
	s.sendPacket(&packet{workstation: w, endpoint: e, isReply: true, byteCount: len(data), arrive: func() {
		if destination == w.address {
			w.client.HandleDatagram(data, udp.Path{})
			w.client.EndBatch()
		}
	}})
}

// handleRequest implements transportserver.Handler. It turns request into a call, so that
// the rules, the triggers and the adversary treat it like one from a message-level link.
func (e *endpoint) handleRequest(responder transportserver.Responder, request *wire.Request) {
	s := e.server.sim
	c := &call{
		host: s.hostsByCertificate[responder.Identity().ID], server: e.server, request: request.Clone(), responder: responder,
	}
	e.chargeProcessor(e.costs.perRequest)
	switch {
	case e.lieAboutRequest(c):
	case request.Kind == wire.KindStore && e.timePerStore != 0:
		s.schedule(e.reserveDisk(request.Version), func() { s.transmit(message{call: c}) })
	default:
		s.transmit(message{call: c})
	}
}

// deliver passes on a message of a call that has a responder, once the rules have let it through.
func (e *endpoint) deliver(m message) {
	e.server.sim.traceMessage(m)
	if m.reply == nil {
		e.server.handleCall(m.call)
		return
	}
	m.responder.Respond(m.reply)
	e.flush(m.responder)
}

func (e *endpoint) writeRaw(responder transportserver.Responder, data []byte) {
	responder.WriteRaw(data)
	e.flush(responder)
}

func (e *endpoint) flush(responder transportserver.Responder) {
	if e.isInBatch {
		e.unflushed = append(e.unflushed, responder)
	} else {
		responder.Flush()
	}
}

// endBatch also sends what the batch has caused on other connections, as the production listener does.
func (e *endpoint) endBatch() {
	e.isInBatch = false
	for _, responder := range e.unflushed {
		responder.Flush()
	}
	e.unflushed = nil
}

// closeConnections follows the end of the server's process. Without power, it tells no client.
func (e *endpoint) closeConnections(losesPower bool) {
	if e == nil {
		return
	}
	for _, c := range e.connections {
		if !losesPower {
			c.Close()
		}
	}
	e.connections = nil
}
