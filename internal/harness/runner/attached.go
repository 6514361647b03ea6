package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/usage"
)

// attachedDaemon is the directory of a daemon that something else started. It holds a pid file.
type attachedDaemon string

// findProcess returns the daemon's process ID and arguments. It refuses a pid file that is out of date.
func (d attachedDaemon) findProcess() (int, []string, error) {
	path := filepath.Join(string(d), "pid")
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, nil, err
	}
	processID, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", path, err)
	}
	arguments, err := usage.ReadArguments(processID)
	if err != nil || len(arguments) == 0 || !strings.HasPrefix(filepath.Base(arguments[0]), "maskstore") {
		return 0, nil, fmt.Errorf("%s names process %d, expected a running maskstore or maskstore-harness", path, processID)
	}
	return processID, arguments, nil
}

func (d attachedDaemon) SetBehavior(behavior byzantine.Behavior) error {
	path := filepath.Join(string(d), behaviorFileName)
	_, arguments, err := d.findProcess()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--behavior-file") }) {
		return fmt.Errorf("the server of %s cannot lie: start it as maskstore-harness server --behavior-file %s", d, path)
	}
	return byzantine.WriteBehaviorFile(path, behavior)
}

func (d attachedDaemon) Pause() error { return d.sendSignal(pauseSignal) }

func (d attachedDaemon) Resume() error { return d.sendSignal(resumeSignal) }

func (d attachedDaemon) sendSignal(signal os.Signal) error {
	processID, _, err := d.findProcess()
	if err != nil {
		return err
	}
	process, err := os.FindProcess(processID)
	if err != nil {
		return err
	}
	return process.Signal(signal)
}

// attachDaemons finds the daemons that have a file directory/NAME/pid. A NAME that is in the
// map is a server, and any other is counted as a repair agent.
func (e *experiment) attachDaemons(directory string) (map[int]fault.Process, usage.ListProcesses, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, nil, err
	}
	servers, groupNames := map[int]fault.Process{}, map[attachedDaemon]string{}
	for _, entry := range entries {
		daemon := attachedDaemon(filepath.Join(directory, entry.Name()))
		if _, err := os.Stat(filepath.Join(string(daemon), "pid")); err != nil {
			continue
		}
		groupNames[daemon] = agentGroup
		if index, isServer := e.clusterMap.FindServer(entry.Name()); isServer {
			servers[index], groupNames[daemon] = daemon, serverGroup
			if e.mayLie(index) {
				groupNames[daemon] = liarGroup
			}
		}
	}
	if len(groupNames) == 0 {
		return nil, nil, fmt.Errorf("%s has no subdirectory with a pid file", directory)
	}
	return servers, func() map[string][]int {
		processIDs := map[string][]int{}
		for daemon, name := range groupNames {
			if processID, _, err := daemon.findProcess(); err == nil {
				processIDs[name] = append(processIDs[name], processID)
			}
		}
		return processIDs
	}, nil
}

// checkJoinedFaults rejects the faults that need a cluster that the harness started.
func (e *experiment) checkJoinedFaults() error {
	if e.hasFault(fault.NeedsAgents) {
		return fmt.Errorf("scenario %s has faults of repair agents, which need a cluster that the harness starts", e.Name)
	}
	if e.RandomFaults.Concurrency > 0 || e.hasFault(fault.NeedsChildProcess) {
		return fmt.Errorf("scenario %s has random, %s, %s or %s faults, which need a cluster that the harness starts; use kind %q for a fault that something else causes",
			e.Name, fault.Kill, fault.Rollback, fault.Wipe, fault.Mark)
	}
	return nil
}
