package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/timer"
)

// startProfiles runs writeProfiles in the returned group, unless directory is empty.
func (e *experiment) startProfiles(
	ctx context.Context, start time.Time, hasClients bool, local *localCluster, directory string,
) *errgroup.Group {
	var profiling errgroup.Group
	if directory != "" {
		profiling.Go(func() error { return e.writeProfiles(ctx, start, hasClients, local, directory) })
	}
	return &profiling
}

// writeProfiles profiles the measured window: in this process if it has clients, and in a local cluster
// the last server, which no shipped scenario makes faulty, and the first repair agent.
func (e *experiment) writeProfiles(
	ctx context.Context, start time.Time, hasClients bool, local *localCluster, directory string,
) error {
	if err := errors.Join(os.MkdirAll(directory, 0o755), timer.SleepUntil(ctx, start.Add(e.Warmup.Duration))); err != nil {
		return err
	}
	profilers := map[string]func(io.Writer) error{}
	if hasClients {
		profilers["load.pprof"] = func(output io.Writer) error {
			if err := pprof.StartCPUProfile(output); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
			return timer.SleepUntil(ctx, start.Add(e.GetEnd()))
		}
	}
	if local != nil {
		for name, process := range map[string]*devcluster.Process{"server.pprof": local.Servers[len(local.Servers)-1], "agent.pprof": local.RepairAgents[0]} {
			profilers[name] = func(output io.Writer) error { return fetchProfile(ctx, process, e.Duration.Duration, output) }
		}
	}
	var group errgroup.Group
	for name, profile := range profilers {
		group.Go(func() error {
			file, err := os.Create(filepath.Join(directory, name))
			if err != nil {
				return err
			}
			return errors.Join(profile(file), file.Close())
		})
	}
	return group.Wait()
}

func fetchProfile(ctx context.Context, process *devcluster.Process, duration time.Duration, output io.Writer) error {
	address := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", process.MonitorAddress, max(duration/time.Second, 1))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("CPU profile of %s: %s", process.ID, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
