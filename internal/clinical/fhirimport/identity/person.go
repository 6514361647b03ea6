package identity

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// Person is the evidence for who a Patient resource describes. Placeholders are left out, so the zero Person is
// somebody who cannot be identified. The hashes are stored, so the normalization must not change.
type Person struct {
	NameHashes    []uint64 // sorted
	BirthDateHash uint64   // 0 if the birth date is unknown
	// HasOnlyFamilyNames means that NameHashes cannot tell relatives apart, so they can contradict but not match.
	HasOnlyFamilyNames bool

	// The following tell twins with one first given name apart. They count only if both persons have them.
	SecondInitialHashes []uint64 // of the second given names; sorted
	SecondNameHashes    []uint64 // of those that are more than an initial; sorted
	BirthOrder          int      // in a multiple birth, or 0

	// The following only decide whether a match suffices; see provesIdentity and hasOtherDetails.
	HasGivenNames    bool     // each of NameHashes is that of a name for which hasGivenName is true
	Traits           uint8    // the bits, such as traitFemale, that any description has had
	IdentifierHashes []uint64 // sorted

	// PartialNameHashes are of the names that twins may share, if NameHashes has better ones. They match nothing,
	// but a person that is known by one of them is no contradiction. Sorted.
	PartialNameHashes []uint64
}

// maxNameCount bounds Person.NameHashes.
const maxNameCount = 32

// The birth dates outside this range are placeholders, such as 1900-01-01 and 9999-12-31.
const (
	minBirthDate = "1901-01-02"
	maxBirthDate = "2099"
)

// unixEpochDate is what many programs store for an unknown date.
const unixEpochDate = "1970-01-01"

// placeholderWords make a name that contains one of them a placeholder.
var placeholderWords = []string{
	"anonymous", "baby", "babyboy", "babygirl", "fnu", "infant", "lnu", "masked", "newborn", "noname", "redacted",
	"trauma", "undefined", "unidentified", "unk", "unknown", "unnamed",
}

// placeholderNames are placeholders only as a whole name.
var placeholderNames = []string{
	"doe", "janedoe", "johndoe", "na", "nana", "noname", "none", "nonenone", "notknown", "null", "nullnull",
	"patienttest", "test", "testpatient", "testtest", "x", "xx", "xxx", "xxxxxx",
}

// ParsePerson returns the Person of a Patient resource, which must be valid JSON.
func ParsePerson(patient []byte) Person {
	demographics := fhir.ParseDemographics(patient)
	person := Person{
		BirthOrder:       demographics.BirthOrder,
		Traits:           encodeTraits(demographics),
		IdentifierHashes: hashIdentifiers(demographics.Identifiers),
	}
	if date := demographics.BirthDate; date >= minBirthDate && date < maxBirthDate && date != unixEpochDate {
		person.BirthDateHash = xxh3.HashString(date)
	}
	// Twins share a birth date and a family name, so a partial name counts only if the Patient has no better kind.
	bestKind := kindFamilyName
	for _, name := range demographics.Names {
		bestKind = max(bestKind, classifyName(name))
	}
	names := slices.DeleteFunc(demographics.Names, func(name fhir.HumanName) bool { return normalizeName(name) == "" })
	hasPersonalName := slices.ContainsFunc(names, func(name fhir.HumanName) bool {
		return classifyName(name) == bestKind && isPersonalName(name)
	})
	var partialHashes []uint64
	for _, name := range names {
		described := describeName(name, normalizeName(name))
		if classifyName(name) == bestKind && isPersonalName(name) == hasPersonalName {
			person = person.addEvidence(described)
		} else {
			partialHashes = mergeHashes(partialHashes, described.NameHashes)
		}
	}
	person.PartialNameHashes = subtractHashes(partialHashes, person.NameHashes)
	return person
}

// nameKind says which parts a name has. A higher kind is better evidence.
type nameKind uint8

const (
	kindFamilyName nameKind = iota // or a word that may be one
	kindGivenName
	kindFullName
)

// minUnspacedNameLength is the number of characters from which a Chinese or Korean name is more than a family name.
const minUnspacedNameLength = 3

// classifyName judges the words that normalizeName uses.
func classifyName(name fhir.HumanName) nameKind { return classifyWords(splitName(name), name) }

// classifyWords judges words, which are some or all of the words of name.
func classifyWords(words []string, name fhir.HumanName) nameKind {
	letters, family := strings.Join(words, ""), strings.Join(splitWords(name.Family), "")
	characters := []rune(norm.NFC.String(letters))
	switch {
	case letters == family:
		return kindFamilyName
	case letters == strings.Join(splitWords(name.Given), ""):
		return kindGivenName
	case len(words) > 1, family != "" && strings.Contains(letters, family):
		return kindFullName
	case len(characters) >= minUnspacedNameLength && unicode.In(characters[0], unicode.Han, unicode.Hangul):
		return kindFullName
	}
	return kindFamilyName
}

// describeName returns the evidence of one name, whose result of normalizeName is letters.
func describeName(name fhir.HumanName, letters string) Person {
	person := Person{
		NameHashes:         []uint64{xxh3.HashString(letters)},
		HasOnlyFamilyNames: !isPersonalName(name),
		HasGivenNames:      hasGivenName(name),
	}
	second := []rune(strings.Join(splitWords(name.SecondGiven), ""))
	if len(second) > 0 {
		person.SecondInitialHashes = []uint64{xxh3.HashString(string(second[0]))}
	}
	if len(second) > 1 {
		person.SecondNameHashes = []uint64{xxh3.HashString(string(second))}
	}
	return person
}

// splitName returns the words of the first given name and the family name.
func splitName(name fhir.HumanName) []string {
	text := name.Given + " " + name.Family
	if name.Text != "" && (name.Given == "" || name.Family == "") {
		family, given, _ := strings.Cut(name.Text, ",")
		text = given + " " + family
	}
	return splitWords(text)
}

// normalizeName returns the letters of the words of splitName, or "" for a placeholder.
func normalizeName(name fhir.HumanName) string {
	words := splitName(name)
	letters := strings.Join(words, "")
	hasPlaceholder := slices.ContainsFunc(words, func(word string) bool { return slices.Contains(placeholderWords, word) })
	isProvisional := name.Use == "temp" || name.Use == "anonymous"
	if hasPlaceholder || isProvisional || slices.Contains(placeholderNames, letters) {
		return ""
	}
	return letters
}

// splitWords returns the words of text without letter case, accents and punctuation.
func splitWords(text string) []string {
	// This range has the accents of the Latin, Greek and Cyrillic scripts. In other scripts, marks distinguish names.
	const firstAccent, lastAccent = '\u0300', '\u036f'
	text = strings.Map(func(character rune) rune {
		switch {
		case character >= firstAccent && character <= lastAccent:
			return -1
		case unicode.In(character, unicode.Letter, unicode.Mark, unicode.Digit):
			return character
		}
		return ' '
	}, cases.Fold().String(norm.NFKD.String(text)))
	return strings.Fields(text)
}

func (p Person) isZero() bool { return len(p.NameHashes) == 0 && p.BirthDateHash == 0 }

func (p Person) sharesName(other Person) bool { return haveCommonHash(p.NameHashes, other.NameHashes) }

func (p Person) sharesBirthDate(other Person) bool {
	return p.BirthDateHash != 0 && p.BirthDateHash == other.BirthDateHash
}

// Matches reports whether p and other have both the birth date and a name in common, and cannot be told apart as twins.
func (p Person) Matches(other Person) bool {
	mayBeRelative := p.HasOnlyFamilyNames || other.HasOnlyFamilyNames || p.differsAsTwin(other)
	return p.sharesBirthDate(other) && p.sharesName(other) && !mayBeRelative
}

// differsAsTwin reports whether p and other have different second given names or birth orders.
func (p Person) differsAsTwin(other Person) bool {
	haveBirthOrders := p.BirthOrder != 0 && other.BirthOrder != 0
	haveOtherNames := areDisjoint(p.SecondInitialHashes, other.SecondInitialHashes) ||
		areDisjoint(p.SecondNameHashes, other.SecondNameHashes)
	return haveOtherNames || (haveBirthOrders && p.BirthOrder != other.BirthOrder)
}

// areDisjoint reports whether a and b both have elements, and none in common.
func areDisjoint(a, b []uint64) bool { return len(a) > 0 && len(b) > 0 && !haveCommonHash(a, b) }

func haveCommonHash(a, b []uint64) bool {
	return slices.ContainsFunc(a, func(hash uint64) bool { return slices.Contains(b, hash) })
}

// subtractHashes returns the elements of a that b lacks, or nil.
func subtractHashes(a, b []uint64) (remaining []uint64) {
	for _, hash := range a {
		if !slices.Contains(b, hash) {
			remaining = append(remaining, hash)
		}
	}
	return remaining
}

// matchesOrEquals is Matches, except that equal evidence suffices however incomplete it is.
func (p Person) matchesOrEquals(other Person) bool {
	isEqual := p.BirthDateHash == other.BirthDateHash && slices.Equal(p.NameHashes, other.NameHashes)
	return p.Matches(other) || (isEqual && !p.differsAsTwin(other))
}

// Contradicts reports whether p and other have different birth dates, have names but none in common, or differ as twins.
// With incomplete evidence, two persons can neither match nor contradict each other.
func (p Person) Contradicts(other Person) bool {
	haveBirthDates := p.BirthDateHash != 0 && other.BirthDateHash != 0
	hasPartialName := haveCommonHash(p.NameHashes, other.PartialNameHashes) || haveCommonHash(p.PartialNameHashes, other.NameHashes)
	haveOtherNames := areDisjoint(p.NameHashes, other.NameHashes) && !hasPartialName
	return (haveBirthDates && !p.sharesBirthDate(other)) || haveOtherNames || p.differsAsTwin(other)
}

// IsUnrelated reports whether p contradicts other, and shares nothing with it.
func (p Person) IsUnrelated(other Person) bool {
	return p.Contradicts(other) && !p.sharesBirthDate(other) && !p.sharesName(other)
}

// IsProvablyOther is IsUnrelated for two persons that both have a name and a birth date.
func (p Person) IsProvablyOther(other Person) bool {
	return p.IsUnrelated(other) && areDisjoint(p.NameHashes, other.NameHashes) && p.BirthDateHash != 0 && other.BirthDateHash != 0
}

// addEvidence returns p with the names and the birth date of other, which must not contradict it.
func (p Person) addEvidence(other Person) Person {
	hasFullName := func(person Person) bool { return len(person.NameHashes) > 0 && !person.HasOnlyFamilyNames }
	nameHashes, partialHashes := mergeHashes(p.NameHashes, other.NameHashes), mergeHashes(p.PartialNameHashes, other.PartialNameHashes)
	if betterHashes := subtractHashes(nameHashes, partialHashes); len(betterHashes) > 0 {
		nameHashes = betterHashes
	}
	givenNameHashes := slices.Concat(p.listGivenNameHashes(), other.listGivenNameHashes())
	return Person{
		NameHashes:          nameHashes,
		BirthDateHash:       cmp.Or(p.BirthDateHash, other.BirthDateHash),
		HasOnlyFamilyNames:  len(nameHashes) > 0 && !hasFullName(p) && !hasFullName(other),
		SecondInitialHashes: mergeHashes(p.SecondInitialHashes, other.SecondInitialHashes),
		SecondNameHashes:    mergeHashes(p.SecondNameHashes, other.SecondNameHashes),
		BirthOrder:          cmp.Or(p.BirthOrder, other.BirthOrder),
		HasGivenNames:       len(nameHashes) > 0 && len(subtractHashes(nameHashes, givenNameHashes)) == 0,
		Traits:              p.Traits | other.Traits,
		IdentifierHashes:    limitIdentifiers(mergeHashes(p.IdentifierHashes, other.IdentifierHashes)),
		PartialNameHashes:   subtractHashes(partialHashes, nameHashes),
	}
}

func mergeHashes(a, b []uint64) []uint64 {
	hashes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	return hashes[:min(len(hashes), maxNameCount)]
}
