package simulation

import (
	"net/netip"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/udp"
)

// serviceCosts are the times for which work occupies a server's processor. The zero value makes the server infinitely fast.
type serviceCosts struct {
	perDatagram  time.Duration // received or sent
	perRequest   time.Duration // decrypted and executed
	perHandshake time.Duration
	// socketCapacity is the number of datagrams that can wait. Further ones are dropped.
	socketCapacity int
}

// queuedDatagram waits in a server's socket.
type queuedDatagram struct {
	data       []byte
	source     netip.AddrPort
	receivedAt time.Duration
}

// processor is the part of an endpoint that has a service time.
type processor struct {
	costs       serviceCosts
	socket      []queuedDatagram
	busyUntil   time.Duration
	isScheduled bool
	// timePerStore, unless 0, makes the disk a queue that takes one Store at a time.
	timePerStore time.Duration
	diskFreeAt   time.Duration
	writtenAt    map[wire.Version]time.Duration
}

// chargeProcessor delays the next read of the socket by cost.
func (e *endpoint) chargeProcessor(cost time.Duration) {
	e.busyUntil = max(e.busyUntil, e.server.sim.now) + cost
}

// admitHandshake charges for a handshake, unless the server sheds it, or it would wait for over 500 ms as after a pause.
func (e *endpoint) admitHandshake() bool {
	if e.busyUntil-e.server.sim.now > 500*time.Millisecond || (e.datagrams != nil && !e.datagrams.Shedder.AdmitHandshake(e.clock.Now())) {
		return false
	}
	e.chargeProcessor(e.costs.perHandshake)
	return true
}

// receiveDatagram handles data at once, unless the server has a service time.
func (e *endpoint) receiveDatagram(data []byte, source netip.AddrPort) {
	s := e.server.sim
	received := queuedDatagram{data: data, source: source, receivedAt: s.now}
	switch {
	case e.costs == serviceCosts{}:
		e.handleDatagrams(0, received)
	case len(e.socket) >= e.costs.socketCapacity:
		s.counts[CountQueueDrops]++
	default:
		e.socket = append(e.socket, received)
		e.scheduleSocketRead()
	}
}

func (e *endpoint) scheduleSocketRead() {
	if s := e.server.sim; !e.isScheduled && len(e.socket) > 0 {
		e.isScheduled = true
		s.schedule(e.busyUntil-s.now, e.readSocket)
	}
}

// readSocket handles one batch. Like a real socket, it reports a delay only for a full one.
func (e *endpoint) readSocket() {
	s := e.server.sim
	batch := e.socket[:min(len(e.socket), udp.MaxBatchCount)]
	e.socket, e.isScheduled = e.socket[len(batch):], false
	var socketDelay time.Duration
	if len(batch) == udp.MaxBatchCount {
		socketDelay = s.now - batch[len(batch)-1].receivedAt
	}
	if len(e.socket) > e.costs.socketCapacity/2 {
		socketDelay = max(socketDelay, udp.FullSocketDelay)
	}
	e.chargeProcessor(time.Duration(len(batch)) * e.costs.perDatagram)
	e.handleDatagrams(socketDelay, batch...)
	e.scheduleSocketRead()
}

// reserveDisk returns the time for which a Store waits for the disk. A repeated one is not written again.
func (e *endpoint) reserveDisk(version wire.Version) time.Duration {
	now := e.server.sim.now
	if e.writtenAt == nil {
		e.writtenAt = map[wire.Version]time.Duration{}
	}
	if _, isRepeated := e.writtenAt[version]; !isRepeated {
		e.diskFreeAt = max(e.diskFreeAt, now) + e.timePerStore
		e.writtenAt[version] = e.diskFreeAt
	}
	return e.writtenAt[version] - now
}
