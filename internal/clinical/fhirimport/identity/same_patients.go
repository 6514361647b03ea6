package identity

import "slices"

// HasSamePatients reports whether the same patients are bound to c and to earlier, and are provably the same persons.
// The lists of earlier are then about the person of c, whoever has had the chart in between.
func (c *Chart) HasSamePatients(earlier Chart) bool {
	bound := slices.DeleteFunc(slices.Clone(earlier.Members), func(member Member) bool { return member.IsFormer })
	hasChanged := func(member Member) bool {
		current := c.findMember(member.MemberID)
		isBound := c.isBound(member.MemberID) && len(member.Tolerated) == 0
		return !isBound || member.Person == nil || current.Person == nil || !current.Person.provesIdentity(*member.Person)
	}
	isNew := func(member Member) bool { return !member.IsFormer && !earlier.isBound(member.MemberID) }
	return len(bound) > 0 && !slices.ContainsFunc(bound, hasChanged) && !slices.ContainsFunc(c.Members, isNew)
}
