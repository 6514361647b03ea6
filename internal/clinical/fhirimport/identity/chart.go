package identity

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// Chart lists the patients that are or were bound to one chart. No write of a client changes it.
// Its methods replace Members and never modify it, so a copy of a Chart stays unchanged.
type Chart struct {
	Members []Member
	// ReassignedAt is when an operator last gave the chart to another person or removed one from it, in Unix
	// microseconds, or 0. The lists of an earlier backup may be about the former person.
	ReassignedAt int64
}

// MemberID identifies a patient among all sources. The zero MemberID stands for the chart's Patient record.
type MemberID struct {
	Source  string
	Patient fhir.SourcePatient
}

// Member is a patient of a Chart.
type Member struct {
	MemberID
	SameAs fhir.SourcePatient // see State
	Person *Person            // nil if the source has exported no Patient
	// Tolerated are the persons that the Patient record had when an operator confirmed the member.
	Tolerated []Person
	// IsFormer means that the binding has ended. The chart keeps the person, because clients' entries and backups
	// may still be about that person.
	IsFormer bool
}

// Request asks the claimed chart for a verdict on a binding.
type Request struct {
	MemberID
	State
	Record        PatientRecord // of the claimed chart
	WasConfirmed  bool          // see ConfirmedVerdict
	HasEntries    bool          // the ledger has entries of the patient in its bound chart
	IsOccupied    bool          // another person has not left the claimed chart
	WasErased     bool          // the patient was bound to a chart that is erased
	RevertsPerson bool          // an undo has taken evidence back from Person, which the chart must forget too
	// Descriptions are the export's versions of the Patient. Person also has the details that the source has withdrawn.
	Descriptions []Person
	// HasUnprovenEntries means that the chart has lost its Patient, and has entries that may be another person's.
	HasUnprovenEntries bool
	// Confirmations are the digests that the operator confirms in this run for the claimed chart.
	Confirmations []uint64
	Now           int64 // Unix microseconds
}

// Decide returns the State after the chart's verdict, and adds or updates the member if there is no objection.
func (c *Chart) Decide(request Request) State {
	request.Record = c.attributeCopiedEntries(request)
	digest := c.computeDigest(request)
	state := &request.State
	if request.WasConfirmed && state.ConfirmedDigest == 0 {
		state.ConfirmedDigest = digest
		state.HasLedgerConfirmation = true
	}
	isConfirmed := state.ChartID == state.ClaimedChartID && state.hasConfirmed(digest) && !request.IsOccupied
	switch {
	case state.Objection.isDispute():
	case isConfirmed:
		state.Objection = NoObjection
	case state.ChartID != "" && state.ChartID != state.ClaimedChartID:
		state.Objection = Moved
	case state.ChartID != "" && c.isBound(request.MemberID):
		state.Objection = cmp.Or(c.checkMember(request), request.checkErasure(), request.checkEntries(MixedChart))
	default:
		// A restored ledger can have entries of a binding that has ended. The patient then holds the chart while it is blocked.
		holdsChart := state.ChartID != "" && (request.HasEntries || state.IsBlocked())
		state.Objection = cmp.Or(request.checkErasure(), c.checkApplicant(request), request.checkEntries(Unproven))
		state.ChartID = state.ClaimedChartID
		if state.IsBlocked() && !holdsChart {
			state.ChartID = ""
		}
	}
	state.Digest = 0
	if state.IsBlocked() {
		state.Digest = digest ^ state.hashHeldPerson()
		c.recordListedPersons(request.Record)
		if !slices.Contains(request.Confirmations, state.Digest) {
			return *state
		}
		state.confirmClaim()
	}
	c.admitMember(request, state.hasConfirmed(digest))
	return *state
}

// checkErasure admits an erased patient only by a confirmation. Skipping that patient silently would be wrong, because
// the binding to the erased chart may have been a mistake.
func (r Request) checkErasure() Objection {
	if r.WasErased && r.ConfirmedDigest == 0 {
		return Erased
	}
	return NoObjection
}

// checkEntries returns objection if r.HasUnprovenEntries.
func (r Request) checkEntries(objection Objection) Objection {
	if r.HasUnprovenEntries {
		return objection
	}
	return NoObjection
}

// checkApplicant judges a patient that is not bound to the chart.
func (c *Chart) checkApplicant(request Request) Objection {
	if c.hasBoundOriginal(request) {
		return NoObjection // the patient map says that both are one person
	}
	person := *cmp.Or(request.Person, &Person{})
	bound, former := c.listPersons(request.MemberID)
	listed := request.listEntries(func(ListedPerson) bool { return true })
	ownPerson := c.findMember(request.MemberID).Person
	var isMatch bool
	switch {
	case len(bound) > 0:
		isMatch = c.matchesSource(person)
	case len(former) > 0 || ownPerson != nil:
		isMatch = !slices.ContainsFunc(former, func(other Person) bool { return !person.provesIdentity(other) }) &&
			(ownPerson == nil || (request.Person != nil && person.matchesOrEquals(*ownPerson)))
	case request.Record.WasWritten:
		isMatch = slices.ContainsFunc(listed, person.provesIdentity)
	default:
		isMatch = !c.joinsUnknownPerson(request) // the chart has never had a person
	}
	isMatch = isMatch && !c.hasOtherDetails(request)
	switch {
	case c.hasStranger(person, listed, bound), c.findsTwin(request):
		return OtherPerson
	case isMatch && (request.IsOccupied || c.hasRivals(request)):
		return OtherPatient
	case isMatch:
		return NoObjection
	case slices.ContainsFunc(slices.Concat(bound, former), person.Contradicts):
		return OtherPerson
	}
	return Unproven
}

// hasBoundOriginal reports whether request.SameAs names a bound patient.
func (c *Chart) hasBoundOriginal(request Request) bool {
	return request.SameAs != 0 && c.isBound(MemberID{Source: request.Source, Patient: request.SameAs})
}

// matchesSource reports whether person matches all that one source has bound to the chart. A source has two different
// persons there if a swap of their charts was interrupted, and the chart may then have the entries of either.
func (c *Chart) matchesSource(person Person) bool {
	matchesAll := map[string]bool{} // by source
	for _, member := range c.Members {
		if !member.IsFormer && member.Person != nil && member.SameAs == 0 {
			hasMatched, hasEarlier := matchesAll[member.Source]
			matchesAll[member.Source] = (hasMatched || !hasEarlier) && person.provesIdentity(*member.Person)
		}
	}
	return slices.Contains(slices.Collect(maps.Values(matchesAll)), true)
}

// checkMember judges a patient that is bound to the chart. Only a contradiction blocks it.
func (c *Chart) checkMember(request Request) Objection {
	if request.Person == nil {
		// The conflict of a duplicate's original blocks the chart for both.
		if !c.hasBoundOriginal(request) && c.hasStrangerToBoundPersons(request.MemberID, request.Record) {
			return MixedChart
		}
		return NoObjection
	}
	person := *request.Person
	bound, former := c.listPersons(request.MemberID)
	ownPerson := c.findMember(request.MemberID).Person
	isKnown := ownPerson != nil && person.matchesOrEquals(*ownPerson)
	listed := request.listEntries(func(entry ListedPerson) bool {
		member := c.findMember(entry.MemberID)
		if entry.Source == request.Source { // the conflict of another member blocks the chart for its whole source
			return member.MemberID != entry.MemberID
		}
		// A client's correction of an admitted patient's entry changes no person. A restored chart may lack the entry's patient.
		isAdmitted := entry.Source != "" && !member.IsFormer && member.Person != nil && !member.Person.isZero()
		return !isKnown || !isAdmitted || request.Record.isReplaced(entry, member.Person)
	})
	others := bound
	if len(bound) == 0 && ownPerson == nil && request.ConfirmedDigest == 0 {
		others = former
	} else if ownPerson != nil {
		others = append(slices.Clip(bound), *ownPerson)
	}
	isMatch := isKnown || slices.ContainsFunc(others, person.Matches)
	isOutsider := !isMatch && slices.ContainsFunc(others, person.Contradicts)
	if isOutsider && ownPerson != nil && person.Contradicts(*ownPerson) {
		return ChangedPerson
	}
	isOutsider = isOutsider || c.hasOtherDetails(request.selectNewDetails(ownPerson))
	// Another source may have joined the chart by a name that an undo takes back.
	losesMatch := request.RevertsPerson && ownPerson != nil && slices.ContainsFunc(bound, ownPerson.Matches) &&
		!slices.ContainsFunc(bound, person.Matches) && slices.ContainsFunc(bound, person.Contradicts)
	if isOutsider || losesMatch || c.findsTwin(request) || c.hasStranger(person, listed, bound) {
		return MixedChart
	}
	return NoObjection
}

// hasStranger reports whether one of listed contradicts person, and is neither one of bound nor tolerated.
func (c *Chart) hasStranger(person Person, listed, bound []Person) bool {
	accepted := slices.Clip(bound)
	for _, member := range c.Members {
		accepted = append(accepted, member.Tolerated...)
	}
	return slices.ContainsFunc(listed, func(other Person) bool {
		return other.Contradicts(person) && !slices.ContainsFunc(accepted, other.matchesOrEquals)
	})
}

// listOtherPatients returns the members of the applicant's source that may be other persons: the patient map does not
// join them with the applicant, and the source's own descriptions do not match.
func (c *Chart) listOtherPatients(request Request) []Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(member Member) bool {
		original := MemberID{Source: member.Source, Patient: cmp.Or(member.SameAs, member.Patient)}
		isJoined := member.Patient == request.Patient || original.Patient == cmp.Or(request.SameAs, request.Patient)
		person := c.findMember(original).Person
		isMatch := person != nil && request.Person != nil && person.provesIdentity(*request.Person)
		return member.Source != request.Source || isJoined || isMatch
	})
}

// hasRivals reports whether one of listOtherPatients is bound.
func (c *Chart) hasRivals(request Request) bool {
	return slices.ContainsFunc(c.listOtherPatients(request), func(member Member) bool { return !member.IsFormer })
}

// ListOtherPersons returns the members that may be other persons than the patient with id, or nil if that patient is
// bound already. state is the patient's after its admission. Unless an operator has confirmed that state, the result
// omits the members of other sources, which checkApplicant has compared.
func (c *Chart) ListOtherPersons(id MemberID, state State) []Member {
	if c.isBound(id) {
		return nil
	}
	person := state.latestPerson()
	others := c.listOtherPatients(Request{MemberID: id, State: State{SameAs: state.SameAs, Person: person}})
	for _, member := range c.Members {
		isMatch := member.Person != nil && person != nil && member.Person.Matches(*person)
		isOwnOrForeign := member.MemberID == id || member.isOfOtherSource(id.Source)
		if state.ConfirmedDigest != 0 && isOwnOrForeign && !isMatch {
			others = append(others, member)
		}
	}
	return c.omitSucceeded(others)
}

// ListLaterPersons is ListOtherPersons for a former member that an undo returns. The members of other sources that
// it has shared the chart with precede it, or are omitted because they match.
func (c *Chart) ListLaterPersons(id MemberID) []Member {
	own := c.findMember(id)
	if !own.IsFormer {
		return nil
	}
	others := c.listOtherPatients(Request{MemberID: id, State: State{SameAs: own.SameAs, Person: own.Person}})
	for _, member := range c.listSuccessors(id) {
		if member.isOfOtherSource(id.Source) {
			others = append(others, member)
		}
	}
	return c.omitSucceeded(others)
}

func (id MemberID) isOfOtherSource(source string) bool { return id.Source != source && id.Source != "" }

// omitSucceeded removes each former member whose source has a bound patient in the chart. That patient's admission
// has covered the member, and the source's entries are now that patient's.
func (c *Chart) omitSucceeded(members []Member) []Member {
	return slices.DeleteFunc(members, func(member Member) bool {
		isSuccessor := func(other Member) bool { return other.Source == member.Source && !other.IsFormer }
		return member.IsFormer && slices.ContainsFunc(c.Members, isSuccessor)
	})
}

// listPersons returns the persons of the members other than excluded and its duplicates.
func (c *Chart) listPersons(excluded MemberID) (bound, former []Person) {
	for _, member := range c.Members {
		switch {
		case member.Person == nil || member.MemberID == excluded:
		case member.SameAs != 0 && member.Source == excluded.Source && member.SameAs == excluded.Patient:
		case member.IsFormer:
			former = append(former, *member.Person)
		default:
			bound = append(bound, *member.Person)
		}
	}
	return bound, former
}

func (r Request) listEntries(isIncluded func(ListedPerson) bool) (persons []Person) {
	for _, entry := range r.Record.Entries {
		if isIncluded(entry) {
			persons = append(persons, entry.Person)
		}
	}
	return persons
}

func (r Request) listForeignEntries() []Person {
	return r.listEntries(func(entry ListedPerson) bool { return entry.Source != r.Source })
}

// computeDigest identifies what an operator confirms. It omits the source's own patients and entries, which
// change while the confirming run proceeds, so that the run can be repeated after an interruption.
func (c *Chart) computeDigest(request Request) uint64 {
	persons := request.listForeignEntries()
	for _, member := range c.Members {
		if member.Source != request.Source && !member.IsFormer && member.Person != nil {
			persons = append(persons, *member.Person)
		}
	}
	var descriptions []string
	for _, person := range persons {
		descriptions = append(descriptions, describePerson(&person))
	}
	slices.Sort(descriptions)
	text := fmt.Sprintln(request.ClaimedChartID, uint64(request.Patient), describePerson(request.latestPerson()),
		slices.Compact(descriptions))
	if request.HasUnprovenEntries { // no confirmation from before the restore covers those
		text += "unproven"
	}
	return max(xxh3.HashString(text), 1)
}

// heldPersonBits is the number of the low bits of a State.Digest that depend on hashHeldPerson.
const heldPersonBits = 16

// hashHeldPerson identifies the person whose entries a confirmation would keep in the claimed chart, or is 0 if the
// patient has none there. So the line of a move never confirms a change of the person.
func (s State) hashHeldPerson() uint64 {
	if !slices.Contains(s.ListHeldCharts(), s.ClaimedChartID) {
		return 0
	}
	return max(xxh3.HashString(describePerson(s.Person))%(1<<heldPersonBits), 1)
}

// hasConfirmed reports whether an operator has confirmed a result of computeDigest. It ignores the held person,
// which that confirmation has changed.
func (s State) hasConfirmed(digest uint64) bool {
	return s.ConfirmedDigest>>heldPersonBits == digest>>heldPersonBits
}

func describePerson(person *Person) string {
	if person == nil {
		return "none"
	}
	return fmt.Sprint(person.NameHashes, person.BirthDateHash, person.SecondInitialHashes, person.SecondNameHashes, person.BirthOrder)
}

// recordListedPersons makes the persons of record the chart's, if it has none. A client that then changes the
// record cannot end an objection.
func (c *Chart) recordListedPersons(record PatientRecord) {
	if !record.WasWritten || c.hasPerson() {
		return
	}
	entries := record.Entries
	if len(entries) == 0 {
		entries = []ListedPerson{{}}
	}
	for _, entry := range entries {
		c.Members = append(slices.Clip(c.Members), Member{Person: &entry.Person, IsFormer: true})
	}
}

func (c *Chart) admitMember(request Request, isConfirmed bool) {
	previous := c.findMember(request.MemberID)
	member := Member{
		MemberID:  request.MemberID,
		SameAs:    request.SameAs,
		Person:    cmp.Or(request.Person, previous.Person),
		Tolerated: previous.Tolerated,
	}
	isFormer := func(other Member) bool { return other.IsFormer }
	if !c.isBound(request.MemberID) && slices.ContainsFunc(c.listOtherPatients(request), isFormer) {
		c.recordReassignment(request.Now)
	}
	if isConfirmed {
		member.Person = request.Person
		if member.Person == nil && c.hasPerson() {
			member.Person = &Person{} // the operator may have given the chart to another person
		}
		member.Tolerated = append(request.listForeignEntries(), c.listFormerDescriptions(request)...)
		if c.isReassignedTo(member) {
			c.recordReassignment(request.Now)
		}
	} else if previous.Person != nil && !request.RevertsPerson && !previous.Person.Contradicts(*member.Person) {
		member.Person = new(previous.Person.addEvidence(*member.Person))
	}
	c.setMember(member)
}

// recordReassignment raises ReassignedAt whatever the clock says, because restore compares it with a backup's.
func (c *Chart) recordReassignment(now int64) { c.ReassignedAt = max(now, c.ReassignedAt+1) }

func (c *Chart) hasPerson() bool {
	return slices.ContainsFunc(c.Members, func(member Member) bool { return member.Person != nil })
}

// isReassignedTo reports whether next succeeds a source's patient that may be another person, and joins no known person.
func (c *Chart) isReassignedTo(next Member) bool {
	mayBeOther := func(member Member) bool {
		isMatch := member.Person != nil && next.Person != nil && member.Person.Matches(*next.Person)
		return member.IsFormer && member.Source != "" && !isMatch
	}
	bound, _ := c.listPersons(MemberID{})
	return len(bound) == 0 && slices.ContainsFunc(c.Members, mayBeOther)
}

// Return binds a former member again, because an undo puts its entries back. now is in Unix microseconds.
// Until Decide has admitted the patient, it counts as somebody who cannot be identified, so it admits nobody else.
// A patient that the chart has never admitted stays an applicant, although an interrupted run has stored its binding.
func (c *Chart) Return(id MemberID, now int64) {
	if !c.findMember(id).IsFormer {
		return
	}
	if c.ReassignedAt != 0 {
		c.recordReassignment(now)
	}
	member := Member{MemberID: id}
	if c.findMember(id).Person != nil {
		member.Person = &Person{}
	}
	c.setMember(member)
}

// Reserve binds a patient that has entries in the chart but was never its member, without a verdict. Like Return, it
// leaves the person unidentified. If isPersonLost, the source's next name must match another member or be confirmed.
func (c *Chart) Reserve(id MemberID, hasPatient, isPersonLost bool) {
	member := Member{MemberID: id}
	if isPersonLost {
		member.Person = &lostPerson
	} else if hasPatient {
		member.Person = &Person{}
	}
	if c.findMember(id).MemberID != id {
		c.setMember(member)
	}
}

// Release makes a bound patient a former member. now is in Unix microseconds.
func (c *Chart) Release(id MemberID, now int64) {
	if !c.isBound(id) {
		return
	}
	person := *cmp.Or(c.findMember(id).Person, &Person{})
	mayBeOther := func(member Member) bool {
		return member.MemberID != id && member.Person != nil && !member.Person.Matches(person)
	}
	// Earlier backups may have this patient's entries, also one that was made during the undo of a reassignment.
	// A patient without a Patient leaves no person that would keep others away from its restored entries.
	if c.ReassignedAt != 0 || c.findMember(id).Person == nil || slices.ContainsFunc(c.Members, mayBeOther) {
		c.recordReassignment(now)
	}
	former := Member{MemberID: id, Person: c.findMember(id).Person, IsFormer: true}
	others := slices.DeleteFunc(slices.Clone(c.Members), func(member Member) bool { return member.MemberID == id })
	c.Members = slices.Concat(others, []Member{former})
}

// MayReturn reports whether a former member matches each person that another source has bound since its Release.
// An id without a Patient stands for each former member of its source, unless the source has a bound one.
func (c *Chart) MayReturn(id MemberID) bool {
	if id.Patient == 0 {
		isBound := func(member Member) bool { return member.Source == id.Source && !member.IsFormer }
		isDisplaced := func(member Member) bool { return member.Source == id.Source && !c.MayReturn(member.MemberID) }
		return slices.ContainsFunc(c.Members, isBound) || !slices.ContainsFunc(c.Members, isDisplaced)
	}
	return !slices.ContainsFunc(c.listSuccessors(id), func(later Member) bool {
		return later.Source != id.Source && !later.IsFormer
	})
}

// HasSuccessors reports whether the chart may have had another person since the Release of a former member.
func (c *Chart) HasSuccessors(id MemberID) bool { return len(c.listSuccessors(id)) > 0 }

// listSuccessors returns the members that were bound or released after a former member, and may be other persons.
func (c *Chart) listSuccessors(id MemberID) []Member {
	index := slices.IndexFunc(c.Members, func(member Member) bool { return member.MemberID == id && member.IsFormer })
	if index < 0 || c.Members[index].Person == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Members[index+1:]), func(later Member) bool {
		return later.Person == nil || later.Person.Matches(*c.Members[index].Person)
	})
}

// HasOnlyOthers reports whether patients are bound to the chart, but not the one with id.
func (c *Chart) HasOnlyOthers(id MemberID) bool {
	return !c.isBound(id) && slices.ContainsFunc(c.Members, func(member Member) bool { return !member.IsFormer })
}

// Contradicts reports whether c and another cluster's chart have different persons bound to them.
func (c *Chart) Contradicts(other Chart) bool {
	own, _ := c.listPersons(MemberID{})
	others, _ := other.listPersons(MemberID{})
	return areDifferentPersons(own, others)
}

// findMember returns the zero Member if the patient was never bound to the chart.
func (c *Chart) findMember(id MemberID) Member {
	for _, member := range c.Members {
		if member.MemberID == id {
			return member
		}
	}
	return Member{}
}

func (c *Chart) isBound(id MemberID) bool {
	member := c.findMember(id)
	return member.MemberID == id && !member.IsFormer
}

// setMember keeps Members in the order in which they were last bound or released.
func (c *Chart) setMember(next Member) {
	hasSameID := func(member Member) bool { return member.MemberID == next.MemberID }
	members := slices.Clone(c.Members)
	if c.isBound(next.MemberID) {
		members[slices.IndexFunc(members, hasSameID)] = next
	} else {
		members = append(slices.DeleteFunc(members, hasSameID), next)
	}
	c.Members = members
}
