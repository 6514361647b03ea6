package datagram

import (
	"os"
	"sync/atomic"
	"time"
)

// wallClockLeadTolerance is the smallest change of messageClock.wallClockLead that is saved.
const wallClockLeadTolerance = time.Second

// messageClock dates the messages under a keyring's cookies. It follows the wall clock forward
// but never backward, which would make recorded requests valid again. Times count from the Unix epoch.
type messageClock struct {
	// loadedLead and loadedTime are the wallClockLead and the last time of the previous process.
	loadedLead, loadedTime time.Duration
	monotonicOffset        atomic.Int64 // the time minus the monotonic clock
	wallClockLead          atomic.Int64 // the time minus the wall clock

	// Owned by Rotate.
	savedLead  time.Duration
	modifiedAt time.Time // of the key file
}

// GetMessageTime returns the server's time for grants and datagrams, given a reading of the wall clock and then one of a monotonic clock.
func (r *Keyring) GetMessageTime(wallClock time.Time, monotonicTime time.Duration) time.Duration {
	c, wallTime := &r.clock, time.Duration(wallClock.UnixNano())
	minOffset, offset := int64(max(wallTime+c.loadedLead, c.loadedTime)-monotonicTime), c.monotonicOffset.Load()
	for offset < minOffset {
		c.monotonicOffset.CompareAndSwap(offset, minOffset)
		offset = c.monotonicOffset.Load()
	}
	messageTime := monotonicTime + time.Duration(offset)
	if lead := messageTime - wallTime; (lead - time.Duration(c.wallClockLead.Load())).Abs() >= wallClockLeadTolerance {
		c.wallClockLead.Store(int64(lead))
	}
	return messageTime
}

// recordWallTime advances the key file's modification time, from which the next process continues. That needs no sync.
func (r *Keyring) recordWallTime(now time.Time) {
	if now = now.Round(0); r.path != "" && now.After(r.clock.modifiedAt) {
		r.clock.modifiedAt = now
		r.isSaved = os.Chtimes(r.path, now, now) == nil
	}
}
