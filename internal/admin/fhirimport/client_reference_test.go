package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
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
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "mixture")))
	c.appendNorthReference("medicationReference")
	c.checkConflicts(c.newImport("north", formatRequest("r", 1, "m")))
	c.checkConflicts(c.newImport("north", compoundLine), missingMedication, missingMedication)
	c.checkConflicts(c.newImport("north", formatMedication("i", "penicillin")))
	c.checkRequests(0, "compound own penicillin")
	c.checkUndo("north-4", 2)
	c.checkUndo("north-3", 0)
	c.checkRequests(0, "mixture own")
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
