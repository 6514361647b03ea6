// Package demo shows a local cluster outvoting two servers that forge a patient's allergy list.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/byzantine"
)

const (
	key           = "Patient/1042/AllergyIntolerance"
	firstList     = `["penicillin"]`
	secondList    = `["penicillin","latex"]`
	forgedList    = `[]`
	retryInterval = 100 * time.Millisecond
	timeout       = 2 * time.Minute
)

// Options are the arguments of Run.
type Options struct {
	BinaryPath  string // the maskstore binary
	HarnessPath string // the maskstore-harness binary
	Output      io.Writer
}

type demo struct {
	Options
	cluster *devcluster.Cluster
}

// Run uses a temporary cluster, and fails unless the read returns the list that was written last.
func Run(ctx context.Context, options Options) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "maskstore-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	d := &demo{Options: options}
	if d.cluster, err = devcluster.Open(devcluster.Options{Directory: directory, BinaryPath: options.BinaryPath}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	for _, step := range []func(context.Context) error{d.startCluster, d.startForgers, d.readAllergies} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) startCluster(ctx context.Context) error {
	fmt.Fprintf(d.Output, "1. Start %d servers, of which %d may lie, and store a patient's allergy list.\n", len(d.cluster.Servers), d.cluster.Map().Faults)
	if err := d.cluster.Start(ctx); err != nil {
		return err
	}
	_, err := d.showCommand(ctx, firstList, "put", key)
	return err
}

func (d *demo) startForgers(ctx context.Context) error {
	var names []string
	for _, server := range d.cluster.Servers[:d.cluster.Map().Faults] {
		names = append(names, server.ID)
		if err := server.Stop(); err != nil {
			return err
		}
		err := server.StartCommand(d.HarnessPath, "server", "--config", server.ConfigPath, "--secrets", d.cluster.ClientConfigPath(),
			"--behavior", string(byzantine.Forge), "--forged-value", forgedList)
		if err != nil {
			return err
		}
	}
	fmt.Fprintf(d.Output, "\n2. Replace %s with colluding forgers. They hold the encryption keys, and claim that the list is %s.\n", strings.Join(names, " and "), forgedList)
	for {
		// status succeeds once every server claims to be active.
		output, err := d.runCommand(ctx, "", "status", "--json")
		if err == nil { // A forger still refuses clients until an agent has activated it.
			output, err = d.runCommand(ctx, "", "inspect", key)
		}
		if err == nil && !strings.Contains(output, "refused") {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("the forgers did not start: %w\n%s", ctx.Err(), output)
		}
		time.Sleep(retryInterval)
	}
}

func (d *demo) readAllergies(ctx context.Context) error {
	fmt.Fprint(d.Output, "\n3. Add an allergy, and show each server's answer and the vote.\n")
	if _, err := d.showCommand(ctx, secondList, "put", key); err != nil {
		return err
	}
	if _, err := d.showCommand(ctx, "", "inspect", "--values", key); err != nil {
		return err
	}
	fmt.Fprint(d.Output, "\n4. Read the list as a workstation does.\n")
	value, err := d.showCommand(ctx, "", "get", key)
	if err == nil && value != secondList {
		return fmt.Errorf("get returned %s, expected %s", value, secondList)
	}
	return err
}

// showCommand prints a maskstore command as a shell would take it, and then its output.
func (d *demo) showCommand(ctx context.Context, input string, arguments ...string) (string, error) {
	commandLine := "maskstore " + strings.Join(arguments, " ")
	if input != "" {
		commandLine = fmt.Sprintf("printf '%s' | %s", input, commandLine)
	}
	output, err := d.runCommand(ctx, input, arguments...)
	fmt.Fprintf(d.Output, "\n$ %s\n", commandLine)
	if output != "" {
		fmt.Fprintln(d.Output, strings.TrimSuffix(output, "\n"))
	}
	return output, err
}

func (d *demo) runCommand(ctx context.Context, input string, arguments ...string) (string, error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, d.BinaryPath, append(arguments, "--config", d.cluster.ClientConfigPath())...)
	command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("maskstore %s: %w: %s", arguments[0], err, diagnostics.String())
	}
	return string(output), err
}
