package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	stopTimeout       = 10 * time.Second
	readyPollInterval = 50 * time.Millisecond
	logTailBytes      = 1024
)

var probeClient = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Process is one daemon of a cluster. It can be started again after it has exited.
// Its methods are safe for concurrent use.
type Process struct {
	ID             string
	Site           string
	Address        string
	MonitorAddress string
	ConfigPath     string
	DataDirectory  string // servers only
	LogPath        string // standard output and standard error, appended over all runs

	pidPath     string
	binaryPath  string
	subcommand  string
	environment []string
	onExit      func(*Process, error)

	mutex   sync.Mutex
	current *run // nil before the first start
}

// run is one execution of a Process. err is valid once exited is closed.
type run struct {
	process *os.Process
	exited  chan struct{}
	err     error
}

func (r *run) isRunning() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

// Start starts the daemon. It does not wait until the daemon is ready.
func (p *Process) Start() error {
	return p.StartCommand(p.binaryPath, p.subcommand, "--config", p.ConfigPath)
}

// StartCommand starts another program instead of the daemon, such as a Byzantine server.
func (p *Process) StartCommand(binaryPath string, arguments ...string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current.isRunning() {
		return fmt.Errorf("%s is already running with PID %d", p.ID, p.current.process.Pid)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(binaryPath, arguments...)
	command.Env = p.environment
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()

	next := &run{exited: make(chan struct{})}
	started := make(chan error)
	go p.supervise(command, next, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.ID, err)
	}
	p.current = next
	if p.pidPath == "" {
		return nil
	}
	return os.WriteFile(p.pidPath, []byte(strconv.Itoa(next.process.Pid)+"\n"), 0o644)
}

// supervise starts command and reaps it. Linux sends the parent-death signal when the
// thread that forked exits, so that thread is held for as long as the child runs.
func (p *Process) supervise(command *exec.Cmd, r *run, started chan<- error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := command.Start()
	r.process = command.Process
	started <- err
	if err != nil {
		return
	}
	_ = command.Wait() // ProcessState also describes an exit with status 0
	r.err = errors.New(command.ProcessState.String())
	close(r.exited)
	if p.onExit != nil {
		p.onExit(p, r.err)
	}
}

func (p *Process) getRun() *run {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

// IsRunning reports whether the process has started and not exited. A paused process is running.
func (p *Process) IsRunning() bool { return p.getRun().isRunning() }

// PID returns the process ID, or 0 if the process is not running.
func (p *Process) PID() int {
	if r := p.getRun(); r.isRunning() {
		return r.process.Pid
	}
	return 0
}

// Stop sends SIGTERM, then SIGKILL after 10 s, and waits for the exit. It does nothing if the process is not running.
func (p *Process) Stop() error {
	r := p.getRun()
	if !r.isRunning() {
		return nil
	}
	if r.process.Signal(syscall.SIGTERM) != nil { // Windows has no SIGTERM
		return p.Kill()
	}
	_ = resumeProcess(r.process) // a paused process cannot handle SIGTERM; it may also have exited by now
	select {
	case <-r.exited:
		return nil
	case <-time.After(stopTimeout):
		return errors.Join(fmt.Errorf("%s did not exit within %v of SIGTERM and was killed", p.ID, stopTimeout), p.Kill())
	}
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the process is not running.
func (p *Process) Kill() error {
	r := p.getRun()
	if !r.isRunning() {
		return nil
	}
	if err := r.process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("kill %s: %w", p.ID, err)
	}
	<-r.exited
	return nil
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.applyIfRunning(pauseProcess) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.applyIfRunning(resumeProcess) }

func (p *Process) applyIfRunning(apply func(*os.Process) error) error {
	r := p.getRun()
	if !r.isRunning() {
		return fmt.Errorf("%s is not running", p.ID)
	}
	return apply(r.process)
}

// WaitUntilReady waits until /readyz responds 200, which for a server means that all its
// partitions are active. It fails as soon as the process exits.
func (p *Process) WaitUntilReady(ctx context.Context) error { return p.waitForProbe(ctx, "/readyz") }

// WaitUntilLive is like WaitUntilReady for /livez, which responds once the daemon listens.
func (p *Process) WaitUntilLive(ctx context.Context) error { return p.waitForProbe(ctx, "/livez") }

func (p *Process) waitForProbe(ctx context.Context, path string) error {
	r := p.getRun()
	if r == nil {
		return fmt.Errorf("%s was never started", p.ID)
	}
	var lastError error
	for {
		err := p.sendProbe(ctx, path)
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		select {
		case <-r.exited:
			return fmt.Errorf("%s exited (%w); %s ends with:\n%s", p.ID, r.err, p.LogPath, p.ReadLogTail())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w; see %s", p.ID, lastError, ctx.Err(), p.LogPath)
		case <-time.After(readyPollInterval):
		}
	}
}

func (p *Process) sendProbe(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.MonitorAddress+path, nil)
	if err != nil {
		return err
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, logTailBytes))
	return fmt.Errorf("%s: %s: %s", path, response.Status, bytes.TrimSpace(reason))
}

// ReadLogTail returns the last kilobyte of the log, or the reason why it cannot be read.
func (p *Process) ReadLogTail() string {
	content, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(content[max(0, len(content)-logTailBytes):]))
}
