package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Epochs and suspensions mask these rules in the other scripts.

func TestRecoverActivatesNoServerBeforeEarlierRepliesExpire(t *testing.T) {
	for name, c := range map[string]struct {
		lostDiskCount int
		minDelay      time.Duration
	}{"acknowledgements": {1, quorum.AckWindow}, "evidence of reads": {9, quorum.EvidenceWindow}} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.writeToAll()
			wipeDisks(s.servers[:c.lostDiskCount]...)
			s.forgetLostWrites()
			recovery := s.startCommand(func(admin *host) error {
				_, err := admin.runRecover(recovery.RecoverOptions{AllowsMissingRecords: true, ReportRecord: newRecoverOptions(0).ReportRecord})
				return err
			})
			isActive := func() bool { return s.servers[0].getPartitionState(0) == wire.StateActive }
			s.require(!s.runUntil(c.minDelay, isActive), "recover activated a server within %v of the loss", c.minDelay)
			s.requireSuccess(recovery)
			s.require(isActive(), "recover did not activate %s", s.servers[0].ID)
		})
	}
}
