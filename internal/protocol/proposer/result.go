package proposer

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file derives the result of a call from a version that the call has not stored itself.

// concludeFromStable returns the result that a stable version, with its table, gives the call, or nil.
func (c *call) concludeFromStable(stable register.ReadResult) (*Result, error) {
	table, _ := c.loadTable(stable)
	result, err := c.findResult(stable, &table)
	switch {
	case err != nil:
		return nil, err
	case result == nil:
		c.discardProposal(stable.Version)
		c.skipEarlierWrite(stable.Version)
	case c.isAboveProposal(stable.Version):
		return c.finishResult(result, stable)
	}
	return nil, nil
}

// findResult returns the result that the request has if current takes effect, or nil if it is still to be evaluated.
func (c *call) findResult(current register.ReadResult, table *requesttable.Table) (*Result, error) {
	etag := current.Version.ETag()
	if c.request.isPlain() {
		if c.isReplacedIn(etag) {
			return &Result{Outcome: requesttable.Replaced}, nil
		}
		return nil, nil
	}
	if err := c.searchChunksForCall(table); err != nil {
		return nil, err
	}
	recorded := c.findRecordedResult(table, etag)
	// If a long pause has expired the entry of this call's own proposal, a failure may be that of a later copy.
	if recorded != nil && (recorded.Outcome.IsSuccess() || c.request.isAnchored()) {
		return recorded, nil
	}
	if c.anchor != nil && c.anchor.Less(table.Horizon) && !c.isRetainedIfEvicted() {
		return nil, ErrEntryEvicted
	}
	if recorded != nil {
		return recorded, nil
	}
	expected := c.request.Expected
	if !c.request.expectsOneETag() || isSameETag(expected, etag) {
		return nil, nil
	}
	if c.request.ID != 0 && current.Generation != 0 && mayBeLost(expected, etag, table) {
		return nil, ErrEntryEvicted
	}
	// The absence or the ETag may be that of the former cluster, where a copy had another ID.
	if c.request.ID != 0 && table.HasMoved() && (c.request.ExpectsNoRecord || !isOfThisCluster(expected, etag, table)) {
		return nil, ErrEntryEvicted
	}
	if c.request.ID != 0 && c.request.mayPredateTable(etag, table, c.votedTime) {
		return nil, ErrEntryEvicted
	}
	// A replaced ETag never matches again, so every copy of the request gets this result without an entry.
	return &Result{Outcome: requesttable.Conflict, ETag: etag}, nil
}

// isRetainedIfEvicted reports whether any entry that this call has caused is still in the table or in its chunks.
func (c *call) isRetainedIfEvicted() bool {
	age := max(c.votedTime.Sub(c.start.votedTime).Abs(), c.env.Now().Sub(c.start.receivedAt))
	return !c.request.isAnchored() && age <= maxAnnouncementAge
}

// findRecordedResult returns nil unless table, whose version has etag, has the request's ID or an alias.
func (c *call) findRecordedResult(table *requesttable.Table, etag wire.Version) *Result {
	result := c.findResultOfID(c.id, table, etag)
	for _, id := range c.request.AliasIDs {
		if result != nil && result.Outcome != requesttable.Unknown {
			break
		}
		// Such a conflict is that of a caller who has named a value as an absence, or the reverse.
		other := c.findResultOfID(id, table, etag)
		if other != nil && (other.Outcome != requesttable.Conflict || !c.request.expectsOneETag()) {
			result = other
		}
	}
	return result
}

func (c *call) findResultOfID(id uint64, table *requesttable.Table, etag wire.Version) *Result {
	if entry, isFound := table.FindEntry(id); isFound {
		c.isDelegated = c.isDelegated || c.request.ID != 0
		return &Result{Outcome: entry.Outcome, ETag: entry.ETag}
	}
	if !c.request.needsRetention() {
		return nil
	}
	retained := table.FindRetainedRequest(id)
	// A tagged request has a random ID, which no lost request can have before the call has sent it.
	if retained == nil || (c.request.isAnchored() && retained.Outcome == requesttable.Unknown && c.anchor == nil) {
		return nil
	}
	c.isDelegated = c.isDelegated || c.request.ID != 0
	if retained.ETag.IsZero() && !retained.Outcome.IsSuccess() {
		return &Result{Outcome: retained.Outcome, ETag: etag}
	}
	return &Result{Outcome: retained.Outcome, ETag: retained.ETag}
}

// mayBeLost reports whether a recovery may have lost the version expected, and with it the entry of
// another copy whose value a restore has brought back. A restore leaves a horizon.
func mayBeLost(expected, current wire.Version, table *requesttable.Table) bool {
	if !expected.Position().Less(current.Position()) {
		return true
	}
	return table.Horizon != wire.Position{} && !hasEntryWithETag(table, expected)
}

// isOfThisCluster reports whether current or table proves that no cluster with other secrets has had the ETag expected.
// A chain's origin is a digest of encrypted bytes, except that the chain from an absence has origin 0 in every cluster.
func isOfThisCluster(expected, current wire.Version, table *requesttable.Table) bool {
	isInChain := func(etag wire.Version) bool {
		return expected.GetOrigin() != 0 && etag.GetOrigin() == expected.GetOrigin() && etag.Counter == expected.Counter
	}
	return isInChain(current) || hasEntryWithETag(table, expected) ||
		slices.ContainsFunc(table.Entries, func(entry requesttable.Entry) bool { return isInChain(entry.ETag) })
}

func hasEntryWithETag(table *requesttable.Table, etag wire.Version) bool {
	return slices.ContainsFunc(table.Entries, func(entry requesttable.Entry) bool { return isSameETag(entry.ETag, etag) })
}

// mayPredateTable reports whether a copy of r may have replaced r.Expected while records had no request tables.
func (r *Request) mayPredateTable(current wire.Version, table *requesttable.Table, now time.Time) bool {
	// A version has its writer's time, which can be far ahead. So it proves nothing while copies from before the tables can arrive.
	isOld := func(etag wire.Version) bool {
		return now.Before(r.TablesBeginAt) || time.Unix(0, etag.UnixNano).Before(r.TablesBeginAt)
	}
	slot := r.Expected.NextSlot()
	isSlotSkipped := current.Counter == slot.Counter && !isOld(current)
	if !isOld(r.Expected) || current.Less(slot) || isSlotSkipped {
		return false
	}
	return !slices.ContainsFunc(table.Entries, func(entry requesttable.Entry) bool {
		hasTakenSlot := entry.Outcome == requesttable.Applied && entry.ETag.Position() == slot.Position()
		return hasTakenSlot || isSameETag(entry.ETag, r.Expected)
	})
}

// isSameETag ignores the part of the digests that the text of an ETag lacks.
func isSameETag(a, b wire.Version) bool {
	return requesttable.TruncateETag(a) == requesttable.TruncateETag(b)
}

// finishResult takes a result of findResult that stable has made final.
func (c *call) finishResult(result *Result, stable register.ReadResult) (*Result, error) {
	own := c.open
	switch {
	case result.Outcome == requesttable.Unknown:
		return nil, ErrEntryEvicted
	case c.request.isPlain():
		if own != nil && stable.Version.ETag().Less(own.etag) {
			own = nil // ETags never fall, so that proposal has not taken effect.
		}
	case own != nil && isSameETag(own.etag, result.ETag):
		result.ETag = own.etag
	case result.Outcome != requesttable.Replaced:
		return result, nil
	}
	if !result.Outcome.IsSuccess() {
		return result, nil
	}
	if own != nil && own.etag == stable.Version.ETag() {
		return own.getResult(), nil
	}
	return c.deliverValue(result, own, stable)
}
