package simulation

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/task"
)

// nominalClockRate is the rate of a clock that does not drift.
const nominalClockRate = 1000

var errHostStopped = errors.New("the host has stopped")

// host is one trusted process: a client, a repair agent or the administrator's command.
// It implements remote.Environment, with a coroutine for each task.
type host struct {
	sim   *simulation
	name  string
	index int
	role  pki.Role
	store *cluster.Store

	clockOffset  time.Duration
	clockRate    time.Duration // relative to nominalClockRate
	pausedUntil  time.Duration
	stoppedClock stoppedClock
	uplinkFreeAt time.Duration
	err          error

	finishedRequests *requesttable.FinishedRequests // see getFinishedRequests

	agent             *agent.Agent
	acceptsLostWrites bool           // it recovers a group that is past the fault model
	engine            *engine.Engine // see getEngine
	workstation       *workstation   // nil unless the engine uses the production transport
	isInCallback      bool           // the engine is calling, and must not be called
	crashing          *execution     // the operation whose crashAfter counts this host's requests
}

func (s *simulation) addHost(role pki.Role, store *cluster.Store) *host {
	h := s.newHost(role, store)
	s.hosts = append(s.hosts, h)
	return h
}

func (s *simulation) newHost(role pki.Role, store *cluster.Store) *host {
	return &host{
		sim: s, name: fmt.Sprintf("%v%d", role, len(s.hosts)), index: len(s.hosts), role: role, store: store,
		clockOffset: time.Second + s.drawUniformDuration(time.Hour),
		clockRate:   nominalClockRate + drawElement(s.random, -s.clockDrift, 0, s.clockDrift),
	}
}

// Now implements remote.Environment.
func (h *host) Now() time.Duration {
	return h.clockOffset + (h.sim.now-h.getStoppedTime())*h.clockRate/nominalClockRate
}

// Random implements remote.Environment.
func (h *host) Random() uint64 { return h.sim.random.Uint64() }

// Store implements remote.Environment.
func (h *host) Store() *cluster.Store { return h.store }

// Err implements remote.Environment.
func (h *host) Err() error { return h.err }

// scheduleAt calls run once the host's own clock has reached deadline.
func (h *host) scheduleAt(deadline time.Duration, run func()) {
	stoppedTime := h.getStoppedTime()
	h.sim.scheduleOn(h, (deadline-h.Now())*nominalClockRate/h.clockRate+2, func() {
		if h.getStoppedTime() > stoppedTime && h.Now() < deadline {
			h.scheduleAt(deadline, run)
		} else {
			run()
		}
	})
}

// stop ends the process. Messages that it has sent stay in the network.
func (h *host) stop() {
	if h.err != nil {
		return
	}
	h.err = errHostStopped
	h.checkEvidence()
	for _, c := range h.sim.coroutines {
		if c.host == h {
			c.resume()
		}
	}
}

// coroutine runs one task after another, so that its stack grows only once.
type coroutine struct {
	sim   *simulation
	host  *host // nil while idle
	task  func()
	next  func() (struct{}, bool)
	close func()
	yield func(struct{}) bool
}

// Go implements remote.Environment.
func (h *host) Go(task func()) {
	s := h.sim
	s.scheduleOn(h, 0, func() {
		if len(s.idleCoroutines) == 0 {
			c := &coroutine{sim: s}
			c.next, c.close = iter.Pull(c.runTasks)
			s.coroutines, s.idleCoroutines = append(s.coroutines, c), append(s.idleCoroutines, c)
		}
		c := s.idleCoroutines[len(s.idleCoroutines)-1]
		s.idleCoroutines = s.idleCoroutines[:len(s.idleCoroutines)-1]
		c.host, c.task = h, task
		c.resume()
	})
}

func (c *coroutine) runTasks(yield func(struct{}) bool) {
	for c.yield = yield; ; {
		c.sim.runProtected(c.task)
		c.host, c.sim.idleCoroutines = nil, append(c.sim.idleCoroutines, c)
		if !yield(struct{}{}) {
			return
		}
	}
}

func (c *coroutine) resume() {
	previous := c.sim.runningCoroutine
	c.sim.runningCoroutine = c
	c.next()
	c.sim.runningCoroutine = previous
}

// runProtected turns a panic into a violation, so that it is reported with its seed.
func (s *simulation) runProtected(run func()) {
	defer func() {
		if cause := recover(); cause != nil {
			s.reportViolation(ViolationPanic, "%v\n%s", cause, debug.Stack())
		}
	}()
	run()
}

// signal implements task.Signal.
type signal struct {
	host   *host
	isSet  bool
	wakeUp func() // nil unless a task waits
}

// NewSignal implements remote.Environment.
func (h *host) NewSignal() task.Signal { return &signal{host: h} }

func (s *signal) Notify() {
	if !s.isSet && s.wakeUp != nil {
		s.host.sim.scheduleOn(s.host, 0, s.wakeUp)
	}
	s.isSet = true
}

func (s *signal) Wait(deadline time.Duration) {
	if h := s.host; !s.isSet && h.err == nil && h.Now() < deadline {
		waiter, isWaiting := h.sim.runningCoroutine, true
		s.wakeUp = func() {
			if isWaiting {
				waiter.resume()
			}
		}
		if deadline != task.NoDeadline {
			h.scheduleAt(deadline, s.wakeUp)
		}
		waiter.yield(struct{}{})
		isWaiting, s.wakeUp = false, nil
	}
	s.isSet = false
}
