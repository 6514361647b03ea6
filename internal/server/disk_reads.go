package server

import "sync"

const (
	// maxConcurrentDiskReadCount reads wait in the kernel, each on its own thread.
	maxConcurrentDiskReadCount = 128
	// maxQueuedDiskReadCount further ones take 80 ms on a disk that needs 10 ms for each. The rest are refused.
	maxQueuedDiskReadCount = 8 * maxConcurrentDiskReadCount
)

// diskReadPool runs the reads that miss the page cache, so that they delay no other request. It has no idle goroutine.
type diskReadPool struct {
	afterRead func()
	workers   sync.WaitGroup

	mutex       sync.Mutex
	workerCount int
	queue       []func()
}

// startRead implements replica.Options.StartDiskRead.
func (p *diskReadPool) startRead(read func()) (isStarted bool) {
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

func (p *diskReadPool) runWorker(read func()) {
	for ; read != nil; read = p.takeRead() {
		read()
		p.afterRead()
	}
}

// takeRead returns nil if the worker must end.
func (p *diskReadPool) takeRead() (read func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 {
		p.workerCount--
		return nil
	}
	read, p.queue[0] = p.queue[0], nil
	p.queue = p.queue[1:]
	return read
}
