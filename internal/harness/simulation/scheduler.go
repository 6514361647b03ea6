package simulation

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"time"
)

// event is a function that runs at one instant of simulated time.
type event struct {
	at       time.Duration
	sequence uint64 // orders simultaneous events
	host     *host  // if set, the event waits while the host is paused and is dropped once it has stopped
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

// Push and Pop change only the length. The scheduler copies the events itself, which avoids boxing them.
func (q *eventQueue) Push(any) { *q = (*q)[:len(*q)+1] }
func (q *eventQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

// scheduler owns simulated time and all randomness.
type scheduler struct {
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	sequence   uint64
	eventCount int
}

func (s *scheduler) schedule(delay time.Duration, run func()) { s.scheduleOn(nil, delay, run) }

func (s *scheduler) scheduleOn(h *host, delay time.Duration, run func()) {
	s.sequence++
	s.events = append(s.events, event{at: s.now + max(delay, 0), sequence: s.sequence, host: h, run: run})[:len(s.events)]
	heap.Push(&s.events, nil)
}

// runNextEvent returns false, and advances the time to deadline, if no event is due by then.
func (s *scheduler) runNextEvent(deadline time.Duration) bool {
	if len(s.events) == 0 || s.events[0].at > deadline {
		s.now = max(s.now, deadline)
		return false
	}
	next := s.events[0]
	heap.Pop(&s.events)
	s.now = next.at
	switch h := next.host; {
	case h != nil && h.err != nil:
	case h != nil && h.pausedUntil > s.now:
		s.scheduleOn(h, h.pausedUntil-s.now, next.run)
	default:
		s.eventCount++
		next.run()
	}
	return true
}

func (s *scheduler) drawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration is uniform in the logarithm, so that every time scale from low to high is equally likely.
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), s.random.Float64()))
}

func (s *scheduler) drawUniformDuration(high time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(high) + 1))
}

func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawSample returns up to count of the choices, in random order.
func drawSample[T any](random *rand.Rand, choices []T, count int) []T {
	sample := append([]T(nil), choices...)
	random.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	return sample[:min(max(count, 0), len(sample))]
}
