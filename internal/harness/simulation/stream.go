package simulation

import "time"

const (
	maxSegmentBytes = 1400
	// A lost segment is sent again after a time that starts at one of these and doubles, as in Linux.
	synTimeout             = time.Second
	segmentTimeout         = 200 * time.Millisecond
	maxRetransmissionCount = 8
	// receiveWindowBytes bounds the replies that a server has transmitted and its client has not yet read.
	receiveWindowBytes = 64 << 10
)

// stream is one direction of a TCP connection. It delivers its segments in order, or not at all.
type stream struct {
	connection  *connection
	isReply     bool
	undelivered []*segment
	// The first transmittedCount of undelivered have left the sender, and have transmittedBytes in all.
	transmittedCount, transmittedBytes int
	hasStarted                         bool
}

// segment stands for as many packets as its size needs.
type segment struct {
	byteCount  int
	deliver    func()
	hasArrived bool
}

func (s *stream) send(byteCount int, deliver func()) {
	s.undelivered = append(s.undelivered, &segment{byteCount: byteCount, deliver: deliver})
	s.fillWindow()
}

// fillWindow transmits the segments that wait at the sender. A client that has closed its end accepts no further one.
func (s *stream) fillWindow() {
	for s.transmittedCount < len(s.undelivered) {
		if s.isReply && (s.transmittedBytes >= receiveWindowBytes || s.connection.closure.Err != nil) {
			return
		}
		next, timeout := s.undelivered[s.transmittedCount], segmentTimeout
		if !s.hasStarted {
			s.hasStarted, timeout = true, synTimeout
		}
		s.transmittedCount++
		s.transmittedBytes += next.byteCount
		s.transmit(next, timeout, maxRetransmissionCount)
	}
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
			w.sim.scheduleOn(w.host, 2*w.sim.drawPathDelay(w, c.endpoint), c.handleReset)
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
		s.transmittedCount--
		s.transmittedBytes -= next.byteCount
		next.deliver()
	}
	s.fillWindow()
}
