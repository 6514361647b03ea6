package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/scenario"
	"pickett.example/maskstore/internal/harness/timer"
)

const (
	// behaviorsPerReference is the number of behaviors between two runs with the servers stopped.
	behaviorsPerReference = 5
	// switchDelay is the time for a liar to notice that it is honest again, and to begin its restart.
	switchDelay = 200 * time.Millisecond
)

// LieComparison says what CompareLies measures.
type LieComparison struct {
	Behaviors  []byzantine.Behavior
	ValueSizes []int
	StopKind   string // fault.Kill or fault.Pause
}

// CompareLies applies the scenario's load once for each behavior, on one cluster. The scenario's only
// fault selects the servers that lie. Before and after every few behaviors, they are stopped instead.
func CompareLies(ctx context.Context, s *scenario.Scenario, options Options, comparison LieComparison) (result report.LieComparison, err error) {
	if len(s.Faults) != 1 || s.Faults[0].Kind != fault.Lie || s.Faults[0].At.Duration >= s.GetEnd() || options.ClientConfigPath != "" {
		return nil, fmt.Errorf("scenario %s must start its own cluster, and have exactly one fault, of kind %q, within the run", s.Name, fault.Lie)
	}
	errs := []error{load.CheckChoice("stop", comparison.StopKind, fault.Kill, fault.Pause), load.CheckRange("number of value sizes", len(comparison.ValueSizes), 1, 16)}
	for _, size := range comparison.ValueSizes {
		errs = append(errs, resizeValues(s, size).Normalize())
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	err = useLocalCluster(ctx, s, options, func(e *experiment, cluster target) error {
		for _, event := range comparison.listEvents(e.schedule[0], s.GetEnd()) {
			options.Logger.Info("measuring", "servers", event.Label)
			reports, err := e.measureSizes(ctx, cluster, event, comparison.ValueSizes)
			if err != nil {
				return fmt.Errorf("%s: %w", event.Label, err)
			}
			result = append(result, report.LieRun{Name: event.Label, IsReference: event.Kind != fault.Lie, Reports: reports})
		}
		return nil
	})
	return result, err
}

// listEvents returns the variants of lie in the order of their runs.
func (c LieComparison) listEvents(lie fault.Event, end time.Duration) []fault.Event {
	lie.End = end
	stop := lie
	stop.Kind, stop.Label = c.StopKind, "stopped"
	events := []fault.Event{stop}
	for behaviors := range slices.Chunk(c.Behaviors, behaviorsPerReference) {
		for _, behavior := range behaviors {
			lie.Behavior, lie.Label = string(behavior), string(behavior)
			events = append(events, lie)
		}
		events = append(events, stop)
	}
	return events
}

// resizeValues returns the scenario with another value size, and with keys of its own.
func resizeValues(s *scenario.Scenario, size int) *scenario.Scenario {
	resized := *s
	resized.Name, resized.KeyPrefix, resized.Values.MeanBytes = fmt.Sprintf("%d B", size), fmt.Sprintf("%s%d/", s.KeyPrefix, size), size
	return &resized
}

// measureSizes applies event and, at the same time, the load for each of sizes. Every load has new
// clients, because those that met an earlier lie would already avoid its servers.
func (e *experiment) measureSizes(ctx context.Context, cluster target, event fault.Event, sizes []int) ([]*report.Report, error) {
	var (
		start   time.Time
		loads   []func() error
		reports = make([]*report.Report, len(sizes))
	)
	for index, size := range sizes {
		sized := *e
		sized.Scenario, sized.logger = resizeValues(e.Scenario, size), slog.New(slog.DiscardHandler)
		source, err := sized.prepareShard(ctx, ctx, load.Shard{})
		if err != nil {
			return nil, err
		}
		defer source.close()
		generator := source.generator
		loads = append(loads, func() error {
			generator.Run(ctx, start, nil)
			err := generator.ReadBack(ctx)
			reports[index] = sized.buildReport(ctx, generator.GetRecording(), []fault.Event{event}, nil)
			return err
		})
	}
	start = time.Now()
	var tasks errgroup.Group
	for _, runLoad := range loads {
		tasks.Go(runLoad)
	}
	faultErr := e.newInjector(start, cluster, false).RunSchedule(ctx, []fault.Event{event})
	if err := errors.Join(faultErr, timer.SleepUntil(ctx, time.Now().Add(switchDelay)), tasks.Wait(), cluster.local.checkProcesses()); err != nil {
		return nil, err
	}
	return reports, cluster.local.waitUntilAllActive(ctx)
}
