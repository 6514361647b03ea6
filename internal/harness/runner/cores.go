package runner

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file implements cluster.server_cores, which makes the servers' processors the bottleneck. It needs Linux and taskset.

var allowedCoresPattern = regexp.MustCompile(`(?m)^Cpus_allowed:\s*(\S+)`)

// divideCores returns the affinity masks of the first serverCoreCount cores that this process may use, and of the others.
func divideCores(serverCoreCount int) (serverMask, otherMask string, err error) {
	status, err := os.ReadFile("/proc/self/status")
	match := allowedCoresPattern.FindSubmatch(status)
	if match == nil {
		return "", "", errors.Join(errors.New("cluster.server_cores needs Cpus_allowed in /proc/self/status"), err)
	}
	servers, others := new(big.Int), new(big.Int)
	others.SetString(strings.ReplaceAll(string(match[1]), ",", ""), 16)
	for range serverCoreCount {
		core := int(others.TrailingZeroBits())
		servers.SetBit(servers, core, 1)
		others.SetBit(others, core, 0)
	}
	if others.Sign() == 0 {
		return "", "", fmt.Errorf("cluster.server_cores is %d, expected fewer than the cores of this process", serverCoreCount)
	}
	return servers.Text(16), others.Text(16), nil
}

func setAffinity(ctx context.Context, mask string, processID int) error {
	command := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", mask, strconv.Itoa(processID))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("set the affinity of process %d to %s: %w: %s", processID, mask, err, output)
	}
	return nil
}

// confineProcesses follows the preparation of the load, which may therefore use all cores.
func (c *localCluster) confineProcesses(ctx context.Context, serverCoreCount int, source loadSource) error {
	serverMask, otherMask, err := divideCores(serverCoreCount)
	if err != nil {
		return err
	}
	errs, running := []error{setAffinity(ctx, otherMask, os.Getpid())}, c.listProcesses()
	otherIDs := slices.Concat(running[agentGroup], running[gatewayGroup])
	if shards, hasProcesses := source.(*loadProcesses); hasProcesses {
		for _, process := range shards.processes {
			otherIDs = append(otherIDs, process.command.Process.Pid)
		}
	}
	for _, id := range otherIDs {
		errs = append(errs, setAffinity(ctx, otherMask, id))
	}
	for _, server := range c.servers {
		server.afterStart = func() error { return setAffinity(ctx, serverMask, server.PID()) }
		errs = append(errs, server.afterStart())
	}
	return errors.Join(errs...)
}
