package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/harness/simulation"
	"pickett.example/maskstore/internal/util/progress"
)

func newSimulateCommand() *cobra.Command {
	var campaign simulation.Campaign
	var printsJSON, printsTrace bool
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run the protocol code under simulated faults, one run for each seed",
		Long:  "A seed determines its run completely. To see one, pass --first-seed SEED --seeds 1 --trace. Exits with 1 after a violation.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if campaign.WorkerCount < 1 {
				return fmt.Errorf("--workers is %d, expected at least 1", campaign.WorkerCount)
			}
			if campaign.Mutation != "" && !slices.Contains(simulation.Mutations, campaign.Mutation) {
				return fmt.Errorf("--mutation is %q, expected one of %v", campaign.Mutation, simulation.Mutations)
			}
			if !slices.Contains(simulation.Transports, campaign.Transport) {
				return fmt.Errorf("--transport is %q, expected one of %v", campaign.Transport, simulation.Transports)
			}
			if !slices.Contains(simulation.BallotModes, campaign.Ballots) {
				return fmt.Errorf("--ballots is %q, expected one of %v", campaign.Ballots, simulation.BallotModes)
			}
			if printsTrace {
				campaign.Trace, campaign.WorkerCount = command.OutOrStdout(), 1
			}
			return runCampaign(command, campaign, printsJSON)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&campaign.HasPatches, "patches", false, "add patches to every seed, and not only to every fourth")
	flags.BoolVar(&campaign.HasSteadyWriters, "steady-writers", false, "keep writing one record during the progress checks")
	flags.BoolVar(&campaign.HasLargeChanges, "large-changes", false, "give every seed membership changes that take several epochs")
	flags.Uint64Var(&campaign.SeedCount, "seeds", 10000, "number of seeds")
	flags.Uint64Var(&campaign.FirstSeed, "first-seed", 0, "the lowest seed")
	flags.IntVar(&campaign.WorkerCount, "workers", runtime.GOMAXPROCS(0), "seeds to run in parallel")
	flags.IntVar(&campaign.MaxViolationCount, "max-violations", 10, "stop after this many violations; 0 for no limit")
	flags.StringVar((*string)(&campaign.Mutation), "mutation", "", fmt.Sprintf("inject a flaw: one of %v", simulation.Mutations))
	flags.StringVar((*string)(&campaign.Transport), "transport", string(simulation.TransportBySeed),
		fmt.Sprintf("what the clients use: one of %v", simulation.Transports))
	flags.StringVar((*string)(&campaign.Ballots), "ballots", string(simulation.BallotsBySeed),
		fmt.Sprintf("when the cluster activates ballots: one of %v", simulation.BallotModes))
	flags.BoolVar(&campaign.ChecksOnlyResults, "results-only", false, "check only what operations return, not the servers' states")
	flags.BoolVar(&campaign.HasSmallTables, "small-tables", false, "give request tables a capacity that most seeds exceed")
	flags.BoolVar(&printsTrace, "trace", false, "print every message, fault and operation")
	flags.BoolVar(&printsJSON, "json", false, "print the summary as JSON")
	return command
}

func runCampaign(command *cobra.Command, campaign simulation.Campaign, printsJSON bool) (err error) {
	debug.SetGCPercent(simulation.GCPercent)
	debug.SetMemoryLimit(simulation.MemoryLimitBytes)
	bar := progress.NewBar(command.ErrOrStderr(), "simulating", int64(campaign.SeedCount), "seeds")
	campaign.OnSeedDone = func() { _ = bar.Add64(1) }
	startTime := time.Now()
	summary, err := waitForSummary(command.Context(), campaign.Run)
	if _ = bar.Exit(); err != nil {
		return err
	}
	if printsJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(summary)
	} else {
		err = writeSummary(command.OutOrStdout(), summary, time.Since(startTime))
	}
	if err == nil && len(summary.Violations) > 0 {
		return fmt.Errorf("%d of %d seeds failed", len(summary.Violations), summary.SeedCount)
	}
	if err == nil {
		return command.Context().Err()
	}
	return err
}

// seedExitTimeout is how long an interrupted campaign waits for its running seeds.
const seedExitTimeout = 5 * time.Second

// waitForSummary abandons run if it outlasts ctx, because a seed that hangs cannot be canceled.
func waitForSummary(ctx context.Context, run func(context.Context) simulation.Summary) (simulation.Summary, error) {
	summaries := make(chan simulation.Summary, 1)
	go func() { summaries <- run(ctx) }()
	select {
	case summary := <-summaries:
		return summary, nil
	case <-ctx.Done():
	}
	select {
	case summary := <-summaries:
		return summary, nil
	case <-time.After(seedExitTimeout):
		return simulation.Summary{}, fmt.Errorf("a seed still ran %s after the interruption: %w", seedExitTimeout, ctx.Err())
	}
}

func writeSummary(output io.Writer, summary simulation.Summary, duration time.Duration) error {
	for _, violation := range summary.Violations {
		fmt.Fprintln(output, violation)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, name := range slices.Sorted(maps.Keys(summary.Counts)) {
		fmt.Fprintf(table, "%s\t%d\n", name, summary.Counts[name])
	}
	fmt.Fprintf(table, "%d seeds in %v, %d violations\n", summary.SeedCount, duration.Round(time.Millisecond), len(summary.Violations))
	return table.Flush()
}
