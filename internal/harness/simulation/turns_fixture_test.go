package simulation

import (
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// runClosedLoop has a new client repeat an Update, and returns the count of those that succeed.
func (s *script) runClosedLoop(clockOffset time.Duration) (successCount *int) {
	client := s.addClient()
	client.clockOffset, successCount = clockOffset, new(int)
	var start func()
	start = func() {
		c := client.newQueuedUpdate(s.record)
		c.progress.onDone = func() {
			s.require(c.progress.err == nil, "an update failed: %v", c.progress.err)
			*successCount++
			start()
		}
		c.start(time.Second)
	}
	start()
	return successCount
}

// newSlowUpdate returns an Update whose change takes the time that getDuration returns.
func (s *script) newSlowUpdate(getDuration func() time.Duration) *queuedCall {
	c := s.addClient().newQueuedUpdate(s.record)
	update := c.update
	c.update = func(computeValue change) (wire.Version, error) {
		return update(func(current register.ReadResult, successor wire.Version) ([]byte, error) {
			if err := c.Sleep(getDuration()); err != nil {
				return nil, err
			}
			return computeValue(current, successor)
		})
	}
	return c
}

// runUpdatesUntil starts an Update every 200 ms, and returns the longest time that one has taken.
func (s *script) runUpdatesUntil(timeout time.Duration, isDone func() bool) (longest time.Duration) {
	client := s.addClient()
	for endsAt := s.now + timeout; s.now < endsAt && !isDone(); s.runFor(200 * time.Millisecond) {
		startedAt := s.now
		s.waitForResult(client.newQueuedUpdate(s.record).start(0).progress)
		longest = max(longest, s.now-startedAt)
	}
	return longest
}

// contendedValueBytes needs 7.3 s for its 14 copies at 2 Mbit/s.
const contendedValueBytes = wire.MaxSmallValueBytes + 1

// addSlowWorkstation leaves the previous workstation running.
func (s *loadScript) addSlowWorkstation() *workstation {
	s.workstation = nil
	s.replaceWorkstation().loadCookies(time.Hour)
	s.limitLink(2, 16_000)
	return s.workstation
}
