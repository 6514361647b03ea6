package fault

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/network"
)

// signalDelay is the time for SIGSTOP to stop every thread, including those in a system call.
const signalDelay = 100 * time.Millisecond

// Process controls a running server.
type Process interface {
	SetBehavior(byzantine.Behavior) error
	Pause() error
	Resume() error
}

// ChildProcess controls a server that this process started.
type ChildProcess interface {
	Process
	Kill() error
	Start() error
	WaitUntilReady(context.Context) error
	GetDataDirectory() string
}

// NeedsNetwork reports whether the kind of fault acts on the clients' connections.
func NeedsNetwork(kind string) bool {
	return kind == Cut || kind == CutRequests || kind == CutReplies || kind == SlowLink || kind == Bandwidth || slices.Contains(packetKinds, kind)
}

// NeedsProcess reports whether the kind of fault acts through a Process.
func NeedsProcess(kind string) bool { return kind == Lie || kind == Pause }

// NeedsChildProcess reports whether the kind of fault acts through a ChildProcess, and ends with a restart.
func NeedsChildProcess(kind string) bool {
	return kind == Kill || kind == PowerOff || kind == Rollback || kind == Wipe
}

// NeedsAgents reports whether the kind of fault acts on repair agents that this process started.
func NeedsAgents(kind string) bool { return kind == KillAgents || kind == PauseAgents }

func (e *Event) getCondition() network.Condition {
	switch e.Kind {
	case Loss:
		return network.Condition{LossShare: e.Share}
	case UDPLoss:
		return network.Condition{UDPLossShare: e.Share}
	case Duplicate:
		return network.Condition{DuplicateShare: e.Share}
	case Reorder:
		return network.Condition{ReorderShare: e.Share}
	case BlockUDP, BlockUDPRequests, BlockUDPReplies:
		return network.Condition{BlocksUDPRequests: e.Kind != BlockUDPReplies, BlocksUDPReplies: e.Kind != BlockUDPRequests, MaxUnblockedBytes: e.AboveBytes}
	case SlowLink, Bandwidth:
		return network.Condition{Delay: e.Delay.Duration, BytesPerSecond: e.MegabitsPerSecond * network.BytesPerMegabit}
	}
	return network.Condition{CutsRequests: e.Kind != CutReplies, CutsReplies: e.Kind != CutRequests}
}

func (e *Event) beginOnProcess(process Process) error {
	switch e.Kind {
	case Lie:
		return process.SetBehavior(byzantine.Behavior(e.Behavior))
	case Pause, PauseAgents, PowerOff: // A killed server's host would refuse packets, instead of staying silent.
		return process.Pause()
	case Kill, KillAgents:
		return process.(ChildProcess).Kill()
	case Wipe:
		return removeData(process.(ChildProcess))
	case Rollback:
		return takeSnapshot(process.(ChildProcess))
	}
	return nil
}

func (e *Event) endOnProcess(process Process) error {
	switch e.Kind {
	case Lie:
		return process.SetBehavior(byzantine.Honest)
	case Pause, PauseAgents:
		return process.Resume()
	case Kill, KillAgents, Wipe:
		return process.(ChildProcess).Start()
	case PowerOff:
		return restartProcess(process.(ChildProcess))
	case Rollback:
		return restoreSnapshot(process.(ChildProcess))
	}
	return nil
}

func restartProcess(process ChildProcess) error {
	if err := process.Kill(); err != nil {
		return err
	}
	return process.Start()
}

func removeData(process ChildProcess) error {
	if err := process.Kill(); err != nil {
		return err
	}
	return os.RemoveAll(process.GetDataDirectory())
}

func getSnapshotDirectory(process ChildProcess) string {
	return process.GetDataDirectory() + ".snapshot"
}

// takeSnapshot copies the data directory of the paused server, as a disk snapshot would.
func takeSnapshot(process ChildProcess) error {
	if err := process.Pause(); err != nil {
		return err
	}
	time.Sleep(signalDelay)
	err := os.CopyFS(getSnapshotDirectory(process), os.DirFS(process.GetDataDirectory()))
	return errors.Join(err, process.Resume())
}

func restoreSnapshot(process ChildProcess) error {
	if err := removeData(process); err != nil {
		return err
	}
	if err := os.Rename(getSnapshotDirectory(process), process.GetDataDirectory()); err != nil {
		return err
	}
	return process.Start()
}
