package identity

import "slices"

// HasClientStranger reports whether a client has stored a person in record that contradicts the member with id, and no
// operator has accepted it. bindingPerson, which may be nil, stands for the person of a member that Return has left
// unidentified. A member without either stands for each person that is bound to the chart.
func (c *Chart) HasClientStranger(id MemberID, bindingPerson *Person, record PatientRecord) bool {
	for _, person := range []*Person{c.findMember(id).Person, bindingPerson} {
		if id.Patient != 0 && person != nil && !person.isZero() {
			return c.hasStranger(*person, c.listClientPersons(record), nil)
		}
	}
	return c.hasStrangerToBoundPersons(id, record)
}

// hasStrangerToBoundPersons is HasClientStranger for the members other than excluded.
func (c *Chart) hasStrangerToBoundPersons(excluded MemberID, record PatientRecord) bool {
	bound, _ := c.listPersons(excluded)
	listed := c.listClientPersons(record)
	return slices.ContainsFunc(bound, func(person Person) bool { return c.hasStranger(person, listed, bound) })
}

// listClientPersons returns the persons that a client has added to record, has copied from another chart, or has put
// into the entry of a member.
func (c *Chart) listClientPersons(record PatientRecord) []Person {
	return Request{Record: record}.listEntries(func(entry ListedPerson) bool {
		return entry.Source == "" || c.isCopied(record, entry) || record.isReplaced(entry, c.findMember(entry.MemberID).Person)
	})
}

// isCopied reports whether a client has written record, and the patient of entry was never a member of the chart.
func (c *Chart) isCopied(record PatientRecord, entry ListedPerson) bool {
	return record.IsEdited && c.findMember(entry.MemberID).MemberID != entry.MemberID
}

// attributeCopiedEntries returns request.Record with the copied entries of other patients as a client's entries, so that
// a confirmation covers them only if the operator has seen them.
func (c *Chart) attributeCopiedEntries(request Request) PatientRecord {
	record := request.Record
	record.Entries = slices.Clone(record.Entries)
	for index, entry := range record.Entries {
		if entry.Source == request.Source && entry.MemberID != request.MemberID && c.isCopied(record, entry) {
			record.Entries[index].MemberID = MemberID{}
		}
	}
	return record
}

// listFormerDescriptions returns the persons of the bound patient's edited entries that precede a confirmed change.
// AttributeReplacedEntry recognizes those only until Binding.History expires.
func (c *Chart) listFormerDescriptions(request Request) []Person {
	return request.listEntries(func(entry ListedPerson) bool {
		return entry.MemberID == request.MemberID && c.isBound(entry.MemberID) && request.Record.isReplaced(entry, request.Person)
	})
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

// MayHaveClientStranger reports whether a client may have written an entry that contradicts person. If person is nil,
// only the chart can tell, so every such entry counts.
func (r PatientRecord) MayHaveClientStranger(person *Person) bool {
	return slices.ContainsFunc(r.Entries, func(entry ListedPerson) bool {
		return (entry.Source == "" || r.IsEdited) && (person == nil || entry.Person.Contradicts(*person))
	})
}
