package udp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxSegmentCount keeps a buffer of the largest datagrams within the 64 KiB of an IP packet.
const maxSegmentCount = 48

// segmentControl makes the kernel or the device split a buffer into datagrams (generic segmentation
// offload), so the fragments of a message cross the network stack once.
type segmentControl struct {
	unix.Cmsghdr
	segmentBytes uint16
}

// addSegmentControl follows setPath.
func (v *vector) addSegmentControl(index, segmentBytes int) {
	header := &v.headers[index]
	control := (*segmentControl)(unsafe.Add(unsafe.Pointer(&v.slots[index].control), header.Controllen))
	control.Level, control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	control.segmentBytes = uint16(segmentBytes)
	control.SetLen(unix.CmsgLen(2))
	header.SetControllen(int(header.Controllen) + unix.CmsgSpace(2))
}

func (e *batchEntry) getBytes() int { return e.end - e.start }

// countSegments returns how many of the first entries can share a buffer: they have one path, and
// one size except that the last may be shorter.
func countSegments(entries []batchEntry, maxCount int) int {
	first, count := &entries[0], 1
	for count < min(len(entries), maxCount) && entries[count-1].getBytes() == first.getBytes() {
		if next := &entries[count]; next.path != first.path || next.getBytes() > first.getBytes() || next.getBytes() == 0 {
			break
		}
		count++
	}
	return count
}

func (r *rawSocket) send(batch *Batch) {
	v := sendVectorPool.Get().(*vector)
	defer sendVectorPool.Put(v)
	_ = r.conn.Control(func(descriptor uintptr) {
		for entries := batch.entries; len(entries) > 0; {
			maxCount := maxSegmentCount
			if r.refusesSegments.Load() {
				maxCount = 1
			}
			sentCount, failedCount, errno := r.sendVector(descriptor, v, batch.bytes, entries, maxCount)
			failed := entries[sentCount:][:failedCount]
			entries = entries[sentCount+failedCount:]
			if failedCount == 1 || errno == unix.EAGAIN {
				continue
			}
			// The device may lack checksum offload, or a path's MTU may need IP fragments.
			if errno == unix.EIO {
				r.refusesSegments.Store(true)
			}
			for len(failed) > 0 {
				sentCount, failedCount, _ = r.sendVector(descriptor, v, batch.bytes, failed, 1)
				failed = failed[sentCount+failedCount:]
			}
		}
	})
}

// sendVector makes one system call, with up to maxCount entries in each buffer. It returns
// how many entries it has sent, or else how many are in the buffer that the kernel has refused.
func (r *rawSocket) sendVector(
	descriptor uintptr, v *vector, data []byte, entries []batchEntry, maxCount int,
) (sentCount, failedCount int, errno unix.Errno) {
	var ends [vectorLength + 1]int // of each buffer's entries
	bufferCount := 0
	for ; bufferCount < vectorLength && ends[bufferCount] < len(entries); bufferCount++ {
		remaining := entries[ends[bufferCount]:]
		first, count := &remaining[0], countSegments(remaining, maxCount)
		v.setBuffer(bufferCount, data[first.start:remaining[count-1].end])
		v.setPath(bufferCount, first.path, r.isIPv6)
		if count > 1 {
			v.addSegmentControl(bufferCount, first.getBytes())
		}
		ends[bufferCount+1] = ends[bufferCount] + count
	}
	count, _, errno := unix.RawSyscall6(
		unix.SYS_SENDMMSG, descriptor, uintptr(unsafe.Pointer(&v.headers)), uintptr(bufferCount), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, ends[1], errno
	}
	return ends[count], 0, 0
}
