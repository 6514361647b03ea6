package tlsconn

import (
	"fmt"
	"sync"
	"sync/atomic"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/spool"
)

const (
	// The partly received frames of all connections may reach maxPartialBytes. Large ones
	// may take them only to maxLargePartialBytes, so that slow uploads leave memory for the others.
	maxPartialBytes      = 40 << 20
	maxLargePartialBytes = 24 << 20
	maxSmallFrameBytes   = 2 * wire.MaxSmallValueBytes
)

// InputBudget bounds the memory of the partly received frames above MaxUnchargedBytes, for several connections.
// A frame beyond it goes to Spool. If that has no file for it, it goes to the overflow.
type InputBudget struct {
	Spool *spool.Spool // may be nil

	chargedBytes atomic.Int64
	overflow     inputOverflow
	loadMutex    sync.Mutex // Frames that end together must not all allocate their memory and then wait for the disk.
}

// GetChargedBytes returns the total size of the frames that are being received into memory.
func (b *InputBudget) GetChargedBytes() int64 { return b.chargedBytes.Load() }

func (b *InputBudget) tryCharge(frameBytes int) bool {
	maxBytes := int64(maxPartialBytes)
	if frameBytes > maxSmallFrameBytes {
		maxBytes = maxLargePartialBytes
	}
	if b.chargedBytes.Add(int64(frameBytes)) > maxBytes {
		b.chargedBytes.Add(-int64(frameBytes))
		return false
	}
	return true
}

func (b *InputBudget) loadFrame(file *spool.File) ([]byte, error) {
	b.loadMutex.Lock()
	defer b.loadMutex.Unlock()
	frame := make([]byte, file.GetSize())
	return frame, file.ReadNext(frame)
}

// admitPartialFrame follows the header of a frame of frameBytes, which is in partialFrame.
func (c *Conn) admitPartialFrame(frameBytes int) (err error) {
	if c.InputBudget == nil || frameBytes <= MaxUnchargedBytes {
		return nil
	}
	if c.InputBudget.tryCharge(frameBytes) {
		c.chargedInputBytes = frameBytes
		return nil
	}
	if c.spooledInput, err = c.InputBudget.Spool.CreateFile(frameBytes); err != nil {
		if c.overflowInput = c.InputBudget.overflow.addFrame(c, err); c.overflowInput == nil {
			return fmt.Errorf("%w: a frame of %d bytes: %w", ErrInputBudget, frameBytes, err)
		}
		return nil
	}
	return c.spooledInput.AppendBytes(c.partialFrame)
}

// takeSpooledFrame is takeFrame while spooledInput is set.
func (c *Conn) takeSpooledFrame(plaintext []byte) (body, rest []byte, err error) {
	takenBytes := min(c.spooledInput.GetMissingBytes(), len(plaintext))
	if err := c.spooledInput.AppendBytes(plaintext[:takenBytes]); err != nil || c.spooledInput.GetMissingBytes() > 0 {
		return nil, nil, err
	}
	if waiter, isWaiter := c.endpoint.(QueueWaiter); isWaiter {
		waiter.WaitForShortQueue() // No budget covers the loaded frame.
	}
	frame, err := c.InputBudget.loadFrame(c.spooledInput)
	if err != nil {
		return nil, nil, err
	}
	c.partialFrame = nil
	c.partialBytes.Store(0)
	return frame[wire.HeaderBytes:], plaintext[takenBytes:], nil
}

// releaseInput follows the handling of a frame, or the last read.
func (c *Conn) releaseInput() {
	if c.chargedInputBytes > 0 {
		c.InputBudget.chargedBytes.Add(-int64(c.chargedInputBytes))
		c.chargedInputBytes = 0
	}
	if c.spooledInput != nil {
		c.spooledInput.Close()
		c.spooledInput = nil
	}
	if c.overflowInput != nil {
		c.InputBudget.overflow.removeFrame(c.overflowInput)
		c.overflowInput = nil
	}
}
