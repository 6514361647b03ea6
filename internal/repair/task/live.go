package task

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"pickett.example/maskstore/internal/util/clock"
)

// LiveRuntime is the Runtime of a real process. Each task is a goroutine that holds one mutex while it runs.
type LiveRuntime struct {
	ctx        context.Context
	cancel     context.CancelFunc
	taskMutex  sync.Mutex
	goroutines sync.WaitGroup
}

// NewLiveRuntime returns a runtime that stops when ctx ends or at Close.
func NewLiveRuntime(ctx context.Context) *LiveRuntime {
	r := &LiveRuntime{}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r
}

// StartGoroutine calls run outside any task. Its context ends when the runtime stops, and Close waits for it.
func (r *LiveRuntime) StartGoroutine(run func(context.Context)) {
	r.goroutines.Go(func() { run(r.ctx) })
}

// RunBlocking lets other tasks run while the calling task is in run.
func (r *LiveRuntime) RunBlocking(run func(context.Context)) {
	r.taskMutex.Unlock()
	defer r.taskMutex.Lock()
	run(r.ctx)
}

// Close stops the runtime and waits for the tasks that Go started.
func (r *LiveRuntime) Close() {
	r.cancel()
	r.goroutines.Wait()
}

// RunTask runs task on the calling goroutine, which is not itself a task.
func (r *LiveRuntime) RunTask(task func()) {
	r.taskMutex.Lock()
	defer r.taskMutex.Unlock()
	task()
}

// Now implements Runtime. It ignores the wall clock, whose steps must not shorten a wait.
func (r *LiveRuntime) Now() time.Duration { return clock.GetUptime() }

// Random implements Runtime.
func (r *LiveRuntime) Random() uint64 { return rand.Uint64() }

// Err implements Runtime.
func (r *LiveRuntime) Err() error { return r.ctx.Err() }

// Go implements Runtime.
func (r *LiveRuntime) Go(task func()) { r.goroutines.Go(func() { r.RunTask(task) }) }

// NewSignal implements Runtime.
func (r *LiveRuntime) NewSignal() Signal { return liveSignal{r, make(chan struct{}, 1)} }

type liveSignal struct {
	runtime *LiveRuntime
	isSet   chan struct{}
}

func (s liveSignal) Notify() {
	select {
	case s.isSet <- struct{}{}:
	default:
	}
}

func (s liveSignal) Wait(deadline time.Duration) {
	s.runtime.taskMutex.Unlock()
	defer s.runtime.taskMutex.Lock()
	var expired <-chan time.Time
	if deadline != NoDeadline {
		expired = time.After(deadline - s.runtime.Now())
	}
	select {
	case <-s.isSet:
	case <-expired:
	case <-s.runtime.ctx.Done():
	}
}
