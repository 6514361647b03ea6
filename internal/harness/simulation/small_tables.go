package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The counts of the seeds that exceed the capacity of a request table.
const (
	CountEvictedSuccesses = "ballots: repeated requests acknowledged after their eviction"
	CountStoredChunks     = "ballots: stored chunks of request IDs"
	CountChunkMatches     = "ballots: repeated requests that a member has found in a chunk"
	CountFullTables       = "ballots: requests refused by a full table"
)

const smallTableRepetitionRounds = 4

// errSuccessWithoutETag leaves a copy open in the history, which needs an ETag. checkEvictedOutcomes judges it instead.
var errSuccessWithoutETag = fmt.Errorf("the request has taken effect, but its entry was evicted: %w", errExplained)

func (s *simulation) drawSmallCapacity() requesttable.Capacity {
	capacity := requesttable.DefaultCapacity
	capacity.EntryCount = 1 + s.random.IntN(4)
	capacity.RetainedCount = 4 + s.random.IntN(20)
	if s.seed%3 != 0 { // The other seeds fill their tables.
		capacity.ChunkRequestCount = 1 + int(s.seed/3%2)
		capacity.ChainRequestCount = 3
	}
	return capacity
}

func (s *simulation) hasSmallTables() bool { return s.tableCapacity != requesttable.Capacity{} }

// mayForgetRequests reports whether r has a new generation, or an entry of r can have expired.
func (s *simulation) mayForgetRequests(r *record) bool {
	mayExpire := s.now > requesttable.Retention-time.Minute
	return s.getGeneration(r) != 0 || (r.ballots.hasHorizon && mayExpire)
}

// checkEvictedOutcomes requires that a request was reported as applied if, and only if, one of its values has taken effect.
func (s *simulation) checkEvictedOutcomes(r *record, request *repetition) {
	if len(request.evictedOutcomes) == 0 || s.mayForgetRequests(r) {
		return
	}
	hasEffect := slices.ContainsFunc(request.entries, func(entry *access) bool { return r.hasEffectiveDescendant(entry.version) })
	hasConflict := request.hasResult && request.result.IsZero()
	for _, outcome := range request.evictedOutcomes {
		if hasConflict || hasEffect != (outcome == requesttable.Applied) {
			s.reportViolation(ViolationRepeatedRequest, "an evicted request of %v has the outcome %d; effect: %t, conflict: %t",
				r, outcome, hasEffect, hasConflict)
		}
	}
}

// hasEffectiveDescendant reports whether etag has taken effect, or a chain of Stores leads from it to an ETag that has.
// An unconditional write that evicts the entry of its base leaves no other trace of that base.
func (r *record) hasEffectiveDescendant(etag wire.Version) bool {
	if etag.IsZero() {
		return false
	}
	descendants := []wire.Version{requesttable.TruncateETag(etag)}
	for index := 0; index < len(descendants); index++ {
		for _, successor := range r.ballots.successorETags[descendants[index]] {
			if !slices.Contains(descendants, successor) {
				descendants = append(descendants, successor)
			}
		}
	}
	return slices.ContainsFunc(descendants, r.hasTakenEffect)
}

// getRecordOrChunk returns r, or the chunk of r that has id.
func (r *record) getRecordOrChunk(id wire.RecordID) *record {
	if id == r.id {
		return r
	}
	if index := slices.IndexFunc(r.chunks, func(chunk *record) bool { return chunk.id == id }); index >= 0 {
		return r.chunks[index]
	}
	r.chunks = append(r.chunks, &record{id: id})
	return r.chunks[len(r.chunks)-1]
}

// listRequests includes the chunks that table names, whether or not servers still have those.
func (r *record) listRequests(table *requesttable.Table) (entries []requesttable.Entry) {
	for _, chain := range table.Chains {
		expected := chain.Digest
		readChunk := func(id wire.RecordID) ([]byte, error) {
			for _, w := range r.getRecordOrChunk(id).writes {
				if wire.ChunkDigest(w.version.Digest[:]) == expected {
					expected = wire.ChunkDigest(w.value[1:])
					return w.value, nil
				}
			}
			return nil, nil
		}
		_, _ = requesttable.VisitChunks(r.id, chain.ChunkChain, readChunk, func(chunk *requesttable.Table) {
			entries = append(entries, chunk.ListRequests()...)
		})
	}
	return append(entries, table.ListRequests()...)
}

// inventChunkAnswer denies every request, claims all of them, or lacks every chain.
func (a *adversary) inventChunkAnswer(lookup *wire.ChunkLookup) *wire.ChunkAnswer {
	answer := &wire.ChunkAnswer{}
	switch a.random.IntN(4) {
	case 0:
		for index := range lookup.Queries {
			answer.Matches = append(answer.Matches, wire.ChunkMatch{Slot: lookup.Chains[0].Slot, QueryIndex: uint16(index)})
		}
	case 1:
		for _, chain := range lookup.Chains {
			answer.Missing = append(answer.Missing, wire.ChunkAddress{Slot: chain.Slot})
		}
	}
	return answer
}

// getFinishedRequests keeps only one write in a random run, which has too few for the product's limit.
func (h *host) getFinishedRequests() *requesttable.FinishedRequests {
	if h.finishedRequests == nil {
		h.finishedRequests = &requesttable.FinishedRequests{KeptWriteCount: h.sim.keptWriteCount}
		h.sim.finishedRequests = append(h.sim.finishedRequests, h.finishedRequests)
	}
	return h.finishedRequests
}

// isSharedID reports whether a copy or the holder of an announcement may look for the entry with id, whatever its client claims.
func (r *record) isSharedID(id uint64) bool {
	encodedID := binary.BigEndian.AppendUint64(nil, id)
	isAnnouncementOfID := func(message []byte) bool { return bytes.HasPrefix(message[1:], encodedID) } // The ID follows the kind.
	return slices.ContainsFunc(r.ballots.announcements, isAnnouncementOfID) ||
		slices.ContainsFunc(r.repetitions, func(request *repetition) bool { return request.id == id })
}

// isFinishedRequest reports whether the only call that has known id has ended.
func (s *simulation) isFinishedRequest(id uint64) bool {
	return slices.ContainsFunc(s.finishedRequests, func(finished *requesttable.FinishedRequests) bool { return finished.ContainsID(id) })
}
