package runner

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/harness/distributed"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/scenario"
	"pickett.example/maskstore/internal/harness/timer"
)

// finalClockReadingLead is how long before the start a process fixes it on its own clock.
const finalClockReadingLead = 500 * time.Millisecond

// Rendezvous is what all processes of a distributed run are told alike.
type Rendezvous struct {
	CollectorAddress string
	Start            time.Time // on the collector's clock; it also identifies the run
	// RecordingDirectory, if set, receives a copy of what the process sends to the collector.
	RecordingDirectory string
	// IsResumed marks an injector that replaces one which a power loss has ended. It joins after the start.
	IsResumed bool
}

func (r Rendezvous) getRunID() uint64 { return uint64(r.Start.Unix()) }

// waitForStart returns shortly before the start, with the start on the local clock.
func (r Rendezvous) waitForStart(ctx context.Context, clock *distributed.Clock) (time.Time, error) {
	start := clock.ToLocalTime(r.Start)
	if late := time.Since(start); late > 0 && !r.IsResumed {
		return start, fmt.Errorf("the process was ready %v after the start time %d", late.Round(time.Millisecond), r.Start.Unix())
	}
	err := timer.SleepUntil(ctx, start.Add(-finalClockReadingLead))
	return clock.ToLocalTime(r.Start), err
}

// sendPart also reports runErr to the collector, which would otherwise wait for the part.
func (r Rendezvous) sendPart(ctx context.Context, part *distributed.Part, runErr error) error {
	if runErr != nil {
		part.Problem = fmt.Sprintf("%.2000s", runErr)
	}
	var encoded bytes.Buffer
	if err := part.Encode(&encoded); err != nil {
		return err
	}
	if r.RecordingDirectory != "" {
		path := filepath.Join(r.RecordingDirectory, fmt.Sprintf("%d-%d.recording", part.Shard.RunID, part.Shard.Index))
		if part.Shard.IsSuccessor {
			path += "-successor"
		}
		runErr = errors.Join(runErr, os.MkdirAll(r.RecordingDirectory, 0o755), os.WriteFile(path, encoded.Bytes(), 0o644))
	}
	return errors.Join(runErr, distributed.Upload(ctx, r.CollectorAddress, encoded.Bytes()))
}

// RunLoadProcess runs one shard of the load, and sends its recording to the collector.
func RunLoadProcess(ctx context.Context, s *scenario.Scenario, options Options, rendezvous Rendezvous, machine Machine, processIndex int) error {
	e, err := joinCluster(s, options)
	if err != nil {
		return err
	}
	processCount, err := e.countProcesses(machine)
	if err != nil {
		return err
	}
	if processIndex > 0 {
		e.logger, options.ProfileDirectory = slog.New(slog.DiscardHandler), ""
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clock, err := distributed.TrackClock(ctx, rendezvous.CollectorAddress, rendezvous.Start)
	if err != nil {
		return err
	}
	part := &distributed.Part{Shard: load.Shard{Index: processIndex*machine.Count + machine.Index, Count: processCount * machine.Count, RunID: rendezvous.getRunID()}}
	part.Shard.IsSuccessor, e.ClientStart = s.IsUpgrade(), machine.GetClientStart(s)
	return rendezvous.sendPart(ctx, part, e.recordShard(ctx, rendezvous, clock, part, options.ProfileDirectory))
}

func (e *experiment) recordShard(
	ctx context.Context, rendezvous Rendezvous, clock *distributed.Clock, part *distributed.Part, profileDirectory string,
) (err error) {
	if part.RoundTrips, err = e.measureRoundTrips(ctx); err != nil {
		return err
	}
	setupContext, cancel := context.WithDeadline(ctx, clock.ToLocalTime(rendezvous.Start).Add(-finalClockReadingLead))
	defer cancel()
	source, err := e.prepareShard(ctx, setupContext, part.Shard)
	if err != nil {
		return fmt.Errorf("before the start time: %w", err)
	}
	defer source.close()
	start, err := rendezvous.waitForStart(ctx, clock)
	if err != nil {
		return err
	}
	injector, profiling := e.newInjector(start, target{}, false), e.startProfiles(ctx, start, true, nil, profileDirectory)
	defer e.startStealMeasurement(ctx, start, part)()
	err = source.applyLoad(ctx, injector, nil)
	part.Recording, part.SharesCertificate = source.getRecording(), e.clientDirectory == ""
	clock.ConvertHistory(part.Operations, start, rendezvous.Start)
	return errors.Join(err, profiling.Wait())
}

// RunInjector applies the scenario's lies, pauses and server commands to the servers in options.DaemonDirectory,
// answers the probes, and sends the servers' CPU and memory use to the collector.
func RunInjector(ctx context.Context, s *scenario.Scenario, options Options, rendezvous Rendezvous) error {
	return runObserver(ctx, s, options, rendezvous, func(ctx context.Context, e *experiment, clock *distributed.Clock, part *distributed.Part) error {
		return e.injectFaults(ctx, rendezvous, clock, options.DaemonDirectory, part)
	})
}

// runObserver runs a process that has no clients, and sends the collector the part that record has filled.
func runObserver(
	ctx context.Context, s *scenario.Scenario, options Options, rendezvous Rendezvous,
	record func(context.Context, *experiment, *distributed.Clock, *distributed.Part) error,
) error {
	e, err := joinCluster(s, options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clock, err := distributed.TrackClock(ctx, rendezvous.CollectorAddress, rendezvous.Start)
	if err != nil {
		return err
	}
	part := &distributed.Part{Shard: load.Shard{Index: rand.Int(), RunID: rendezvous.getRunID()}}
	return rendezvous.sendPart(ctx, part, record(ctx, e, clock, part))
}

func (e *experiment) injectFaults(ctx context.Context, rendezvous Rendezvous, clock *distributed.Clock, directory string, part *distributed.Part) error {
	processes, listProcesses, err := e.attachDaemons(directory)
	if err != nil {
		return err
	}
	if err := e.startResponders(ctx, processes); err != nil {
		return err
	}
	start, err := rendezvous.waitForStart(ctx, clock)
	if err != nil {
		return err
	}
	injector := e.newInjector(start, target{processes: processes, listProcesses: listProcesses}, false)
	var faults errgroup.Group
	joinedAt := time.Since(start) // positive only if the injector is resumed
	events := slices.DeleteFunc(slices.Clone(e.schedule), func(event fault.Event) bool { return event.End <= joinedAt })
	faults.Go(func() error { return injector.RunSchedule(ctx, events) })
	defer e.startStealMeasurement(ctx, start, part)()
	part.Usage = e.measureDaemons(ctx, start, listProcesses)
	if joinedAt > e.Warmup.Duration {
		for index := range part.Usage { // The report divides by the whole duration.
			part.Usage[index].CPUSeconds *= e.Duration.Seconds() / max(e.GetEnd()-joinedAt, time.Second).Seconds()
		}
	}
	// Faults without a duration last for one more timeout, until the load's last operation has ended.
	return errors.Join(faults.Wait(), timer.SleepUntil(ctx, start.Add(e.GetEnd()+e.Timeout.Duration)), injector.EndPermanentFaults())
}

// CollectOptions say what the collector waits for.
type CollectOptions struct {
	Listener       net.Listener
	Start          time.Time
	InjectorCount  int
	Timeout        time.Duration // from the end of the load
	RecordingPaths []string      // recordings that are read from files instead
}

// Collect is the reference clock of a distributed run. It runs the administrator's commands, and merges
// and checks the recordings.
func Collect(ctx context.Context, s *scenario.Scenario, options Options, collect CollectOptions) (*report.Report, error) {
	e, err := joinCluster(s, options)
	if err != nil {
		return nil, err
	}
	collector := distributed.NewCollector(Rendezvous{Start: collect.Start}.getRunID(), e.KeyCount, collect.InjectorCount)
	collector.HasSuccessors = s.IsUpgrade()
	for _, path := range collect.RecordingPaths {
		encoded, err := os.ReadFile(path)
		if err = cmp.Or(err, collector.AddPart(bytes.NewReader(encoded))); err != nil {
			return nil, fmt.Errorf("recording %s: %w", path, err)
		}
	}
	e.logger.Info("waiting for recordings", "address", collect.Listener.Addr(), "start_in", time.Until(collect.Start).Round(time.Second))
	collectContext, cancel := context.WithDeadline(ctx, collect.Start.Add(e.GetEnd()+collect.Timeout))
	defer cancel()
	stopWatching := e.watchAgents(ctx, collect.Start)
	var commands errgroup.Group
	if len(collect.RecordingPaths) == 0 { // Otherwise the run is over.
		commands.Go(func() error { return e.runAdminCommands(ctx, collect.Start) })
	}
	parts, missingErr := collector.Collect(collectContext, collect.Listener)
	found, commandErr := stopWatching(), commands.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	r := e.buildMergedReport(ctx, parts)
	e.addDetection(r, found, e.schedule, false)
	if commandErr != nil {
		r.AddProblem("%v", commandErr)
	}
	if missingErr != nil {
		r.AddProblem("%v; a read of a value from a missing recording shows as a violation", missingErr)
	}
	return r, nil
}

// runAdminCommands runs the commands, and puts their actual times in the schedule.
func (e *experiment) runAdminCommands(ctx context.Context, start time.Time) error {
	var commands, others []fault.Event
	for _, event := range e.schedule {
		if event.Kind == fault.AdminCommand {
			commands = append(commands, event)
		} else {
			others = append(others, event)
		}
	}
	injector := e.newInjector(start, target{}, true)
	err := injector.RunSchedule(ctx, commands)
	e.schedule = slices.Concat(others, injector.GetEvents())
	slices.SortStableFunc(e.schedule, fault.CompareStarts)
	return err
}

func (e *experiment) buildMergedReport(ctx context.Context, parts []*distributed.Part) *report.Report {
	const maxMessageCount = 5
	var (
		merged   load.Recording
		problems []string
	)
	for _, part := range parts {
		merged.Add(part.Recording)
		if part.Problem != "" {
			problems = append(problems, part.Problem)
		}
	}
	var totalError, maxError, operationCount float64
	for operation := range merged.Operations.All {
		milliseconds := float64(operation.ClockErrorMicroseconds) / 1000
		totalError, maxError, operationCount = totalError+milliseconds, max(maxError, milliseconds), operationCount+1
	}
	r := e.buildReport(ctx, merged, e.schedule, mergeRoundTrips(parts))
	e.addProbes(r, parts)
	e.addMachineNotes(r, parts)
	r.AddNote("merged %d recordings; the check allows for a clock error of %.3f ms on average, %.3f ms at most", len(parts), totalError/max(operationCount, 1), maxError)
	addIdentityNote(r, slices.ContainsFunc(parts, func(part *distributed.Part) bool { return part.SharesCertificate }))
	if len(problems) > 0 {
		r.AddProblem("%d processes failed: %q", len(problems), problems[:min(len(problems), maxMessageCount)])
	}
	return r
}
