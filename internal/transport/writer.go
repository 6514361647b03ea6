package transport

import (
	"errors"
	"fmt"
	"os"
	"time"

	"pickett.example/maskstore/internal/rpc"
)

const (
	// maxRecordBytes is the plaintext in one TLS record. The other end's tls.Conn keeps a buffer
	// for the largest record that it has received, also while idle. This size holds a 2 KiB value
	// in its frame, and keeps that buffer at 3 KiB. See journal/connections.md.
	maxRecordBytes = 2530
	// writeChunkBytes is the most plaintext that one write system call carries.
	writeChunkBytes = 128 << 10
	// maxInlineWriteCount bounds the time that a caller of flush spends on large values and on other callers' frames.
	maxInlineWriteCount = 3
	// writeTimeout closes a connection whose other end does not accept one chunk in this time.
	writeTimeout = 30 * time.Second
)

// enqueueLocked queues the frame that appendFrame appends. id and deadline are those of a queuedFrame.
func (c *connection) enqueueLocked(id uint64, deadline time.Duration, appendFrame func([]byte) []byte) {
	if c.queued == nil {
		c.queued = getWriteBuffer()
	}
	previousBytes := len(c.queued.bytes)
	c.queued.bytes = appendFrame(c.queued.bytes)
	frameBytes := len(c.queued.bytes) - previousBytes
	c.queued.frames = append(c.queued.frames, queuedFrame{frameBytes, id, deadline})
	c.enqueuedBytes += int64(frameBytes)
}

func (c *connection) getUnsentBytesLocked() int64 { return c.enqueuedBytes - c.encryptedBytes }

// startWriting lets flush write, beginning with the handshake's last flight.
func (c *connection) startWriting() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWriting, c.hasRecords = false, true
}

// flush writes the queued frames without blocking. If another goroutine is writing, that one takes them.
func (c *connection) flush() {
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
				_ = c.fail(err)
				return
			}
		}
		if writtenBytes < len(chunk.bytes) {
			go c.drain(chunk, writtenBytes)
			return
		}
		putWriteBuffer(chunk)
	}
}

// drain writes the rest of chunk and then the queue, with blocking calls.
func (c *connection) drain(chunk *writeBuffer, writtenBytes int) {
	for ; chunk != nil; chunk, writtenBytes = c.encryptChunk(), 0 {
		_ = c.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		_, err := c.conn.Write(chunk.bytes[writtenBytes:])
		_ = c.conn.SetWriteDeadline(time.Time{})
		putWriteBuffer(chunk)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = fmt.Errorf("%w: the other end did not read for %v", rpc.ErrTimeout, writeTimeout)
		}
		if err != nil {
			_ = c.fail(err)
			return
		}
	}
}

// encryptChunk returns the next ciphertext to write. If it returns nil, the caller is no longer the writer.
func (c *connection) encryptChunk() *writeBuffer {
	for {
		plaintext, hasOutput := c.takePlaintext()
		if !hasOutput {
			return nil
		}
		if err := c.session.encrypt(plaintext); err != nil {
			_ = c.fail(err)
			return nil
		}
		if chunk := c.session.takeOutput(); chunk != nil {
			return chunk
		}
	}
}

// takePlaintext returns the next chunk of the queue. If there is no output, it clears isWriting.
func (c *connection) takePlaintext() (plaintext []byte, hasOutput bool) {
	c.writing.releaseIfFinished()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return nil, false
	}
	if c.writing.buffer == nil {
		c.writing.buffer, c.queued = c.queued, nil
	}
	if c.writing.buffer != nil {
		previousOffset := c.writing.offset
		var droppedCount uint64
		if plaintext, droppedCount = c.writing.takeBytes(writeChunkBytes); droppedCount > 0 && c.expiredCount != nil {
			c.expiredCount.Add(droppedCount)
		}
		c.encryptedBytes += int64(c.writing.offset - previousOffset)
		c.maxEncryptedID = max(c.maxEncryptedID, c.writing.maxID)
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

// drainAndClose closes the connection with reason once everything that is queued has been written. It does not block.
func (c *connection) drainAndClose(reason error) {
	c.mutex.Lock()
	c.closeWhenDrained, c.hasRecords = reason, true
	c.mutex.Unlock()
	c.flush()
}

// waitForQueue flushes and blocks while more than maxBytes are unsent.
func (c *connection) waitForQueue(maxBytes int64) {
	c.flush()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && c.getUnsentBytesLocked() > maxBytes {
		c.queueShrank.Wait()
	}
}
