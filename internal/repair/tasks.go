package repair

import "time"

// Sleep blocks the calling task for duration, or until env stops.
func Sleep(env Environment, duration time.Duration) {
	if duration > 0 {
		waitUntil(env, env.NewSignal(), env.Now()+duration, func() bool { return false })
	}
}

// waitUntil blocks until isDone returns true, deadline passes or env stops.
// Whoever changes the result of isDone notifies signal.
func waitUntil(env Environment, signal Signal, deadline time.Duration, isDone func() bool) {
	for !isDone() && env.Err() == nil && env.Now() < deadline {
		signal.Wait(deadline)
	}
}

// addJitter returns a random duration between 0.75 and 1.25 times duration.
func addJitter(env Environment, duration time.Duration) time.Duration {
	return duration*3/4 + time.Duration(env.Random()%uint64(duration/2+1))
}

// rotateRandomly returns a copy of items that starts at a random index,
// so that uncoordinated agents rarely work on the same item at the same time.
func rotateRandomly[T any](env Environment, items []T) []T {
	if len(items) == 0 {
		return nil
	}
	start := env.Random() % uint64(len(items))
	return append(append(make([]T, 0, len(items)), items[start:]...), items[:start]...)
}

// semaphore admits tasks in arrival order, up to a limit that may change.
type semaphore struct {
	env       Environment
	getLimit  func() int
	heldCount int
	waiters   []Signal
}

func newSemaphore(env Environment, limit int) *semaphore {
	return &semaphore{env: env, getLimit: func() int { return limit }}
}

func (s *semaphore) acquire() {
	if len(s.waiters) == 0 && s.hasCapacity() {
		s.heldCount++
		return
	}
	signal := s.env.NewSignal()
	s.waiters = append(s.waiters, signal)
	signal.Wait(NoDeadline)
}

func (s *semaphore) release() {
	s.heldCount--
	for len(s.waiters) > 0 && s.hasCapacity() {
		s.heldCount++
		s.waiters[0].Notify()
		s.waiters = s.waiters[1:]
	}
}

func (s *semaphore) hasCapacity() bool { return s.heldCount < max(1, s.getLimit()) }

// runEach calls process for each item, each in a task that holds slots, and waits for all of them.
// It starts no further task after one has returned an error, and returns the first error.
func runEach[T any](slots *semaphore, items []T, process func(T) error) error {
	if len(items) == 0 {
		return nil
	}
	var firstErr error
	env, runningCount := slots.env, 0
	finished := env.NewSignal()
	for _, item := range items {
		slots.acquire()
		if firstErr != nil || env.Err() != nil {
			slots.release()
			break
		}
		runningCount++
		env.Go(func() {
			if err := process(item); firstErr == nil {
				firstErr = err
			}
			slots.release()
			if runningCount--; runningCount == 0 {
				finished.Notify()
			}
		})
	}
	waitUntil(env, finished, NoDeadline, func() bool { return runningCount == 0 })
	if firstErr != nil {
		return firstErr
	}
	return env.Err()
}

// pacer spaces operations evenly, across all the tasks that share it.
type pacer struct {
	interval time.Duration
	nextAt   time.Duration
}

// wait blocks until the caller's operation is due. A nil pacer never blocks.
func (p *pacer) wait(env Environment) {
	if p == nil {
		return
	}
	now := env.Now()
	dueAt := max(now, p.nextAt)
	p.nextAt = dueAt + p.interval
	Sleep(env, dueAt-now)
}
