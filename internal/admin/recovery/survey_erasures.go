package recovery

import (
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/verdict"
)

// One copy proves an erasure, whatever its server's state or membership. It outranks every version of every
// generation, so SettleIDs and Recover have nothing to judge or to choose.

// findErasure returns the erasure that one of c proves.
func (g *groupSurvey) findErasure(c copies) (erasure wire.Version, isFound bool) {
	for _, entry := range c {
		if entry != nil && g.clusterMap.ProvesErasure(entry.Record, verdict.GetHighestVersion(entry)) {
			return verdict.GetHighestVersion(entry), true
		}
	}
	return wire.Version{}, false
}

// stabilizeErasure stores erasure on a write quorum. That needs no ballot, because no promise excludes an erasure.
func (g *groupSurvey) stabilizeErasure(c copies, record wire.RecordID, erasure wire.Version) error {
	if g.isKnownStable(c, erasure) {
		return nil
	}
	for range maxBallotCount {
		g.RunFanOut(remote.FanOut{
			Servers: g.servers[:g.GroupSize],
			GetRequest: func(member int) *wire.Request {
				if c[member] == nil {
					return nil
				}
				request := remote.NewStoreRequest(g.clusterMap, record, remote.Copy{Version: erasure})
				request.IsRecovery = g.isRecovery
				return request
			},
			HandleReply: func(int, *wire.Reply) {},
		})
		if g.confirmWriteQuorum(record, erasure) {
			return nil
		}
	}
	return fmt.Errorf("%w: fewer than %d members confirmed the erasure", scan.ErrNoWriteQuorum, g.WriteQuorum)
}

// settleErasure returns the erased record to service.
func (s *settlement) settleErasure(erasure wire.Version) error {
	if s.suspension == nil && s.wasInterrupted() { // Only the owner of a suspension ends it.
		return errNeedsSuspension
	}
	if err := s.stabilizeErasure(getCopies(s.pages, s.record), s.record, erasure); err != nil {
		return err
	}
	if err := s.storeAndActivate(s.record, remote.Copy{Version: erasure}); err != nil {
		return err
	}
	for id := range s.iterateRelatedCopies { // No client uses the other IDs any more.
		if id != s.record && s.hasAbstainer(id) {
			if err := s.storeAndActivate(id, remote.Copy{}); err != nil {
				return err
			}
		}
	}
	return nil
}
