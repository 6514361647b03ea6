package register

import "pickett.example/maskstore/internal/protocol/wire"

// This file asks the spare providers of a plan for a value that the others have not supplied. Spares are near members,
// so their second reply arrives while the read still waits for the pages of far ones. See journal/workstation-packets.md.

// isNextMemberSpare reports whether the next first Read goes to a spare.
func (r *Read) isNextMemberSpare() bool {
	return !r.isHedged && r.asked.Len() < r.group.Plan.SpareCount
}

// askSpareProviders asks each spare that has reported for the value of its highest version, unless the read has that value.
func (r *Read) askSpareProviders() {
	plan := &r.group.Plan
	if plan.SpareCount == 0 || r.omitsValue || r.reported&^r.valueProviders == 0 {
		return
	}
	for member := range (r.selectMembers(r.asked, plan.SpareCount) & r.reported &^ r.valueProviders).All {
		first := &r.reports[member].first
		c := r.getCandidate(first.getHighest())
		if c.hasValue() || first.isHot || first.valueBytes > wire.MaxSmallValueBytes {
			continue
		}
		// The plan has no time for the transfer of a larger value, so its copies start at once.
		if first.valueBytes <= maxUnlimitedValueBytes && r.awaitsFirstProviders() {
			continue
		}
		request := r.prepareRequest(wire.KindFetch)
		request.Versions = append(request.Versions, c.version)
		if r.sendWithValue(member, smallValue) {
			r.valueProviders.Add(member)
			c.requested.smallValue.Add(member)
		}
	}
}

// awaitsFirstProviders reports whether a provider's first reply is outstanding, and may still save the spares' copies.
func (r *Read) awaitsFirstProviders() bool {
	plan := &r.group.Plan
	return plan.SpareCount > 0 && r.valueProviders&r.awaited != 0 && r.isPostponed(r.startedAt+plan.SpareDelay)
}
