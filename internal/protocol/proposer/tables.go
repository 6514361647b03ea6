package proposer

import (
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file loads request tables, and searches and stores their chunks (docs/conditional-writes.md, "Chunks").

const (
	// maxSearchCount SearchChunks requests precede the call's own reads of the chunks.
	maxSearchCount = 4
	// minSearchTimeout is the least wait for the answers to one of them.
	minSearchTimeout = 100 * time.Millisecond
)

// heldVote is the register.PrepareResult.HeldSerial that applies to the table of base.
type heldVote struct {
	base   wire.Version
	serial uint64
}

// loadTable returns the table of current without its expired requests. If no correct writer can have
// stored that, it returns a table by which the outcome of every earlier request is unknown.
func (c *call) loadTable(current register.ReadResult) (table requesttable.Table, isValid bool) {
	table, isValid = requesttable.DecodeValidTable(current.Table, current.Version.Position(), c.getEpoch(current))
	if !isValid {
		c.advanceSerial(&table, current)
		table.Evicted.AddWildcard(table.Serial)
	} else if current.Version == c.held.base {
		table.ExpireRequests(c.held.serial)
	}
	return table, isValid
}

func (c *call) getEpoch(current register.ReadResult) uint64 { return max(current.Epoch, c.epoch) }

func (c *call) advanceSerial(table *requesttable.Table, base register.ReadResult) {
	table.AdvanceSerial(requesttable.Writer{
		Epoch: c.getEpoch(base), NeedsFirstFormat: !c.env.RequiresRelease8(), Time: c.votedTime,
	})
}

// storeChunk stores the sealed chunk of table, which is that of the base, if that is safe. A refusal leaves it in table.
func (c *call) storeChunk(prepared *register.PrepareResult, table *requesttable.Table) error {
	chunk := table.GetChunkToStore(c.request.Record, prepared.Ballot, prepared.Committed, prepared.IsBaseStable)
	if chunk == nil || len(chunk.Value) > prepared.MaxStoredBytes || prepared.Ballot == c.failedChunkBallot {
		return nil
	}
	stored, err := c.storeChunkVersion(chunk.ID, register.StoreOptions{Version: chunk.Version, Value: chunk.Value, IsNew: true})
	if stored.IsStored {
		table.ReleaseChunk()
	} else {
		c.failedChunkBallot = prepared.Ballot
	}
	return err
}

// sealChunk precedes the addition of the entries of p.
func (c *call) sealChunk(table *requesttable.Table, p *proposal, batchCount int) {
	chosenAt := p.etag.Position()
	if p.effect.Stored == nil { // The base has that position too.
		chosenAt.Sequence++
	}
	table.SealChunk(batchCount, chosenAt, c.request.TableCapacity)
}

func (c *call) storeChunkVersion(id wire.RecordID, options register.StoreOptions) (register.StoreResult, error) {
	options.Epoch = c.epoch
	stored, err := runStep(c, func(_ wire.RecordID, options register.StoreOptions) (register.StoreResult, error) {
		return c.env.Store(id, options)
	}, options)
	if errors.Is(err, register.ErrGenerationChanged) { // It may be only the chunk's. The call's next step checks the record's.
		return register.StoreResult{}, nil
	}
	return stored, err
}

func (c *call) readChunk(id wire.RecordID) (register.ReadResult, error) {
	return runStep(c, func(_ wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
		return c.env.Read(id, options)
	}, register.ReadOptions{})
}

// searchChunksForCall lets table show whether the call's own request has taken effect.
func (c *call) searchChunksForCall(table *requesttable.Table) error {
	if len(table.Chains) == 0 {
		return nil
	}
	if entry, isFound := table.FindEntry(c.id); isFound && entry.Outcome != requesttable.Unknown {
		return nil
	}
	queries := c.listOwnQueries()
	for _, query := range queries {
		table.AcceptAbsence(query, c.absentSerial)
	}
	return c.searchChunks(table, queries)
}

// listOwnQueries returns what the call must look for in chunks.
func (c *call) listOwnQueries() (queries []wire.ChunkQuery) {
	if !c.request.needsRetention() {
		return nil
	}
	queries = append(queries, wire.ChunkQuery{ID: c.id})
	for _, id := range c.request.AliasIDs {
		queries = append(queries, wire.ChunkQuery{ID: id})
	}
	if c.request.Tag != 0 {
		queries = append(queries, wire.ChunkQuery{ID: c.request.Tag, IsTag: true})
	}
	return queries
}

// searchChunksFor lets table show which of announcements are undecided. After an error, none with copies is.
func (c *call) searchChunksFor(table *requesttable.Table, announcements []announcement) {
	if len(table.Chains) == 0 {
		return
	}
	var queries []wire.ChunkQuery
	for index := range announcements {
		if other := &announcements[index]; other.HasCopies {
			for _, id := range other.listIDs() {
				table.AcceptAbsence(wire.ChunkQuery{ID: id}, other.absentSerial)
				queries = append(queries, wire.ChunkQuery{ID: id})
			}
		}
	}
	_ = c.searchChunks(table, queries[:min(len(queries), wire.MaxChunkQueryCount)]) // It recurs in the Store.
}

// searchChunks gives table the results of queries. That normally takes one round trip to the nearest b+1 members.
func (c *call) searchChunks(table *requesttable.Table, queries []wire.ChunkQuery) error {
	if len(queries) == 0 {
		return nil
	}
	search := table.NewChunkSearch(queries)
	for count := 0; count < maxSearchCount && !search.IsFinished(); count++ {
		missing, err := c.askMembers(search, max(minSearchTimeout, 2*c.contention.roundTime)<<count)
		if err != nil {
			return err
		}
		if err := c.repairChunks(missing); err != nil {
			return err
		}
	}
	return search.ReadChains(c.request.Record, func(id wire.RecordID) ([]byte, error) {
		chunk, err := c.readChunk(id)
		return chunk.Value, err
	})
}

// askMembers returns the chunks whose absence on some members has left search unfinished.
func (c *call) askMembers(search *requesttable.ChunkSearch, timeout time.Duration) ([]wire.ChunkAddress, error) {
	answers := c.env.SendTicket(&wire.Request{Kind: wire.KindSearchChunks, Record: c.request.Record, Chunks: new(search.Lookup)})
	thresholds, answerCount := answers.Thresholds(), 0
	_, err := answers.Receive(timeout, func(answer *TicketAnswer) bool {
		if answerCount++; answer.Chunks != nil {
			search.RecordAnswer(answer.Member, answer.Chunks, thresholds.Vouch)
		}
		return search.IsFinished() || answerCount == thresholds.GroupSize
	})
	return search.ListMissingChunks(thresholds.GroupSize), wrapContentionError(err)
}

// repairChunks sends each of the chunks to all members again. Only a write quorum has had to acknowledge it.
func (c *call) repairChunks(addresses []wire.ChunkAddress) error {
	for _, address := range addresses {
		id := requesttable.GetChunkID(c.request.Record, address)
		chunk, err := c.readChunk(id)
		if err == nil && requesttable.IsChunk(id, &chunk.Version) {
			_, err = c.storeChunkVersion(id, register.StoreOptions{Version: chunk.Version, Value: chunk.Value})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
