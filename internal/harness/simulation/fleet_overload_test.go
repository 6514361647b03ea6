package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

// These tests scale a fleet down by five: 5,000 workstations call twelve servers that serve about 500 calls a second.
const (
	fleetSize     = 5000
	fleetCapacity = 500
	fleetBaseRate = fleetCapacity / 2
)

// limitProcessors gives the servers fleetCapacity. A refusal costs 7% of a request.
func (s *fleetScript) limitProcessors() {
	for _, server := range s.servers {
		server.endpoint.costs = serviceCosts{
			perDatagram: 60 * time.Microsecond, perRequest: 1600 * time.Microsecond, perHandshake: 20 * time.Millisecond,
			socketCapacity: 2000,
		}
	}
}

// surgeFigures describes the time before a surge, the surge without its first second, and the third second after it.
type surgeFigures struct{ before, during, after fleetFigures }

func (s *fleetScript) runSurge(capacityMultiple float64) surgeFigures {
	before := s.runPhase(fleetBaseRate, 3*time.Second)
	s.runPhase(capacityMultiple*fleetCapacity, time.Second)
	during := s.runPhase(capacityMultiple*fleetCapacity, 4*time.Second)
	s.runPhase(fleetBaseRate, 2*time.Second)
	after := s.runPhase(fleetBaseRate, time.Second)
	s.finishCalls()
	figures := surgeFigures{before.summarize(), during.summarize(), after.summarize()}
	s.t.Logf("%+.3f", figures)
	return figures
}

// expectControlledSurge takes the shares of the capacity that must succeed, and of the edits' normal share that must remain.
func (s *fleetScript) expectControlledSurge(f surgeFigures, minGoodput, minEditShare, maxReadSeconds float64) {
	s.t.Helper()
	s.expectAtMost("the share of the capacity that is lost", 1-f.during.successesPerSecond/fleetCapacity, 1-minGoodput)
	s.expectAtMost("the part of their share that edits lose", 1-f.during.editRatio, 1-minEditShare)
	s.expectAtMost("the p99 of the admitted reads", f.during.readP99, maxReadSeconds)
	s.expectAtMost("the p99 of the time until a refusal", f.during.failureP99, 1)
	s.expectAtMost("the packets of a call over the healthy ones", f.during.packetsPerCall/f.before.packetsPerCall, 1.3)
	s.expectAtMost("the dials of a call", f.during.dialsPerCall, 0.001)
	s.expectAtMost("the share of failed calls afterwards", f.after.failedShare, 0)
	s.expectAtMost("the read p99 afterwards over the healthy one", f.after.readP99/f.before.readP99, 2)
}

func TestFleetKeepsItsGoodputInASurge(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct{ multiple, minGoodput, minEditShare, maxReadSeconds float64 }{
		{2, 0.9, 0.8, 0.2}, {5, 0.6, 0.67, 0.4},
	} {
		s := newFleetScript(t, 1, 12, fleetSize)
		s.limitProcessors()
		s.expectControlledSurge(s.runSurge(test.multiple), test.minGoodput, test.minEditShare, test.maxReadSeconds)
	}
}

func TestFleetLosesNoCallNearItsCapacity(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := newFleetScript(t, 1, 12, fleetSize)
	s.limitProcessors()
	s.expectAtMost("the share of failed calls", s.runSurge(0.9).during.failedShare, 0.001)
}
