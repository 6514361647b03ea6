package simulation

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

// Transport selects what the clients of a run use below their engines.
type Transport string

const (
	// TransportBySeed lets each seed select one of the other two, with equal probability.
	TransportBySeed Transport = "by-seed"
	// TransportProduction is the production client and datagram server, with simulated connections.
	TransportProduction Transport = "production"
	// TransportMessages carries each request and reply by itself, with no state.
	TransportMessages Transport = "messages"
)

// Transports lists every Transport.
var Transports = []Transport{TransportBySeed, TransportProduction, TransportMessages}

// The counts of the transport.
const (
	CountProductionSeeds   = "seeds: with the production transport"
	CountMessageSeeds      = "seeds: with the message-level link"
	CountDatagramRequests  = "transport: requests in datagrams"
	CountTLSRequests       = "transport: requests on connections"
	CountRetransmissions   = "transport: retransmitted messages"
	CountDials             = "transport: dials"
	CountQueueDrops        = "transport: datagrams dropped by a full queue"
	CountBlockedDatagrams  = "transport: datagrams dropped by a firewall"
	CountTransportLies     = "transport: lies"
	CountClientRestarts    = "transport: clients restarted with saved routes"
	CountEvictions         = "transport: evictions"
	CountAddressChanges    = "transport: address changes"
	CountMaintenanceRounds = "transport: rounds of maintenance"
)

// transportState is the part of a simulation that only the production transport uses.
// The bottleneck, the round trips and some firewalls remain during the progress checks.
type transportState struct {
	usesProductionTransport bool
	bottleneck              bottleneck // of each new workstation, in each direction
	maxRoundTrip            time.Duration
	cookieRate              float64 // of the clients, which start with cookies
	restartRate             float64 // of the operations, which start in a new process
	firewalls               []*firewall
	hostsByCertificate      map[string]*host // the latest process of each workstation
}

var transportFaults = []timedFault{
	{0.3, (*run).addTimedFirewall},
	{0.2, func(r *run) { r.evictConnections(drawElement(r.random, r.servers, []*server{r.drawServer()})) }},
	{0.1, (*run).changeAddress},
	{0.1, (*run).stepWallClock},
}

// drawTransport precedes the run's first client. With the message-level link it draws no random number.
func (r *run) drawTransport() {
	if r.transport == TransportMessages || r.transport != TransportProduction && bits.OnesCount64(r.seed)%2 == 0 {
		r.counts[CountMessageSeeds]++
		return
	}
	r.counts[CountProductionSeeds]++
	r.usesProductionTransport = true
	r.cookieRate, r.restartRate = drawElement(r.random, 0, 0.7, 1, 1), drawElement(r.random, 0, 0, 0.2)
	r.minValueBytes = drawElement(r.random, 0, 0, 0, 0, 0, 0, 2000, 2000, 2000, 12_000)
	r.maxRoundTrip = drawElement(r.random, 0, 30*time.Millisecond, 150*time.Millisecond)
	r.bottleneck.timePerByte = drawElement[time.Duration](r.random, 0, 0, 0, 80, 800, 800, 4000) // 100 to 2 Mbit/s
	r.bottleneck.queueBytes = drawElement(r.random, 16_000, 25_000, 100_000)
	r.tracef("production transport: %+v, values of %d bytes", r.transportState, r.minValueBytes)
	if r.drawBool(0.15) {
		blocked := drawSample(r.random, r.servers, 1+r.random.IntN(len(r.servers)))
		r.addFirewall(getServerSet(blocked...), unlimitedTimeout)
	}
	if r.drawBool(0.05) {
		r.addFirewall(^serverSet(0), unlimitedTimeout)
	}
	if r.drawBool(0.3) {
		r.enableTransportLies()
	}
	for _, fault := range transportFaults {
		if r.drawBool(fault.seedRate) {
			for range drawElement(r.random, 1, 1, 2, 4) {
				r.scheduleFault(r.drawUniformDuration(r.duration), func() { fault.inject(r) })
			}
		}
	}
}

// startWorkstation gives a new client the run's transport.
func (s *simulation) startWorkstation(h *host) *host {
	if s.usesProductionTransport {
		w := s.attachTransport(h)
		if s.drawBool(s.cookieRate) {
			w.loadCookies(drawElement(s.random, time.Second, time.Hour))
		}
		w.startMaintenance(s.drawUniformDuration(pollInterval))
	}
	return h
}

// drawProcess returns client, or a new process with its saved state.
func (r *run) drawProcess(client *host) *host {
	if !r.drawBool(r.restartRate) {
		return client
	}
	next := client.workstation.startSuccessor()
	next.startMaintenance(pollInterval)
	r.counts[CountClientRestarts]++
	r.tracef("%s restarts as %s", client.name, next.name)
	return next.host
}

func (r *run) enableTransportLies() {
	lies := drawSample(r.random, transportLies, drawElement(r.random, 1, 1, 3))
	rate := drawElement(r.random, 0.1, 0.5, 1)
	r.tracef("the liars also use %v at a rate of %v", lies, rate)
	for _, liar := range r.servers {
		if liar.isByzantine {
			liar.getEndpoint().selectLie = func() transportLie {
				if liar.isLying && r.drawBool(rate) {
					return drawElement(r.random, lies...)
				}
				return ""
			}
		}
	}
}

func (r *run) addTimedFirewall() {
	servers := drawElement(r.random, ^serverSet(0), serverSet(r.random.Uint64()), getServerSet(r.drawServer()))
	r.addFirewall(servers, r.drawFaultDuration())
}

// addFirewall blocks the datagrams of servers, perhaps only in one direction or above a size.
func (r *run) addFirewall(servers serverSet, duration time.Duration) {
	maxBytes := drawElement(r.random, 0, 0, datagram.MaxBytes-100)
	blocksRequests := r.drawBool(0.7)
	blocksReplies := !blocksRequests || r.drawBool(0.5)
	r.tracef("for %v, block datagrams above %d bytes of servers %b: requests %t, replies %t",
		duration, maxBytes, servers, blocksRequests, blocksReplies)
	added := &firewall{func(p *packet) bool {
		return servers.Contains(p.endpoint.server.index) && p.byteCount > maxBytes &&
			(p.isReply && blocksReplies || !p.isReply && blocksRequests)
	}}
	r.firewalls = append(r.firewalls, added)
	r.schedule(duration, func() {
		r.firewalls = slices.DeleteFunc(r.firewalls, func(other *firewall) bool { return other == added })
	})
}

func (s *simulation) evictConnections(servers []*server) {
	for _, server := range servers {
		for _, c := range server.getEndpoint().connections {
			if c.isEstablished && !c.isServerClosed {
				s.counts[CountEvictions]++
				c.closeWith(tlsconn.ErrIdle)
			}
		}
	}
}

// changeAddress moves a workstation to another network, or gives a server's name another address.
func (r *run) changeAddress() {
	r.counts[CountAddressChanges]++
	if w := drawElement(r.random, r.hosts...).workstation; w != nil {
		ip := w.address.Addr().As4()
		ip[1] += 2
		w.address = netip.AddrPortFrom(netip.AddrFrom4(ip), w.address.Port())
		r.tracef("%s moves to %v", w.name, w.address)
		return
	}
	e := r.drawServer().getEndpoint()
	e.address = netip.AddrPortFrom(e.address.Addr(), e.address.Port()+1)
	r.tracef("%s moves to %v", e.server.ID, e.address)
}

func (r *run) stepWallClock() {
	step := r.drawDuration(time.Second, 30*24*time.Hour) * drawElement[time.Duration](r.random, -1, 1)
	if w := drawElement(r.random, r.hosts...).workstation; w != nil {
		w.wallClockOffset += step
		r.tracef("the wall clock of %s steps by %v", w.name, step)
	}
}

// countTransportTotals ends a run.
func (s *simulation) countTransportTotals() {
	for _, h := range s.hosts {
		if h.workstation != nil {
			stats := h.workstation.client.Stats()
			s.counts[CountDatagramRequests] += int(stats.DatagramRequestCount)
			s.counts[CountTLSRequests] += int(stats.TLSRequestCount)
			s.counts[CountRetransmissions] += int(stats.RetransmissionCount)
		}
	}
}
