package register

import (
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps the unchanged groups of a request table out of messages (docs/wire-protocol.md,
// "Abbreviated tables"). It affects cost, never the result.

// getReference returns the same table for the whole operation, because a reply omits what its request has named.
func (o *operation) getReference() *requesttable.Reference {
	if o.reference == nil {
		o.reference = new(o.group.Tables.GetReference(o.record))
	}
	return o.reference
}

// requestTable makes the prepared request ask for a table.
func (o *operation) requestTable(choice wire.TableChoice) {
	o.request.TableChoice, o.request.KnownGroups = choice, nil
	if choice == wire.TableAny {
		o.request.KnownGroups = o.getReference().GroupHashes
	}
}

// expandTable returns the unverified table of reply, or nil.
func (o *operation) expandTable(reply *wire.Reply) []byte {
	if !requesttable.IsAbbreviated(reply.Table) {
		return reply.Table
	}
	table, _ := o.getReference().ExpandTable(reply.Table) // Only a Byzantine member causes an error.
	return table
}

// cacheTable ignores a version that may be forged, whose table would displace a useful one.
func (o *operation) cacheTable(c *candidate) {
	if o.isVouched(c) {
		o.group.Tables.AddTable(o.record, c.table)
	}
}

// selectStoredTable returns the table for a Store of c to member.
func (o *operation) selectStoredTable(c *candidate, member int) []byte {
	if len(c.table) == 0 || c.requested.wholeTable.Contains(member) {
		return c.table
	}
	if c.requested.abbreviatedTable == nil {
		c.requested.abbreviatedTable = requesttable.AbbreviateTable(c.table, o.getReference().GroupHashes)
	}
	return c.requested.abbreviatedTable
}

// recordMissingGroup reports whether reply is its member's first request for the whole table. The member gets that
// at once. A further request is an ordinary refusal, so that a Byzantine member cannot keep a link full.
func recordMissingGroup(request *sentRequest, reply *wire.Reply) bool {
	if request.kind != wire.KindStore || reply.Status != wire.StatusMissingGroup {
		return false
	}
	isFirst := !request.target.requested.wholeTable.Contains(request.member)
	request.target.requested.wholeTable.Add(request.member)
	return isFirst
}
