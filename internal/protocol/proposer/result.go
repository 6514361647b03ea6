package proposer

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file derives the result of a call from a version that the call has not stored itself.

// concludeFromStable returns the result that a stable version, with its table, gives the call, or nil.
func (c *call) concludeFromStable(stable register.ReadResult) (*Result, error) {
	table, err := requesttable.Decode(stable.Table)
	if err != nil {
		return nil, err
	}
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
	recorded := c.findRecordedResult(table, etag)
	// If a fast clock has expired the entry of this call's own proposal, a failure may be that of a later copy.
	if recorded != nil && (recorded.Outcome.IsSuccess() || c.request.isAnchored()) {
		return recorded, nil
	}
	if c.anchor != nil && c.anchor.Less(table.Horizon) {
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
	// A replaced ETag never matches again, so every copy of the request gets this result without an entry.
	return &Result{Outcome: requesttable.Conflict, ETag: etag}, nil
}

// findRecordedResult returns nil unless table, whose version has etag, has the request's ID.
func (c *call) findRecordedResult(table *requesttable.Table, etag wire.Version) *Result {
	if entry, isFound := table.FindEntry(c.id); isFound {
		c.isDelegated = c.isDelegated || c.request.ID != 0
		return &Result{Outcome: entry.Outcome, ETag: entry.ETag}
	}
	outcome, isFound := table.Evicted.FindOutcome(c.id, c.env.Now())
	if !isFound || c.request.isAnchored() {
		return nil
	}
	c.isDelegated = true
	if outcome.IsSuccess() {
		return &Result{Outcome: outcome}
	}
	return &Result{Outcome: outcome, ETag: etag}
}

// mayBeLost reports whether a recovery may have lost the version expected, and with it the entry of
// another copy whose value a restore has brought back. A restore leaves a horizon.
func mayBeLost(expected, current wire.Version, table *requesttable.Table) bool {
	if !expected.Position().Less(current.Position()) {
		return true
	}
	isRecorded := slices.ContainsFunc(table.Entries, func(entry requesttable.Entry) bool { return isSameETag(entry.ETag, expected) })
	return table.Horizon != wire.Position{} && !isRecorded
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
