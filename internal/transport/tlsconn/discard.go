package tlsconn

// CountQueuedBytes returns the size of the frames whose IDs satisfy isSelected, and that are not yet wholly encrypted.
// A frame that is being written counts whole, because its buffer is released only at its end.
func (c *Conn) CountQueuedBytes(isSelected func(id uint64) bool) (byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writing.buffer != nil {
		byteCount = c.writing.buffer.countBytes(c.writing.offset, isSelected)
	}
	for buffer := c.firstQueued; buffer != nil; buffer = buffer.next {
		byteCount += buffer.countBytes(0, isSelected)
	}
	return byteCount
}

// countBytes returns the size of the selected frames that end after offset.
func (b *writeBuffer) countBytes(offset int, isSelected func(id uint64) bool) (byteCount int) {
	frameEnd := 0
	for _, frame := range b.frames {
		frameEnd += frame.byteCount
		if frameEnd > offset && frame.id != 0 && isSelected(frame.id) {
			byteCount += frame.byteCount
		}
	}
	return byteCount
}

// DiscardFrames removes the queued frames whose IDs satisfy isSelected, and passes each to onDiscard, which must not retain it.
// It leaves the buffer that is being written, and the frames with the ID 0.
func (c *Conn) DiscardFrames(isSelected func(id uint64) bool, onDiscard func(id uint64, frame []byte)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining := c.firstQueued
	c.firstQueued, c.queued = nil, nil
	for remaining != nil {
		buffer := remaining
		remaining, buffer.next = buffer.next, nil
		if buffer.countBytes(0, isSelected) == 0 {
			c.appendBufferLocked(buffer)
			continue
		}
		// The other frames move to a new buffer, so that a small one keeps no large allocation alive.
		c.releaseChargeLocked(buffer)
		c.unsentBytes.Add(-int64(len(buffer.bytes)))
		rest := buffer.bytes
		for _, frame := range buffer.frames {
			frameBytes := rest[:frame.byteCount]
			rest = rest[frame.byteCount:]
			if frame.id != 0 && isSelected(frame.id) {
				onDiscard(frame.id, frameBytes)
			} else {
				c.enqueueLocked(frame.id, frame.deadline, func(queue []byte) []byte { return append(queue, frameBytes...) })
			}
		}
		putWriteBuffer(buffer)
	}
	c.queueShrank.Broadcast()
}
