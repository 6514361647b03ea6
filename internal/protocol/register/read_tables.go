package register

import (
	"bytes"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides from whom a Read requests request tables, and verifies them. An ordinary read needs a table
// only for a write-back. It accepts a small one with each value, and fetches a large one when it has to.

// chooseTableRequest returns what a request asks for beside value.
func (r *Read) chooseTableRequest(value valueRequest) wire.TableChoice {
	switch {
	case value == noValue:
		return wire.TableNone
	case r.needsTable && value >= smallValue && !r.isRetryWithLargeTable():
		return wire.TableAny
	}
	return wire.TableSmall
}

// isRetryWithLargeTable reports whether a Prepare that lacks promises already has a large table. Further copies would fill
// a slow link, and a member whose copy times out no longer counts as available. If the base has another, fetchTable gets it.
func (r *Read) isRetryWithLargeTable() bool {
	return r.prepare != nil && r.isRetried && !r.prepare.hasBallot() &&
		slices.ContainsFunc(r.candidates, func(c *candidate) bool { return len(c.table) > maxUnlimitedValueBytes })
}

// fetchContent requests what c lacks to be verified.
func (r *Read) fetchContent(c *candidate) {
	if r.omitsValue || c.hasValue() {
		r.fetchTable(c)
	} else {
		r.fetchValue(c)
	}
}

// fetchTable asks b+1 vouchers of c for its table at a time, and all of them in a retry.
func (r *Read) fetchTable(c *candidate) {
	providerCount := r.thresholds.Vouch
	if r.isRetried {
		providerCount = r.thresholds.GroupSize
	}
	providerCount -= (c.requested.table & r.findUnanswered()).Len()
	request := r.prepareRequest(wire.KindFetch)
	request.Versions = append(request.Versions, c.version)
	request.TableChoice = wire.TableAny
	for member := range r.selectMembers(c.vouchers&^c.requested.table, providerCount).All {
		c.requested.table.Add(member)
		r.send(sentRequest{member: member})
	}
}

// addTable gives the table in reply to those of the reply's versions that have its digest.
func (r *Read) addTable(reply *wire.Reply) {
	if len(reply.Table) == 0 {
		return
	}
	digest := wire.ComputeTableDigest(reply.Table)
	var table []byte
	assignTable := func(version *wire.Version) {
		if version.TableDigest != digest {
			return
		}
		if c := r.getCandidate(version); c.table == nil && (table != nil || r.admitContent(c, len(reply.Table))) {
			if table == nil {
				table = bytes.Clone(reply.Table)
			}
			c.table = table
		}
	}
	assignTable(&reply.Committed)
	for index := range reply.Versions {
		assignTable(&reply.Versions[index])
	}
}
