package admission

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Resource is a part of a server for which requests queue.
type Resource uint8

const (
	// ResourceProcessor has the time for which requests wait in the server's sockets.
	ResourceProcessor Resource = iota
	// ResourceLink has the queueing delay that clients report.
	ResourceLink
	// resourceLossyLink is a link whose queue is too short for such a delay. It has the
	// share of the requests that are repeated although they were executed, as that share of a second.
	resourceLossyLink
	// ResourceDiskReads has the time that values outside the page cache take.
	ResourceDiskReads
	// ResourceDiskWrites has the time for which Stores wait. It sheds only the requests that start a write.
	ResourceDiskWrites
	resourceCount
)

const (
	// updateInterval is the time over which delays are averaged.
	updateInterval = 50 * time.Millisecond
	// Shedding starts only if minFleetSize clients have sent requests within two fleetIntervals. Fewer
	// clients cannot overload a server for long, because each of them bounds its requests in flight.
	minFleetSize  = 32
	fleetInterval = 250 * time.Millisecond
	// MaxSocketDelay is the wait after which a server that sheds calls refuses a request of any priority but 0.
	MaxSocketDelay = 120 * time.Millisecond
	// MaxRefusalDelay is the wait after which it drops such a datagram silently. Refusals are then its main cost.
	MaxRefusalDelay = 250 * time.Millisecond
	// While a fleet's requests wait in the sockets for the processor's callDelay, handshakes are handshakeInterval apart.
	handshakeInterval = 200 * time.Millisecond
	// linkReportCount is the number of clients whose median report counts as the link's delay.
	linkReportCount = 5
	// minLossSampleCount requests give one sample of the share of repetitions.
	minLossSampleCount = 100
)

var tunings = [resourceCount]tuning{
	ResourceProcessor: {
		startDelay: 30 * time.Millisecond, targetDelay: 8 * time.Millisecond, maxDelay: 250 * time.Millisecond,
		callDelay: 200 * time.Millisecond, proportionalGain: 6, integralGain: 24,
	},
	ResourceLink: {
		startDelay: 60 * time.Millisecond, targetDelay: 30 * time.Millisecond, maxDelay: 600 * time.Millisecond,
		callDelay: 200 * time.Millisecond, proportionalGain: 4, integralGain: 10, keepsProvenRate: true,
	},
	resourceLossyLink: {
		startDelay: 150 * time.Millisecond, targetDelay: 60 * time.Millisecond, maxDelay: 600 * time.Millisecond,
		proportionalGain: 3, integralGain: 12, keepsProvenRate: true,
	},
	ResourceDiskReads: {
		startDelay: 40 * time.Millisecond, targetDelay: 20 * time.Millisecond, maxDelay: 600 * time.Millisecond,
		proportionalGain: 4, integralGain: 10, keepsProvenRate: true, minQueueLength: 16,
	},
	ResourceDiskWrites: {
		startDelay: 300 * time.Millisecond, targetDelay: 150 * time.Millisecond, maxDelay: time.Second,
		proportionalGain: 2, integralGain: 3, keepsProvenRate: true, minQueueLength: 16,
	},
}

// Shedder decides which priorities an overloaded server refuses. See journal/fleet-overload-control.md.
// Its zero value sheds nothing. It is safe for concurrent use.
type Shedder struct {
	cutoff, writeCutoff atomic.Uint32 // of wire.Priority
	linkDelay           atomic.Int64
	nextUpdateAt        atomic.Int64
	nextLinkReportAt    atomic.Int64
	senderBits          [4]atomic.Uint64 // a Bloom filter with one hash

	mutex                                   sync.Mutex
	updatedAt                               time.Duration
	totals                                  Totals // at the last sample of resourceLossyLink
	controllers                             [resourceCount]shareController
	linkReports                             [linkReportCount]report // the latest first, of different clients
	previousSenderBits                      [4]uint64
	handshakesLimitedUntil, nextHandshakeAt time.Duration
	fleetIntervalEnd                        time.Duration
}

// GetCutoff returns the lowest priority that the server sheds, or 0 if it sheds none. It may have wire.SustainedFlag.
func (s *Shedder) GetCutoff() wire.Priority { return wire.Priority(s.cutoff.Load()) }

// GetWriteCutoff is a further cutoff for the requests that start a write.
func (s *Shedder) GetWriteCutoff() wire.Priority { return wire.Priority(s.writeCutoff.Load()) }

// GetLinkDelay returns the time for which replies queue in the network, or 0 unless the server sheds because of that.
func (s *Shedder) GetLinkDelay() time.Duration { return time.Duration(s.linkDelay.Load()) }

// RecordSender counts a client that has sent a request with a priority.
func (s *Shedder) RecordSender(client uint32) {
	word, bit := &s.senderBits[client/64%uint32(len(s.senderBits))], uint64(1)<<(client%64)
	if word.Load()&bit == 0 {
		word.Or(bit)
	}
}

// RecordDelay takes the time for which weight requests have waited for resource.
func (s *Shedder) RecordDelay(resource Resource, delay time.Duration, weight int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controllers[resource].addDelay(delay, weight)
}

// RecordReport takes wire.Request.QueueingDelay. The median ignores the few clients whose own links are slow.
func (s *Shedder) RecordReport(now time.Duration, client uint32, queueingDelay time.Duration) {
	if queueingDelay == 0 || int64(now) < s.nextLinkReportAt.Load() {
		return
	}
	s.nextLinkReportAt.Store(int64(now + minReportInterval))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replaced := slices.IndexFunc(s.linkReports[:], func(earlier report) bool { return earlier.client == client })
	if replaced < 0 {
		replaced = linkReportCount - 1
	}
	copy(s.linkReports[1:replaced+1], s.linkReports[:replaced])
	s.linkReports[0] = report{receivedAt: now, queueingDelay: queueingDelay, client: client}
	var delays [linkReportCount]time.Duration
	for index, earlier := range s.linkReports {
		if now-earlier.receivedAt < maxSampleGap {
			delays[index] = earlier.queueingDelay
		}
	}
	slices.Sort(delays[:])
	// A report includes the wait in the socket.
	s.controllers[ResourceLink].addDelay(max(delays[linkReportCount/2]-s.controllers[ResourceProcessor].smoothedDelay, 0), 1)
}

// AdmitHandshake reports whether the server should compute a handshake. Clients that get no answer
// check for a firewall, and without a limit those handshakes would keep the answers from coming.
func (s *Shedder) AdmitHandshake(now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now < s.handshakesLimitedUntil && now < s.nextHandshakeAt {
		return false
	}
	s.nextHandshakeAt = now + handshakeInterval
	return true
}

// Totals count what a server has executed since its start.
type Totals struct {
	RequestCount              uint64 // includes the next two
	StoreCount, RepeatedCount uint64
}

// IsUpdateDue reports whether the caller should call Update before it handles further requests.
func (s *Shedder) IsUpdateDue(now time.Duration) bool { return int64(now) >= s.nextUpdateAt.Load() }

// Update sets the cutoffs from the delays that were recorded since its last call.
func (s *Shedder) Update(now time.Duration, totals Totals) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.IsUpdateDue(now) {
		return
	}
	s.nextUpdateAt.Store(int64(now + updateInterval))
	input := controlInput{now: now, elapsed: now - s.updatedAt, hasFleet: s.countSendersLocked(now) >= minFleetSize}
	if requestCount := totals.RequestCount - s.totals.RequestCount; requestCount >= minLossSampleCount {
		repeatedCount := min(totals.RepeatedCount-s.totals.RepeatedCount, requestCount)
		s.controllers[resourceLossyLink].addDelay(time.Second*time.Duration(repeatedCount)/time.Duration(requestCount), 1)
		s.totals = totals
	}
	s.updatedAt = now
	var shares [resourceCount]float64
	for resource := range resourceCount {
		input.executedCount = totals.RequestCount
		if resource == ResourceDiskWrites {
			input.executedCount = totals.StoreCount
		}
		shares[resource] = s.controllers[resource].updateShare(&tunings[resource], input)
	}
	if input.hasFleet && s.controllers[ResourceProcessor].delay > tunings[ResourceProcessor].callDelay {
		s.handshakesLimitedUntil = now + time.Second
	}
	s.linkDelay.Store(0)
	if link := &s.controllers[ResourceLink]; link.isShedding {
		s.linkDelay.Store(int64(link.delay))
	}
	s.cutoff.Store(computeCutoff(slices.Min(shares[:ResourceDiskWrites]), wire.MaxPriority) | getFlag(s.controllers[:ResourceDiskWrites]))
	s.writeCutoff.Store(computeCutoff(shares[ResourceDiskWrites], wire.MaxCallPriority) | getFlag(s.controllers[ResourceDiskWrites:]))
}

// countSendersLocked returns a lower bound of the number of recent clients.
func (s *Shedder) countSendersLocked(now time.Duration) (senderCount int) {
	for index := range s.senderBits {
		current := s.senderBits[index].Load()
		senderCount += bits.OnesCount64(current | s.previousSenderBits[index])
		if now >= s.fleetIntervalEnd {
			s.previousSenderBits[index] = s.senderBits[index].Swap(0)
		}
	}
	if now >= s.fleetIntervalEnd {
		s.fleetIntervalEnd = now + fleetInterval
	}
	return senderCount
}

// getFlag returns wire.SustainedFlag if that applies to any of controllers, and otherwise 0.
func getFlag(controllers []shareController) uint32 {
	for index := range controllers {
		if controllers[index].isSustained() {
			return uint32(wire.SustainedFlag)
		}
	}
	return 0
}

// computeCutoff always admits priority 1, so that the delays are still measured.
func computeCutoff(admittedShare float64, maxPriority wire.Priority) uint32 {
	if admittedShare >= 1 {
		return 0
	}
	return 1 + uint32(max(math.Floor(admittedShare*float64(maxPriority)), 1))
}
