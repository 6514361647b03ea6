package proposer

import (
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// writeExclusive uses an exclusive ballot. It sends the base with the request's proposal, or the base unchanged.
// Only continueSeries sends further versions.
func (c *call) writeExclusive(prepared register.PrepareResult) (*Result, error) {
	base := prepared.Base
	table, isValid := c.loadTable(base)
	if !isValid {
		// The table must be stored even if it refuses this request, or it would do so for ever.
		prepared.Base.Table = table.Encode()
		return c.storeBase(&prepared, func(register.ReadResult) (*Result, error) { return nil, nil })
	}
	result, err := c.findResult(base, &table)
	switch {
	case err != nil:
		return nil, err
	case result != nil && prepared.IsBaseStable && c.isAboveProposal(base.Version):
		return c.finishResult(result, base)
	case result != nil:
		return c.storeBase(&prepared, c.concludeFromStable)
	case prepared.IsBaseStable && !c.canRepeatProposal(base.Version, &table):
		c.discardProposal(base.Version)
	}

	switch {
	case c.canRepeatProposal(base.Version, &table):
		return c.storeProposal(&prepared, &table, c.open)
	case c.open != nil, c.request.NeedsStableBase && !prepared.IsBaseStable:
		return c.storeBase(&prepared, c.concludeFromStable)
	}
	return c.applyRequest(&prepared, &table)
}

// applyRequest evaluates the request on the base, when no earlier result can take effect.
func (c *call) applyRequest(prepared *register.PrepareResult, table *requesttable.Table) (*Result, error) {
	if c.finalError != nil {
		return c.confirmFinalError(prepared)
	}
	if c.request.needsRetention() && c.countFreeIDs(table) <= 0 {
		return nil, ErrTableFull
	}
	if c.request.Tag != 0 {
		c.request.ReportTag(table.HasTag(c.request.Tag))
	}
	p, err := c.evaluateBatch(prepared.Base, table)
	// A false condition may become true, so it needs an entry if another call may evaluate the same request.
	if err == nil && (p.effect.Stored != nil || c.request.ID != 0 || c.isDelegated) {
		return c.storeProposal(prepared, table, p)
	}
	// The call has only read the base, and so may return once that is stable.
	conclude := func(register.ReadResult) (*Result, error) {
		if err != nil {
			return nil, err
		}
		return p.getResult(), nil
	}
	if (prepared.IsBaseStable || c.request.IsUnconditional) && !c.mayConfirmBase(p, err) {
		return conclude(prepared.Base)
	}
	if err != nil && c.request.IsErrorFinal {
		c.finalError = &finalError{err: err, baseETag: prepared.Base.Version.ETag()}
	}
	return c.storeBase(prepared, conclude)
}

// confirmFinalError repeats the empty ballot that must precede c.finalError. A base with
// another ETag may result from an earlier failed write, so the call can no longer exclude those.
func (c *call) confirmFinalError(prepared *register.PrepareResult) (*Result, error) {
	if prepared.Base.Version.ETag() != c.finalError.baseETag {
		return nil, fmt.Errorf("another write replaced the value for which the change returned %q", c.finalError.err.Error())
	}
	return c.storeBase(prepared, func(register.ReadResult) (*Result, error) { return nil, c.finalError.err })
}

// mayConfirmBase takes a result of evaluateBatch that has no value, and reports whether the caller may treat it as a
// successful write. A stable base does not suffice then: a later ballot can still adopt a failed write above it.
func (c *call) mayConfirmBase(p *proposal, err error) bool {
	if err == nil {
		return p.effect.Outcome.IsSuccess()
	}
	// The application's function has only an error to say that the record needs no change.
	return !errors.Is(err, register.ErrUnavailable) && c.request.NeedsStableBase
}

// countFreeIDs returns the number of further requests that table can retain.
func (c *call) countFreeIDs(table *requesttable.Table) int {
	return table.CountFreeRequests(c.request.TableCapacity)
}

// storeBase runs an empty ballot, which makes the base stable. It passes the stable version to conclude.
func (c *call) storeBase(prepared *register.PrepareResult, conclude func(register.ReadResult) (*Result, error)) (*Result, error) {
	if !c.nextPrepare.NeedsValue {
		c.nextPrepare.NeedsValue = true
		return nil, nil
	}
	base := prepared.Base
	stored, err := c.storeVersion(prepared, &register.StoreOptions{Version: base.Version, Value: base.Value, Table: base.Table}, nil)
	if err != nil {
		return nil, err
	}
	if !stored.IsStored {
		return c.handleContention(stored.Contention)
	}
	base.Version.RecordBallot = prepared.Ballot
	return conclude(base)
}

// storeProposal adds p to the base, whose request table it modifies.
func (c *call) storeProposal(prepared *register.PrepareResult, table *requesttable.Table, p *proposal) (*Result, error) {
	if err := c.checkGuard(); err != nil {
		return nil, err
	}
	if err := c.storeChunk(prepared, table); err != nil {
		return nil, err
	}
	c.advanceSerial(table, prepared.Base)
	c.addEntries(table, p)
	options := register.StoreOptions{Version: p.etag, Value: p.effect.Stored, Table: table.Encode(), IsOriginal: p.effect.Stored != nil}
	if p.effect.Stored == nil {
		options.Value = prepared.Base.Value
	}
	if storedBytes := len(options.Value) + len(options.Table); storedBytes > prepared.MaxStoredBytes {
		c.nextPrepare.StoredBytes = storedBytes // The next Prepare waits for the space.
		return nil, nil
	}
	c.lowerAnchor(prepared.Base.Version.Position())
	options.KeepsTurn = p.effect.Stored != nil && c.hasBacklog()
	stored, err := c.storeVersion(prepared, &options, p)
	if err != nil {
		return nil, err
	}
	if !stored.IsStored {
		return c.handleContention(stored.Contention)
	}
	if options.KeepsTurn {
		c.continueSeries(*prepared, p, options)
	}
	return p.getResult(), nil
}

// addEntries records p in table, and evicts the expired entries.
func (c *call) addEntries(table *requesttable.Table, p *proposal) {
	c.sealChunk(table, p, 1+len(p.members))
	if p.effect.Stored != nil {
		table.AddUnknownRequests(c.request.RestoredRequests, p.etag, c.request.TableCapacity.EntryCount)
	}
	addMemberEntries(table, p.members, p.etag)
	if !c.request.isPlain() {
		addEntry(table, c.id, p.effect.Outcome, p.etag, !c.request.needsRetention())
	}
	c.pruneTable(table)
	if p.effect.Stored != nil && !c.request.IsUnconditional {
		table.LastConditional = p.etag.Position()
	}
	if p.effect.Stored != nil && c.request.RaisesHorizon {
		table.RaiseHorizon(p.etag.Position())
	}
}

func addMemberEntries(table *requesttable.Table, members []batchMember, etag wire.Version) {
	for _, member := range members {
		addEntry(table, member.ID, member.outcome, etag, !member.HasCopies)
	}
}

func addEntry(table *requesttable.Table, id uint64, outcome requesttable.Outcome, etag wire.Version, isAnchored bool) {
	entry := requesttable.NewEntry(id, table.Serial, outcome, etag)
	entry.IsAnchored = isAnchored
	table.Entries = append(table.Entries, entry)
}

func (c *call) pruneTable(table *requesttable.Table) {
	table.RemoveFinished(c.request.FinishedRequests)
	table.EvictEntries(c.request.TableCapacity.EntryCount)
}
