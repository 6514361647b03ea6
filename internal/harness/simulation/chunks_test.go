package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// newChunkScript returns a record whose first request is in a chunk, and the ETag of that request.
func newChunkScript(t *testing.T) (s *script, request *repetition, etag wire.Version) {
	s = newWriteScript(t, BallotsFromStart)
	s.tableCapacity = requesttable.DefaultCapacity
	s.tableCapacity.ChunkRequestCount = 2
	request = s.newRepetition(s.record, false)
	etag = s.runCopy(request, nil, nil)
	for s.counts[CountStoredChunks] < 3 {
		s.runCopy(s.newRepetition(s.record, false), nil, nil)
	}
	return s, request, etag
}

func TestRequestInAChunkOutlastsRepairs(t *testing.T) {
	for name, repairRecord := range map[string]func(*script){
		"catch-up of every disk": func(s *script) {
			s.startDefaultAgent()
			for _, wiped := range s.servers[:10] {
				wipeDisks(wiped)
				s.requireActivation(time.Minute, wiped)
			}
		},
		"restart": func(s *script) {
			s.restartAllServers()
			s.startDefaultAgent()
			s.requireActivation(time.Minute, s.servers[:10]...)
		},
		"settle": (*script).settleAfterAnInterruptedWrite,
		"recover": func(s *script) {
			wipeDisks(s.servers[:7]...)
			s.requireSuccess(s.startRecover(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, request, etag := newChunkScript(t)
			repairRecord(s)
			repeated := s.runCopy(request, nil, nil)
			s.require(repeated == etag, "the copy returned %v, expected %v", repeated, etag)
			s.require(s.counts[CountChunkMatches] > 0, "no member has found the request in a chunk")
			s.runCopy(s.newRepetition(s.record, false), nil, nil)
		})
	}
}

// Each chunk reaches another write quorum, so no member has all of them.
func TestWriterRepairsTheChunksThatMembersLack(t *testing.T) {
	s, request, etag := newChunkScript(t)
	s.addRule(dropMessage, func(m message) bool {
		isFirstStore := m.request.Kind == wire.KindStore && m.request.Record == s.record.chunks[len(s.record.chunks)-1].id
		return isFirstStore && m.server.index/2 == s.counts[CountStoredChunks]%5 && s.counts[CountStoredChunks] <= 8
	})
	for s.counts[CountStoredChunks] < 9 {
		s.runCopy(s.newRepetition(s.record, false), nil, nil)
	}
	repeated := s.runCopy(request, nil, nil)
	s.require(repeated == etag, "the copy returned %v, expected %v", repeated, etag)
}

func TestChunksExpireOnceMembersHaveHeldThem(t *testing.T) {
	s, _, _ := newChunkScript(t)
	countChainsAfter := func(duration time.Duration) int {
		s.runFor(duration)
		s.runUpdate()
		return len(s.record.decodeTable(s.record.stable).Chains)
	}
	s.require(countChainsAfter(requesttable.Retention-time.Minute) == 1, "the chunks have expired early")
	s.require(countChainsAfter(2*time.Minute) == 0, "the chunks have not expired")
}
