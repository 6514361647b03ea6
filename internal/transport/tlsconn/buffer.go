package tlsconn

import (
	"sync"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/spool"
)

const (
	readBufferBytes = 64 << 10
	// maxPooledBytes keeps a few large values from inflating every buffer in the pool.
	maxPooledBytes = 256 << 10
	// The state of maxPrefetchCount frames fits in the second-level cache.
	maxPrefetchCount = 128
)

// writeBuffer holds outgoing plaintext or ciphertext.
type writeBuffer struct {
	bytes  []byte
	frames []queuedFrame // only for plaintext
	next   *writeBuffer  // in the queue of a Conn
	// spooled, if set, has the buffer's only frame, and bytes is empty.
	spooled *spool.File

	chargedBytes int64 // its part of Conn.TotalQueuedBytes
}

var writeBufferPool = sync.Pool{New: func() any { return new(writeBuffer) }}

func getWriteBuffer() *writeBuffer { return writeBufferPool.Get().(*writeBuffer) }

// getSize returns the total size of the buffer's frames.
func (b *writeBuffer) getSize() int {
	if b.spooled != nil {
		return b.spooled.GetSize()
	}
	return len(b.bytes)
}

func putWriteBuffer(buffer *writeBuffer) {
	if buffer.spooled == nil && cap(buffer.bytes) <= maxPooledBytes {
		buffer.bytes, buffer.frames = buffer.bytes[:0], buffer.frames[:0]
		writeBufferPool.Put(buffer)
	}
}

// Messages is scratch space into which an Endpoint decodes a frame.
type Messages struct {
	Request wire.Request
	Reply   wire.Reply
	Records [maxPrefetchCount]wire.RecordID
	IDs     [maxPrefetchCount]uint64
}

// readBuffers is the scratch space of one read batch. A connection returns it to the pool before it waits.
type readBuffers struct {
	Messages
	ciphertext [readBufferBytes]byte
	plaintext  [readBufferBytes]byte
}

var readBuffersPool = sync.Pool{New: func() any { return new(readBuffers) }}

func getReadBuffers() *readBuffers { return readBuffersPool.Get().(*readBuffers) }

func putReadBuffers(buffers *readBuffers) {
	// The decoded messages may refer to a large frame.
	buffers.Request = wire.Request{Versions: buffers.Request.Versions}
	buffers.Reply = wire.Reply{Versions: buffers.Reply.Versions}
	readBuffersPool.Put(buffers)
}
