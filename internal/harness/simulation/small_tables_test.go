package simulation

import (
	"runtime"
	"testing"

	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestSeedsWithSmallRequestTablesKeepThePromises(t *testing.T) {
	slowtest.SkipIfShort(t)
	campaign := Campaign{
		Options:   Options{Ballots: BallotsFromStart, HasSmallTables: true},
		SeedCount: 200, WorkerCount: runtime.GOMAXPROCS(0), MaxViolationCount: 3,
	}
	summary := campaign.Run(t.Context())
	for _, violation := range summary.Violations {
		t.Errorf("%v\nto see the run: maskstore-harness simulate --ballots %s --small-tables --first-seed %d --seeds 1 --trace",
			violation, BallotsFromStart, violation.Seed)
	}
	for _, name := range []string{CountEvictedSuccesses, CountFullTables, CountStoredChunks, CountChunkMatches} {
		if summary.Counts[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestEvictedRequestKeepsItsOutcome(t *testing.T) {
	for name, repairRecord := range map[string]func(*script){
		"settle": (*script).settleAfterAnInterruptedWrite,
		"recover": func(s *script) {
			wipeDisks(s.servers[:7]...)
			s.requireSuccess(s.startRecover(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWriteScript(t, BallotsFromStart)
			s.tableCapacity = requesttable.DefaultCapacity
			s.tableCapacity.EntryCount = 1
			s.tableCapacity.RetainedCount = 3
			request := s.newRepetition(s.record, false)
			s.runCopy(request, nil, nil)
			s.runUpdate()
			repairRecord(s)
			s.runCopy(request, nil, errSuccessWithoutETag)
			s.runCopy(s.newRepetition(s.record, false), nil, proposer.ErrTableFull)
		})
	}
}
