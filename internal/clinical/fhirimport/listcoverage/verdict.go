package listcoverage

// Status says how much of one source's resources a list has. Its values are stored, and ascend with the doubt.
type Status uint8

// The values of Status.
const (
	None     Status = iota // the source has no patient in the chart, or does not export the type
	Complete               // the list has all resources
	Filtered               // the list has all resources that match a filter
	Former                 // the patient is not in the source's Group, so the list may lack recent changes
	Unknown
)

// Verdict is the coverage of one list by one source. Its fields are stored.
type Verdict struct {
	Status Status
	Filter string // only with Filtered; see fhir.Request.DescribeFilter
}

// IsShort reports whether the list may lack a resource of the source.
func (v Verdict) IsShort() bool { return v.Status > Complete }

// Combine returns the verdict of a list with two patients of one source.
func (v Verdict) Combine(other Verdict) Verdict {
	if other.Status > v.Status {
		return other
	}
	return v
}

// GetVerdict returns the coverage of the patient's list of resourceType, whose source has imported periods.
func (s State) GetVerdict(periods Periods, resourceType string) Verdict {
	period, typeSet := periods.GetFirst(resourceType), NewTypeSet(resourceType)
	// The increments of a whole server have the history of each patient who is new.
	isNewOnServer := period.Scope == WholeServer && s.isMemberAt(period.ExactUntil) && !s.Revoked.Contains(typeSet)
	isCovered := s.Granted.Contains(typeSet) || isNewOnServer
	switch {
	case !periods.isUnbroken(resourceType):
		return Verdict{Status: Unknown}
	case period.IsEmptyType, isCovered && period.Filter == "":
		return Verdict{Status: Complete}
	case isCovered:
		return Verdict{Status: Filtered, Filter: period.Filter}
	case s.MemberSince == notMember && period.Scope.IsGroup():
		return Verdict{Status: Former}
	}
	return Verdict{Status: Unknown}
}

// List is what a source's ledger says about one list.
type List struct {
	Stored       Verdict // that the list's record has
	HasResources bool
	NeedsVerdict bool // a patient of the source is in the chart, and no other source is known to cover the list
	IsBlocked    bool // the source may not change the chart, so it can only withdraw coverage
}

// SelectVerdict returns what the list's record must have, if its patients have verdict.
func (l List) SelectVerdict(verdict Verdict) Verdict {
	// Without a verdict, the record that an undo has emptied would state that the patient has no such resources.
	if verdict.Status == None && (l.HasResources || (l.NeedsVerdict && l.Stored.Status != None)) {
		verdict = Verdict{Status: Unknown}
	}
	if l.IsBlocked && (!verdict.IsShort() || verdict.Status < l.Stored.Status) {
		return l.Stored
	}
	return verdict
}
