package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"
)

const (
	configVariable = "MASKSTORE_CONFIG"
	defaultTimeout = 10 * time.Second
)

// addConfigFlag adds --config. fileName is the usual name of the file, such as "client.toml".
func addConfigFlag(command *cobra.Command, fileName string) {
	command.Flags().StringP("config", "c", "", "configuration `FILE`: "+fileName+" (default $"+configVariable+")")
	cobra.CheckErr(command.MarkFlagFilename("config", "toml"))
}

// getConfigPath returns the value of --config, or else of MASKSTORE_CONFIG.
func getConfigPath(command *cobra.Command) (string, error) {
	path := os.Getenv(configVariable)
	if flag := command.Flag("config"); flag.Changed {
		path = flag.Value.String() // An empty one must not select the environment's cluster.
	}
	if path == "" {
		return "", newUsageError("no configuration file: pass --config FILE or set %s", configVariable)
	}
	return path, nil
}

// loadConfig calls load, such as config.LoadClient, on the path from getConfigPath.
func loadConfig[T any](command *cobra.Command, load func(path string) (T, error)) (T, error) {
	path, err := getConfigPath(command)
	if err != nil {
		var zero T
		return zero, err
	}
	return load(path)
}

// timeoutValue is a flag value that accepts only positive durations.
type timeoutValue time.Duration

func (t *timeoutValue) Type() string { return "duration" }

func (t *timeoutValue) String() string { return time.Duration(*t).String() }

func (t *timeoutValue) Set(text string) error {
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout <= 0 {
		return errors.New("expected a positive duration, such as 500ms or 10s")
	}
	*t = timeoutValue(timeout)
	return nil
}

// addTimeoutFlag adds --timeout with the given default.
func addTimeoutFlag(command *cobra.Command, timeout time.Duration) {
	command.Flags().Var((*timeoutValue)(&timeout), "timeout", "how long to wait for the servers")
}

// getTimeout returns the value of --timeout.
func getTimeout(command *cobra.Command) time.Duration {
	return time.Duration(*command.Flag("timeout").Value.(*timeoutValue))
}

// newTimeoutContext returns a context that ends after --timeout, or on SIGINT or SIGTERM.
func newTimeoutContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	return context.WithTimeout(command.Context(), getTimeout(command))
}

// addJSONFlag adds --json, which printReport reads.
func addJSONFlag(command *cobra.Command) {
	command.Flags().Bool("json", false, "print the report as JSON")
}

// printReport prints report as JSON if --json is set, and otherwise calls printText.
func printReport(command *cobra.Command, report any, printText func() error) error {
	if isJSON, err := command.Flags().GetBool("json"); err != nil {
		return err
	} else if !isJSON {
		return printText()
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(report)
}
