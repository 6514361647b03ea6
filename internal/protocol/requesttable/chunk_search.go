package requesttable

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ChunkSearch is a writer's search for requests in the chunks of one table. A chain is resolved once b+1 members, and so
// a correct one, have verified all its chunks and report the same matches, or once the writer has read its chunks itself.
type ChunkSearch struct {
	table *Table
	// Lookup has the chains that are not resolved.
	Lookup  wire.ChunkLookup
	answers map[int]*wire.ChunkAnswer // by member
	matches []wire.ChunkMatch         // in the resolved chains
}

// NewChunkSearch returns a search for those of queries whose results t lacks.
func (t *Table) NewChunkSearch(queries []wire.ChunkQuery) *ChunkSearch {
	s := &ChunkSearch{table: t}
	for _, query := range queries {
		if _, isResolved := t.GetChunkResult(query); !isResolved {
			s.Lookup.Queries = append(s.Lookup.Queries, query)
		}
	}
	if len(s.Lookup.Queries) > 0 {
		s.answers = map[int]*wire.ChunkAnswer{}
		for _, chain := range t.Chains {
			s.Lookup.Chains = append(s.Lookup.Chains, chain.ChunkChain)
		}
	}
	return s
}

// GetChunkResult returns the newest request in the chunks of t that matches query, or nil if none does.
// isResolved is false if t has chunks, and no finished search has included query.
func (t *Table) GetChunkResult(query wire.ChunkQuery) (match *Entry, isResolved bool) {
	if t.sealed != nil {
		if entry, isFound := t.sealed.content.findMatch(query); isFound {
			return new(entry), true
		}
	}
	match, isResolved = t.chunkResults[query]
	return match, isResolved || len(t.Chains) == 0
}

// AcceptAbsence resolves query without a search, if the chunks of t have no request above absentSerial.
// A correct member has found no match in a chosen table with that serial, so any match was added later.
func (t *Table) AcceptAbsence(query wire.ChunkQuery, absentSerial uint64) {
	_, isResolved := t.GetChunkResult(query)
	hasLaterRequest := func(chain Chain) bool { return chain.LastSerial > absentSerial }
	if !isResolved && absentSerial != 0 && !slices.ContainsFunc(t.Chains, hasLaterRequest) {
		t.setChunkResult(query, nil)
	}
}

func (t *Table) setChunkResult(query wire.ChunkQuery, match *Entry) {
	if t.chunkResults == nil {
		t.chunkResults = map[wire.ChunkQuery]*Entry{}
	}
	t.chunkResults[query] = match
}

// IsFinished reports whether the table has the results.
func (s *ChunkSearch) IsFinished() bool { return len(s.Lookup.Chains) == 0 }

// RecordAnswer takes the answer of member to a request with the current or an earlier s.Lookup.
func (s *ChunkSearch) RecordAnswer(member int, answer *wire.ChunkAnswer, vouchCount int) {
	s.answers[member] = answer
	for _, chain := range s.Lookup.Chains {
		matches, isSearched := listChainMatches(answer, chain.Slot)
		voteCount := 0
		for _, other := range s.answers {
			otherMatches, isOtherSearched := listChainMatches(other, chain.Slot)
			if isOtherSearched && slices.Equal(matches, otherMatches) {
				voteCount++
			}
		}
		if isSearched && voteCount >= vouchCount {
			s.resolveChain(chain, matches)
		}
	}
}

func listChainMatches(answer *wire.ChunkAnswer, slot uint8) (matches []wire.ChunkMatch, isSearched bool) {
	for _, match := range answer.Matches {
		if match.Slot == slot {
			matches = append(matches, match)
		}
	}
	return matches, !slices.ContainsFunc(answer.Missing, func(chunk wire.ChunkAddress) bool { return chunk.Slot == slot })
}

// ListMissingChunks returns the chunks of the unresolved chains that members lack, with at most one for each member.
func (s *ChunkSearch) ListMissingChunks(groupSize int) (chunks []wire.ChunkAddress) {
	isNeeded := func(chunk wire.ChunkAddress) bool {
		return slices.ContainsFunc(s.Lookup.Chains, func(chain wire.ChunkChain) bool {
			return chain.Slot == chunk.Slot && chunk.Index < chain.ChunkCount
		})
	}
	for member := range groupSize {
		if answer := s.answers[member]; answer != nil {
			if index := slices.IndexFunc(answer.Missing, isNeeded); index >= 0 && !slices.Contains(chunks, answer.Missing[index]) {
				chunks = append(chunks, answer.Missing[index])
			}
		}
	}
	return chunks
}

// ReadChains finishes s without the members' help. If a chunk is lost, each query that no later chunk matches
// gets the outcome Unknown.
func (s *ChunkSearch) ReadChains(record wire.RecordID, readChunk ChunkReader) error {
	for _, chain := range s.Lookup.Chains {
		var matches []wire.ChunkMatch
		isComplete, err := VisitChunks(record, chain, readChunk, func(chunk *Table) {
			for index, query := range s.Lookup.Queries {
				if entry, isFound := chunk.findMatch(query); isFound {
					matches = append(matches, newChunkMatch(chain.Slot, index, entry))
				}
			}
		})
		if err != nil {
			return err
		}
		if !isComplete {
			lost := s.table.Chains[slices.IndexFunc(s.table.Chains, func(other Chain) bool { return other.ChunkChain == chain })]
			for index := range s.Lookup.Queries {
				matches = append(matches, newChunkMatch(chain.Slot, index, Entry{Serial: lost.LastSerial, Outcome: Unknown}))
			}
		}
		s.resolveChain(chain, matches)
	}
	return nil
}

func newChunkMatch(slot uint8, queryIndex int, entry Entry) wire.ChunkMatch {
	return wire.ChunkMatch{
		Slot: slot, QueryIndex: uint16(queryIndex), Serial: entry.Serial, Outcome: uint32(entry.Outcome), ETag: entry.ETag,
	}
}

// resolveChain leaves the previous s.Lookup.Chains unchanged, because loops and sent requests refer to it.
func (s *ChunkSearch) resolveChain(chain wire.ChunkChain, matches []wire.ChunkMatch) {
	s.matches = append(s.matches, matches...)
	s.Lookup.Chains = slices.DeleteFunc(slices.Clone(s.Lookup.Chains), func(other wire.ChunkChain) bool { return other == chain })
	if !s.IsFinished() {
		return
	}
	for _, query := range s.Lookup.Queries {
		s.table.setChunkResult(query, nil)
	}
	results := s.table.chunkResults
	for _, match := range s.matches {
		if int(match.QueryIndex) >= len(s.Lookup.Queries) {
			continue // More than b members lie.
		}
		query := s.Lookup.Queries[match.QueryIndex]
		// A tag needs its newest request, and an ID its proven outcome.
		other := results[query]
		if other == nil || (query.IsTag && match.Serial > other.Serial) || (!query.IsTag && other.Outcome == Unknown) {
			results[query] = &Entry{ID: query.ID, Serial: match.Serial, Outcome: Outcome(match.Outcome), ETag: match.ETag}
		}
	}
}

// FindRetainedRequest returns the request with id that has left t.Entries for a chunk or for t.Evicted, or nil.
// Its outcome is Unknown if t has the wildcard, or if no search has included id. Its ETag may be zero.
func (t *Table) FindRetainedRequest(id uint64) *Entry {
	chunkd, isResolved := t.GetChunkResult(wire.ChunkQuery{ID: id})
	outcome, isEvicted := t.Evicted.FindOutcome(id)
	switch {
	case chunkd != nil && (!isEvicted || outcome == Unknown):
		return chunkd
	case isEvicted || !isResolved:
		return &Entry{ID: id, Outcome: outcome}
	}
	return nil
}
