package identity

import "slices"

// HasSamePatients reports whether the patients that are bound to c are provably all that earlier has ever had.
// The lists of earlier are then about the person of c, whoever has had the chart in between.
func (c *Chart) HasSamePatients(earlier Chart) bool {
	hasChanged := func(member Member) bool {
		current := c.findMember(member.MemberID)
		isBound := !member.IsFormer && c.isBound(member.MemberID) && len(member.Tolerated) == 0
		return !isBound || member.Person == nil || current.Person == nil || !current.Person.provesIdentity(*member.Person)
	}
	isNew := func(member Member) bool { return !member.IsFormer && !earlier.isBound(member.MemberID) }
	return len(earlier.Members) > 0 && !slices.ContainsFunc(earlier.Members, hasChanged) && !slices.ContainsFunc(c.Members, isNew)
}
