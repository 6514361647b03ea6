package server

import (
	"sync"
	"time"

	"pickett.example/maskstore/internal/util/clock"
)

const (
	// maxConcurrentDiskReadCount reads wait in the kernel, each on its own thread.
	maxConcurrentDiskReadCount = 128
	// maxQueuedDiskReadCount further ones take 80 ms on a disk that needs 10 ms for each. The rest are refused.
	maxQueuedDiskReadCount = 8 * maxConcurrentDiskReadCount
)

// diskReadPool runs the reads that miss the page cache, so that they delay no other request. It has no idle goroutine.
type diskReadPool struct {
	// afterRead gets the time from startRead to the end of the read.
	afterRead func(delay time.Duration)
	workers   sync.WaitGroup

	mutex       sync.Mutex
	workerCount int
	queue       []diskRead
}

type diskRead struct {
	run       func()
	startedAt time.Duration
}

// startRead implements replica.Options.StartDiskRead.
func (p *diskReadPool) startRead(run func()) (isStarted bool) {
	read := diskRead{run, clock.Now()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.workerCount < maxConcurrentDiskReadCount:
		p.workerCount++
		p.workers.Go(func() { p.runWorker(read) })
	case len(p.queue) < maxQueuedDiskReadCount:
		p.queue = append(p.queue, read)
	default:
		return false
	}
	return true
}

func (p *diskReadPool) runWorker(read diskRead) {
	for ; read.run != nil; read = p.takeRead() {
		read.run()
		p.afterRead(clock.Now() - read.startedAt)
	}
}

// takeRead returns the zero value if the worker must end.
func (p *diskReadPool) takeRead() (read diskRead) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 {
		p.workerCount--
		return diskRead{}
	}
	read, p.queue[0] = p.queue[0], diskRead{}
	p.queue = p.queue[1:]
	return read
}
