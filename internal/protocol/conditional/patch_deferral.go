package conditional

import "pickett.example/maskstore/internal/protocol/wire"

// maxDeferralPollCount exceeds the round trips of one write. The pauses between that many polls add up to about 250 ms.
const maxDeferralPollCount = 10

// deferAnnouncement waits for the competing write that replaces base, for at most maxDeferralPollCount polls. Only a new version
// can refuse an announced patch, so the call first finds out whether that write makes its patch fail. It holds no ticket meanwhile.
func (c *patchCall) deferAnnouncement(base wire.Version) error {
	c.hasDeferred = true
	c.release()
	c.releaseValues()
	for pollIndex := range maxDeferralPollCount {
		replies, err := c.sendAnnounce(wire.MaxVersion, 0, nil).Wait(c.env.GetThresholds().Exclusion)
		if err != nil || !c.isAvailable(replies) || base.Less(c.getCommittedVersion(replies)) {
			return err
		}
		c.answeredAt = c.env.Now()
		if err := c.env.Sleep(minPollStep / 4 << pollIndex); err != nil {
			return err
		}
	}
	return nil
}

func (c *patchCall) getCommittedVersion(replies []*wire.Reply) wire.Version {
	return selectVouched(c.env, replies, func(r *wire.Reply) wire.Version { return r.Committed }, wire.Version.Compare)
}
