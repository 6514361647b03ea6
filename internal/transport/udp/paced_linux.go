package udp

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"pickett.example/maskstore/internal/util/threadsleep"
)

// backlogBatchCount is the number of full batches in a row after which a goroutine starts a helper.
const backlogBatchCount = 2

// pacedSocket is not registered with the runtime's poller, which would wake a thread for every datagram even
// while no goroutine waits for one. The poller watches an epoll instance instead, which reports the socket only on request.
//
// All goroutines read the one socket. A socket for each would divide every batch between
// them at any load, and could not spread one client's datagrams. See journal/server-speed.md.
type pacedSocket struct {
	*Socket
	file, epoll *os.File

	newHandler  func() BatchHandler
	idleHelpers chan *receiver // nil stands for one that has never run
	helpers     sync.WaitGroup
}

// receiver is the state of one goroutine that reads the socket.
type receiver struct {
	handler   BatchHandler
	vector    *receiveVector
	sleeper   threadsleep.Sleeper
	fullCount int // of the latest batches in a row
}

// newPacedSocket takes over socket. If that is not possible, it returns nil and leaves socket as it was.
func newPacedSocket(socket *Socket) ServerSocket {
	if socket.raw == nil {
		return nil
	}
	descriptor, err := -1, error(unix.EBADF)
	_ = socket.raw.conn.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return nil
	}
	epoll, err := createEpoll(descriptor)
	if err != nil {
		_ = unix.Close(descriptor)
		return nil
	}
	_ = socket.conn.Close()
	// NewFile registers only a non-blocking descriptor. Each call on the socket has MSG_DONTWAIT instead.
	_ = unix.SetNonblock(descriptor, false)
	file := os.NewFile(uintptr(descriptor), "udp")
	socket.raw.conn, _ = file.SyscallConn() // It fails only for a nil file.
	return &pacedSocket{Socket: socket, file: file, epoll: epoll}
}

// createEpoll returns an epoll instance that holds descriptor, without any event.
func createEpoll(descriptor int) (*os.File, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err = unix.SetNonblock(epoll, true); err == nil {
		err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{})
	}
	file := os.NewFile(uintptr(epoll), "epoll")
	if err == nil {
		err = file.SetReadDeadline(time.Time{}) // It fails unless the runtime's poller has accepted the file.
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

func (s *pacedSocket) Close() {
	s.isClosed.Store(true)
	_ = s.epoll.Close()
	_ = s.file.Close()
}

func (s *pacedSocket) Serve(first PacedHandler, newHandler func() BatchHandler, maxGoroutineCount int) {
	s.newHandler = newHandler
	s.idleHelpers = make(chan *receiver, maxGoroutineCount-1)
	for range cap(s.idleHelpers) {
		s.idleHelpers <- nil
	}
	r := &receiver{handler: first, vector: newReceiveVector()}
	epollConn, _ := s.epoll.SyscallConn()
	_ = s.raw.conn.Control(func(descriptor uintptr) {
		defer s.helpers.Wait()
		watch := socketWatch{descriptor: descriptor}
		_ = epollConn.Read(func(epoll uintptr) (isDone bool) {
			watch.epoll = epoll
			s.pollSocket(&watch, r, first)
			return s.isClosed.Load()
		})
	})
}

// socketWatch decides whether a datagram makes an epoll instance readable.
type socketWatch struct {
	epoll, descriptor uintptr
	events            uint32
}

func (w *socketWatch) setEvents(events uint32) {
	if events != w.events {
		w.events = events
		// The call cannot fail, because the instance holds the descriptor and both are open.
		_ = unix.EpollCtl(int(w.epoll), unix.EPOLL_CTL_MOD, int(w.descriptor), &unix.EpollEvent{Events: events})
	}
}

// pollSocket returns when the goroutine should wait for the next datagram.
func (s *pacedSocket) pollSocket(watch *socketWatch, r *receiver, first PacedHandler) {
	for !s.isClosed.Load() {
		polledAt := time.Now()
		isFull := s.handleBatch(watch.descriptor, r)
		interval := first.GetPollInterval()
		switch {
		case isFull:
			watch.setEvents(0)
		case interval == 0 && watch.events != 0:
			return
		case interval == 0:
			// Another read follows, because the instance may not signal a datagram that arrived before this call.
			watch.setEvents(unix.EPOLLIN)
		default:
			watch.setEvents(0)
			r.sleeper.Sleep(interval - time.Since(polledAt))
		}
	}
}

// handleBatch reports false if it has emptied the socket.
func (s *pacedSocket) handleBatch(descriptor uintptr, r *receiver) (isFull bool) {
	count := r.vector.receive(descriptor)
	if count < vectorLength {
		r.fullCount = 0
	} else if r.fullCount++; r.fullCount%backlogBatchCount == 0 {
		s.startHelper(descriptor)
	}
	if count > 0 {
		var socketDelay time.Duration
		if count == vectorLength {
			socketDelay = getLastDatagramAge(descriptor)
			if isNearlyFull(descriptor) {
				socketDelay = max(socketDelay, FullSocketDelay)
			}
		}
		r.handler.BeginBatch(socketDelay, count)
		r.vector.visitDatagrams(count, r.handler.HandleDatagram)
		r.handler.EndBatch()
	}
	if r.fullCount > 0 {
		r.sleeper.YieldBefore(time.Millisecond) // A socket that never empties must not starve the other goroutines.
	}
	return r.fullCount > 0
}

// getLastDatagramAge returns 0 if the kernel has no timestamp. The first call turns timestamps on.
func getLastDatagramAge(descriptor uintptr) time.Duration {
	var receivedAt unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&receivedAt)))
	if errno != 0 {
		return 0
	}
	return max(time.Duration(time.Now().UnixNano()-receivedAt.Nano()), 0)
}

// isNearlyFull reports whether datagrams take over half of the receive buffer. The kernel frees that memory a quarter at a time.
func isNearlyFull(descriptor uintptr) bool {
	var usage [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(usage))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&usage)), uintptr(unsafe.Pointer(&size)), 0)
	return errno == 0 && usage[unix.SK_MEMINFO_RMEM_ALLOC] > usage[unix.SK_MEMINFO_RCVBUF]/2
}

// startHelper does nothing if all helpers run. A helper ends once the socket is empty.
func (s *pacedSocket) startHelper(descriptor uintptr) {
	select {
	case r := <-s.idleHelpers:
		s.helpers.Go(func() {
			if r == nil {
				r = &receiver{handler: s.newHandler(), vector: newReceiveVector()}
			}
			for isFull := true; isFull && !s.isClosed.Load(); {
				isFull = s.handleBatch(descriptor, r)
			}
			s.idleHelpers <- r
		})
	default:
	}
}
