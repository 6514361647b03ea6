package chart

import (
	"testing"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/jsonpatch"
)

func TestPatchOfADoseMustTestItsMedication(t *testing.T) {
	const (
		medication = `{"resourceType":"Medication","id":"m","code":{"text":"10 mg"}}`
		order      = `{"id":"r","dose":5,"status":"active","medicationReference":{"reference":"Medication/m"}}`
		list       = `{"resourceType":"Bundle","entry":[{"resource":` + order + `},{"resource":` + medication + `}]}`
		testOrder  = `{"op":"test","path":"/entry/0/resource/dose","value":5},`
		setDose    = `{"op":"replace","path":"/entry/0/resource/dose","value":4}`
	)
	for _, test := range []struct {
		operations            string
		hasVersion, isAllowed bool
	}{
		{testOrder + setDose, false, false},
		{testOrder + setDose, true, true},
		{testOrder + `{"op":"test","path":"/entry/1/resource","value":` + medication + `},` + setDose, false, true},
		{testOrder + `{"op":"test","path":"/entry/1/resource/id","value":"m"},` + setDose, false, false},
		{testOrder + `{"op":"replace","path":"/entry/0/resource/status","value":"stopped"}`, false, true},
		{`{"op":"add","path":"/entry/-","value":{"resource":{"dose":1,"medicationReference":{"reference":"Medication/m"}}}}`, false, false},
		{`{"op":"add","path":"/entry/-","value":{"resource":{"dose":1,"medicationCodeableConcept":{"text":"a"}}}}`, false, true},
	} {
		text := []byte("[" + test.operations + "]")
		patch, err := jsonpatch.Parse(text)
		document, _ := jsonpatch.NewDocument([]byte(list), 1<<20)
		if err != nil || document.Apply(patch) != 0 {
			t.Fatalf("%s does not apply; error %v", text, err)
		}
		request := records.WriteRequest{Key: "Patient/1/MedicationRequest", Change: records.Patch{Text: text}}
		request.Condition.IsValueKnown = test.hasVersion
		guard, current := GuardWrite(request, false).ValueGuard, records.Record{Plaintext: envelope.Plaintext{Value: []byte(list)}}
		if actual := guard == nil || guard.Allows(current, envelope.Plaintext{Value: document.Encode()}); actual != test.isAllowed {
			t.Errorf("%s is allowed: %t, expected %t; hasVersion = %t", text, actual, test.isAllowed, test.hasVersion)
		}
	}
}
