package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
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

// A settle of release 0.3.0 that is killed after its first fence leaves no suspension.
func TestChainFenceAdmitsNoBallot(t *testing.T) {
	s := newScript(t)
	current := s.writeToAll()
	promise, accepted := conditional.GetPairIDs(s.record.id, current)
	slot := conditional.GetSuccessor(current)
	slot.Sequence = uint64(startOfRun.UnixNano())
	proposer := s.newProposer(current).runUntilStep(stepAccept)
	s.record.choices = append(s.record.choices, slot)
	fenced := s.record.getRegister(promise)
	fenced.highestFence = s.storeVersion(fenced, conditional.NewChainFence(s.record.id, promise, slot, register.WriteOptions{}))
	proposer.requireResult(register.ErrOutcomeUnknown)
	writeCount := len(s.record.getRegister(accepted).writes)
	s.require(writeCount == 1, "the accepted register got %d writes, expected only that of the ballot before the fence", writeCount)
}
