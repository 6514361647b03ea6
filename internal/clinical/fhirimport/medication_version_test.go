package fhirimport

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/util/rawjson"
)

// formatDosedRequest returns a prescription for patient 0 whose code is its dose.
func formatDosedRequest(id, dose, medicationID string) string {
	return strings.Replace(formatRequest(id, 0, medicationID), fmt.Sprintf(`"code":%q`, id), fmt.Sprintf(`"code":%q`, dose), 1)
}

func formatMedicationVersion(code, versionID string) string {
	return strings.Replace(formatMedication("m", code), `"code"`, `"meta":{"versionId":"`+versionID+`"},"code"`, 1)
}

// checkOrders compares each prescription's dose and the codes of its Medication and that one's ingredients, and the list's mark.
func (c *testCluster) checkOrders(isIncomplete bool, expected ...string) {
	c.t.Helper()
	record, err := c.Records.Read(c.t.Context(), requestKey)
	requireNoError(c.t, err)
	targets := map[string]rawjson.Object{}
	resources := rawjson.SplitObject(record.Value).CollectValues("entry.resource")
	for _, resource := range resources {
		members := rawjson.SplitObject(resource)
		targets[string(fhir.ParseDescription(resource).Name)] = members
		for _, contained := range members.CollectValues("contained") {
			targets["#"+rawjson.SplitObject(contained).GetString("id")] = rawjson.SplitObject(contained)
		}
	}
	var orders []string
	for _, resource := range resources {
		members := rawjson.SplitObject(resource)
		order := members.GetString("code")
		references := members.CollectValues("medicationReference.reference")
		for len(references) > 0 {
			reference, _, _ := strings.Cut(rawjson.DecodeString(references[0]), "/_history/")
			reference = strings.TrimPrefix(reference, northBaseURL)
			if targets[reference].CollectValues("code.extension") != nil {
				order += " of unknown"
				break
			}
			order += " of " + targets[reference].GetString("code")
			references = targets[reference].CollectValues("ingredient.itemReference.reference")
		}
		if members.GetString("resourceType") == requestType {
			orders = append(orders, order)
		}
	}
	if !slices.Equal(orders, expected) || record.IsIncomplete() != isIncomplete {
		c.t.Fatalf("the orders are %q and the mark is %v, expected %q and %v", orders, record.IsIncomplete(), expected, isIncomplete)
	}
}

// s1client-1
func TestEitherResolutionGivesADoseItsOwnMedication(t *testing.T) {
	for resolution, expected := range map[merge.Resolution]string{merge.KeepStored: "4 of 1mg", merge.TakeSource: "1 of 5mg"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m"), formatDosedRequest("s", "10", "m")))
		c.editRequestList(0, "4")
		next := c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "1", "m"), formatDosedRequest("s", "2", "m"))
		c.killBeforeWrite(next, requestKey)
		c.checkConflicts(next, bothChanged)
		c.checkOrders(true, "4 of 1mg", "2 of 5mg")
		c.resolveAll(resolution)
		c.checkConflicts(next)
		c.checkOrders(false, expected, "2 of 5mg")
	}
}

// s1client-2
func TestChangedIngredientOfAnEditedPrescriptionIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", compoundLine, formatMedication("i", "1mg"), formatDosedRequest("r", "5", "m")))
	c.editRequestList(0, "4")
	c.checkConflicts(c.newImport("north", formatMedication("i", "5mg")), bothChanged)
	c.checkOrders(true, "4 of compound of 1mg")
	c.checkUndo("north-2", 0)
	c.checkOrders(false, "4 of compound of 1mg")
	c.checkRequests(0, "1mg 4 compound")
}

func TestMedicationsMetaAndAppendedNoteCauseNoConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedicationVersion("1mg", "1"), formatDosedRequest("r", "5", "m")))
	c.Memory.EditValue(requestKey, false, func(value []byte) []byte {
		return []byte(strings.Replace(string(value), `"code":"5"`, `"note":[{"text":"with food"}],"code":"5"`, 1))
	})
	c.checkConflicts(c.newImport("north", formatMedicationVersion("2mg", "2")))
	c.editRequestList(0, "4")
	c.checkConflicts(c.newImport("north", formatMedicationVersion("2mg", "3")))
	c.checkOrders(false, "4 of 2mg")
}

// s1client-9
func TestUndoSeparatesNoDoseFromItsMedication(t *testing.T) {
	for _, test := range []struct{ restatedLine, kept, taken string }{
		{formatDosedRequest("r", "5", "m"), "5 of 1mg", "5 of 5mg"},
		{formatMedication("m", "1mg"), "1 of 5mg", "1 of 1mg"},
	} {
		for resolution, expected := range map[merge.Resolution]string{merge.KeepStored: test.kept, merge.TakeSource: test.taken} {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "1", "m")))
			c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
			c.checkConflicts(c.newImport("north", test.restatedLine))
			c.checkUndo("north-2", 1)
			c.checkUndo("north-2", 1)
			c.checkOrders(true, test.kept)
			c.resolveAll(resolution)
			c.checkOrders(false, expected)
		}
	}
}

// s1client-10
func TestVersionedReferenceGetsNoOtherVersion(t *testing.T) {
	c := newMemoryCluster(t)
	order := formatDosedRequest("r", "5", "m/_history/1")
	c.checkConflicts(c.newImport("north", formatMedicationVersion("1mg", "1"), order))
	c.checkConflicts(c.newImport("north", formatMedicationVersion("5mg", "2")), bothChanged)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", formatMedicationVersion("5mg", "2"), order))
	c.checkOrders(false, "5 of 1mg")

	c.checkConflicts(c.newImport("north", formatDosedRequest("s", "3", "m/_history/1")), merge.ReasonIncompleteResource)
	c.checkOrders(true, "5 of 1mg", "3 of 5mg")
	c.checkConflicts(c.newImport("north", formatDosedRequest("s", "3", "m/_history/2")))
	c.checkConflicts(c.newImport("north", formatMedicationVersion("6mg", "3"), formatDosedRequest("s", "3", "m/_history/3")))
	c.checkOrders(false, "5 of 1mg", "3 of 6mg")
}

func TestRestoredLedgerThatLacksAPinReportsIt(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
	c.editRequestList(0, "4")
	earlierLedger := c.Memory.Records[getLedgerKey(requestKey)]
	next := c.newImport("north", formatMedication("m", "5mg"))
	c.checkConflicts(next, bothChanged)
	c.Memory.EditValue(getLedgerKey(requestKey), false, func([]byte) []byte { return earlierLedger.Value })
	c.checkError(next, nil)
	c.checkOrders(true, "4 of 1mg")
}

func TestBlockedListThatMissesAMedicationsChangeIsIncomplete(t *testing.T) {
	c := newMemoryCluster(t)
	patient := formatPatient(0, "A", 1940)
	c.checkConflicts(c.newImport("north", patient, formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)), identityReason)
	c.checkOrders(false, "5 of 1mg")
	c.checkConflicts(c.newImport("north", formatMedication("m", "5mg")), identityReason)
	c.checkOrders(true, "5 of 1mg")
	c.checkUndo("north-3", 1)
	c.checkOrders(false, "5 of 1mg")

	c.checkConflicts(c.newImport("north", formatMedication("m", "5mg")), identityReason)
	next := c.newImport("north", patient, formatMedication("m", "5mg"))
	next = next.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(next, identityReason)...)
	c.checkConflicts(next, merge.ReasonOutOfDate) // the chart has also missed the other Patient
	c.checkOrders(false, "5 of 5mg")
}

func TestRepeatedUndoOfAPinAndItsResolutionLeavesNoConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
	c.editRequestList(0, "4")
	c.checkConflicts(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "5", "m")), bothChanged)
	c.resolveAll(merge.TakeSource)
	c.checkUndo("north-3", 1)
	c.checkUndo("north-2", 0)
	c.checkUndo("north-2", 0)
	c.checkOrders(false, "4 of 1mg")
}

// s1fhir-2
func TestUndoGivesAReturningPrescriptionNoLaterMedication(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
	c.checkConflicts(c.newImport("north", formatMedication("n", "5mg"), formatDosedRequest("r", "1", "n")))
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg")))
	for range 2 {
		c.checkUndo("north-2", 1)
		c.checkOrders(true, "5 of 1mg")
	}
	c.resolveAll(merge.KeepStored)
	c.checkOrders(false, "5 of 1mg")
}

// s1fhir-5: release 0.6.0 stored a versioned reference as the first import here does.
func TestAddedVersionOfAReferenceIsNoChangeOfTheSource(t *testing.T) {
	newEditedCluster := func() *testCluster {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedicationVersion("1mg", "2"), formatDosedRequest("r", "5", "m")))
		c.editRequestList(0, "4")
		return c
	}
	c := newEditedCluster()
	for range 2 {
		c.checkConflicts(c.newImport("north", formatMedicationVersion("1mg", "2"), formatDosedRequest("r", "5", "m/_history/2")))
		c.checkOrders(false, "4 of 1mg")
	}
	c.checkConflicts(c.newImport("north", formatMedicationVersion("5mg", "3")), bothChanged)
	c.checkOrders(true, "4 of 1mg")

	for _, changedOrder := range []string{formatDosedRequest("r", "5", "m/_history/1"), formatDosedRequest("r", "6", "m/_history/2")} {
		c = newEditedCluster()
		c.checkConflicts(c.newImport("north", changedOrder), bothChanged)
	}
}

// s1fhir-6
func TestVersionedReferenceStaysValidWhileTheContentIsEqual(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedicationVersion("1mg", "1"), formatDosedRequest("r", "5", "m/_history/1")))
	second := c.newImport("north", formatMedicationVersion("1mg", "2"))
	c.killBeforeWrite(second, requestKey)
	c.checkConflicts(second)
	c.checkConflicts(c.newImport("north", formatMedicationVersion("1mg", "3"), formatDosedRequest("s", "3", "m/_history/3")))
	c.checkConflicts(c.newImport("north", formatDosedRequest("r", "4", "m/_history/1")))
	c.checkOrders(false, "4 of 1mg", "3 of 1mg")
	c.checkConflicts(c.newImport("north", formatMedicationVersion("5mg", "4"), formatDosedRequest("s", "1", "m/_history/4")), bothChanged)
	c.checkOrders(true, "4 of 1mg", "1 of 5mg")
}

func formatRedactedMedication(code string) string {
	return strings.Replace(formatMedication("m", code), `"code"`, redactedMeta+`,"code"`, 1)
}

// s1fhir-1
func TestNewDoseGetsNoMedicationFromBeforeAnIncompleteOne(t *testing.T) {
	newPinnedCluster := func() *testCluster {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "1", "m")))
		next := c.newImport("north", formatRedactedMedication("1mg"), formatDosedRequest("r", "5", "m"))
		c.killBeforeWrite(next, requestKey)
		for range 2 {
			c.checkConflicts(next, bothChanged, merge.ReasonIncompleteResource)
			c.checkOrders(true, "5 of unknown")
		}
		return c
	}
	c := newPinnedCluster()
	c.checkConflicts(c.newImport("north", formatMedication("m", "1mg")))
	c.checkOrders(false, "5 of 1mg")

	c = newPinnedCluster()
	c.checkUndo("north-2", 0)
	c.checkOrders(false, "1 of 5mg")

	c = newPinnedCluster()
	c.resolveAll(merge.KeepStored)
	c.checkOrders(false, "5 of unknown")
	c.checkConflicts(c.newImport("north", formatDosedRequest("s", "2", "m")), bothChanged)
	c.checkOrders(true, "5 of unknown", "2 of unknown")
}

func TestNewDoseGetsTheUnorderedMedicationOfItsExport(t *testing.T) {
	lines := []string{formatMedication("m", "1mg"), formatDosedRequest("s", "5", "m")}
	for resolution, expected := range map[merge.Resolution]string{
		merge.KeepStored: "1 of 5mg", merge.TakeSource: "1 of 1mg", merge.Unresolved: "1 of 1mg",
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "1", "m")))
		next := c.newImport("north", lines...).omitExportTime()
		dryRun := next
		dryRun.IsDryRun = true
		c.checkConflicts(dryRun, bothChanged, unordered)
		c.checkConflicts(next, bothChanged, unordered)
		c.checkOrders(true, "1 of 5mg", "5 of 1mg")
		if resolution == merge.Unresolved {
			c.checkConflicts(c.newImport("north", lines...))
		} else {
			c.resolveAll(resolution)
		}
		c.checkOrders(false, expected, "5 of 1mg")
	}
}

// s1fhir-3
func TestEditedDoseDoesNotFollowAReturningMedication(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
	c.editRequestList(0, "4")
	c.checkConflicts(c.newMedicationDeletion(), bothChanged)
	c.checkUndo("north-2", 0)
	c.checkRequests(0, "1mg 4")
	c.checkConflicts(c.newMedicationDeletion(), bothChanged)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "5", "m")))
	c.checkOrders(false, "4 of 1mg")
}

// s1fhir-3: release 0.6.0 removed a deleted Medication without a pin.
func TestEditedDoseDoesNotFollowAMedicationThatWasRemovedWithoutAPin(t *testing.T) {
	for code, expected := range map[string]string{"1mg": "4 of 1mg", "5mg": "4 of unknown"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
		c.checkConflicts(c.newMedicationDeletion(), missingMedication)
		c.editRequestList(0, "4")
		c.checkError(c.newImport("north", formatMedication("m", code)), nil)
		c.checkOrders(code == "5mg", expected)
	}
}

// s1fhir-4
func TestNewDoseGetsNoMedicationThatAClientHasEdited(t *testing.T) {
	resolutions := []merge.Resolution{merge.KeepStored, merge.TakeSource}
	for _, ofMedication := range resolutions {
		for _, ofOrder := range resolutions {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "1", "m")))
			c.editRequestList(1, "5mg tablet")
			next := c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m"))
			conflicts := c.checkConflicts(next, bothChanged, bothChanged)
			resolution := c.newImport("north").resolveConflicts(ofMedication, conflicts[0])
			resolution.Resolutions[conflicts[1]] = ofOrder
			c.checkConflicts(resolution)
			c.checkConflicts(next)
			c.checkOrders(false, "5 of 1mg")
		}
	}
}

// s1fhir-9: the FHIR API of release 0.6.0 has created such entries.
func TestClientsPrescriptionKeepsItsMedication(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
	order := strings.Replace(formatDosedRequest("s", "4", "m"), "Medication/", northBaseURL+"Medication/", 1)
	c.appendClientEntry("https://gateway.maskstore.invalid/fhir/MedicationRequest/s", order)
	c.checkConflicts(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "1", "m")))
	c.checkOrders(false, "1 of 5mg", "4 of 1mg")
	c.checkUndo("north-2", 0)
	c.checkOrders(false, "5 of 1mg", "4 of 1mg")
}

func TestUndoOfOnlyADoseGivesItNoLaterMedication(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
	c.checkConflicts(c.newImport("north", formatDosedRequest("r", "1", "m")))
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg")))
	for range 2 {
		c.checkUndo("north-2", 1)
		c.checkOrders(true, "5 of unknown")
	}
}

func TestWithheldMedicationGetsNoNewIngredient(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", compoundLine, formatMedication("i", "1mg"), formatDosedRequest("r", "5", "m")))
	next := c.newImport("north", formatRedactedMedication("other"), formatMedication("i", "5mg"))
	c.checkConflicts(next, bothChanged, merge.ReasonIncompleteResource)
	c.resolveAll(merge.KeepStored)
	c.checkOrders(false, "5 of compound of 1mg")
}

func TestUndoGivesAnEditedDoseNoIngredientOfALaterRun(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", compoundLine, formatMedication("i", "1mg"), formatDosedRequest("r", "5", "m")))
	c.editRequestList(0, "4")
	c.checkConflicts(c.newImport("north", formatMedication("i", "5mg")), bothChanged)
	c.checkConflicts(c.newImport("north", compoundLine), bothChanged)
	c.checkUndo("north-2", 2)
	c.resolveAll(merge.KeepStored)
	c.checkOrders(false, "4 of compound of 1mg")
}

func TestLateMedicationReachesNoEditedDose(t *testing.T) {
	for _, dose := range []string{"5", "2"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatDosedRequest("r", "5", "m")), missingMedication)
		c.editRequestList(0, "4")
		c.checkError(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", dose, "m")), nil)
		c.checkOrders(true, "4 of unknown")
	}
}

func TestRepeatedStepGivesAMedicationNoLaterIngredient(t *testing.T) {
	c := newMemoryCluster(t)
	changed := strings.Replace(compoundLine, `"compound"`, `"changed"`, 1)
	c.checkConflicts(c.newImport("north", compoundLine, formatMedication("i", "1mg"), formatDosedRequest("r", "5", "m")))
	c.checkConflicts(c.newImport("north", changed, formatMedication("i", "2mg")))
	c.checkConflicts(c.newImport("north", changed, formatMedication("i", "2mg"), formatAllergy("a", 0, "latex")))
	c.checkUndo("north-2", 0)
	c.checkConflicts(c.newImport("north", formatMedication("i", "3mg")))
	c.checkUndo("north-3", 1)
	c.checkOrders(true, "5 of compound of 1mg")
}
