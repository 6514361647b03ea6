package runner

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"pickett.example/maskstore/internal/harness/fault"
)

// operator runs a scenario's commands. Every process of a run has one, and each command is run by only some of them.
type operator struct {
	*experiment
	start           time.Time
	isAdministrator bool
	daemons         target // those on this machine
}

// runCommand runs the event's command in a shell. It stops a command that outlasts the load, and so is not measured.
func (o operator) runCommand(ctx context.Context, event fault.Event) error {
	var site string
	var localServerIDs []string
	for _, index := range event.ServerIndexes {
		site = o.clusterMap.Servers[index].Site
		if o.daemons.processes[index] != nil {
			localServerIDs = append(localServerIDs, o.clusterMap.Servers[index].ID)
		}
	}
	directory, isLocal := o.daemonDirectory, len(localServerIDs) > 0
	switch event.Kind {
	case fault.AdminCommand:
		directory, isLocal = filepath.Dir(o.adminConfigPath), o.isAdministrator
	case fault.AgentCommand:
		isLocal = o.daemons.listProcesses != nil && len(o.daemons.listProcesses()[agentGroup]) > 0
	}
	if !isLocal {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, o.start.Add(o.GetEnd()))
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-ec", event.Command)
	command.Dir, command.WaitDelay = directory, time.Second
	command.Env = append(os.Environ(), "MASKSTORE_CONFIG="+o.adminConfigPath, "SITE="+site,
		"SERVER_IDS="+strings.Join(localServerIDs, " "))
	if o.binaryDirectory != "" {
		command.Env = append(command.Env, "PATH="+o.binaryDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	}
	startedAt := time.Now()
	output, err := command.CombinedOutput()
	o.logger.Info("command ended", "fault", event.Label, "duration", time.Since(startedAt), "output", string(output))
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("the command outlasted the load: %w", ctx.Err())
	}
	if err != nil {
		const maxOutputBytes = 500
		return fmt.Errorf("fault %q: %w; output: %s", event.Label, err, output[max(len(output)-maxOutputBytes, 0):])
	}
	return nil
}
