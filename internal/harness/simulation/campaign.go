package simulation

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// GCPercent suits a process that runs a Campaign. The live heap is tiny, so by default the collector would run almost constantly.
const GCPercent = 1000

// MemoryLimitBytes is the soft limit that goes with GCPercent, which would multiply the occasional large heap by eleven.
const MemoryLimitBytes = 4 << 30

// Campaign is a range of seeds.
type Campaign struct {
	Options
	FirstSeed   uint64
	SeedCount   uint64
	WorkerCount int
	// MaxViolationCount, if positive, ends the campaign early.
	MaxViolationCount int
	// OnSeedDone, if set, is called after each seed, by one worker at a time.
	OnSeedDone func()
}

// Summary is the outcome of a Campaign.
type Summary struct {
	SeedCount uint64 `json:"seed_count"`
	// Violations is ordered by seed. The seeds that ran have no gap, so the first
	// violation does not depend on the number of workers.
	Violations []*Violation `json:"violations"`
	Counts     Counts       `json:"counts"`
}

// Run executes the seeds in parallel until they are done or ctx ends.
func (c Campaign) Run(ctx context.Context) Summary {
	summary := Summary{Counts: Counts{}}
	var mutex sync.Mutex
	// exchangeSeed records the worker's last result, and returns its next seed.
	exchangeSeed := func(last *Result) (seed uint64, ok bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if last != nil {
			if summary.Counts.Add(last.Counts); last.Violation != nil {
				summary.Violations = append(summary.Violations, last.Violation)
			}
			if c.OnSeedDone != nil {
				c.OnSeedDone()
			}
		}
		if summary.SeedCount == c.SeedCount || ctx.Err() != nil || c.MaxViolationCount > 0 && len(summary.Violations) >= c.MaxViolationCount {
			return 0, false
		}
		summary.SeedCount++
		return c.FirstSeed + summary.SeedCount - 1, true
	}
	var workers sync.WaitGroup
	for range c.WorkerCount {
		workers.Go(func() {
			for seed, ok := exchangeSeed(nil); ok; {
				result := Run(seed, c.Options)
				seed, ok = exchangeSeed(&result)
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Violations, func(a, b *Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}
