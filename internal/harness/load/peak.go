package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/harness/history"
)

// peakOutstandingPerClient gives the concurrency of scenarios/peak.toml.
const peakOutstandingPerClient = 128

// GetPeakRate returns the operations per second that peak_multiple refers to, or 0 if they are unknown.
func (p *Plan) GetPeakRate() float64 { return p.Peak }

// deriveRates runs the workloads that have a PeakMultiple as closed loops, and sets their Rate.
// The peak is measured on the same cluster just before the run, because it differs between machines and days.
func (g *Generator) deriveRates(ctx context.Context) error {
	closed := *g.plan
	closed.Workloads = slices.DeleteFunc(slices.Clone(closed.Workloads), func(w Workload) bool { return w.PeakMultiple == 0 })
	if len(closed.Workloads) == 0 || closed.Peak > 0 {
		return nil
	}
	if g.shard.Count > 1 || closed.Preload != PreloadWrite {
		return fmt.Errorf("peak_multiple is set with %d load processes and preload %q, expected 1 and %q", g.shard.Count, closed.Preload, PreloadWrite)
	}
	closed.Timeout.Duration = sweepRetryTimeout
	for index := range closed.Workloads {
		w := &closed.Workloads[index]
		w.Rate, w.PeakMultiple, w.Outstanding = 0, 0, peakOutstandingPerClient*w.ClientCount
	}
	peakRate, err := NewGenerator(&closed, Shard{}, g.clients[:closed.CountClients()]).measureRate(ctx)
	if err != nil {
		return fmt.Errorf("measure the peak: %w", err)
	}
	g.plan.Peak = peakRate
	for index, w := range g.plan.Workloads {
		if w.PeakMultiple > 0 {
			g.plan.Workloads[index].Rate = w.PeakMultiple * peakRate
		}
	}
	return nil
}

// measureRate fails if an operation does, because a failed write could take effect in the following run.
func (g *Generator) measureRate(ctx context.Context) (float64, error) {
	if err := g.Preload(ctx); err != nil {
		return 0, err
	}
	g.Run(ctx, time.Now(), nil)
	count := 0
	for operation := range g.recording.Operations.All {
		if operation.Outcome != history.Succeeded {
			return 0, fmt.Errorf("the outcome of a %s is %s: %q", operation.Kind, operation.Outcome, g.recording.ErrorSamples)
		}
		if operation.Return >= g.plan.Warmup.Duration && operation.Return < g.plan.GetEnd() {
			count++
		}
	}
	return float64(count) / g.plan.Duration.Seconds(), ctx.Err()
}
