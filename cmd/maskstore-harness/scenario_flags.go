package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/runner"
	"pickett.example/maskstore/internal/harness/scenario"
)

// scenarioFlags are the flags of every command whose first argument is a scenario file.
type scenarioFlags struct {
	overrides []string
	options   runner.Options
}

// bindScenario adds the flags to command, and makes it call run with the loaded scenario.
func (f *scenarioFlags) bindScenario(command *cobra.Command, run func(*scenario.Scenario) error) {
	command.Flags().StringArrayVar(&f.overrides, "set", nil, "override a scenario setting: `PATH=VALUE`, such as workloads.0.rate=1000")
	command.Flags().StringVar(&f.options.ClientConfigPath, "config", "", "the client.toml `FILE` of a running cluster")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		loaded, err := scenario.Load(arguments[0], f.overrides)
		if err != nil {
			return err
		}
		f.options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		return run(loaded)
	}
}

func (f *scenarioFlags) bindDaemonDirectory(command *cobra.Command) {
	command.Flags().StringVar(&f.options.DaemonDirectory, "daemon-dir", "", "`DIRECTORY` with ID/pid for each daemon of the running cluster on this machine")
}

func (f *scenarioFlags) bindClientDirectory(command *cobra.Command) {
	command.Flags().StringVar(&f.options.ClientDirectory, "client-dir", "", "keep a certificate and a state directory for each client in `DIRECTORY`; issuing needs admin.toml beside --config")
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// reportFlags select the outputs of a report.
type reportFlags struct {
	printsJSON         bool
	jsonPath, plotPath string
}

func (f *reportFlags) bindReport(command *cobra.Command) {
	command.Flags().BoolVar(&f.printsJSON, "json", false, "print the report as JSON, and the headline on standard error")
	command.Flags().StringVar(&f.jsonPath, "json-file", "", "also write the report as JSON to `FILE`")
	command.Flags().StringVar(&f.plotPath, "plot", "", "write latency over time as SVG to `FILE`")
}

// writeReport writes r, if there is one, and returns runErr or an error if the run did not pass.
func (f *reportFlags) writeReport(command *cobra.Command, r *report.Report, runErr error) error {
	if r == nil {
		return runErr
	}
	writeJSON := func(output io.Writer) error { return json.NewEncoder(output).Encode(r) }
	errs := []error{runErr, writeOptionalFile(f.jsonPath, writeJSON), writeOptionalFile(f.plotPath, r.WritePlot)}
	if f.printsJSON {
		errs = append(errs, writeJSON(command.OutOrStdout()))
		command.PrintErrln(r.FormatHeadline())
	} else {
		errs = append(errs, r.WriteText(command.OutOrStdout()))
	}
	if len(r.Problems) > 0 {
		errs = append(errs, fmt.Errorf("scenario %s did not pass", r.Name))
	}
	return errors.Join(errs...)
}

func writeOptionalFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
