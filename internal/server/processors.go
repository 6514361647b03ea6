package server

import "time"

const (
	// sleepingLoopCount counts the loops that keep a processor while a busy server waits: the socket's and the group commit's.
	sleepingLoopCount = 2
	// raisedLimitLifetime keeps a load near the threshold from stopping the world in every interval.
	raisedLimitLifetime = 5 * time.Second
)

// processorLimit raises GOMAXPROCS only while the server is busy. At other times further processors
// only wake further threads, which costs 7% of the CPU time at the peak; see journal/peak-throughput.md.
type processorLimit struct {
	coreCount   int
	setCount    func(count int) (previousCount int)
	raisedUntil time.Duration // 0 unless the limit is raised
}

func (p *processorLimit) followLoad(now time.Duration, isBusy bool) {
	switch {
	case isBusy:
		if p.raisedUntil == 0 {
			p.setCount(p.coreCount + sleepingLoopCount)
		}
		p.raisedUntil = now + raisedLimitLifetime
	case p.raisedUntil != 0 && now >= p.raisedUntil:
		p.setCount(p.coreCount)
		p.raisedUntil = 0
	}
}
