package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// These tests scale a fleet down by five: 5,000 workstations call twelve servers that serve about 500 calls a second.
const (
	fleetSize     = 5000
	fleetCapacity = 500
	fleetBaseRate = fleetCapacity / 2
)

// limitProcessors gives the servers fleetCapacity. A refusal costs 8% of a request.
func (s *fleetScript) limitProcessors() {
	for _, server := range s.servers {
		server.endpoint.costs = serviceCosts{
			perDatagram: 60 * time.Microsecond, perRequest: 1500 * time.Microsecond, perHandshake: 20 * time.Millisecond,
			socketCapacity: 2000,
		}
	}
}

// surgeFigures describes the time before a surge, the surge without its first 4 s, and the third second after it.
type surgeFigures struct{ before, during, after fleetFigures }

func (s *fleetScript) runSurge(capacityMultiple float64) surgeFigures {
	before := s.runPhase(fleetBaseRate, 3*time.Second)
	s.runPhase(capacityMultiple*fleetCapacity, 4*time.Second)
	during := s.runPhase(capacityMultiple*fleetCapacity, 2*time.Second)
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
	s.expectRecovery(f, 2*f.before.readP99)
}

func (s *fleetScript) expectRecovery(f surgeFigures, maxReadSeconds float64) {
	s.t.Helper()
	s.expectAtMost("the dials of a call", f.during.dialsPerCall, 0.001)
	s.expectAtMost("the share of failed calls afterwards", f.after.failedShare, 0)
	s.expectAtMost("the read p99 afterwards", f.after.readP99, maxReadSeconds)
}

func TestFleetKeepsItsGoodputInASurge(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ multiple, minGoodput, minEditShare, maxReadSeconds float64 }{
		{2, 0.9, 0.8, 0.2}, {5, 0.6, 0.67, 0.4},
	} {
		s := newFleetScript(t, fleetTopology)
		s.limitProcessors()
		s.expectControlledSurge(s.runSurge(test.multiple), test.minGoodput, test.minEditShare, test.maxReadSeconds)
	}
}

// This shows that the model can collapse. Calls have no priority until the map requires release 0.8.0.
func TestFleetCollapsesWithoutPriorities(t *testing.T) {
	t.Parallel()
	layout := fleetTopology
	layout.isBeforeRelease8 = true
	s := newFleetScript(t, layout)
	s.limitProcessors()
	s.runPhase(2*fleetCapacity, 2*time.Second)
	late := s.runPhase(2*fleetCapacity, time.Second)
	s.runPhase(fleetBaseRate, 2*time.Second)
	timelyCount := 0
	for _, call := range late.calls {
		if call.isDone && !call.isFailed && call.duration < 2*time.Second {
			timelyCount++
		}
	}
	s.expectAtMost("the share of the capacity that succeeds within 2 s", float64(timelyCount)/fleetCapacity, 0.5)
}

func TestFleetLosesNoCallNearItsCapacityBesideBusyLiars(t *testing.T) {
	t.Parallel()
	for _, liarCount := range []int{0, 2} {
		s := newFleetScript(t, fleetTopology)
		s.limitProcessors()
		startLie(s.servers[:liarCount], claimBusy)
		// The correct members serve the liars' share of the values too.
		s.expectAtMost("the share of failed calls", s.runSurge(0.9-0.05*float64(liarCount)).during.failedShare, 0.001)
	}
}

// A host that stalls its servers, or its clients too, leaves a queue or a burst.
func TestStallsOfAWholeHostFailNoCall(t *testing.T) {
	t.Parallel()
	s := newFleetScript(t, fleetTopology)
	s.limitProcessors()
	const stall = 2 * time.Second
	s.runPhase(fleetBaseRate, 2*time.Second)
	for _, server := range s.servers {
		server.endpoint.chargeProcessor(stall)
	}
	s.runPhase(fleetBaseRate, stall+6*time.Second)
	s.runFor(stall)
	s.runPhase(fleetBaseRate*10*stall.Seconds(), time.Second/10)
	s.runPhase(fleetBaseRate, 4*time.Second)
	s.finishCalls()
	s.expectAtMost("the share of failed calls", fleetPhase{calls: s.calls, duration: s.now}.summarize().failedShare, 0)
}

func TestFleetRecoversFromOverloadedLinks(t *testing.T) {
	const timePerByte = 2800 * time.Nanosecond // It carries fleetCapacity.
	// The signals of a link are late and coarse, so these servers lose much of their goodput. See the known issue link-overload.
	for queueTime, minGoodput := range map[time.Duration]float64{30 * time.Millisecond: 0.35, 2 * time.Second: 0.2} {
		t.Run(fmt.Sprint(queueTime), func(t *testing.T) {
			t.Parallel()
			s := newFleetScript(t, fleetTopology)
			for _, server := range s.servers {
				server.endpoint.uplink = bottleneck{timePerByte: timePerByte, queueBytes: int(queueTime / timePerByte)}
			}
			f := s.runSurge(2)
			s.expectAtMost("the share of the capacity that is lost", 1-f.during.successesPerSecond/fleetCapacity, 1-minGoodput)
			s.expectRecovery(f, 0.1) // The healthy p99 is 30 ms.
		})
	}
}

func TestFleetKeepsReadingBesideOverloadedDisks(t *testing.T) {
	t.Parallel()
	s := newFleetScript(t, fleetTopology)
	for _, server := range s.servers {
		server.endpoint.timePerStore = 16 * time.Millisecond // The disks take the edits of 750 calls a second.
	}
	f := s.runSurge(3)
	s.expectAtMost("the share of failed calls", f.during.failedShare, 0.75*fleetEditShare)
	s.expectAtMost("the read p99 over the healthy one", f.during.readP99/f.before.readP99, 2)
	s.expectRecovery(f, 2*f.before.readP99)
}

func TestFleetSparesTheServersBesideSilentSites(t *testing.T) {
	t.Parallel()
	layout := fleetTopology
	layout.serverCount = 30
	s := newFleetScript(t, layout)
	before := s.runPhase(fleetBaseRate, 5*time.Second)
	silent := s.servers[:layout.serverCount/3]
	s.disconnectServers(dropMessage, silent...)
	during := s.runPhase(fleetBaseRate, 25*time.Second)
	s.finishCalls()
	failedCount := 0
	for _, call := range during.calls {
		members := slices.DeleteFunc(s.getMembers(s.initialMap, call.record.id), func(member *server) bool {
			return slices.Contains(silent, member)
		})
		if call.isFailed && len(members) >= s.thresholds.WriteQuorum {
			failedCount++
		}
	}
	f := during.summarize()
	s.expectAtMost("the count of failed calls with a write quorum", float64(failedCount), 0)
	s.expectAtMost("the packets of a call over the healthy ones", f.packetsPerCall/before.summarize().packetsPerCall, 1.3)
	s.expectAtMost("the dials of a call", f.dialsPerCall, 0.001)
}

// Anyone on the path can forge a refusal, also of a request that the server executes. The checker sees every outcome.
func TestForgedRefusalsCostOnlyAvailability(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.allowsRefusals = true
		for _, server := range s.servers {
			server.endpoint.selectLie = func() transportLie { return drawElement(s.random, claimBusy, "", "", "") }
		}
		for range 200 {
			r := drawElement(s.random, s.records...)
			s.workstation.newCopy(r, s.newRepetition(r, true), nil).start(operationTimeout)
			s.startOperation()
			s.runFor(150 * time.Millisecond)
		}
		s.runFor(operationTimeout)
		if s.failureCount == 0 {
			t.Errorf("seed %d: no call was refused", s.seed)
		}
		startLie(s.servers, "")
		s.runFor(time.Second)
		s.expectAtMost("the count of failures afterwards", s.runAtRate(10, 5*time.Second).failureCount, 0)
	})
}
