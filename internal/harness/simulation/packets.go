package simulation

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// packetHeaderBytes is the size of the IP and UDP or TCP headers, roughly.
const packetHeaderBytes = 40

// packet is a datagram or a segment of a connection, between a workstation and a server.
type packet struct {
	workstation *workstation
	endpoint    *endpoint
	isReply     bool
	byteCount   int
	arrive      func()
	// handleLoss is nil exactly for a datagram. isRefused means that the sender learns of the loss.
	handleLoss func(isRefused bool)
}

// firewall drops the datagrams that it matches, and no segment.
type firewall struct{ matches func(*packet) bool }

// bottleneck is one direction of a host's link. Its zero value has no limit.
type bottleneck struct {
	timePerByte time.Duration
	queueBytes  int
	freeAt      time.Duration
}

// enqueue returns the time until p has passed. A datagram that finds the queue full is
// dropped. A segment never is, which stands for the congestion control of its connection.
func (b *bottleneck) enqueue(now time.Duration, p *packet) (delay time.Duration, isDropped bool) {
	if b.timePerByte == 0 {
		return 0, false
	}
	delay = max(b.freeAt-now, 0) + time.Duration(p.byteCount+packetHeaderBytes)*b.timePerByte
	if p.handleLoss == nil && delay > time.Duration(b.queueBytes)*b.timePerByte {
		return 0, true
	}
	b.freeAt = now + delay
	return delay, false
}

// A linkRule sees a packet as a message of no kind, so partitions apply to packets. The
// rules that select requests by their content apply behind the server's transport.
var (
	opaqueRequest = &wire.Request{}
	opaqueReply   = &wire.Reply{}
)

// findRule returns the first rule that matches p, or nil.
func (s *simulation) findRule(p *packet) *linkRule {
	if len(s.rules) == 0 {
		return nil
	}
	m := message{call: &call{host: p.workstation.host, server: p.endpoint.server, request: opaqueRequest}}
	if p.isReply {
		m.reply = opaqueReply
	}
	if index := slices.IndexFunc(s.rules, func(rule *linkRule) bool { return rule.matches(m) }); index >= 0 {
		return s.rules[index]
	}
	return nil
}

// sendPacket applies the rules, the firewalls and the random network faults.
func (s *simulation) sendPacket(p *packet) {
	isDatagram := p.handleLoss == nil
	switch rule := s.findRule(p); {
	case rule != nil && rule.action == holdMessage:
		rule.heldPackets = append(rule.heldPackets, p)
	case rule != nil || s.drawBool(s.network.lossRate):
		if !isDatagram {
			p.handleLoss(rule != nil && rule.action == refuseMessage)
		}
	case isDatagram && slices.ContainsFunc(s.firewalls, func(f *firewall) bool { return f.matches(p) }):
		s.counts[CountBlockedDatagrams]++
	case isDatagram && s.drawBool(s.network.duplicationRate):
		s.schedulePacket(p)
		s.schedulePacket(p)
	default:
		s.schedulePacket(p)
	}
}

// schedulePacket passes p through the workstation's link and the rest of the path, in the order of its direction.
func (s *simulation) schedulePacket(p *packet) {
	w, pathDelay := p.workstation, s.drawPathDelay(p.workstation, p.endpoint)
	if p.endpoint.uplink.timePerByte != 0 {
		s.passServerLink(p, pathDelay)
		return
	}
	pass := func(link *bottleneck, receiver *host, remainingDelay time.Duration) {
		if queueingDelay, isDropped := link.enqueue(s.now, p); isDropped {
			s.counts[CountQueueDrops]++
		} else {
			s.scheduleOn(receiver, queueingDelay+remainingDelay, p.arrive)
		}
	}
	switch {
	case !p.isReply:
		pass(&w.uplink, nil, pathDelay)
	case w.downlink.timePerByte == 0:
		s.scheduleOn(w.host, pathDelay, p.arrive)
	default:
		s.schedule(pathDelay, func() { pass(&w.downlink, w.host, 0) })
	}
}

// passServerLink is schedulePacket for a path whose bottleneck is the server's link. Only its uplink drops datagrams.
func (s *simulation) passServerLink(p *packet, pathDelay time.Duration) {
	if p.isReply {
		if queueingDelay, isDropped := p.endpoint.uplink.enqueue(s.now, p); isDropped {
			s.counts[CountQueueDrops]++
		} else {
			s.scheduleOn(p.workstation.host, queueingDelay+pathDelay, p.arrive)
		}
		return
	}
	s.schedule(pathDelay, func() {
		queueingDelay, _ := p.endpoint.downlink.enqueue(s.now, p)
		s.schedule(queueingDelay, p.arrive)
	})
}

func (s *simulation) drawPathDelay(w *workstation, e *endpoint) time.Duration {
	if e.server.isByzantine && s.network.hasFastLiars {
		return time.Microsecond
	}
	return w.getRoundTrip(e)/2 + s.drawLinkDelay()
}
