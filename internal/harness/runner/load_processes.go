package runner

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/scenario"
	"pickett.example/maskstore/internal/harness/timer"
	"pickett.example/maskstore/internal/harness/usage"
)

// ShardCommandName is the subcommand of the harness that must call ServeShard.
const ShardCommandName = "shard"

// shardStartDelay gives every load process the time to receive the start of the run before it passes.
const shardStartDelay = 100 * time.Millisecond

// shardSetup is the first of the three messages that a load process receives. The second is the start of the run,
// and the third starts the read-back. The process answers each with a shardReply.
type shardSetup struct {
	Scenario         *scenario.Scenario
	Shard            load.Shard
	ClientConfigPath string
	ClientDirectory  string
	ProfileDirectory string
	HasRealLinks     bool // so that no link is emulated
}

// shardReply ends a phase. Only the last reply has a recording.
type shardReply struct {
	Problem   string
	Recording load.Recording
}

type loadProcess struct {
	command  *exec.Cmd
	input    io.Closer
	requests *gob.Encoder
	replies  *gob.Decoder
}

// loadProcesses is the loadSource of a scenario with several load processes on this machine.
// They share its monotonic clock, so their merged history is checked as strictly as that of one process.
type loadProcesses struct {
	*experiment
	processes []*loadProcess
	recording load.Recording
}

// startLoadProcesses returns once every process has connected its clients and preloaded its keys.
func (e *experiment) startLoadProcesses(ctx context.Context, profileDirectory string) (*loadProcesses, error) {
	if err := e.checkBandwidthIsReal(); err != nil {
		return nil, err
	}
	e.logger.Info("starting load processes", "count", e.LoadProcessCount, "clients", e.CountClients())
	p := &loadProcesses{experiment: e}
	for range e.LoadProcessCount {
		process, err := startLoadProcess(ctx, e.harnessPath, e.LoadProcessCount)
		if err != nil {
			p.close()
			return nil, err
		}
		p.processes = append(p.processes, process)
	}
	runID := rand.Uint64()
	err := p.runPhase(func(index int) any {
		setup := shardSetup{
			Scenario: e.Scenario, Shard: load.Shard{Index: index, Count: e.LoadProcessCount, RunID: runID},
			ClientConfigPath: e.clientConfigPath, ClientDirectory: e.clientDirectory, HasRealLinks: e.network == nil,
		}
		if index == 0 {
			setup.ProfileDirectory = profileDirectory
		}
		return setup
	})
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func startLoadProcess(ctx context.Context, harnessPath string, processCount int) (*loadProcess, error) {
	command := exec.CommandContext(ctx, harnessPath, ShardCommandName)
	command.Env, command.Stderr = newLoadEnvironment(processCount), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return &loadProcess{command, input, gob.NewEncoder(input), gob.NewDecoder(output)}, command.Start()
}

// newLoadEnvironment divides the cores, because many runtimes that each use all would waste them on spinning threads.
func newLoadEnvironment(processCount int) []string {
	threadCount := min(max(2*runtime.GOMAXPROCS(0)/processCount, 2), runtime.GOMAXPROCS(0))
	return append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(threadCount))
}

// runPhase sends each process its message, and waits for all replies.
func (p *loadProcesses) runPhase(getMessage func(index int) any) error {
	errs := make([]error, len(p.processes))
	for index, process := range p.processes {
		errs[index] = process.requests.Encode(getMessage(index))
	}
	for index, process := range p.processes {
		var reply shardReply
		if errs[index] == nil {
			errs[index] = process.replies.Decode(&reply)
		}
		if reply.Problem != "" {
			errs[index] = errors.New(reply.Problem)
		}
		if errs[index] != nil {
			errs[index] = fmt.Errorf("load process %d: %w", index, errs[index])
		}
		p.recording.Add(reply.Recording)
	}
	return errors.Join(errs...)
}

func (p *loadProcesses) chooseStart() time.Time { return time.Now().Add(shardStartDelay) }

// applyLoad applies the faults of daemons from this process. The load processes apply those of links and clients.
func (p *loadProcesses) applyLoad(ctx context.Context, injector *fault.Injector, daemons usage.ListProcesses) error {
	var faults, shards errgroup.Group
	faults.Go(func() error { return injector.RunSchedule(ctx, p.schedule) })
	start := timer.ToWallClock(injector.Start)
	shards.Go(func() error { return p.runPhase(func(int) any { return start }) })
	measured := p.measureDaemons(ctx, injector.Start, daemons)
	err := errors.Join(faults.Wait(), shards.Wait())
	p.recording.Usage = append(p.recording.Usage, measured...)
	// A read-back is a burst, so none starts while an operation of another process is still being timed.
	p.logger.Info("reading back")
	return errors.Join(err, p.runPhase(func(int) any { return true }))
}

// measureDaemons returns the usage of daemons over the measured window, without that of this process.
func (e *experiment) measureDaemons(ctx context.Context, start time.Time, daemons usage.ListProcesses) []usage.Group {
	measured := usage.Measure(ctx, start.Add(e.Warmup.Duration), start.Add(e.GetEnd()), daemons)
	return slices.DeleteFunc(measured, func(group usage.Group) bool { return group.Name == usage.LoadGroup })
}

func (p *loadProcesses) getRecording() load.Recording { return p.recording }

func (p *loadProcesses) close() {
	for _, process := range p.processes {
		process.input.Close()
	}
	for _, process := range p.processes {
		_ = process.command.Wait() // runPhase has reported a process that ended early
	}
}

// ServeShard runs one load process of a Run, which writes to input and reads output.
func ServeShard(ctx context.Context, input io.Reader, output io.Writer) error {
	requests, replies := gob.NewDecoder(input), gob.NewEncoder(output)
	sendReply := func(recording load.Recording, problem error) error {
		reply := shardReply{Recording: recording}
		if problem != nil {
			reply.Problem = problem.Error()
		}
		return replies.Encode(reply)
	}
	var setup shardSetup
	if err := requests.Decode(&setup); err != nil {
		return fmt.Errorf("read the setup of a load process: %w", err)
	}
	source, err := openShard(ctx, setup)
	if err != nil {
		return sendReply(load.Recording{}, err)
	}
	defer source.close()
	var start time.Time
	if sendReply(load.Recording{}, nil) != nil || requests.Decode(&start) != nil {
		return nil // The run has ended, and reports why.
	}
	start = timer.FromWallClock(start)
	profiling := source.startProfiles(ctx, start, true, nil, setup.ProfileDirectory)
	err = source.runWorkloads(ctx, source.newInjector(start, target{}, false), nil)
	if sendReply(load.Recording{}, errors.Join(err, profiling.Wait())) != nil || requests.Decode(new(bool)) != nil {
		return nil
	}
	err = source.generator.ReadBack(ctx)
	recording := source.getRecording()
	for operation := range recording.Operations.All {
		operation.ClockErrorMicroseconds = uint32(timer.MaxWallClockError.Microseconds())
	}
	return sendReply(recording, err)
}

func openShard(ctx context.Context, setup shardSetup) (*shardLoad, error) {
	if err := setup.Scenario.Normalize(); err != nil { // restores the fields that gob omits
		return nil, err
	}
	options := Options{ClientDirectory: setup.ClientDirectory, Logger: slog.New(slog.DiscardHandler)}
	e, err := newExperiment(setup.Scenario, setup.ClientConfigPath, options)
	if err != nil {
		return nil, err
	}
	if setup.HasRealLinks {
		e.network = nil
	}
	e.schedule = slices.DeleteFunc(e.schedule, func(event fault.Event) bool { return fault.NeedsAgents(event.Kind) })
	return e.prepareShard(ctx, ctx, setup.Shard)
}
