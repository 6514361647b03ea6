package chart

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

const (
	ada = `{"resourceType":"Patient","name":[{"family":"Sample","given":["Ada"]}],"birthDate":"1940-01-01","gender":"female"}`
	ben = `{"resourceType":"Patient","name":[{"family":"Other","given":["Ben"]}]}`

	unidentified = `{"resourceType":"Patient","telecom":[{"value":"1"}]}`
)

func formatBundle(resources ...string) string {
	if len(resources) == 0 {
		return `{"resourceType":"Bundle"}`
	}
	return `{"resourceType":"Bundle","entry":[{"resource":` + strings.Join(resources, `},{"resource":`) + `}]}`
}

func editAda(old, replacement string) string {
	return formatBundle(strings.Replace(ada, old, replacement, 1))
}

func TestOnlyAnEqualPersonReplacesAPatient(t *testing.T) {
	for name, c := range map[string]struct {
		current, next string
		isAllowed     bool
	}{
		"telephone":                     {formatBundle(ada), editAda(`"gender"`, `"telecom":[{"value":"1"}],"gender"`), true},
		"other JSON library":            {formatBundle(ada), "\uFEFF " + editAda(`"family":"Sample","given":["Ada"]`, `"given": ["\u0041da"], "family":"Sample"`), true},
		"empty identifiers":             {formatBundle(ada), editAda(`"gender"`, `"identifier":[],"gender"`), true},
		"removed entry":                 {formatBundle(ada, ben), formatBundle(ada), true},
		"emptied list":                  {formatBundle(ada), formatBundle(), true},
		"text without a Patient":        {"first", "second", true},
		"name":                          {formatBundle(ada), editAda("Ada", "Eve"), false},
		"birth date":                    {formatBundle(ada), editAda("1940", "1941"), false},
		"gender":                        {formatBundle(ada), editAda("female", "male"), false},
		"identifier":                    {formatBundle(ada), editAda(`"gender"`, `"identifier":[{"value":"1"}],"gender"`), false},
		"second person":                 {formatBundle(ada), formatBundle(ada, ben), false},
		"resource without Bundle":       {formatBundle(ada), ben, false},
		"after an emptied list":         {formatBundle(), formatBundle(ben), false},
		"after a deletion":              {"", formatBundle(ben), false},
		"capitalized members":           {formatBundle(ada), `{"Entry":[{"Resource":{"ResourceType":"Patient","Name":[{"Text":"Ben"}]}}]}`, false},
		"name in two cases":             {formatBundle(ada), editAda(`"gender"`, `"Name":[{"text":"Ben"}],"gender"`), false},
		"array of resources":            {formatBundle(ada), "[" + ben + "]", false},
		"entry without resource":        {formatBundle(ada), `{"resourceType":"Bundle","entry":[` + ben + `]}`, false},
		"nested Bundle":                 {formatBundle(ada), formatBundle(formatBundle(ben)), false},
		"deeply nested Bundle":          {formatBundle(ada), formatBundle(formatBundle(formatBundle(ben))), false},
		"removed identity":              {formatBundle(ada), formatBundle(unidentified), false},
		"unidentified after a deletion": {"", formatBundle(unidentified), false},
		"still unidentified":            {formatBundle(`{"resourceType":"Patient"}`), formatBundle(unidentified), true},
		"duplicate member":              {formatBundle(ada), editAda(`"gender"`, `"name":[{"text":"Ben"}],"gender"`), false},
	} {
		current := records.Record{Version: wire.Version{Counter: 1}, Plaintext: envelope.Plaintext{Value: []byte(c.current)}}
		if isAllowed := keepsPerson(current, envelope.Plaintext{Value: []byte(c.next)}); isAllowed != c.isAllowed {
			t.Errorf("%s: allowed = %t, expected %t", name, isAllowed, c.isAllowed)
		}
	}
}

func TestOnlyAChartsPatientHasAGuard(t *testing.T) {
	for key, expected := range map[string]bool{
		"Patient/1/Patient": true, "Patient/1/Condition": false, "Patient/1/notes/Patient": false, "Patient": false,
	} {
		request := GuardWrite(records.WriteRequest{Key: key, Change: records.Put{}}, false)
		if hasGuard := request.ValueGuard != nil; hasGuard != expected {
			t.Errorf("%s has a guard: %t, expected %t", key, hasGuard, expected)
		}
	}
}
