package identity

import "slices"

// HasUnrecordedStranger reports whether record has an entry of another patient of the source of id, who is no member
// and contradicts the person in state. ListOtherPersons lacks that patient, and so does the digest of a confirmation.
func (c *Chart) HasUnrecordedStranger(id MemberID, state State, record PatientRecord) bool {
	return state.Person != nil && slices.ContainsFunc(record.Entries, func(entry ListedPerson) bool {
		isOther := entry.Source == id.Source && entry.Patient != id.Patient && entry.Patient != state.SameAs
		return isOther && c.findMember(entry.MemberID).MemberID != entry.MemberID && entry.Person.Contradicts(*state.Person)
	})
}
