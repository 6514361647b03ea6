package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pickett.example/maskstore/internal/harness/runner"
	"pickett.example/maskstore/internal/harness/scenario"
)

const previousHarnessFlag = "previous-harness"

// newPreviousLoadCommand returns the load command of the previous release, which runs the machine's clients
// until they start in this one. It gets the scenario's base, because it may not know the scenario's faults.
func newPreviousLoadCommand(
	command *cobra.Command, harnessPath string, s *scenario.Scenario, machine runner.Machine,
) (*exec.Cmd, error) {
	start := machine.GetClientStart(s)
	duration := start.Start + start.Duration/2 - s.Warmup.Duration
	if harnessPath == "" || s.Base == "" || duration <= 0 {
		return nil, fmt.Errorf("the upgrade in scenario %s needs --%s, a base, and a start after the warm-up",
			s.Name, previousHarnessFlag)
	}
	arguments := []string{"load", filepath.Join(filepath.Dir(command.Flags().Arg(0)), s.Base)}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if overrides, isList := flag.Value.(pflag.SliceValue); isList {
			for _, override := range overrides.GetSlice() {
				if !strings.HasPrefix(override, "faults.") && !strings.HasPrefix(override, "expect.") {
					arguments = append(arguments, "--set="+override)
				}
			}
		} else if flag.Name != previousHarnessFlag && flag.Name != profileFlag {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	// The read-back of these processes overlaps the measured load, so it must not be a burst.
	arguments = append(arguments, fmt.Sprint("--set=preload_outstanding=", 16*machine.Count),
		fmt.Sprint("--set=warmup=", s.Warmup), fmt.Sprint("--set=duration=", duration))
	previous := exec.CommandContext(command.Context(), harnessPath, arguments...)
	previous.Stderr = command.ErrOrStderr()
	return previous, nil
}
