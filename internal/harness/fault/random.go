package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/timer"
)

// RunRandom applies random faults until end. Every server must be a ChildProcess.
func (i *Injector) RunRandom(ctx context.Context, spec RandomSpec, end time.Duration, seed uint64) error {
	sites := groupServersBySite(i.Map)
	if err := load.CheckRange("random_faults.concurrency", spec.Concurrency, 0, len(sites)); err != nil {
		return err
	}
	isFaulty := make([]atomic.Bool, len(sites))
	group, ctx := errgroup.WithContext(ctx)
	for sequence := range spec.Concurrency {
		random := rand.New(rand.NewPCG(seed, ^uint64(sequence)))
		group.Go(func() error {
			for {
				start := time.Since(i.Start) + time.Duration(2*random.Float64()*float64(spec.MeanGap.Duration))
				if start >= end {
					return nil
				}
				if err := timer.SleepUntil(ctx, i.Start.Add(start)); err != nil {
					return err
				}
				site := random.IntN(len(sites))
				for isFaulty[site].Swap(true) {
					site = (site + 1) % len(sites)
				}
				if err := i.runUntilRecovered(ctx, i.drawEvent(spec, random, sites[site], start)); err != nil {
					return err
				}
				isFaulty[site].Store(false)
			}
		})
	}
	return group.Wait()
}

// drawEvent affects the whole site or one of its servers.
func (i *Injector) drawEvent(randomSpec RandomSpec, random *rand.Rand, site []int, start time.Duration) Event {
	behaviors := byzantine.ListBehaviors()
	spec := Spec{
		Kind:              randomSpec.Kinds[random.IntN(len(randomSpec.Kinds))],
		Behavior:          string(behaviors[1+random.IntN(len(behaviors)-1)]),
		Duration:          load.Duration{Duration: time.Duration((0.1 + 0.9*random.Float64()) * float64(randomSpec.MaxDuration.Duration))},
		Delay:             load.Duration{Duration: time.Duration(random.IntN(500)) * time.Millisecond},
		MegabitsPerSecond: float64(1 + random.IntN(100)),
	}
	if spec.Kind == WriterCrash {
		spec.Duration.Duration, site = WriterCrashDelay, nil
	} else if random.IntN(2) == 0 {
		site = site[random.IntN(len(site)):][:1]
	}
	return newEvent(spec, i.Map, site, start, random.Uint64())
}

// runUntilRecovered returns once the servers of event no longer count against the fault budget.
// A liar may have discarded writes that it acknowledged, so it is restarted and catches up.
func (i *Injector) runUntilRecovered(ctx context.Context, event Event) error {
	if err := i.runEvent(ctx, event); err != nil {
		return err
	}
	if event.Kind == Lie {
		restart := Spec{Kind: Kill, Duration: load.Duration{Duration: time.Millisecond}}
		return i.runUntilRecovered(ctx, newEvent(restart, i.Map, event.ServerIndexes, time.Since(i.Start), 0))
	}
	if err := i.waitUntilActive(ctx, event.ServerIndexes); err != nil {
		return fmt.Errorf("after fault %q: %w", event.Label, err)
	}
	return nil
}
