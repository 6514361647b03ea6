package identity

import (
	"fmt"
	"slices"
	"testing"
)

// s1fhir-10
func TestTitleAndFamilyNameProveNoMatch(t *testing.T) {
	for names, expected := range map[string]bool{
		`{"family":"Byron","prefix":["Ms"],"text":"Ms Byron"}`:     false,
		`{"prefix":["Capt."],"text":"Capt. Byron"}`:                false,
		`{"family":"Byron","suffix":["PhD"],"text":"Byron PhD"}`:   false,
		`{"text":"Mrs. Byron"}`:                                    false,
		`{"text":"Van Dyke"}`:                                      false,
		`{"text":"Byron, Twin"}`:                                   false,
		`{"family":"Byron","given":["NFN"]}`:                       false,
		`{"family":"Byron","prefix":["Ms"],"text":"Ms Ada Byron"}`: true,
		`{"family":"Nguyen","given":["Van"]}`:                      true,
		`{"family":"Le","text":"Anh Le"}`:                          true,
		`{"text":"Ada van Dyke"}`:                                  true,
		`{"text":"Ms Byron"},{"text":"Ada Byron"}`:                 true,
	} {
		if person := parseNames(names, "2026-05-06"); person.Matches(person) != expected {
			t.Errorf("%s matches itself: %t, expected %t", names, !expected, expected)
		}
	}
	const format = `{"text":"Ms Byron"},{"text":"%s Byron"}`
	if parseNames(fmt.Sprintf(format, "Ada"), "2026-05-06").Matches(parseNames(fmt.Sprintf(format, "Amy"), "2026-05-06")) {
		t.Errorf("twins with the names %s match, expected two persons", format)
	}
}

// Bindings store the hashes, so a title must remain part of them.
func TestTitleKeepsTheHashOfAName(t *testing.T) {
	actual := parseNames(`{"text":"Ms Byron"},{"family":"Byron"}`, "").NameHashes
	if expected := parseNames(`{"text":"MsByron"}`, "").NameHashes; !slices.Equal(actual, expected) {
		t.Errorf("NameHashes is %v, expected %v", actual, expected)
	}
}
