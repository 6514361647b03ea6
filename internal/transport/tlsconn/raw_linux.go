package tlsconn

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket performs non-blocking system calls on a TCP connection. They bypass the
// scheduler's system call accounting, which wakes its monitor thread in an idle process.
type rawSocket struct {
	conn syscall.RawConn

	// The argument and results of send, which is bound once so that tryWrite does not allocate.
	send      func(descriptor uintptr)
	unsent    []byte
	sentBytes uintptr
	errno     syscall.Errno
}

// newRawSocket returns nil unless conn is a plain TCP connection. A wrapper that embeds one
// also has SyscallConn, but its Read and Write must not be bypassed.
func newRawSocket(conn net.Conn) *rawSocket {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	rawConn, err := tcpConn.SyscallConn()
	if err != nil {
		return nil
	}
	r := &rawSocket{conn: rawConn}
	r.send = func(descriptor uintptr) {
		r.sentBytes, _, r.errno = unix.RawSyscall6(unix.SYS_SENDTO, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(r.unsent))), uintptr(len(r.unsent)), unix.MSG_NOSIGNAL, 0, 0)
	}
	// A frame can expire in this process's queue, but not in the kernel's. The option is only an optimization.
	_ = rawConn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, writeChunkBytes)
	})
	return r
}

// GetInputAge returns the time since the kernel last received data or the connection began, or 0 if that is unknown.
func (c *Conn) GetInputAge() time.Duration {
	return time.Duration(c.getTCPInfo().Last_data_recv) * time.Millisecond
}

// GetRetransmissionState returns the zero value if the state is unknown.
func (c *Conn) GetRetransmissionState() RetransmissionState {
	info := c.getTCPInfo()
	return RetransmissionState{
		IsActive: info.Retransmits > 0,
		Timeout:  time.Duration(info.Rto) * time.Microsecond,
	}
}

// getTCPInfo returns the zero value if the state is unknown.
func (c *Conn) getTCPInfo() (info unix.TCPInfo) {
	if c.raw != nil {
		_ = c.raw.conn.Control(func(descriptor uintptr) {
			if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *current
			}
		})
	}
	return info
}

// getUnacknowledgedBytes returns how much of the written output the other end's kernel has not acknowledged.
func (r *rawSocket) getUnacknowledgedBytes() (byteCount int) {
	_ = r.conn.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return byteCount
}

// tryWrite writes as much of data as the send buffer accepts. Calls must not overlap.
func (r *rawSocket) tryWrite(data []byte) (int, error) {
	r.unsent = data
	err := r.conn.Control(r.send)
	r.unsent = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno == 0:
		return int(r.sentBytes), nil
	case r.errno == unix.EAGAIN || r.errno == unix.EINTR:
		return 0, nil
	}
	return 0, os.NewSyscallError("sendto", r.errno)
}

// read passes input to c until an error occurs. It stays inside one RawConn.Read call, because
// each call resets the poller's readiness flag and would need another system call that fails with EAGAIN.
func (r *rawSocket) read(c *Conn) error {
	var err error
	waitErr := r.conn.Read(func(descriptor uintptr) (isDone bool) {
		err = readAvailable(descriptor, c)
		return err != nil
	})
	return cmp.Or(err, waitErr)
}

// readAvailable passes input to c until the kernel reports EAGAIN. Stopping after a short read would
// miss a FIN or a reset that arrived with the data, because the poller is edge-triggered.
func readAvailable(descriptor uintptr, c *Conn) error {
	buffers := getReadBuffers()
	defer putReadBuffers(buffers)
	for {
		byteCount, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&buffers.ciphertext)), readBufferBytes, 0, 0, 0)
		switch {
		case errno == unix.EINTR:
			continue
		case errno == unix.EAGAIN:
			return nil
		case errno != 0:
			return os.NewSyscallError("recvfrom", errno)
		case byteCount == 0:
			return io.ErrUnexpectedEOF
		}
		if err := c.processInput(buffers.ciphertext[:byteCount], buffers); err != nil {
			return err
		}
	}
}
