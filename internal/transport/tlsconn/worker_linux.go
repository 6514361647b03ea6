package tlsconn

import (
	"iter"
	"sync"
)

// maxIdleWorkerCount bounds the workers that remain after a burst.
const maxIdleWorkerCount = 64

// worker is a coroutine that lends its stack to one connection at a time. Decrypting and handling
// a frame need 8 to 16 KiB of stack, and a goroutine keeps its stack while it waits. Switching
// to a coroutine does not involve the scheduler, so it wakes no thread.
type worker struct {
	resume func() (struct{}, bool)
	stop   func()

	descriptor uintptr
	connection *Conn
	err        error
}

// workerPool stops its workers when the last connection closes, which a sync.Pool could not do.
type workerPool struct {
	mutex           sync.Mutex
	idleWorkers     []*worker
	connectionCount int
}

var workers workerPool

func newWorker() *worker {
	w := &worker{}
	w.resume, w.stop = iter.Pull(func(yield func(struct{}) bool) {
		for isRunning := true; isRunning; isRunning = yield(struct{}{}) {
			w.err = readAvailable(w.descriptor, w.connection)
		}
	})
	return w
}

// readAvailable calls the function of the same name on a worker's stack.
func (p *workerPool) readAvailable(descriptor uintptr, c *Conn) error {
	w := p.get()
	defer p.put(w)
	w.descriptor, w.connection = descriptor, c
	w.resume()
	w.connection = nil
	return w.err
}

func (p *workerPool) get() *worker {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idleWorkers) - 1
	if last < 0 {
		return newWorker()
	}
	w := p.idleWorkers[last]
	p.idleWorkers = p.idleWorkers[:last]
	return w
}

func (p *workerPool) put(w *worker) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idleWorkers) < maxIdleWorkerCount {
		p.idleWorkers = append(p.idleWorkers, w)
	} else {
		w.stop()
	}
}

func (p *workerPool) addConnections(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connectionCount += count; p.connectionCount == 0 {
		for _, w := range p.idleWorkers {
			w.stop()
		}
		p.idleWorkers = nil
	}
}
