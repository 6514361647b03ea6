package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

var loadSeedCount = flag.Int("load-seeds", 3, "the number of seeds of each case of TestTroubleDoesNotMultiplyTheLoad")

const (
	maxPacketRatio = 1.5
	maxDialCount   = 4 // per minute
	// The workstation first runs healthy, until its budgets are full and its estimates have settled.
	healthyMinuteCount = 5
	// lastingMinuteCount is the time for which a trouble without an end is measured.
	lastingMinuteCount = 4
)

// trouble is something that reaches all workstations at once.
type trouble struct {
	name string
	// start returns the function that ends the trouble after one minute, or nil if it lasts.
	start func(*loadScript) (end func())
	// allowsFailures is set if no operation can succeed.
	allowsFailures bool
}

func startOutage(action linkAction) func(*loadScript) func() {
	return func(s *loadScript) func() {
		s.addRule(action, func(message) bool { return true })
		return s.removeAllRules
	}
}

func startQueueing(s *loadScript) (end func()) {
	s.addRoundTrip(300 * time.Millisecond)
	return func() { s.addRoundTrip(-300 * time.Millisecond) }
}

// startRecovery restarts every server, which then refuses clients until it is activated.
func startRecovery(s *loadScript) (end func()) {
	for _, server := range s.servers {
		server.crash(false)
		server.start()
	}
	return func() {
		for _, server := range s.servers {
			server.activate()
		}
	}
}

func startLie(servers []*server, lie transportLie) (end func()) {
	for _, server := range servers {
		server.endpoint.selectLie = func() transportLie { return lie }
	}
	return func() { lie = "" }
}

func revokeWorkstation(s *loadScript) (end func()) {
	if _, err := s.adminStore.PublishRevocations([]string{s.workstation.identity.Serial}, nil, signingKey); err != nil {
		s.t.Fatal(err)
	}
	return nil
}

func (s *loadScript) startLiars(behavior byzantine.Behavior) {
	s.adversary.selectStrategy = func(*call) strategy { return useBehavior }
	s.adversary.behaviors = []byzantine.Behavior{behavior}
	for _, liar := range s.liars {
		s.makeByzantine(liar)
		liar.liar = byzantine.NewLiar(behavior, byzantine.Options{Keyring: plainKeyring{}, LargeValueBytes: 200_000})
	}
}

func listTroubles() []trouble {
	troubles := []trouble{
		{"silent outage", startOutage(dropMessage), true},
		{"outage with refused connections", startOutage(refuseMessage), true},
		{"refusals as recovering", startRecovery, true},
		{"refusals as overloaded", func(s *loadScript) func() { return startLie(s.servers, claimOverload) }, true},
		{"queueing", startQueueing, false},
		{"new map", func(s *loadScript) func() { s.publishMap(s.servers); return func() {} }, false},
	}
	for _, behavior := range byzantine.Behaviors[1:] {
		troubles = append(troubles, trouble{name: string(behavior), start: func(s *loadScript) func() {
			s.startLiars(behavior)
			return nil
		}})
	}
	for _, lie := range transportLies {
		troubles = append(troubles, trouble{name: string(lie), start: func(s *loadScript) func() {
			s.startLiars(byzantine.Honest)
			startLie(s.liars, lie)
			return nil
		}})
	}
	return append(troubles, trouble{"revocation", revokeWorkstation, true}) // Later polls would spread the list.
}

// troubleTraffic is the traffic before a trouble, during its first minute, and later: in
// the minute after its end, or in the following ones if it lasts.
type troubleTraffic struct{ healthy, first, later traffic }

// measureTrouble uses a new workstation, and leaves the cluster healthy.
func (s *loadScript) measureTrouble(trouble trouble) (measured troubleTraffic) {
	w := s.replaceWorkstation()
	w.loadCookies(8 * time.Hour) // Cookies that were issued together are all renewed within that time.
	w.startMaintenance(s.drawUniformDuration(pollInterval))
	measured.healthy = s.runWorkload(healthyMinuteCount)
	end := trouble.start(s)
	measured.first = s.runWorkload(1)
	if end != nil {
		end()
		measured.later = s.runWorkload(1)
		return measured
	}
	measured.later = s.runWorkload(lastingMinuteCount - 1)
	for _, liar := range s.liars {
		liar.isLying, liar.endpoint.selectLie = false, nil
	}
	return measured
}

func (t *traffic) addShare(other traffic, count int) {
	t.packetCount += other.packetCount / float64(count)
	t.dialCount += other.dialCount / float64(count)
	t.failureCount += other.failureCount / float64(count)
}

// The limits apply to the average over the seeds, because a cluster sees the sum of its workstations.
func TestTroubleDoesNotMultiplyTheLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	troubles := listTroubles()
	measured := make([][]troubleTraffic, *loadSeedCount)
	t.Run("seeds", func(t *testing.T) {
		for seed := range measured {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				s := newLoadScript(t, uint64(seed), contractTopology, usedRecordCount)
				for _, trouble := range troubles {
					measured[seed] = append(measured[seed], s.measureTrouble(trouble))
				}
			})
		}
	})
	if t.Failed() {
		return
	}
	for index, trouble := range troubles {
		t.Run(trouble.name, func(t *testing.T) {
			var healthy, first, later traffic
			for _, seedTraffic := range measured {
				healthy.addShare(seedTraffic[index].healthy, len(measured))
				first.addShare(seedTraffic[index].first, len(measured))
				later.addShare(seedTraffic[index].later, len(measured))
			}
			firstRatio, laterRatio := first.packetCount/healthy.packetCount, later.packetCount/healthy.packetCount
			t.Logf("| %s | %.2f | %.1f | %.2f | %.1f | healthy: %.0f packets and %.1f dials a minute; failures: %.1f, %.1f",
				trouble.name, firstRatio, first.dialCount, laterRatio, later.dialCount,
				healthy.packetCount, healthy.dialCount, first.failureCount, later.failureCount)
			if ratio := max(firstRatio, laterRatio); ratio > maxPacketRatio {
				t.Errorf("%.2f times the healthy packets, expected at most %v", ratio, maxPacketRatio)
			}
			if dialCount := max(first.dialCount, later.dialCount); dialCount > maxDialCount+1e-9 {
				t.Errorf("%.1f dials a minute, expected at most %d", dialCount, maxDialCount)
			}
			if healthy.failureCount > 0 || !trouble.allowsFailures && first.failureCount+later.failureCount > 0 {
				t.Errorf("failures a minute are %v, %v and %v, expected 0",
					healthy.failureCount, first.failureCount, later.failureCount)
			}
		})
	}
}
