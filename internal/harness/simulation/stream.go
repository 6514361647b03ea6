package simulation

import "time"

const (
	maxSegmentBytes = 1400
	// A lost segment is sent again after a time that starts at one of these and doubles, as in Linux.
	synTimeout             = time.Second
	segmentTimeout         = 200 * time.Millisecond
	maxRetransmissionCount = 8
)

// stream is one direction of a TCP connection. It delivers its segments in order, or not at all.
type stream struct {
	connection  *connection
	isReply     bool
	undelivered []*segment
	hasStarted  bool
}

// segment stands for as many packets as its size needs.
type segment struct {
	byteCount  int
	deliver    func()
	hasArrived bool
}

func (s *stream) send(byteCount int, deliver func()) {
	next, timeout := &segment{byteCount: byteCount, deliver: deliver}, segmentTimeout
	if !s.hasStarted {
		s.hasStarted, timeout = true, synTimeout
	}
	s.undelivered = append(s.undelivered, next)
	s.transmit(next, timeout, maxRetransmissionCount)
}

func (s *stream) transmit(next *segment, timeout time.Duration, remainingCount int) {
	c := s.connection
	w, packetCount := c.workstation, 1+next.byteCount/maxSegmentBytes
	if !s.isReply {
		w.sentPacketCount += packetCount
	}
	arrive := func() {
		if s.isReply {
			w.sentPacketCount += (packetCount + 1) / 2 // acknowledgements
		}
		next.hasArrived = true
		s.deliverInOrder()
	}
	handleLoss := func(isRefused bool) {
		if isRefused {
			w.sim.scheduleOn(w.host, 2*w.sim.drawPathDelay(c.endpoint), c.handleReset)
			return
		}
		w.sim.schedule(timeout, func() {
			if remainingCount > 0 && !c.isAborted {
				s.transmit(next, 2*timeout, remainingCount-1)
			}
		})
	}
	w.sim.sendPacket(&packet{
		workstation: w, endpoint: c.endpoint, isReply: s.isReply, byteCount: next.byteCount,
		arrive: arrive, handleLoss: handleLoss,
	})
}

func (s *stream) deliverInOrder() {
	for len(s.undelivered) > 0 && s.undelivered[0].hasArrived {
		next := s.undelivered[0]
		s.undelivered = s.undelivered[1:]
		next.deliver()
	}
}
