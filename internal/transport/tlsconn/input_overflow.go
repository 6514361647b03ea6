package tlsconn

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// maxOverflowBytes has room for two frames of the largest size.
	maxOverflowBytes = 12 << 20
	// A client whose frame was displaced is refused for exclusionPeriod. Its repetitions would be displaced too,
	// after they have taken its link from the uploads that can finish.
	exclusionPeriod = time.Minute
)

// inputOverflow bounds the frames that fit neither in an InputBudget nor in its spool. A connection's speed is unknown
// when its frame begins, so a frame is admitted, and is charged only for the memory that it has allocated.
// Beyond maxOverflowBytes the oldest frame loses its connection. A fast frame ends before the slow ones have filled that.
type inputOverflow struct {
	mutex      sync.Mutex
	frames     []*overflowFrame // the oldest is first
	totalBytes int
	// displacedAt has the time of each client ID's last displaced frame.
	displacedAt map[string]time.Time
}

type overflowFrame struct {
	conn           *Conn
	spoolErr       error // why the spool has no file for it
	allocatedBytes int
}

// addFrame returns nil within the exclusionPeriod of conn's client.
func (o *inputOverflow) addFrame(conn *Conn, spoolErr error) *overflowFrame {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.displacedAt, func(_ string, displacedAt time.Time) bool { return time.Since(displacedAt) > exclusionPeriod })
	if _, isExcluded := o.displacedAt[conn.Session.Identity.ID]; isExcluded {
		return nil
	}
	frame := &overflowFrame{conn: conn, spoolErr: spoolErr}
	o.frames = append(o.frames, frame)
	return frame
}

// chargeFrame sets the size of frame's buffer, and closes the connections of the oldest frames as necessary.
func (o *inputOverflow) chargeFrame(frame *overflowFrame, allocatedBytes int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !slices.Contains(o.frames, frame) { // Its connection has been closed.
		return
	}
	o.totalBytes += allocatedBytes - frame.allocatedBytes
	frame.allocatedBytes = allocatedBytes
	for o.totalBytes > maxOverflowBytes {
		oldest := o.frames[0]
		_ = oldest.conn.Fail(fmt.Errorf("%w, and later frames have displaced this one: %w", ErrInputBudget, oldest.spoolErr))
		o.removeFrameLocked(oldest)
		if o.displacedAt == nil {
			o.displacedAt = map[string]time.Time{}
		}
		o.displacedAt[oldest.conn.Session.Identity.ID] = time.Now()
	}
}

func (o *inputOverflow) removeFrame(frame *overflowFrame) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.removeFrameLocked(frame)
}

func (o *inputOverflow) removeFrameLocked(frame *overflowFrame) {
	if index := slices.Index(o.frames, frame); index >= 0 {
		o.frames = slices.Delete(o.frames, index, index+1)
		o.totalBytes -= frame.allocatedBytes
	}
}
