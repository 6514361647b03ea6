package identity

import "slices"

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

// isReplaced reports whether a client has changed both the name and the birth date of entry, whose source has described
// original. An edit of only one of them is a correction.
func (r PatientRecord) isReplaced(entry ListedPerson, original *Person) bool {
	isIdentified := original != nil && len(original.NameHashes) > 0 && original.BirthDateHash != 0
	return r.IsEdited && isIdentified && entry.Person.IsUnrelated(*original)
}

// AttributeReplacedEntry makes the entry of the bound patient with id a client's entry, if that has replaced its person.
// The entry may still have a description from before a confirmed change, or already the one that awaits its confirmation.
func (r *PatientRecord) AttributeReplacedEntry(id MemberID, binding Binding) {
	descriptions := []*Person{binding.Rival}
	for _, revision := range binding.History {
		descriptions = append(descriptions, revision.Previous.Person)
	}
	for index, entry := range r.Entries {
		isDescribed := func(person *Person) bool { return person != nil && entry.Person.matchesOrEquals(*person) }
		isBound := entry.MemberID == id && binding.ChartID == binding.ClaimedChartID
		if isBound && r.isReplaced(entry, binding.Person) && !slices.ContainsFunc(descriptions, isDescribed) {
			r.Entries[index].MemberID = MemberID{}
		}
	}
}

// MayHaveClientStranger reports whether a client has added a Patient that contradicts person, which may be nil, or may
// have replaced the person in an entry that does not belong to source.
func (r PatientRecord) MayHaveClientStranger(source string, person *Person) bool {
	return person != nil && slices.ContainsFunc(r.Entries, func(entry ListedPerson) bool {
		return (entry.Source == "" && entry.Person.Contradicts(*person)) || (entry.Source != source && r.isReplaced(entry, person))
	})
}
