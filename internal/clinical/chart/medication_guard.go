package chart

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/jsonpatch"
	"pickett.example/maskstore/internal/util/rawjson"
)

// This file keeps a patch from setting a dose for a Medication that its author has not seen. An import may have changed
// the Medication's strength since the author's read, and the dose would then apply to that.

var errUntestedMedication = fmt.Errorf("%w: it changes or adds an entry that references a Medication of the list; "+
	"also test that Medication's entry, or send the list's version", jsonpatch.ErrInvalid)

// drugIndependentMembers mean the same for any Medication.
var drugIndependentMembers = []string{"meta", "note", "status", "statusReason"}

// newMedicationGuard returns nil unless request is a patch of a list with Medications that names no version.
func newMedicationGuard(request records.WriteRequest) *records.ValueGuard {
	change, isPatch := request.Change.(records.Patch)
	if !isPatch || request.Condition.IsValueKnown || ParsePatientID(request.Key) == "" ||
		!strings.HasPrefix(path.Base(request.Key), "Medication") {
		return nil
	}
	patch, err := jsonpatch.Parse(change.Text)
	if err != nil || !mayChangeDose(patch) { // Such a patch needs no ballot of its own.
		return nil
	}
	allows := func(current records.Record, next envelope.Plaintext) bool {
		return testsMedications(patch, current.Value, next.Value)
	}
	return &records.ValueGuard{Allows: allows, Err: errUntestedMedication}
}

// mayChangeDose is false if patch only tests, and appends entries that reference no Medication.
func mayChangeDose(patch jsonpatch.Patch) bool {
	for _, operation := range patch {
		isAppend := operation.Op == "add" && *operation.Path == "/entry/-" && !bytes.Contains(operation.Value, []byte("medicationReference"))
		if operation.Op != "test" && !isAppend {
			return true
		}
	}
	return false
}

// testsMedications reports whether patch, which has made next of current, tests each Medication that a new order references.
func testsMedications(patch jsonpatch.Patch, current, next []byte) bool {
	knownOrders, untestedIDs := map[string]bool{}, map[string]bool{}
	for index, resource := range listResources(current) {
		knownOrders[describeOrder(resource)] = true
		if resource.GetString("resourceType") == "Medication" && !patch.TestsValue(fmt.Sprintf("/entry/%d/resource", index)) {
			untestedIDs[resource.GetString("id")] = true
		}
	}
	return !slices.ContainsFunc(listResources(next), func(resource rawjson.Object) bool {
		reference, _, _ := strings.Cut(rawjson.SplitObject(resource.GetValue("medicationReference")).GetString("reference"), "/_history/")
		return reference != "" && untestedIDs[path.Base(reference)] && !knownOrders[describeOrder(resource)]
	})
}

func listResources(bundle []byte) (resources []rawjson.Object) {
	if !jsontext.Value(bundle).IsValid() {
		return nil
	}
	for entry := range rawjson.IterateElements(rawjson.FindValue(bytes.TrimSpace(bundle), "entry")) {
		resources = append(resources, rawjson.SplitObject(rawjson.FindValue(entry, "resource")))
	}
	return resources
}

// describeOrder returns the canonical form of resource without drugIndependentMembers.
func describeOrder(resource rawjson.Object) string {
	isIndependent := func(member rawjson.Member) bool { return slices.Contains(drugIndependentMembers, member.Name) }
	text := jsontext.Value(slices.DeleteFunc(slices.Clone(resource), isIndependent).Append(nil))
	_ = text.Canonicalize() // The text is valid, and stays as it is otherwise.
	return string(text)
}
