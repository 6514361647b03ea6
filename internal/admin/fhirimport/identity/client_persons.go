package identity

// HasClientStranger reports whether a client's entry of record contradicts the member with id, and no operator has accepted it.
func (c *Chart) HasClientStranger(id MemberID, record PatientRecord) bool {
	var listed []Person
	for _, entry := range record.Entries {
		if entry.Source == "" {
			listed = append(listed, entry.Person)
		}
	}
	person := c.findMember(id).Person
	return person != nil && c.hasStranger(*person, listed, nil)
}
