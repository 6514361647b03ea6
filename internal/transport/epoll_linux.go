package transport

import (
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// eventLoop dispatches frames inline for its share of the connections. It is an experiment:
// it never exits, and a handler that blocks delays the loop's other connections.
type eventLoop struct {
	descriptor int
	mutex      sync.Mutex
	readers    map[int32]polledReader
}

type polledReader struct {
	connection *connection
	onEnd      func(error)
}

var (
	nextLoopIndex atomic.Uint32
	getEventLoops = sync.OnceValue(func() (loops []*eventLoop) {
		for range max(runtime.GOMAXPROCS(0), 1) {
			descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
			if err != nil {
				panic(err)
			}
			loop := &eventLoop{descriptor: descriptor, readers: map[int32]polledReader{}}
			loops = append(loops, loop)
			go loop.run()
		}
		return loops
	})
)

func (l *eventLoop) run() {
	events := make([]unix.EpollEvent, 128)
	for {
		count, _ := unix.EpollWait(l.descriptor, events, -1)
		for _, event := range events[:max(count, 0)] {
			l.mutex.Lock()
			reader := l.readers[event.Fd]
			l.mutex.Unlock()
			if err := readAvailable(uintptr(event.Fd), reader.connection); err != nil {
				l.mutex.Lock()
				delete(l.readers, event.Fd)
				l.mutex.Unlock()
				err = reader.connection.fail(err)
				conn := reader.connection.socket.Conn.(*detachedConn)
				conn.mutex.Lock()
				_ = unix.Close(conn.descriptor)
				conn.descriptor = -1
				conn.mutex.Unlock()
				reader.onEnd(err)
			}
		}
	}
}

// detachedConn is a socket that the runtime's poller does not watch.
type detachedConn struct {
	net.Conn
	mutex      sync.RWMutex
	descriptor int
}

func (d *detachedConn) Control(function func(uintptr)) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	function(uintptr(d.descriptor))
	return nil
}

func (d *detachedConn) Close() error {
	return d.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
}

func (d *detachedConn) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		count := 0
		_ = d.Control(func(descriptor uintptr) {
			count, err = unix.SendmsgN(int(descriptor), data[total:], nil, nil, unix.MSG_NOSIGNAL)
		})
		if total += count; err == unix.EAGAIN {
			err = nil
			time.Sleep(time.Millisecond)
		}
	}
	return total, os.NewSyscallError("sendmsg", err)
}

// detach must precede the first flush.
func (c *connection) detach() {
	if c.raw == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	detached := &detachedConn{Conn: c.socket.Conn, descriptor: -1}
	_ = c.raw.conn.Control(func(descriptor uintptr) { detached.descriptor, _ = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if detached.descriptor >= 0 {
		_ = c.socket.Conn.Close()
		c.socket.Conn, c.raw.control = detached, detached.Control
	}
}

func (c *connection) startReading(onEnd func(error)) {
	detached, isDetached := c.socket.Conn.(*detachedConn)
	if !isDetached {
		go func() { onEnd(c.read()) }()
		return
	}
	loops := getEventLoops()
	loop := loops[int(nextLoopIndex.Add(1))%len(loops)]
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	loop.readers[int32(detached.descriptor)] = polledReader{c, onEnd}
	_ = unix.EpollCtl(loop.descriptor, unix.EPOLL_CTL_ADD, detached.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(detached.descriptor)})
}
