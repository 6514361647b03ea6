package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/network"
	"pickett.example/maskstore/internal/harness/timer"
)

// RecoveryTimeout is how long a restarted server may take to become active.
const RecoveryTimeout = 3 * time.Minute

// Injector applies events to what this process controls, and skips the rest: in a
// distributed run, other processes apply their parts of the same schedule.
type Injector struct {
	Map       *cluster.Map
	Processes map[int]Process // by server index
	Agents    []ChildProcess
	Network   *network.Network
	// CrashWriter starts a write, and stops its client when ctx ends.
	CrashWriter func(ctx context.Context, random *rand.Rand) error
	// CrashWriters performs the partial writes of a CrashedWriters event.
	CrashWriters func(ctx context.Context, event Event, random *rand.Rand) error
	// RestartClients restarts share of this process's clients within duration.
	RestartClients func(ctx context.Context, share float64, duration time.Duration) error
	// RunCommand runs the command of event, if that is this process's job.
	RunCommand func(ctx context.Context, event Event) error
	Logger     *slog.Logger
	Start      time.Time // of the run

	mutex    sync.Mutex
	applied  []Event
	lieCount map[int]int // lies in progress, by server index
}

// RunSchedule applies events at their times, and returns when each has ended or lasts forever.
func (i *Injector) RunSchedule(ctx context.Context, events []Event) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, event := range events {
		group.Go(func() error {
			if err := timer.SleepUntil(ctx, i.Start.Add(event.Start)); err != nil {
				return err
			}
			return i.runEvent(ctx, event)
		})
	}
	return group.Wait()
}

// GetEvents returns the events that were applied, with their actual times, in order of Start.
func (i *Injector) GetEvents() []Event {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.SortedFunc(slices.Values(i.applied), CompareStarts)
}

// EndPermanentFaults ends the lies and pauses that have no duration, in a cluster that outlives the run.
func (i *Injector) EndPermanentFaults() error {
	var errs []error
	for _, event := range i.GetEvents() {
		if event.End == Forever && NeedsProcess(event.Kind) {
			errs = append(errs, i.applyToTargets(&event, network.Condition{}, event.endOnProcess))
		}
	}
	return errors.Join(errs...)
}

func (i *Injector) runEvent(ctx context.Context, event Event) error {
	i.Logger.Info("fault begins", "fault", event.Label)
	event.Start = time.Since(i.Start)
	defer func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.applied = append(i.applied, event)
	}()
	if event.Kind == WriterCrash && i.CrashWriter != nil {
		ctx, cancel := context.WithTimeout(ctx, event.Duration.Duration)
		defer cancel()
		return i.CrashWriter(ctx, rand.New(rand.NewPCG(event.seed, 0)))
	}
	if event.Kind == CrashedWriters && i.CrashWriters != nil {
		return i.CrashWriters(ctx, event, rand.New(rand.NewPCG(event.seed, 0)))
	}
	if event.Kind == RestartClients && i.RestartClients != nil {
		return i.RestartClients(ctx, event.Share, event.Duration.Duration)
	}
	if event.Command != "" {
		err := i.RunCommand(ctx, event)
		event.End = max(event.End, time.Since(i.Start))
		return err
	}
	i.countLies(&event, 1)
	if err := i.applyToTargets(&event, event.getCondition(), event.beginOnProcess); err != nil || event.End == Forever {
		return err
	}
	// A canceled run still ends the fault, so that it leaves no server paused.
	canceledErr := timer.SleepUntil(ctx, i.Start.Add(event.End))
	event.End = time.Since(i.Start)
	if err := i.applyToTargets(&event, network.Condition{}, event.endOnProcess); err != nil || canceledErr != nil {
		return cmp.Or(err, canceledErr)
	}
	i.countLies(&event, -1)
	if NeedsChildProcess(event.Kind) {
		event.Recovery = Forever
		if err := i.waitUntilActive(ctx, event.ServerIndexes); err != nil {
			i.Logger.Warn("servers did not become active", "fault", event.Label, "error", err)
			return ctx.Err()
		}
		event.Recovery = time.Since(i.Start) - event.End
	}
	i.Logger.Info("fault ended", "fault", event.Label, "recovery", event.Recovery)
	return nil
}

// applyToTargets acts on all servers and agents of event at once.
func (i *Injector) applyToTargets(event *Event, condition network.Condition, act func(Process) error) error {
	if len(event.Agents) > 0 && (slices.Min(event.Agents) < 0 || slices.Max(event.Agents) >= len(i.Agents)) {
		return fmt.Errorf("fault %q has agents %v, but the harness has started %d", event.Label, event.Agents, len(i.Agents))
	}
	var group errgroup.Group
	for _, agent := range event.Agents {
		group.Go(func() error { return act(i.Agents[agent]) })
	}
	for _, server := range event.ServerIndexes {
		switch process := i.Processes[server]; {
		case event.Kind == Bandwidth && i.Network != nil:
			i.Network.SetBandwidth(server, condition.BytesPerSecond)
		case NeedsNetwork(event.Kind) && i.Network != nil:
			i.Network.SetCondition(server, condition)
		case process != nil:
			group.Go(func() error { return act(process) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("fault %q: %w", event.Label, err)
	}
	return nil
}

func (i *Injector) countLies(event *Event, change int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.lieCount == nil {
		i.lieCount = map[int]int{}
	}
	if event.Kind == Lie {
		for _, server := range event.ServerIndexes {
			i.lieCount[server] += change
		}
	}
}

// waitUntilActive waits for the servers that are not lying.
func (i *Injector) waitUntilActive(ctx context.Context, servers []int) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	for _, server := range servers {
		i.mutex.Lock()
		isLying := i.lieCount[server] > 0
		i.mutex.Unlock()
		if child, ok := i.Processes[server].(ChildProcess); ok && !isLying {
			if err := child.WaitUntilReady(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
