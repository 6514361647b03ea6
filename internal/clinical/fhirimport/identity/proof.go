package identity

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// This file decides whether two descriptions suffice to give a patient a chart. See journal/evidence-of-identity.md.

// The bits of Person.Traits, which are stored.
const (
	traitFemale uint8 = 1 << iota
	traitMale
	traitSingleBirth
	traitMultipleBirth
	traitKnownIdentifiers // release 0.6.0 stored neither this bit nor IdentifierHashes

	genderTraits = traitFemale | traitMale
	birthTraits  = traitSingleBirth | traitMultipleBirth
)

const (
	// maxIdentifierCount bounds Person.IdentifierHashes, because thousands of persons share one record.
	maxIdentifierCount = 6
	// identifierValueBits is the number of the low bits of an identifier's hash that depend on its value.
	identifierValueBits = 32
)

func encodeTraits(demographics fhir.Demographics) (traits uint8) {
	traits = traitKnownIdentifiers
	switch demographics.Gender {
	case "female":
		traits |= traitFemale
	case "male":
		traits |= traitMale
	}
	switch {
	case demographics.IsMultipleBirth == nil:
	case *demographics.IsMultipleBirth:
		traits |= traitMultipleBirth
	default:
		traits |= traitSingleBirth
	}
	return traits
}

// hashIdentifiers returns Person.IdentifierHashes. Letter case and punctuation of a value make no difference.
func hashIdentifiers(identifiers []fhir.Identifier) (hashes []uint64) {
	for _, identifier := range identifiers {
		value := strings.Join(splitWords(identifier.Value), "")
		hashes = append(hashes, xxh3.HashString(identifier.System)<<identifierValueBits|xxh3.HashString(value)>>identifierValueBits)
	}
	return limitIdentifiers(mergeHashes(hashes, nil))
}

func limitIdentifiers(hashes []uint64) []uint64 { return hashes[:min(len(hashes), maxIdentifierCount)] }

// splitGivenName returns the words that the source has stated as the given name: by the member given, or by
// the comma of a text such as "Byron, Ada".
func splitGivenName(name fhir.HumanName) []string {
	_, afterComma, _ := strings.Cut(name.Text, ",")
	return splitWords(cmp.Or(name.Given, afterComma))
}

// hasGivenName reports whether the result of splitGivenName is more than titles.
func hasGivenName(name fhir.HumanName) bool {
	ignoredWords := slices.Concat(titleWords, splitWords(name.Affixes))
	return slices.ContainsFunc(splitGivenName(name), func(word string) bool {
		return !slices.Contains(ignoredWords, word)
	})
}

// listGivenNameHashes returns those of NameHashes that are known to include a given name.
func (p Person) listGivenNameHashes() []uint64 {
	if !p.HasGivenNames {
		return nil
	}
	return p.NameHashes
}

// provesIdentity is Matches, and also requires that nothing else tells the two apart, and that the name is known to
// be more than twins share. The words alone cannot show that, so it takes hasGivenName or a common identifier.
func (p Person) provesIdentity(other Person) bool {
	isPersonal := p.HasGivenNames || other.HasGivenNames || p.sharesIdentifierBits(other, 0)
	return p.Matches(other) && isPersonal && !p.differsInDetails(other)
}

// differsInDetails reports whether p and other have different genders, disagree about a multiple birth, or have
// identifiers of one system and none in common. A source may correct those; see selectNewDetails.
func (p Person) differsInDetails(other Person) bool {
	differsIn := func(mask uint8) bool {
		return p.Traits&mask != 0 && other.Traits&mask != 0 && p.Traits&other.Traits&mask == 0
	}
	hasOtherIdentifiers := p.sharesIdentifierBits(other, identifierValueBits) && !p.sharesIdentifierBits(other, 0)
	return differsIn(genderTraits) || differsIn(birthTraits) || hasOtherIdentifiers
}

// mayDifferInDetails is differsInDetails for persons that may combine several descriptions, of which any may be the
// current one. An identifier then proves nothing if only one side has another of its system.
func (p Person) mayDifferInDetails(other Person) bool {
	mayDifferIn := func(mask uint8) bool {
		return p.Traits&mask != 0 && other.Traits&mask != 0 && (p.Traits|other.Traits)&mask == mask
	}
	hasEqualSystem := slices.ContainsFunc(p.IdentifierHashes, func(hash uint64) bool {
		return slices.Equal(p.listSystemIdentifiers(hash), other.listSystemIdentifiers(hash))
	})
	return mayDifferIn(genderTraits) || mayDifferIn(birthTraits) || (p.sharesIdentifierBits(other, identifierValueBits) && !hasEqualSystem)
}

// listSystemIdentifiers returns those of IdentifierHashes that have the system of hash.
func (p Person) listSystemIdentifiers(hash uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(p.IdentifierHashes), func(own uint64) bool {
		return own>>identifierValueBits != hash>>identifierValueBits
	})
}

// differsFrom compares the details of the patient of r with other, which isCurrent unless it may include withdrawn ones.
func (r Request) differsFrom(other Person, isCurrent bool) bool {
	descriptions := r.Descriptions
	if len(descriptions) == 0 {
		descriptions, isCurrent = []Person{*cmp.Or(r.Person, &Person{})}, false
	}
	if isCurrent {
		return slices.ContainsFunc(descriptions, other.differsInDetails)
	}
	return slices.ContainsFunc(descriptions, other.mayDifferInDetails)
}

// selectNewDetails returns r with only the kinds of details that previous, the patient's person in the chart, lacks.
// No check has compared those, while a source may correct the others. previous is nil before the first Patient.
//
// Release 0.6.0 stored no identifiers. Those do not count as new, because two sources that use one
// system for different numbers would have all their common patients blocked by the upgrade.
func (r Request) selectNewDetails(previous *Person) Request {
	if previous == nil {
		return r
	}
	hasNewSystem := func(hash uint64) bool { return len(previous.listSystemIdentifiers(hash)) == 0 }
	descriptions := []Person{{}}
	for _, description := range r.Descriptions {
		for _, mask := range []uint8{genderTraits, birthTraits} {
			if previous.Traits&mask != 0 {
				description.Traits &^= mask
			}
		}
		isComplete := previous.Traits&traitKnownIdentifiers != 0 && len(previous.IdentifierHashes) < maxIdentifierCount
		if !isComplete || !slices.ContainsFunc(description.IdentifierHashes, hasNewSystem) {
			description.IdentifierHashes = nil
		}
		descriptions = append(descriptions, description)
	}
	r.Descriptions = descriptions
	return r
}

// hasOtherDetails is the one comparison of details, for an applicant and for a member's new ones.
// It reports whether the patient differs from any description of that person, whichever others agree: a client's entry
// of the Patient record, all entries of one source, a bound member, or a former one with that name and birth date.
//
// A member keeps the details that its source has withdrawn, and has none if release 0.6.0 stored it. Only the record
// has a source's current ones, so each detail of a member without an entry counts.
func (c *Chart) hasOtherDetails(request Request) bool {
	isMember := c.findMember(request.MemberID).MemberID == request.MemberID
	hasAgreeingEntry := map[string]bool{} // by source, because a duplicate has identifiers of its own
	for _, entry := range request.Record.Entries {
		isDifferent := request.differsFrom(entry.Person, true)
		switch {
		case entry.Source == "" && isDifferent:
			return true
		case entry.Source != request.Source || !isMember: // a source may correct its own entry
			hasAgreeingEntry[entry.Source] = hasAgreeingEntry[entry.Source] || !isDifferent
		}
	}
	isDifferent := func(member Member) bool {
		if member.MemberID == request.MemberID || member.SameAs != 0 || member.Person == nil {
			return false
		}
		isSamePerson := !member.IsFormer || (request.Person != nil && request.Person.Matches(*member.Person))
		return isSamePerson && request.differsFrom(*member.Person, hasAgreeingEntry[member.Source])
	}
	return slices.ContainsFunc(c.Members, isDifferent) || slices.Contains(slices.Collect(maps.Values(hasAgreeingEntry)), false)
}

// sharesIdentifierBits reports whether p and other have an identifier's hash in common, apart from its low ignoredBits.
func (p Person) sharesIdentifierBits(other Person, ignoredBits int) bool {
	return slices.ContainsFunc(p.IdentifierHashes, func(own uint64) bool {
		return slices.ContainsFunc(other.IdentifierHashes, func(hash uint64) bool { return own>>ignoredBits == hash>>ignoredBits })
	})
}

// joinsUnknownPerson reports whether another source has bound a patient to the claimed chart, which has no person, and
// only a patient map says that the applicant is the same one. Sources that use the chart's own ID need no map.
func (c *Chart) joinsUnknownPerson(request Request) bool {
	ownID := fhir.HashPatientID(request.ClaimedChartID)
	return slices.ContainsFunc(c.Members, func(member Member) bool {
		isMapped := member.Patient != ownID || request.Patient != ownID
		return !member.IsFormer && member.SameAs == 0 && member.isOfOtherSource(request.Source) && isMapped
	})
}

// findsTwin reports whether the patient's description tells it apart from a bound member for the first time. A match
// with a third description, or with its own earlier one, does not refute that. An operator's confirmation stores the
// description, so that pair is not judged again. Neither are duplicates, for which the patient map vouches.
func (c *Chart) findsTwin(request Request) bool {
	if request.Person == nil || request.SameAs != 0 {
		return false
	}
	var previous Person
	if c.isBound(request.MemberID) {
		previous = *cmp.Or(c.findMember(request.MemberID).Person, &previous)
	}
	return slices.ContainsFunc(c.Members, func(member Member) bool {
		isOther := member.MemberID != request.MemberID && !member.IsFormer && member.SameAs == 0 && member.Person != nil
		return isOther && request.Person.differsAsTwin(*member.Person) && !previous.differsAsTwin(*member.Person)
	})
}
