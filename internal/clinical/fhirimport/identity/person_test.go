package identity

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
)

func parseNames(names, birthDate string) Person {
	return ParsePerson(fmt.Appendf(nil, `{"resourceType":"Patient","name":[%s],"birthDate":%q}`, names, birthDate))
}

func TestSpellingsOfOneNameMatch(t *testing.T) {
	person := parseNames(`{"family":"Groß-O'Neil","given":["José","Luis"]}`, "1980-05-06")
	for _, names := range []string{
		`{"family":"GROSS ONEIL","given":["JOSE"],"prefix":["Mr"]}`,
		`{"text":"Jose\u0301 Groß-O’Neil"}`,
		`{"family":"Gross-O'Neil","given":["Jose","L."]}`,
		`{"text":"Gross-O'Neil, José"}`,
		`{"family":"Smith","given":["José"]},{"use":"old","family":"Groß-O'Neil","given":["José"]}`,
	} {
		if other := parseNames(names, "1980-05-06"); !person.Matches(other) || person.Contradicts(other) {
			t.Errorf("%s does not match, expected the same person", names)
		}
	}
}

func TestDifferentPersonsContradictEachOther(t *testing.T) {
	for _, pair := range [][4]string{
		{`{"text":"Ann Lee"}`, "1980-05-06", `{"text":"Ann Lee"}`, "1980-06-05"},
		{`{"text":"Ann Lee"}`, "1980-05-06", `{"text":"Amy Lee"}`, "1980-05-06"},
		{`{"text":"Ann Lee"},{"family":"Kim"}`, "1980-05-06", `{"text":"Amy Cho"},{"family":"Kim"}`, "1980-05-06"},
		{`{"text":"रमा"}`, "1980-05-06", `{"text":"राम"}`, "1980-05-06"},
		{`{"family":"Lee","given":["Maria","Luisa"]}`, "1980-05-06", `{"family":"Lee","given":["Maria","Lucia"]}`, "1980-05-06"},
		{`{"family":"Lee","given":["Twin","A"]}`, "2026-05-06", `{"family":"Lee","given":["Twin","B"]}`, "2026-05-06"},
		{`{"family":"Lee"}`, "1980-05-06", `{"family":"Kim"}`, "1980-05-06"},
		{`{"text":"王伟"}`, "1980-05-06", `{"text":"王芳"}`, "1980-05-06"},
	} {
		first, second := parseNames(pair[0], pair[1]), parseNames(pair[2], pair[3])
		if first.Matches(second) || !first.Contradicts(second) {
			t.Errorf("%q do not contradict each other, expected two persons", pair)
		}
	}
}

func TestBirthOrderTellsTwinsApart(t *testing.T) {
	parseTwin := func(member string) Person {
		return ParsePerson([]byte(`{"name":[{"text":"Ann Lee"}],"birthDate":"2026-05-06",` + member + "}"))
	}
	first, second := parseTwin(`"multipleBirthInteger":1`), parseTwin(`"multipleBirthInteger":2`)
	if first.matchesOrEquals(second) || !first.Contradicts(second) {
		t.Error("the birth orders 1 and 2 do not contradict each other, expected two persons")
	}
	if !first.Matches(parseTwin(`"multipleBirthBoolean":true`)) {
		t.Error("a Patient without a birth order does not match, expected the same person")
	}
}

func TestFamilyNameAloneProvesNoMatch(t *testing.T) {
	if person := parseNames(`{"family":"Lee"}`, "2026-05-06"); person.Matches(person) || person.Contradicts(person) {
		t.Error("a family name and a birth date decide the identity, expected that twins share both")
	}
}

// s1client-5
func TestEverySpellingOfAFamilyNameAloneProvesNoMatch(t *testing.T) {
	for names, expected := range map[string]bool{
		`{"family":"Lee","text":"Lee"}`:          false,
		`{"family":"van Lee","text":"Van Lee"}`:  false,
		`{"family":"Lee","given":["-"]}`:         false,
		`{"text":"Lee"}`:                         false,
		`{"text":"王"}`:                           false,
		`{"family":"Lee","text":"Ann Lee"}`:      true,
		`{"family":"王","text":"王伟"}`:             true,
		`{"text":"王小明"}`:                         true,
		`{"given":["Sukarno"],"text":"Sukarno"}`: true,
	} {
		if person := parseNames(names, "2026-05-06"); person.Matches(person) != expected {
			t.Errorf("%s matches itself: %t, expected %t", names, !expected, expected)
		}
	}
	for _, format := range []string{`{"text":"Lee"},{"text":"%s Lee"}`, `{"family":"Lee"},{"given":["%s"]}`} {
		if parseNames(fmt.Sprintf(format, "Ann"), "2026-05-06").Matches(parseNames(fmt.Sprintf(format, "Amy"), "2026-05-06")) {
			t.Errorf("twins with the names %s match, expected two persons", format)
		}
	}
}

func TestPlaceholdersNeitherMatchNorContradict(t *testing.T) {
	const name, birthDate = `{"family":"Lee","given":["Ann"]}`, "1980-05-06"
	descriptions := [][2]string{
		{name, "1900-01-01"}, {name, "1901-01-01"}, {name, "1970-01-01"}, {name, "9999-12-31"}, {name, ""},
	}
	for _, placeholder := range []string{
		``, `7`, `{"family":7,"given":[null]}`, `{"text":"?"}`, `{"text":"N/A"}`, `{"family":"Doe","given":["John"]}`,
		`{"extension":[{"url":"http://hl7.org/fhir/StructureDefinition/data-absent-reason","valueCode":"unknown"}]}`,
		`{"family":"UNKNOWN","given":["Female"]}`, `{"family":"Lee","given":["Baby Girl"]},{"family":"Lee"}`,
		`{"use":"temp","family":"Alpha","given":["Bravo"]}`,
	} {
		descriptions = append(descriptions, [2]string{placeholder, birthDate})
	}
	for _, description := range descriptions {
		person := parseNames(description[0], description[1])
		if person.Matches(parseNames(description[0], description[1])) || person.Contradicts(parseNames(name, birthDate)) {
			t.Errorf("%q counts as evidence, expected a placeholder", description)
		}
	}
}

// Bindings store the hashes, so another normalization would block every patient.
func TestHashesOfAPersonAreStable(t *testing.T) {
	const expected = "[4003666322121564578] 16375662854518300489 [] [] 0"
	if actual := describePerson(new(parseNames(`{"family":"Groß","given":["José"]}`, "1980-05-06"))); actual != expected {
		t.Errorf("the hashes are %s, expected %s", actual, expected)
	}
}

func TestPersonIsRecoveredDespiteANameThatAClientAdded(t *testing.T) {
	const format = `{"resourceType":"Patient","id":"7","name":[{"text":"Ann Lee"}%s],"birthDate":%q}`
	imported := fmt.Appendf(nil, format, "", "1980-05-06")
	row := LedgerRow{SourceID: "7", Evidence: Evidence{Person: fhir.HashPerson(imported)}}
	for birthDate, expected := range map[string]bool{"1980-05-06": true, "1990-05-06": false} {
		value := fmt.Appendf(nil, `{"resourceType":"Bundle","entry":[{"fullUrl":%q,"resource":`+format+`}]}`,
			fhir.FormatFullURL("north", "Patient/7"), `,{"text":"Annie Lee"}`, birthDate)
		person := RecoverPerson("north", row, value)
		if actual := person != nil && person.Matches(ParsePerson(imported)); actual != expected {
			t.Errorf("with the birth date %s the person is recovered: %t, expected %t", birthDate, actual, expected)
		}
	}
}
