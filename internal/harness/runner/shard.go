package runner

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/usage"
)

// loadSource is the clients of a run, which are connected and have preloaded the keys.
type loadSource interface {
	// chooseStart returns the earliest time at which the load can start.
	chooseStart() time.Time
	// applyLoad runs the workloads and the faults from injector.Start, and then reads the keys back.
	applyLoad(ctx context.Context, injector *fault.Injector, daemons usage.ListProcesses) error
	getRecording() load.Recording
	close()
}

// shardLoad is the loadSource of the clients in this process.
type shardLoad struct {
	*experiment
	shard     load.Shard
	clients   clientSet
	generator *load.Generator
}

// prepareShard opens the shard's clients. Within setupContext it connects them and preloads the shard's keys.
func (e *experiment) prepareShard(ctx, setupContext context.Context, shard load.Shard) (*shardLoad, error) {
	clients, err := e.openClients(ctx, shard)
	if err != nil {
		return nil, err
	}
	e.logger.Info("connecting", "clients", len(clients))
	e.connectClients(setupContext, clients)
	allClients, err := e.insertGatewayClients(shard, clients)
	if err != nil {
		clients.close()
		return nil, err
	}
	generator, startedAt := load.NewGenerator(&e.Plan, shard, allClients), time.Now()
	if err := generator.Preload(setupContext); err != nil {
		clients.close()
		return nil, err
	}
	e.logger.Info("ready for load", "preload", e.Preload, "preload_duration", time.Since(startedAt).Round(time.Millisecond))
	return &shardLoad{e, shard, clients, generator}, nil
}

func (s *shardLoad) chooseStart() time.Time { return time.Now() }

func (s *shardLoad) applyLoad(ctx context.Context, injector *fault.Injector, daemons usage.ListProcesses) error {
	faultErr := s.runWorkloads(ctx, injector, daemons)
	s.logger.Info("reading back")
	return errors.Join(faultErr, s.generator.ReadBack(ctx))
}

// runWorkloads also applies the faults. Only the first shard crashes writers.
func (s *shardLoad) runWorkloads(ctx context.Context, injector *fault.Injector, daemons usage.ListProcesses) error {
	injector.RestartClients = s.clients.restart
	s.generator.IsRevoked = s.newRevocationFilter(s.schedule)
	if s.shard.Index == 0 {
		injector.CrashWriter = func(ctx context.Context, random *rand.Rand) error {
			return s.crashWriter(ctx, s.generator, random)
		}
		injector.CrashWriters = func(ctx context.Context, event fault.Event, random *rand.Rand) error {
			return s.crashWriters(ctx, s.generator, event, random)
		}
	}
	var faults errgroup.Group
	if s.FindClientStart() != nil {
		faults.Go(func() error { return s.clients.start(ctx, injector.Start) })
	}
	faults.Go(func() error { return injector.RunSchedule(ctx, s.schedule) })
	faults.Go(func() error { return injector.RunRandom(ctx, s.RandomFaults, s.GetEnd(), s.Seed) })
	s.generator.Run(ctx, injector.Start, daemons)
	return faults.Wait()
}

func (s *shardLoad) getRecording() load.Recording { return s.generator.GetRecording() }

func (s *shardLoad) close() { s.clients.close() }
