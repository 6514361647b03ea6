package fhirimport

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirapi"
	"pickett.example/maskstore/internal/util/rawjson"
)

const northBaseURL = "https://maskstore.invalid/north/"

// appendClientEntry adds resource to the prescriptions of patient 0, with a conditional write.
func (c *testCluster) appendClientEntry(fullURL, resource string) {
	c.Memory.EditValue(requestKey, false, func(value []byte) []byte {
		bundle := fhir.ParseBundle(value)
		bundle.Entries = append(bundle.Entries, fhir.NewEntry(fullURL, []byte(resource)))
		return bundle.Encode()
	})
}

// appendNorthReference adds a client's prescription whose member called memberName names north's Medication/m.
func (c *testCluster) appendNorthReference(memberName string) {
	replacer := strings.NewReplacer("Medication/", northBaseURL+"Medication/", "medicationReference", memberName)
	c.appendClientEntry("https://clinic.example/MedicationRequest/own", replacer.Replace(formatRequest("own", 0, "m")))
}

// 0.6 fhir-2
func TestAbsoluteReferenceKeepsItsMedication(t *testing.T) {
	for _, memberName := range []string{"medicationReference", "supportingInformation"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "amoxicillin")))
		c.appendClientEntry("https://clinic.example/Medication/m", formatMedication("m", "ibuprofen"))
		c.appendNorthReference(memberName)
		c.checkConflicts(c.newImport("north", formatRequest("r", 1, "m")))
		c.checkRequests(0, "amoxicillin ibuprofen own")
	}
}

// 0.6 fhir-15
func TestMedicationOfAClientsEntryGetsItsNewIngredient(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), compoundLine), missingMedication)
	c.appendNorthReference("medicationReference")
	c.checkConflicts(c.newImport("north", formatRequest("r", 1, "m")), missingMedication, missingMedication)
	c.checkConflicts(c.newImport("north", formatMedication("i", "penicillin")))
	c.checkRequests(0, "compound own penicillin")
	c.checkConflicts(c.newImport("north", formatMedication("m", "mixture")))
	c.checkClientsDrugs("compound", "penicillin")
	c.checkUndo("north-4", 0)
	c.checkClientsDrugs("compound", "penicillin")
	c.checkUndo("north-3", 1)
	c.checkClientsDrugs("compound", "penicillin")
}

// 0.6 fhir-16
func TestDeletionOfAnotherSourcesMedicationIsNoConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "amoxicillin")).sharePatientIDs())
	c.appendNorthReference("medicationReference")
	c.checkConflicts(c.newImport("south", formatRequest("s", 0, "m"), formatMedication("m", "warfarin")).sharePatientIDs())
	deletion := c.newImport("south", formatRequest("s", 1, "n"), formatMedication("n", "insulin")).sharePatientIDs()
	deletion.input.DeletedPaths = c.newMedicationDeletion().input.DeletedPaths
	c.checkConflicts(deletion)
	c.checkRequests(0, "amoxicillin own r")
}

// 0.6 fhir-16
func TestImportedEntryMayNameAClientsMedication(t *testing.T) {
	for _, fullURL := range []string{"https://clinic.example/Medication/m", "urn:uuid:1"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "amoxicillin")))
		c.appendClientEntry(fullURL, formatMedication("m", "ibuprofen"))
		c.Memory.EditValue(requestKey, false, func(value []byte) []byte {
			return []byte(strings.Replace(string(value), `"Medication/m"`, `"`+fullURL+`"`, 1))
		})
		c.checkConflicts(c.newImport("north", formatRequest("s", 0, "n"), formatMedication("n", "insulin")))
		c.checkRequests(0, "ibuprofen insulin r s")
	}
}

func TestEntryOfAnotherSourceKeepsTheMedicationThatItNames(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatRequest("s", 0, "n"), formatMedication("n", "warfarin")).sharePatientIDs())
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "amoxicillin")).sharePatientIDs())
	c.Memory.EditValue(requestKey, false, func(value []byte) []byte {
		return []byte(strings.Replace(string(value), `"Medication/n"`, `"`+northBaseURL+`Medication/m"`, 1))
	})
	c.checkConflicts(c.newImport("north", formatRequest("r", 1, "m")).sharePatientIDs())
	c.checkRequests(0, "amoxicillin s warfarin")
}

// 0.6 fhir-1
func TestReferenceWithoutABaseURLNeverPassesToAnotherSource(t *testing.T) {
	for _, isDeletedFirst := range []bool{false, true} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "amoxicillin")).sharePatientIDs())
		c.appendClientEntry("urn:uuid:1", strings.Replace(formatRequest("own", 0, "m"), `"Medication/m"`, `"Medication/m","display":"a"`, 1))
		c.checkClientsDrugs("amoxicillin")
		deletion := c.newImport("north", formatRequest("r", 1, "n"), formatMedication("n", "insulin")).sharePatientIDs()
		deletion.input.DeletedPaths = c.newMedicationDeletion().input.DeletedPaths
		if isDeletedFirst {
			c.checkConflicts(deletion)
			c.checkUndo("north-2", 0)
			c.checkClientsDrugs("amoxicillin")
			deletion.ExportedAt = time.Now()
			c.checkConflicts(deletion)
		}
		c.checkConflicts(c.newImport("south", formatRequest("s", 0, "m"), formatMedication("m", "warfarin")).sharePatientIDs())
		if !isDeletedFirst {
			c.checkConflicts(deletion)
		}
		c.checkRequests(0, "own s warfarin")
		if isDeletedFirst {
			c.checkClientsDrugs("amoxicillin") // the deletion has pinned it
		} else {
			c.checkClientsDrugs()
		}
	}
}

// checkClientsDrugs compares the Medications that the FHIR API gives the prescription own of patient 0.
func (c *testCluster) checkClientsDrugs(expected ...string) {
	c.t.Helper()
	var actual []string
	list := c.readServedList()
	for _, resource := range searchServedList(c.t, list) {
		if resource.GetString("code") != "own" {
			continue
		}
		for _, drug := range followDrug(list, resource) {
			actual = append(actual, drug.GetString("code"))
		}
	}
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("the client's prescription has the drugs %q, expected %q", actual, expected)
	}
}

func (c *testCluster) readServedList() *fhirapi.List {
	record, err := c.Records.Read(c.t.Context(), requestKey)
	requireNoError(c.t, err)
	list, err := fhirapi.ParseList(servedListName, fhirapi.Record{Value: record.Value, Exists: record.Exists()})
	requireNoError(c.t, err)
	return list
}

var servedListName = fhirapi.ListName{PatientID: "0", Type: "MedicationRequest"}

func searchServedList(t *testing.T, list *fhirapi.List) (resources []rawjson.Object) {
	request, err := fhirapi.ParseRequest("GET", servedListName.Type, "patient=0")
	requireNoError(t, err)
	for _, value := range rawjson.SplitObject(list.RunSearch(request.Search, "http://gateway")).CollectValues("entry.resource") {
		resources = append(resources, rawjson.SplitObject(value))
	}
	return resources
}

// followReference reads the target of the member of resource that is called memberName.
func followReference(list *fhirapi.List, resource rawjson.Object, memberName string) (target rawjson.Object, isFound bool) {
	request, err := fhirapi.ParseRequest("GET", rawjson.SplitObject(resource.GetValue(memberName)).GetString("reference"), "")
	if err != nil {
		return nil, false
	}
	served, err := list.ReadResource(request.Target)
	return rawjson.SplitObject(served.JSON), err == nil
}
