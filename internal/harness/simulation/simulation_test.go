package simulation

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/testutil/corelock"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

const (
	testSeedCount     = 2000
	mutationSeedCount = 5000
)

func TestMain(m *testing.M) {
	corelock.Share()
	debug.SetGCPercent(GCPercent)
	debug.SetMemoryLimit(MemoryLimitBytes)
	os.Exit(m.Run())
}

func TestSeedsKeepThePromises(t *testing.T) {
	slowtest.SkipIfShort(t)
	summary := Campaign{SeedCount: testSeedCount, WorkerCount: runtime.GOMAXPROCS(0), MaxViolationCount: 3}.Run(t.Context())
	for _, violation := range summary.Violations {
		t.Errorf("%v\nto see the run: maskstore-harness simulate --first-seed %d --seeds 1 --trace", violation, violation.Seed)
	}
	for _, name := range []string{
		CountReads, CountWrites, CountEarlierWrites, CountAbandoned, CountCrashes, CountPowerLosses, CountWipes, CountRollbacks,
		CountBlockFaults, CountFileFaults, CountFullDisks,
		CountCorruptions, CountDiskErrors, CountPauses, CountAgentCrashes, CountLinkFaults, CountActivations, CountUndecided,
		CountBatchCopies, CountListDigests,
		CountSuspects, CountEpochs, CountLiveWithQuorum, CountLiveWithAll, CountSettled, CountRecoveries,
		CountLostWrites, CountMissedRecoveries, CountConditionalWrites, CountConflicts,
		CountOutlastedRecoveries, CountOutlastedSettlements, CountRepeatedSettlements, CountRepeatedRecoveries,
		CountPatches, CountRefusedPatches, CountCarriedPatches,
		CountProductionSeeds, CountMessageSeeds, CountDatagramRequests, CountTLSRequests, CountRetransmissions, CountDials,
		CountQueueDrops, CountBlockedDatagrams, CountTransportLies, CountClientRestarts, CountEvictions,
		CountAddressChanges, CountMaintenanceRounds,
		CountBallotActivations, CountFailedPrepares, CountUnstableBases, CountPreemptedStores, CountEmptyBallots,
		CountReplacedWrites, CountContendedSeeds, CountRecognizedCopies, CountEvictedRequests,
	} {
		if summary.Counts[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
	if liveCount := summary.Counts[CountLiveWithQuorum]; liveCount < int(summary.SeedCount)*3/4 {
		t.Errorf("%d of %d seeds required progress with q servers, expected three quarters", liveCount, summary.SeedCount)
	}
}

func TestASeedDeterminesItsRun(t *testing.T) {
	slowtest.SkipIfShort(t)
	fingerprints := map[uint64]bool{}
	const seedCount = 120
	for seed := range uint64(seedCount) {
		var firstTrace, secondTrace strings.Builder
		first := Run(seed, Options{Trace: &firstTrace})
		second := Run(seed, Options{Trace: &secondTrace})
		untraced := Run(seed, Options{})
		if firstTrace.String() != secondTrace.String() || first.Fingerprint != second.Fingerprint || first.Fingerprint != untraced.Fingerprint {
			t.Errorf("the runs of seed %d differ", seed)
		}
		fingerprints[first.Fingerprint] = true
	}
	if len(fingerprints) != seedCount {
		t.Errorf("%d seeds gave %d distinct runs", seedCount, len(fingerprints))
	}
}

func TestEveryMutationIsCaught(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, mutation := range Mutations {
		t.Run(string(mutation), func(t *testing.T) {
			campaign := Campaign{
				Options:   Options{Mutation: mutation},
				SeedCount: mutationSeedCount, WorkerCount: runtime.GOMAXPROCS(0), MaxViolationCount: 1,
			}
			summary := campaign.Run(t.Context())
			// Some flaws also cause outages or storage errors. Those do not count as catching them.
			for len(summary.Violations) > 0 && !summary.Violations[0].Kind.IsWrongAnswer() {
				campaign.FirstSeed = summary.Violations[0].Seed + 1
				campaign.SeedCount = mutationSeedCount - campaign.FirstSeed
				summary = campaign.Run(t.Context())
			}
			if len(summary.Violations) == 0 {
				t.Fatalf("%d seeds gave no wrong answer", mutationSeedCount)
			}
			if violation := summary.Violations[0]; !violation.Kind.IsWrongAnswer() {
				t.Errorf("expected a safety violation, got %v", violation)
			}
		})
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		Run(seed, Options{})
	}
}
