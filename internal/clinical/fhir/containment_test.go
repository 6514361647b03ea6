package fhir

import (
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/util/rawjson"
)

func TestContainedMedicationsAreFlatAndResolve(t *testing.T) {
	const medication = `{"resourceType":"Medication","id":"m","meta":{"versionId":"1"},` +
		`"contained":[{"resourceType":"Substance","id":"a","code":"inner"}],"amount":0.50,` +
		`"ingredient":[{"itemReference":{"reference":"#a"}},{"itemReference":{"reference":"Medication/m"}}]}`
	const order = `{"contained":[{"id":"a","code":"outer"}],"subject":{"reference":"Patient/1"},` +
		`"medicationReference":{"reference":"Medication/m"}}`
	text := ContainMedications([]byte(order), func(reference string) []byte {
		return map[string][]byte{"Medication/m": []byte(medication)}[reference]
	})
	collectStrings := func(path string) (values []string) {
		for _, value := range rawjson.SplitObject(text).CollectValues(path) {
			values = append(values, strings.TrimPrefix(rawjson.DecodeString(value), "#"))
		}
		return values
	}
	ids := collectStrings("contained.id")
	if len(ids) != 3 || !strings.Contains(string(text), "0.50") {
		t.Fatalf("the resource is %s, expected 3 contained resources and the number 0.50", text)
	}
	for path, expected := range map[string][]string{
		"medicationReference.reference":                {ids[1]},
		"contained.ingredient.itemReference.reference": {ids[2], ids[1]},
		"contained.code":                               {"outer", "inner"},
		"subject.reference":                            {"Patient/1"},
		"contained.contained.id":                       nil,
		"contained.meta.versionId":                     nil,
	} {
		if actual := collectStrings(path); !slices.Equal(actual, expected) {
			t.Errorf("%s is %q, expected %q", path, actual, expected)
		}
	}
}
