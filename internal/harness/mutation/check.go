// Package mutation checks the simulation: it injects one flaw at a time, and requires a violation.
// A flaw in the source is applied with "go build -overlay", so the product has no hook for it.
package mutation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"pickett.example/maskstore/internal/harness/simulation"
)

// Options are the arguments of Check.
type Options struct {
	ModuleDirectory string
	SeedCount       uint64
	WorkerCount     int
	// ChecksOnlyResults has the meaning that it has in simulation.Options.
	ChecksOnlyResults bool
}

// Check returns the violation of the first seed that catches m.
// It fails if no seed gives a wrong answer, or if m.Test passes.
func (m Mutation) Check(ctx context.Context, options Options) (*simulation.Violation, error) {
	directory, err := os.MkdirTemp("", "maskstore-mutation-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	overlayFlag, err := m.writeOverlay(options.ModuleDirectory, directory)
	if err != nil {
		return nil, err
	}
	if m.Test != "" {
		output, err := runGo(ctx, options.ModuleDirectory, overlayFlag, "test", "-count=1", "-run", "^"+m.Test+"$", cmp.Or(m.TestPackage, "./internal/harness/simulation"))
		if !bytes.Contains(output, []byte("--- FAIL: "+m.Test)) {
			return nil, errors.Join(fmt.Errorf("%s did not fail:\n%s", m.Test, output), err)
		}
	}
	return m.runSeeds(ctx, options, overlayFlag)
}

// runSeeds goes on past an outage or an error, which does not count as catching a flaw unless m.BreaksProgress.
func (m Mutation) runSeeds(ctx context.Context, options Options, overlayFlag string) (*simulation.Violation, error) {
	for firstSeed := uint64(0); firstSeed < options.SeedCount; {
		violation, err := m.findViolation(ctx, options, overlayFlag, firstSeed)
		if err != nil {
			return nil, err
		}
		if violation == nil {
			break
		}
		if unmutated := simulation.Run(violation.Seed, simulation.Options{Ballots: m.Ballots}).Violation; unmutated != nil {
			return nil, fmt.Errorf("the seed also fails without the mutation: %w", unmutated)
		}
		if violation.Kind.IsWrongAnswer() || m.BreaksProgress && violation.Kind == simulation.ViolationNoProgress {
			return violation, nil
		}
		firstSeed = violation.Seed + 1
	}
	return nil, fmt.Errorf("%d seeds gave no wrong answer", options.SeedCount)
}

// findViolation returns the first violation from firstSeed on, or nil.
func (m Mutation) findViolation(
	ctx context.Context, options Options, overlayFlag string, firstSeed uint64,
) (*simulation.Violation, error) {
	arguments := []string{
		"run", "./cmd/maskstore-harness", "simulate", "--json", "--max-violations=1",
		fmt.Sprint("--first-seed=", firstSeed), fmt.Sprint("--seeds=", options.SeedCount-firstSeed),
		fmt.Sprint("--workers=", options.WorkerCount), fmt.Sprint("--results-only=", options.ChecksOnlyResults),
		fmt.Sprint("--ballots=", cmp.Or(m.Ballots, simulation.BallotsBySeed)),
	}
	if m.File == "" {
		arguments = append(arguments, "--mutation="+m.Name)
	}
	output, runErr := runGo(ctx, options.ModuleDirectory, overlayFlag, arguments...)
	var summary simulation.Summary
	if err := json.Unmarshal(output, &summary); err != nil {
		return nil, errors.Join(runErr, err)
	}
	if len(summary.Violations) == 0 {
		return nil, nil
	}
	return summary.Violations[0], nil
}

// runGo passes overlayFlag in the environment, so that it also applies to the binaries that a test builds.
func runGo(ctx context.Context, directory, overlayFlag string, arguments ...string) ([]byte, error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir, command.Stderr = directory, &diagnostics
	command.Env = append(command.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" '"+overlayFlag+"'")
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("go %s: %w: %s", arguments[0], err, diagnostics.String())
	}
	return output, err
}

// writeOverlay writes the mutated file to outputDirectory, and returns the flag that makes the go command use it.
func (m Mutation) writeOverlay(moduleDirectory, outputDirectory string) (flag string, err error) {
	replacements := map[string]string{}
	if m.File != "" {
		source, err := os.ReadFile(filepath.Join(moduleDirectory, m.File))
		if err != nil {
			return "", err
		}
		if count := bytes.Count(source, []byte(m.Old)); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once: update the mutation %s", m.File, m.Old, count, m.Name)
		}
		sourcePath, err := filepath.Abs(filepath.Join(moduleDirectory, m.File)) // A test builds from its own directory.
		if err != nil {
			return "", err
		}
		replacements[sourcePath] = filepath.Join(outputDirectory, "mutated.go")
		if err := os.WriteFile(replacements[sourcePath], bytes.Replace(source, []byte(m.Old), []byte(m.New), 1), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "overlay.json")
	return "-overlay=" + path, os.WriteFile(path, overlay, 0o600)
}
