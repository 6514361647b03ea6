package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestEmptyBallotOfAReadUsesTheReserveForWriteBacks(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.writeToAll()
	interrupted := s.updatePartially(s.servers[4:10]...)
	for _, server := range s.servers[:3] {
		query := wire.Request{Kind: wire.KindQuery, Record: wire.RecordID{1: 1}}
		for availableBytes := int64(256 << 10); server.callDirectly(pki.RoleClient, query).HasSpaceFor(1); availableBytes -= 100 {
			s.limitDisks(availableBytes, server)
		}
	}
	s.raisePromises(100, s.servers[:10]...) // as by a writer that the full disks have then refused
	s.requireETag(interrupted)
}
