package task

import "time"

// Sleep blocks the calling task for duration, or until runtime stops.
func Sleep(runtime Runtime, duration time.Duration) {
	if duration > 0 {
		WaitUntil(runtime, runtime.NewSignal(), runtime.Now()+duration, func() bool { return false })
	}
}

// WaitUntil blocks until isDone returns true, deadline passes or runtime stops.
// Whoever changes the result of isDone notifies signal.
func WaitUntil(runtime Runtime, signal Signal, deadline time.Duration, isDone func() bool) {
	for !isDone() && runtime.Err() == nil && runtime.Now() < deadline {
		signal.Wait(deadline)
	}
}

// Start runs work in a new task. The function that it returns blocks any number of tasks until work has returned or runtime stops.
func Start(runtime Runtime, work func()) (wait func()) {
	isDone := false
	var waiters []Signal
	runtime.Go(func() {
		work()
		isDone = true
		for _, signal := range waiters {
			signal.Notify()
		}
	})
	return func() {
		if !isDone {
			signal := runtime.NewSignal()
			waiters = append(waiters, signal)
			WaitUntil(runtime, signal, NoDeadline, func() bool { return isDone })
		}
	}
}

// RotateRandomly returns a copy of items that starts at a random index,
// so that uncoordinated agents rarely work on the same item at the same time.
func RotateRandomly[T any](runtime Runtime, items []T) []T {
	if len(items) == 0 {
		return nil
	}
	start := runtime.Random() % uint64(len(items))
	return append(append(make([]T, 0, len(items)), items[start:]...), items[:start]...)
}

// Semaphore admits tasks in arrival order, up to a limit that may change.
type Semaphore struct {
	runtime   Runtime
	getLimit  func() int
	heldCount int
	waiters   []Signal
}

// NewSemaphore returns a Semaphore with a fixed limit.
func NewSemaphore(runtime Runtime, limit int) *Semaphore {
	return NewVariableSemaphore(runtime, func() int { return limit })
}

// NewVariableSemaphore returns a Semaphore that calls getLimit before it admits a task.
func NewVariableSemaphore(runtime Runtime, getLimit func() int) *Semaphore {
	return &Semaphore{runtime: runtime, getLimit: getLimit}
}

// GetLimit returns the current limit, which is at least 1.
func (s *Semaphore) GetLimit() int { return max(1, s.getLimit()) }

func (s *Semaphore) acquire() {
	if len(s.waiters) == 0 && s.hasCapacity() {
		s.heldCount++
		return
	}
	signal := s.runtime.NewSignal()
	s.waiters = append(s.waiters, signal)
	signal.Wait(NoDeadline)
}

func (s *Semaphore) release() {
	s.heldCount--
	for len(s.waiters) > 0 && s.hasCapacity() {
		s.heldCount++
		s.waiters[0].Notify()
		s.waiters = s.waiters[1:]
	}
}

func (s *Semaphore) hasCapacity() bool { return s.heldCount < s.GetLimit() }

// RunEach calls process for each item, each in a task that holds slots, and waits for all of them.
// It starts no further task after one has returned an error, and returns the first error.
func RunEach[T any](slots *Semaphore, items []T, process func(T) error) error {
	if len(items) == 0 {
		return nil
	}
	var firstErr error
	runtime, runningCount := slots.runtime, 0
	finished := runtime.NewSignal()
	for _, item := range items {
		slots.acquire()
		if firstErr != nil || runtime.Err() != nil {
			slots.release()
			break
		}
		runningCount++
		runtime.Go(func() {
			if err := process(item); firstErr == nil {
				firstErr = err
			}
			slots.release()
			if runningCount--; runningCount == 0 {
				finished.Notify()
			}
		})
	}
	WaitUntil(runtime, finished, NoDeadline, func() bool { return runningCount == 0 })
	if firstErr != nil {
		return firstErr
	}
	return runtime.Err()
}

// Pacer spaces operations evenly, across all the tasks that share it.
type Pacer struct {
	Interval time.Duration
	nextAt   time.Duration
}

// Wait blocks until the caller's operation is due. A nil Pacer never blocks.
func (p *Pacer) Wait(runtime Runtime) {
	if p == nil {
		return
	}
	now := runtime.Now()
	dueAt := max(now, p.nextAt)
	p.nextAt = dueAt + p.Interval
	Sleep(runtime, dueAt-now)
}
