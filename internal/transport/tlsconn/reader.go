package tlsconn

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// blockingReadBytes is the buffer that a connection without a rawSocket holds while it waits for input.
const blockingReadBytes = 16 << 10

// Start dispatches the frames that the handshake has read, and writes its last flight together with the queued frames.
func (c *Conn) Start() {
	buffers := getReadBuffers()
	defer putReadBuffers(buffers)
	c.mutex.Lock()
	c.isWriting, c.hasRecords = false, true
	c.mutex.Unlock()
	if err := c.processInput(c.Session.input, buffers); err != nil {
		_ = c.Fail(err)
	}
	c.Flush()
}

// ReadFrames dispatches frames until the connection fails, and returns the reason.
// It should run on a new goroutine, because the handshake has grown its own stack.
func (c *Conn) ReadFrames() error {
	defer c.releaseInput()
	if c.raw != nil {
		return c.Fail(c.raw.read(c))
	}
	return c.Fail(c.readBlocking())
}

// readBlocking reads with net.Conn.Read.
func (c *Conn) readBlocking() error {
	input := make([]byte, blockingReadBytes)
	for {
		byteCount, readErr := c.NetConn.Read(input)
		if errors.Is(readErr, io.EOF) {
			readErr = io.ErrUnexpectedEOF
		}
		buffers := getReadBuffers()
		err := cmp.Or(c.processInput(input[:byteCount], buffers), readErr)
		putReadBuffers(buffers)
		if err != nil {
			return err
		}
	}
}

// processInput decrypts ciphertext and dispatches every frame that it completes.
func (c *Conn) processInput(ciphertext []byte, buffers *readBuffers) error {
	c.Session.input = ciphertext
	c.endpoint.BeginBatch()
	var decryptErr, err error
	for decryptErr == nil && err == nil {
		var byteCount int
		byteCount, decryptErr = c.decrypt(buffers.plaintext[:])
		err = c.dispatchFrames(buffers.plaintext[:byteCount], buffers)
	}
	c.Session.input = nil
	c.endpoint.EndBatch(len(ciphertext), c.Session.takeReceivedRecordCount())
	switch {
	case err != nil:
		return err
	case errors.Is(decryptErr, errWouldBlock):
		return nil
	}
	return decryptErr
}

// decrypt fills destination, or returns the error that prevented it.
func (c *Conn) decrypt(destination []byte) (totalBytes int, err error) {
	for totalBytes < len(destination) && err == nil {
		var byteCount int
		byteCount, err = c.Session.tlsConn.Read(destination[totalBytes:])
		totalBytes += byteCount
		if err == nil && totalBytes < len(destination) && len(c.Session.input) == 0 {
			// tlsConn holds no further record, and asking it for one would allocate.
			err = errWouldBlock
		}
	}
	return totalBytes, err
}

// dispatchFrames handles complete frames in place, and copies only a frame that spans reads.
func (c *Conn) dispatchFrames(plaintext []byte, buffers *readBuffers) error {
	for isPrefetched := false; len(plaintext) > 0; {
		if c.hasFailed.Load() {
			return rpc.ErrClosed
		}
		if !isPrefetched && c.partialFrame == nil {
			isPrefetched = true
			c.endpoint.PrefetchFrames(plaintext, &buffers.Messages)
		}
		var body []byte
		var err error
		if body, plaintext, err = c.takeFrame(plaintext); err != nil {
			return err
		}
		if body != nil {
			if err := c.endpoint.HandleFrame(body, &buffers.Messages); err != nil {
				return err
			}
			c.releaseInput()
		}
	}
	return nil
}

// HasPartialFrame reports whether the input so far ends inside a frame.
func (c *Conn) HasPartialFrame() bool { return c.partialBytes.Load() > 0 }

// GetPartialFrame returns the received part of that frame. Only the Endpoint's methods may call it.
func (c *Conn) GetPartialFrame() []byte { return c.partialFrame }

// takeFrame consumes a prefix of plaintext and returns the body of the frame that it completes, if any.
func (c *Conn) takeFrame(plaintext []byte) (body, rest []byte, err error) {
	if c.spooledInput != nil {
		return c.takeSpooledFrame(plaintext)
	}
	if c.partialFrame == nil {
		body, frameBytes, err := wire.SplitFrame(plaintext)
		if body != nil || err != nil {
			return body, plaintext[frameBytes:], err
		}
	}
	// The header was validated when it became complete.
	_, frameBytes, _ := wire.SplitFrame(c.partialFrame)
	missingBytes := max(frameBytes, wire.HeaderBytes) - len(c.partialFrame)
	takenBytes := min(missingBytes, len(plaintext))
	if cap(c.partialFrame)-len(c.partialFrame) < takenBytes {
		// Capacity follows the bytes received, not the length that the header claims.
		c.partialFrame = slices.Grow(c.partialFrame, min(missingBytes, 3*(len(c.partialFrame)+takenBytes)))
		if c.overflowInput != nil {
			c.InputBudget.overflow.chargeFrame(c.overflowInput, cap(c.partialFrame))
		}
	}
	c.partialFrame = append(c.partialFrame, plaintext[:takenBytes]...)
	if body, frameBytes, err = wire.SplitFrame(c.partialFrame); body != nil {
		c.partialFrame = nil
	} else if err == nil && len(c.partialFrame) == wire.HeaderBytes {
		err = c.admitPartialFrame(frameBytes)
	}
	c.partialBytes.Store(int32(len(c.partialFrame)))
	return body, plaintext[takenBytes:], err
}
