package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/scenario"
)

const (
	maskstoreSystem = "maskstore"
	etcdSystem      = "etcd"
	maxRoundCount   = 100
)

// comparison holds the command line.
type comparison struct {
	roundCount      int
	caseNames       []string
	systems         []string
	overrides       []string
	etcdFlags       []string
	etcdEnvironment map[string]string
	repository      string
	dataDirectory   string
	reportDirectory string

	benchmarkEnvironment []string // this process's variables before etcd's are added
}

// runResult is one run of one system.
type runResult struct {
	caseName string
	system   string
	report   *report.Report
}

// runRounds prints every run and then the summary. It fails if any run did.
func (c *comparison) runRounds(ctx context.Context, output io.Writer) (err error) {
	if err := c.checkArguments(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(c.dataDirectory, "maskstore-comparison-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	if err := c.buildMaskstore(ctx, directory); err != nil {
		return err
	}
	var results []runResult
	for round := 1; round <= c.roundCount; round++ {
		for _, caseName := range c.caseNames {
			for _, system := range c.systems {
				label := fmt.Sprintf("%d-%s-%s", round, filepath.Base(caseName), system)
				result, err := c.runCase(ctx, directory, caseName, system, label)
				if err != nil {
					return fmt.Errorf("run %s: %w", label, err)
				}
				printRun(output, label, result)
				results = append(results, runResult{caseName, system, result})
			}
		}
	}
	return printSummary(output, c.caseNames, results)
}

func (c *comparison) checkArguments() error {
	err := load.CheckRange("--rounds", c.roundCount, 1, maxRoundCount)
	for _, system := range c.systems {
		err = errors.Join(err, load.CheckChoice("--systems", system, maskstoreSystem, etcdSystem))
	}
	for _, caseName := range c.caseNames {
		loaded, loadErr := scenario.Load(c.getScenarioPath(caseName), c.overrides)
		if loadErr == nil {
			loadErr = checkCase(loaded)
		}
		err = errors.Join(err, loadErr)
	}
	return err
}

// checkCase rejects a scenario that would not give both systems the same load.
func checkCase(s *scenario.Scenario) error {
	switch {
	case len(s.Faults) > 0 || s.RandomFaults.Concurrency > 0 || s.Network != scenario.Network{}:
		return fmt.Errorf("case %s has faults or network delays, which cannot be applied to etcd", s.Name)
	case slices.ContainsFunc(s.Workloads, func(w load.Workload) bool { return w.DeleteShare > 0 }):
		return fmt.Errorf("case %s has deletes, whose versions etcd does not report to a later read", s.Name)
	}
	return load.CheckRange("load_processes of case "+s.Name, s.LoadProcessCount, 1, 1)
}

func (c *comparison) getScenarioPath(caseName string) string {
	return filepath.Join(c.repository, "scenarios", caseName+".toml")
}

func (c *comparison) buildMaskstore(ctx context.Context, directory string) error {
	if !slices.Contains(c.systems, maskstoreSystem) {
		return nil
	}
	command := exec.CommandContext(ctx, "go", "-C", c.repository, "build", "-o", directory, "./cmd/maskstore", "./cmd/maskstore-harness")
	if text, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build maskstore: %w\n%s", err, text)
	}
	return nil
}

// runCase runs one system on a new cluster below directory, which also holds the binaries.
func (c *comparison) runCase(ctx context.Context, directory, caseName, system, label string) (_ *report.Report, err error) {
	clusterDirectory := filepath.Join(directory, label)
	if err := os.Mkdir(clusterDirectory, 0o700); err != nil {
		return nil, err
	}
	defer func() {
		err = errors.Join(err, os.RemoveAll(clusterDirectory))
		syscall.Sync() // so that this run's write-back does not delay the next run's fsyncs
	}()
	arguments := []string{runCommandName, c.getScenarioPath(caseName), "--dir", clusterDirectory}
	for _, override := range c.overrides {
		arguments = append(arguments, "--set", override)
	}
	executable := filepath.Join(directory, "maskstore-harness")
	if system == maskstoreSystem {
		arguments = append(arguments, "--json")
	} else {
		if executable, err = os.Executable(); err != nil {
			return nil, err
		}
		for _, flag := range c.etcdFlags {
			arguments = append(arguments, "--etcd-flag="+flag)
		}
		for name, value := range c.etcdEnvironment {
			arguments = append(arguments, "--etcd-env="+name+"="+value)
		}
	}
	return c.collectReport(exec.CommandContext(ctx, executable, arguments...), label)
}

// collectReport returns the report that command prints, also that of a failed run.
func (c *comparison) collectReport(command *exec.Cmd, label string) (*report.Report, error) {
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	text, runErr := command.Output()
	result := &report.Report{}
	if err := json.Unmarshal(text, result); err != nil {
		return nil, fmt.Errorf("no report (%w):\n%s", errors.Join(runErr, err), &diagnostics)
	}
	if runErr != nil && len(result.Problems) == 0 {
		result.AddProblem("%v: %s", runErr, &diagnostics)
	}
	if c.reportDirectory == "" {
		return result, nil
	}
	if err := os.MkdirAll(c.reportDirectory, 0o755); err != nil {
		return nil, err
	}
	return result, os.WriteFile(filepath.Join(c.reportDirectory, label+".json"), text, 0o644)
}
