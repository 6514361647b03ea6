package server

import (
	"os"
	"runtime"
	"strconv"
	"time"
)

const (
	// sleepingLoopCount counts the loops that keep a processor while a busy server waits: the socket's and the group commit's.
	sleepingLoopCount = 2
	// raisedLimitLifetime keeps a load near the threshold from stopping the world in every interval.
	raisedLimitLifetime = 5 * time.Second
)

// processorLimit raises GOMAXPROCS only while the server is busy. At other times further processors
// only wake further threads, which costs 7% of the CPU time at the peak; see journal/peak-throughput.md.
type processorLimit struct {
	setExtraCount func(count int)
	raisedUntil   time.Duration // 0 unless the limit is raised
}

func (p *processorLimit) followLoad(now time.Duration, isBusy bool) {
	switch {
	case isBusy:
		if p.raisedUntil == 0 {
			p.setExtraCount(sleepingLoopCount)
		}
		p.raisedUntil = now + raisedLimitLifetime
	case p.raisedUntil != 0 && now >= p.raisedUntil:
		p.setExtraCount(0)
		p.raisedUntil = 0
	}
}

// setExtraProcessorCount adds count to the default GOMAXPROCS, or to that of the environment.
// With 0, the runtime follows changes of the CPU quota again.
func setExtraProcessorCount(count int) {
	if configured, err := strconv.Atoi(os.Getenv("GOMAXPROCS")); err == nil && configured > 0 {
		runtime.GOMAXPROCS(configured + count)
		return
	}
	runtime.SetDefaultGOMAXPROCS()
	if count > 0 {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
	}
}
