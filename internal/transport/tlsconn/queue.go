package tlsconn

import (
	"time"

	"pickett.example/maskstore/internal/transport/spool"
	"pickett.example/maskstore/internal/util/clock"
)

// MaxUnchargedBytes keeps the frames of ordinary records from contending for Conn.TotalQueuedBytes.
const MaxUnchargedBytes = 8 << 10

// queuedFrame describes the next byteCount bytes of a writeBuffer.
type queuedFrame struct {
	byteCount int
	id        uint64        // of the request or reply, or 0
	deadline  time.Duration // the clock.Now value after which the frame is not sent, or 0
}

// SetLastDeadline sets the deadline of the last queued frame and returns its size, or returns 0 if it has another id.
func (c *Conn) SetLastDeadline(id uint64, deadline time.Duration) (frameBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queued == nil || c.queued.frames[len(c.queued.frames)-1].id != id {
		return 0
	}
	frame := &c.queued.frames[len(c.queued.frames)-1]
	frame.deadline = deadline
	return frame.byteCount
}

// recordProgress requires the mutex.
func (c *Conn) recordProgress(takenBytes int) {
	if c.SharedBytes != nil {
		c.sharedAtProgress = c.SharedBytes.Add(int64(takenBytes))
	}
}

// GetLagBytes returns how much the other connections have sent while this queue has not moved. It requires SharedBytes.
func (c *Conn) GetLagBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.GetUnsentBytes() == 0 {
		return 0
	}
	return c.SharedBytes.Load() - c.sharedAtProgress
}

// frameCursor is the writer's position in a buffer of frames.
type frameCursor struct {
	buffer     *writeBuffer // nil if there is none
	offset     int          // of the first byte that has been neither taken nor dropped
	frameIndex int          // of the first frame whose deadline has not been checked
	frameStart int          // the offset of that frame
}

// plaintextRun is a part of the queue. If spooled is set, it consists of the next byteCount bytes of that file.
type plaintextRun struct {
	bytes     []byte
	spooled   *spool.File
	byteCount int
}

// takeBytes returns the next run of at most maxBytes, and the number of expired frames that it dropped before
// that run. Once part of a frame has been taken, the rest follows. The run is empty only at the buffer's end.
func (c *frameCursor) takeBytes(maxBytes int) (run plaintextRun, droppedCount uint64) {
	now := clock.Now()
	if c.buffer.spooled != nil {
		maxBytes = min(maxBytes, spooledChunkBytes)
	}
	for ; c.frameIndex < len(c.buffer.frames) && c.frameStart < c.offset+maxBytes; c.frameIndex++ {
		frame := &c.buffer.frames[c.frameIndex]
		if c.frameStart >= c.offset && frame.deadline != 0 && now > frame.deadline {
			if c.frameStart > c.offset {
				break
			}
			c.offset += frame.byteCount
			droppedCount++
		}
		c.frameStart += frame.byteCount
	}
	run = plaintextRun{spooled: c.buffer.spooled, byteCount: min(c.frameStart-c.offset, maxBytes)}
	if run.spooled == nil {
		run.bytes = c.buffer.bytes[c.offset:][:run.byteCount]
	}
	c.offset += run.byteCount
	return run, droppedCount
}

// releaseWrittenBufferLocked returns the writer's buffer to its pool once every byte has been taken or dropped.
func (c *Conn) releaseWrittenBufferLocked() {
	if buffer := c.writing.buffer; buffer != nil && c.writing.offset == buffer.getSize() {
		c.releaseChargeLocked(buffer)
		putWriteBuffer(buffer)
		c.writing = frameCursor{}
	}
}

func (c *Conn) appendBufferLocked(buffer *writeBuffer) {
	if c.queued == nil {
		c.firstQueued = buffer
	} else {
		c.queued.next = buffer
	}
	c.queued = buffer
}

// GetChargedBytes returns this connection's part of TotalQueuedBytes.
func (c *Conn) GetChargedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.chargedBytes
}

// chargeFrameLocked adds the last queued frame to TotalQueuedBytes.
func (c *Conn) chargeFrameLocked(frameBytes int) {
	if c.TotalQueuedBytes != nil && frameBytes > MaxUnchargedBytes {
		c.TotalQueuedBytes.Add(int64(frameBytes))
		c.queued.chargedBytes += int64(frameBytes)
		c.chargedBytes += int64(frameBytes)
	}
}

// releaseChargeLocked frees what buffer holds of TotalQueuedBytes, or of a spool.
func (c *Conn) releaseChargeLocked(buffer *writeBuffer) {
	if buffer.spooled != nil {
		buffer.spooled.Close()
	}
	if buffer.chargedBytes > 0 {
		c.TotalQueuedBytes.Add(-buffer.chargedBytes)
		c.chargedBytes -= buffer.chargedBytes
		buffer.chargedBytes = 0
	}
}

// releaseQueueLocked follows the connection's failure. The writer may still be reading its buffer, so none returns to the pool.
func (c *Conn) releaseQueueLocked() {
	if c.writing.buffer != nil {
		c.releaseChargeLocked(c.writing.buffer)
	}
	for buffer := c.firstQueued; buffer != nil; buffer = buffer.next {
		c.releaseChargeLocked(buffer)
	}
	c.writing = frameCursor{}
	c.firstQueued, c.queued = nil, nil
}
