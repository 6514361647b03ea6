package conditional

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// maxDeferralPollCount exceeds the round trips of one write. The pauses between that many polls add up to about 250 ms.
	maxDeferralPollCount = 10
	// deferralTimeout leaves a call with a long round trip the time for its own write.
	deferralTimeout = time.Second
)

// deferAnnouncement waits for the competing write that replaces base, for at most maxDeferralPollCount polls and deferralTimeout.
// Only a new version can refuse an announced patch, so the call first finds out whether that write makes its patch fail.
// It holds no ticket meanwhile.
func (c *patchCall) deferAnnouncement(base wire.Version) error {
	c.hasDeferred = true
	c.release()
	c.releaseValues()
	deadline := c.env.Now().Add(deferralTimeout)
	for pollIndex := range maxDeferralPollCount {
		sentAt := c.env.Now()
		replies, err := c.sendAnnounce(wire.MaxETag, 0, nil).Wait(c.env.GetThresholds().Exclusion)
		if err != nil || !c.isAvailable(replies) || base.Less(c.getCommittedVersion(replies)) {
			return err
		}
		c.answeredAt = c.env.Now()
		pause, roundTrip := minPollStep/4<<pollIndex, c.answeredAt.Sub(sentAt)
		if c.answeredAt.Add(pause + roundTrip).After(deadline) {
			return nil
		}
		if err := c.env.Sleep(pause); err != nil {
			return err
		}
	}
	return nil
}

func (c *patchCall) getCommittedVersion(replies []*wire.Reply) wire.Version {
	return selectVouched(c.env, replies, func(r *wire.Reply) wire.Version { return r.Committed }, wire.Version.Compare)
}
