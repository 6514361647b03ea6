package tlsconn

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/spool"
	"pickett.example/maskstore/internal/util/prefetch"
)

const (
	// MaxRecordBytes is the plaintext in one TLS record. The other end's tls.Conn keeps a buffer
	// for the largest record that it has received, also while idle. This size holds a 2 KiB value
	// in its frame, and keeps that buffer at 3 KiB. See journal/connections.md.
	MaxRecordBytes = 2530
	// writeChunkBytes is the most plaintext that one write system call carries.
	writeChunkBytes = 128 << 10
	// spooledChunkBytes is the same for a spooled frame. Its connection holds that much while it waits for the reader.
	spooledChunkBytes = 32 << 10
	// maxInlineWriteCount bounds the time that a caller of Flush spends on large values and on other callers' frames.
	maxInlineWriteCount = 3
	// writeTimeout closes a connection whose other end does not accept one chunk in this time.
	writeTimeout = 30 * time.Second
	// A pooled buffer is rarely in this core's cache, so Enqueue prefetches the memory for the next few frames.
	prefetchedQueueBytes = 256
	prefetchedFrameCount = 4
)

// Enqueue queues the frame that appendFrame appends, unless the connection is closing, and returns GetUnsentBytes.
// id is that of the request or reply, or 0. The frame is not sent once clock.Now exceeds a deadline other than 0.
func (c *Conn) Enqueue(id uint64, deadline time.Duration, appendFrame func([]byte) []byte) (unsentBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || c.closeWhenDrained != nil {
		return c.GetUnsentBytes()
	}
	if c.GetUnsentBytes() == 0 {
		c.recordProgress(0)
	}
	return c.enqueueLocked(id, deadline, appendFrame)
}

// EnqueueSpooled is Enqueue for the frame in file, which c owns from then on. DiscardFrames must not select id.
func (c *Conn) EnqueueSpooled(id uint64, file *spool.File) (unsentBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || c.closeWhenDrained != nil {
		file.Close()
		return c.GetUnsentBytes()
	}
	c.appendBufferLocked(&writeBuffer{spooled: file, frames: []queuedFrame{{byteCount: file.GetSize(), id: id}}})
	return c.unsentBytes.Add(int64(file.GetSize()))
}

func (c *Conn) enqueueLocked(id uint64, deadline time.Duration, appendFrame func([]byte) []byte) (unsentBytes int64) {
	// Growing a large buffer would copy the values that it holds.
	if c.queued == nil || len(c.queued.bytes) > maxPooledBytes || c.queued.spooled != nil {
		c.appendBufferLocked(getWriteBuffer())
	}
	previousBytes := len(c.queued.bytes)
	c.queued.bytes = appendFrame(c.queued.bytes)
	frameBytes := len(c.queued.bytes) - previousBytes
	c.queued.frames = append(c.queued.frames, queuedFrame{frameBytes, id, deadline})
	c.chargeFrameLocked(frameBytes)
	prefetch.LoadCapacity(c.queued.bytes, prefetchedQueueBytes)
	prefetch.LoadCapacity(c.queued.frames, prefetchedFrameCount)
	return c.unsentBytes.Add(int64(frameBytes))
}

// GetUnsentBytes returns the size of the queue.
func (c *Conn) GetUnsentBytes() int64 { return c.unsentBytes.Load() }

// RetransmissionState describes the kernel's retransmission timer.
type RetransmissionState struct {
	// IsActive says that the timer has expired since the last acknowledgement of new data. It is false for a receiver that only reads nothing.
	IsActive bool
	// Timeout is the time from the latest retransmission to the next. It doubles with each, even with one that fails for lack of a route.
	Timeout time.Duration
}

// GetUploadState returns the total of the bytes that have been delivered, and the count of those that still wait.
// Unless the kernel tells what the other end has acknowledged, every written byte counts as delivered.
func (c *Conn) GetUploadState() (deliveredBytes, waitingBytes int64) {
	if deliveredBytes = c.writtenBytes.Load(); c.raw != nil {
		deliveredBytes -= int64(c.raw.getUnacknowledgedBytes())
	}
	return deliveredBytes, c.GetUnsentBytes() + c.encryptedBytes.Load() - deliveredBytes
}

// Flush writes the queued frames without blocking. If another goroutine is writing, that one takes them.
func (c *Conn) Flush() {
	c.mutex.Lock()
	if c.isWriting || (c.queued == nil && !c.hasRecords) {
		c.mutex.Unlock()
		return
	}
	c.isWriting = true
	c.mutex.Unlock()

	for writeCount := 0; ; writeCount++ {
		chunk := c.encryptChunk()
		if chunk == nil {
			return
		}
		writtenBytes := 0
		if c.raw != nil && writeCount < maxInlineWriteCount {
			var err error
			if writtenBytes, err = c.raw.tryWrite(chunk.bytes); err != nil {
				_ = c.Fail(err)
				return
			}
			c.writtenBytes.Add(int64(writtenBytes))
		}
		if writtenBytes < len(chunk.bytes) {
			go c.drain(chunk, writtenBytes)
			return
		}
		putWriteBuffer(chunk)
	}
}

// drain writes the rest of chunk and then the queue, with blocking calls.
func (c *Conn) drain(chunk *writeBuffer, writtenBytes int) {
	for ; chunk != nil; chunk, writtenBytes = c.encryptChunk(), 0 {
		err := c.writeBlocking(chunk.bytes[writtenBytes:])
		putWriteBuffer(chunk)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = fmt.Errorf("%w: the other end did not read for %v", rpc.ErrTimeout, writeTimeout)
		}
		if err != nil {
			_ = c.Fail(err)
			return
		}
	}
}

// writeBlocking applies writeTimeout to each MaxWriteBytes of ciphertext.
func (c *Conn) writeBlocking(ciphertext []byte) error {
	defer func() { _ = c.NetConn.SetWriteDeadline(time.Time{}) }()
	for piece := range slices.Chunk(ciphertext, cmp.Or(c.MaxWriteBytes, math.MaxInt32)) {
		_ = c.NetConn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := c.NetConn.Write(piece); err != nil {
			return err
		}
		c.writtenBytes.Add(int64(len(piece)))
	}
	return nil
}

// encryptChunk returns the next ciphertext to write. If it returns nil, the caller is no longer the writer.
func (c *Conn) encryptChunk() *writeBuffer {
	for {
		plaintext, hasOutput := c.takePlaintext()
		if !hasOutput {
			return nil
		}
		if err := c.encryptRun(plaintext); err != nil {
			_ = c.Fail(err)
			return nil
		}
		if chunk := c.Session.takeOutput(); chunk != nil {
			c.encryptedBytes.Add(int64(len(chunk.bytes)))
			return chunk
		}
	}
}

func (c *Conn) encryptRun(run plaintextRun) error {
	if run.spooled == nil || run.byteCount == 0 {
		return c.Session.encrypt(run.bytes)
	}
	scratch := getWriteBuffer()
	defer putWriteBuffer(scratch)
	scratch.bytes = slices.Grow(scratch.bytes, run.byteCount)[:run.byteCount]
	if err := run.spooled.ReadNext(scratch.bytes); err != nil {
		return err
	}
	return c.Session.encrypt(scratch.bytes)
}

// takePlaintext returns the next chunk of the queue. If there is no output, it clears isWriting.
func (c *Conn) takePlaintext() (plaintext plaintextRun, hasOutput bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return plaintextRun{}, false
	}
	c.releaseWrittenBufferLocked()
	if first := c.firstQueued; c.writing.buffer == nil && first != nil {
		c.writing.buffer, c.firstQueued, first.next = first, first.next, nil
		if first == c.queued {
			c.queued = nil
		}
	}
	if c.writing.buffer != nil {
		previousOffset := c.writing.offset
		var droppedCount uint64
		if plaintext, droppedCount = c.writing.takeBytes(writeChunkBytes); droppedCount > 0 && c.ExpiredCount != nil {
			c.ExpiredCount.Add(droppedCount)
		}
		c.unsentBytes.Add(int64(previousOffset - c.writing.offset))
		c.recordProgress(plaintext.byteCount)
		c.queueShrank.Broadcast()
	}
	hasOutput, c.hasRecords = c.writing.buffer != nil || c.hasRecords, false
	if !hasOutput {
		c.isWriting = false
		if c.closeWhenDrained != nil {
			_ = c.failLocked(c.closeWhenDrained)
		}
	}
	return plaintext, hasOutput
}

// DrainAndClose closes the connection with reason once the queue has been written. It does not block.
func (c *Conn) DrainAndClose(reason error) {
	c.mutex.Lock()
	c.closeWhenDrained, c.hasRecords = reason, true
	c.mutex.Unlock()
	c.Flush()
}

// WaitForQueue flushes and blocks while more than maxBytes are unsent.
func (c *Conn) WaitForQueue(maxBytes int64) {
	c.Flush()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && c.GetUnsentBytes() > maxBytes {
		c.queueShrank.Wait()
	}
}
