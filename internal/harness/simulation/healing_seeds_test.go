package simulation

import (
	"flag"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
)

var (
	firstHealingSeed = flag.Uint64("first-healing-seed", 0, "the first seed of the test of self-healing")
	healingSeedCount = flag.Uint64("healing-seeds", 20, "the number of seeds in the test of self-healing")
)

// hideServer lets the agents take a server for dead, and perhaps some clients still reach it.
func (r *run) hideServer() {
	hidden, clientMask := r.drawServer(), drawElement(r.random, 0, r.random.Uint64())
	r.tracef("%s answers only the clients %b", hidden.ID, clientMask)
	r.addTimedRule(r.drawAction(), r.drawDuration(2*time.Second, 30*time.Second), func(m message) bool {
		return m.server == hidden && (m.host.role != pki.RoleClient || clientMask>>(m.host.index%64)&1 == 0)
	})
}

// runHealingSeed adds hasty replacements to the faults of an ordinary seed. In every second seed, all voters lie.
// It checks only safety, because the progress checks count the members that a seed has taken from one fixed group.
func runHealingSeed(seed uint64) (amendmentCount int, violation *Violation) {
	options := Options{Ballots: BallotsFromStart}
	s := newSimulation(seed, options)
	s.healing = newHealingOptions(drawElement(s.random, 500*time.Millisecond, 2*time.Second))
	s.runProtected(func() {
		r := s.drawRun()
		s.adversary.controlsAllVotes = seed%2 == 1
		r.duration += 30 * time.Second
		s.startAgent(r.agentOptions)
		for range 1 + r.random.IntN(4) {
			r.scheduleFault(r.drawUniformDuration(r.duration/2), r.hideServer)
		}
		r.injectFaults()
		r.removeAllRules()
		r.startProbes()
		s.runFor(10 * time.Second)
	})
	s.close()
	for _, change := range s.adminStore.Map().History {
		if change.FormerTransition != nil && change.FormerTransition.IsReplacement {
			amendmentCount++
		}
	}
	defer s.releaseMemory()
	return amendmentCount, s.violation
}

func TestSelfHealingKeepsThePromises(t *testing.T) {
	amendedCount, totalCount := uint64(0), 0
	for seed := *firstHealingSeed; seed < *firstHealingSeed+*healingSeedCount; seed++ {
		amendmentCount, violation := runHealingSeed(seed)
		if violation != nil {
			t.Error(violation)
		}
		amendedCount += uint64(min(amendmentCount, 1))
		totalCount += amendmentCount
	}
	if t.Logf("%d seeds have %d amendments", amendedCount, totalCount); amendedCount < *healingSeedCount/10 {
		t.Errorf("%d of %d seeds have an amendment, expected a tenth", amendedCount, *healingSeedCount)
	}
}
