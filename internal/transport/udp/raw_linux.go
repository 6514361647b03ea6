package udp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// vectorLength is the most datagrams in one system call.
const vectorLength = MaxBatchCount

// rawSocket performs non-blocking system calls. They bypass the scheduler's
// system call accounting, which wakes its monitor thread in an idle process.
type rawSocket struct {
	conn   syscall.RawConn
	isIPv6 bool // such a socket also carries IPv4, with mapped addresses
	// refusesSegments says that the kernel or the device cannot split a buffer into datagrams.
	refusesSegments atomic.Bool
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	byteCount uint32
}

// messageSlot is the memory to which one messageHeader points.
type messageSlot struct {
	address unix.RawSockaddrInet6 // or a RawSockaddrInet4
	iovec   unix.Iovec
	control struct {
		unix.Cmsghdr
		info unix.Inet6Pktinfo // or an Inet4Pktinfo
	}
	_ segmentControl // space for one after control
}

// vector holds the arguments of one system call. A socket returns it to the pool before it waits.
type vector struct {
	headers [vectorLength]messageHeader
	slots   [vectorLength]messageSlot
}

// receiveVector is ready for recvmmsg whenever it is in its pool.
type receiveVector struct {
	vector
	buffers [vectorLength][maxDatagramBytes]byte
}

var (
	sendVectorPool    = sync.Pool{New: func() any { return new(vector) }}
	receiveVectorPool = sync.Pool{New: func() any { return newReceiveVector() }}
)

func newReceiveVector() *receiveVector {
	v := new(receiveVector)
	for index := range v.buffers {
		v.setBuffer(index, v.buffers[index][:])
	}
	return v
}

// receive returns the number of datagrams that it has read. Fewer than vectorLength have emptied the socket.
func (v *receiveVector) receive(descriptor uintptr) int {
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&v.headers)), vectorLength, unix.MSG_DONTWAIT, 0, 0)
		switch errno {
		case 0:
			return int(count)
		case unix.EINTR:
		default:
			return 0
		}
	}
}

// visitDatagrams follows receive, and makes v ready for the next call.
func (v *receiveVector) visitDatagrams(count int, visit func([]byte, Path)) {
	for index := range count {
		visit(v.buffers[index][:v.headers[index].byteCount], v.getPath(index))
		v.setBuffer(index, v.buffers[index][:])
	}
}

func newRawSocket(conn *net.UDPConn) *rawSocket {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return nil
	}
	r := &rawSocket{conn: rawConn}
	_ = rawConn.Control(func(descriptor uintptr) {
		address, _ := unix.Getsockname(int(descriptor))
		_, r.isIPv6 = address.(*unix.SockaddrInet6)
		// A kernel without this option would ignore it in a message, and send one oversized datagram.
		_, err := unix.GetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT)
		r.refusesSegments.Store(err != nil)
		switch local, _ := conn.LocalAddr().(*net.UDPAddr); {
		case !local.IP.IsUnspecified(): // Every reply leaves from that address.
		case r.isIPv6:
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
		default:
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
		}
	})
	return r
}

func (v *vector) setBuffer(index int, data []byte) {
	header, slot := &v.headers[index], &v.slots[index]
	slot.iovec.Base = unsafe.SliceData(data)
	slot.iovec.SetLen(len(data))
	header.Msghdr = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&slot.address)), Namelen: unix.SizeofSockaddrInet6,
		Iov: &slot.iovec, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&slot.control)),
	}
	header.SetControllen(int(unsafe.Sizeof(slot.control)))
}

// getPort returns the port's bytes, which have the same offset in both address families.
func (s *messageSlot) getPort() []byte { return (*[2]byte)(unsafe.Pointer(&s.address.Port))[:] }

func (s *messageSlot) getIPv4() (*unix.RawSockaddrInet4, *unix.Inet4Pktinfo) {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&s.address)), (*unix.Inet4Pktinfo)(unsafe.Pointer(&s.control.info))
}

func (v *vector) getPath(index int) Path {
	slot := &v.slots[index]
	remote, local := netip.AddrFrom16(slot.address.Addr), netip.AddrFrom16(slot.control.info.Addr)
	if address, info := slot.getIPv4(); address.Family == unix.AF_INET {
		remote, local = netip.AddrFrom4(address.Addr), netip.AddrFrom4(info.Spec_dst)
	}
	if v.headers[index].Controllen == 0 {
		local = netip.Addr{}
	}
	return Path{netip.AddrPortFrom(remote.Unmap(), binary.BigEndian.Uint16(slot.getPort())), local.Unmap()}
}

func (v *vector) setPath(index int, path Path, isIPv6 bool) {
	header, slot, infoBytes := &v.headers[index], &v.slots[index], unix.SizeofInet6Pktinfo
	if remote := path.Remote.Addr().Unmap(); isIPv6 || !remote.Is4() {
		slot.address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: remote.As16()}
		slot.control.Level, slot.control.Type = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO
		slot.control.info = unix.Inet6Pktinfo{Addr: path.Local.As16()}
	} else {
		address, info := slot.getIPv4()
		local := path.Local.As16()
		*address = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: remote.As4()}
		slot.control.Level, slot.control.Type = unix.IPPROTO_IP, unix.IP_PKTINFO
		*info, infoBytes = unix.Inet4Pktinfo{Spec_dst: [4]byte(local[12:])}, unix.SizeofInet4Pktinfo
	}
	binary.BigEndian.PutUint16(slot.getPort(), path.Remote.Port())
	slot.control.SetLen(unix.CmsgLen(infoBytes))
	if header.SetControllen(0); path.Local.IsValid() {
		header.SetControllen(unix.CmsgSpace(infoBytes))
	}
}

// receive stays inside one RawConn.Read call, because each call resets the poller's readiness flag.
// A batch that is not full has emptied the socket, and a later datagram sets that flag again.
func (r *rawSocket) receive(isClosed *atomic.Bool, handle func([]byte, Path), endBatch func()) {
	_ = r.conn.Read(func(descriptor uintptr) (isDone bool) {
		v := receiveVectorPool.Get().(*receiveVector)
		defer receiveVectorPool.Put(v)
		for !isClosed.Load() {
			count := v.receive(descriptor)
			if count == 0 {
				return false
			}
			v.visitDatagrams(count, handle)
			if endBatch(); count < vectorLength {
				return false
			}
			runtime.Gosched() // A socket that never empties must not starve the other goroutines.
		}
		return true
	})
}
