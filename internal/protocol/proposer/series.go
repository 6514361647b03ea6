package proposer

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file stores further batches of other calls' patches in the ballot of the call's own, while the queue has
// a backlog (docs/conditional-writes.md, "Series of batches"). Each takes one round trip, where a new turn takes two.

const (
	// A collection of minBacklogBytes is a sign that more patches wait than one batch holds.
	minBacklogBytes = wire.MaxCollectBytes * 3 / 4
	// maxSeriesDuration bounds the delay of the call's own result, and of the writers that join no batch.
	maxSeriesDuration = 200 * time.Millisecond
)

// series is what a call has collected and applied in its current turn.
type series struct {
	// senders has the members that have sent each announcement. They may do so with different batches.
	senders map[string]quorum.Set
	// collectedBytes is the size of the announcements that the last collection has vouched for.
	collectedBytes int
	batchCount     int
	// applied has the patches of the turn's batches so far.
	applied []lifetime
	// appliedCounts has, for the ValueID of each base of a batch, how many of applied precede that value.
	appliedCounts map[uint64]int
}

// addBase precedes the selection of each batch.
func (s *series) addBase(base wire.Version) {
	if s.appliedCounts == nil {
		s.appliedCounts = map[uint64]int{}
	}
	s.appliedCounts[base.ValueID()] = len(s.applied)
	s.batchCount++
}

// allowsPatch reports whether the next batch may have patch. Its call must have named a base of this turn,
// and each patch that has been applied since that base must have begun before that call could give up.
func (s *series) allowsPatch(patch *announcement, vouchCount int) bool {
	appliedCount, isNamed := s.appliedCounts[patch.BaseID]
	mayBeLater := func(earlier lifetime) bool { return !earlier.mayPrecede(patch.lifetime, vouchCount) }
	return isNamed && !slices.ContainsFunc(s.applied[appliedCount:], mayBeLater)
}

func (s *series) addMembers(members []batchMember) {
	for index := range members {
		s.applied = append(s.applied, members[index].lifetime)
	}
}

// hasBacklog reports whether the call should keep its turn after the next Store. A lossy link would delay all other writers.
func (c *call) hasBacklog() bool {
	hasSpace := c.series.batchCount < wire.MaxSeriesCount
	isFit := c.request.Patch != nil && c.contention.lossPercent == 0 && c.env.RequiresRelease8()
	return isFit && hasSpace && c.series.collectedBytes >= minBacklogBytes
}

// requestNextBatch precedes a Store with KeepsTurn, so that the announcements arrive with its acknowledgements.
func (c *call) requestNextBatch() {
	c.collection = c.env.SendTicket(c.newTicketRequest(wire.TicketCollectNext, 0))
}

// continueSeries takes the call's own proposal, and the chosen version that has it. The call already has its result,
// so any failure only ends the series. The calls of a version that it leaves behind are like those of a crashed writer.
func (c *call) continueSeries(prepared register.PrepareResult, own *proposal, chosen register.StoreOptions) {
	c.series.applied = append(c.series.applied, c.measureLifetime())
	c.series.addMembers(own.members)
	for startedAt := c.env.Now(); chosen.KeepsTurn; {
		prepared.Base.Version, prepared.Base.Value, prepared.Base.Table = chosen.Version, chosen.Value, chosen.Table
		prepared.IsBaseStable = true
		next, isReady := c.buildNextBatch(&prepared)
		if !isReady {
			return
		}
		next.KeepsTurn = c.hasBacklog() && c.env.Now().Sub(startedAt).Abs() < maxSeriesDuration
		stored, err := c.storeVersion(&prepared, &next, nil)
		if err != nil || !stored.IsStored {
			return
		}
		chosen = next
	}
}

// buildNextBatch applies the collected patches to prepared.Base.
func (c *call) buildNextBatch(prepared *register.PrepareResult) (next register.StoreOptions, isReady bool) {
	base := prepared.Base
	table, isValid := c.loadTable(base)
	members := c.selectBatch(base.Version, &table)
	if !isValid || len(members) == 0 || c.checkGuard() != nil {
		return next, false
	}
	change := func(current register.ReadResult, slot wire.Version) (Effect, error) {
		stored, outcomes, err := c.request.Batcher.ApplyPatches(current, slot, listPatches(members), 1)
		members = assignOutcomes(members, outcomes)
		return Effect{Stored: stored}, err
	}
	p, err := c.evaluateChange(change, base, base.Version.NextSlot())
	// Only a higher ETag sorts the version above its base, which has the same ballot.
	if err != nil || p.effect.Stored == nil {
		return next, false
	}
	if c.storeChunk(prepared, &table) != nil {
		return next, false
	}
	c.advanceSerial(&table, base)
	c.sealChunk(&table, p, len(members))
	addMemberEntries(&table, members, p.etag)
	c.pruneTable(&table)
	table.LastConditional = p.etag.Position()
	c.series.addMembers(members)
	next = register.StoreOptions{Version: p.etag, Value: p.effect.Stored, Table: table.Encode(), IsOriginal: true}
	return next, len(next.Value)+len(next.Table) <= prepared.MaxStoredBytes
}
