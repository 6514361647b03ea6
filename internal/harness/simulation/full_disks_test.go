package simulation

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

const refusedValueBytes = 2000

func (s *script) limitDisks(availableBytes int64, servers ...*server) {
	for _, server := range servers {
		server.disk.SetAvailableBytes(availableBytes)
		s.require(server.replica.Maintain(s.now) == nil, "the storage of %s has failed", server.ID)
	}
}

// newFullDiskScript has three members that refuse new data, and whose reserve for write-backs holds one more value.
func newFullDiskScript(t *testing.T) (s *script, stored wire.Version) {
	s = newDefaultSizeScript(t)
	s.segmentBytes = 3 * refusedValueBytes / 2
	s.restartAllServers()
	s.startDefaultAgent()
	s.waitUntil("all servers are active", s.areAllServersActive)
	stored = s.writeToAll()
	for _, server := range s.servers[:3] {
		for availableBytes := int64(64 << 10); ; availableBytes -= 100 {
			s.limitDisks(availableBytes, server)
			if server.callDirectly(pki.RoleClient, wire.Request{Kind: wire.KindQuery, Record: s.record.id}).RefusedValueBytes < 200 {
				break
			}
		}
	}
	return s, stored
}

func TestRefusedPutLeavesItsRecordReadable(t *testing.T) {
	s, stored := newFullDiskScript(t)
	write := s.addClient().newWrite(s.record, refusedValueBytes).start(10 * time.Second)
	s.waitUntil("the write ends", func() bool { return write.isDone })
	s.require(errors.Is(write.err, register.ErrUnavailable), "the write returned %v, expected no effect", write.err)
	s.requireRead(stored)
}

func TestRefusedConditionalWriteLeavesItsRecordReadable(t *testing.T) {
	s, stored := newFullDiskScript(t)
	call := s.addClient().newConditionalCall(s.record, &stored)
	call.valueBytes = refusedValueBytes
	call.start(10 * time.Second)
	s.runFor(observationTime)
	s.requireRead(stored)
}

func TestDisksThatFillAfterTheQueryLeaveTheRecordReadable(t *testing.T) {
	knownbug.ExpectFailure(t, "storage2-4", "timeout until the read finishes", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		s.writeToAll()
		stores := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindStore}})
		s.addClient().newWrite(s.record, refusedValueBytes).start(time.Second)
		s.runFor(100 * time.Millisecond)
		s.limitDisks(refusedValueBytes, s.servers[:3]...)
		s.removeRule(stores)
		s.startDefaultAgent()
		s.runFor(2 * time.Minute)
		s.waitForResult(s.startRead(s.addClient()))
	})
}
