package identity

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
)

// Person is the evidence for who a Patient resource describes. Placeholders are left out, so the zero Person is
// somebody who cannot be identified. The hashes are stored, so the normalization must not change.
type Person struct {
	NameHashes    []uint64 // sorted
	BirthDateHash uint64   // 0 if the birth date is unknown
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
	var person Person
	if date := demographics.BirthDate; date >= minBirthDate && date < maxBirthDate && date != unixEpochDate {
		person.BirthDateHash = xxh3.HashString(date)
	}
	// Twins share a birth date and a family name, so a partial name counts only if the Patient has no other kind.
	isPartial := func(name fhir.HumanName) bool { return name.Text == "" && (name.Given == "" || name.Family == "") }
	hasFullName := slices.ContainsFunc(demographics.Names, func(name fhir.HumanName) bool { return !isPartial(name) })
	for _, name := range demographics.Names {
		if letters := normalizeName(name); letters != "" && (!hasFullName || !isPartial(name)) {
			person.NameHashes = append(person.NameHashes, xxh3.HashString(letters))
		}
	}
	return Person{}.addEvidence(person)
}

// normalizeName returns the letters of the first given name and the family name, or "" for a placeholder.
func normalizeName(name fhir.HumanName) string {
	text := name.Given + " " + name.Family
	if name.Text != "" && (name.Given == "" || name.Family == "") {
		family, given, _ := strings.Cut(name.Text, ",")
		text = given + " " + family
	}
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
	words := strings.Fields(text)
	letters := strings.Join(words, "")
	hasPlaceholder := slices.ContainsFunc(words, func(word string) bool { return slices.Contains(placeholderWords, word) })
	isProvisional := name.Use == "temp" || name.Use == "anonymous"
	if hasPlaceholder || isProvisional || slices.Contains(placeholderNames, letters) {
		return ""
	}
	return letters
}

func (p Person) isZero() bool { return len(p.NameHashes) == 0 && p.BirthDateHash == 0 }

func (p Person) sharesName(other Person) bool {
	return slices.ContainsFunc(p.NameHashes, func(hash uint64) bool { return slices.Contains(other.NameHashes, hash) })
}

func (p Person) sharesBirthDate(other Person) bool {
	return p.BirthDateHash != 0 && p.BirthDateHash == other.BirthDateHash
}

// Matches reports whether p and other have both the birth date and a name in common.
func (p Person) Matches(other Person) bool { return p.sharesBirthDate(other) && p.sharesName(other) }

// matchesOrEquals is Matches, except that equal evidence suffices however incomplete it is.
func (p Person) matchesOrEquals(other Person) bool {
	return p.Matches(other) || (p.BirthDateHash == other.BirthDateHash && slices.Equal(p.NameHashes, other.NameHashes))
}

// Contradicts reports whether p and other have different birth dates, or have names but none in common.
// With incomplete evidence, two persons can neither match nor contradict each other.
func (p Person) Contradicts(other Person) bool {
	haveBirthDates := p.BirthDateHash != 0 && other.BirthDateHash != 0
	haveNames := len(p.NameHashes) > 0 && len(other.NameHashes) > 0
	return (haveBirthDates && !p.sharesBirthDate(other)) || (haveNames && !p.sharesName(other))
}

// IsUnrelated reports whether p contradicts other, and shares nothing with it.
func (p Person) IsUnrelated(other Person) bool {
	return p.Contradicts(other) && !p.sharesBirthDate(other) && !p.sharesName(other)
}

// addEvidence returns p with the names and the birth date of other, which must not contradict it.
func (p Person) addEvidence(other Person) Person {
	hashes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.NameHashes, other.NameHashes))))
	return Person{
		NameHashes:    hashes[:min(len(hashes), maxNameCount)],
		BirthDateHash: cmp.Or(p.BirthDateHash, other.BirthDateHash),
	}
}
