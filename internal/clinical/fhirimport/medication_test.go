package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

const (
	missingMedication = causeMissingMedication
	requestKey        = "Patient/0/MedicationRequest"
)

func (c *testCluster) openMedicationConflict() []merge.Conflict {
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatRequest("r1", 0, "m")))
	next := c.newImport("north", formatMedication("m", "2mg"), formatRequest("r2", 1, "m")).omitExportTime()
	_, conflicts, err := c.runImport(c.t.Context(), next)
	requireNoError(c.t, err)
	return conflicts
}

func TestResolutionOfAMedicationReachesEveryList(t *testing.T) {
	c := newMemoryCluster(t)
	resolution := c.newImport("north").resolveConflicts(merge.TakeSource, c.openMedicationConflict()...)
	c.killBeforeWrite(resolution, requestKey)
	c.checkConflicts(resolution)
	c.checkRequests(0, "2mg r1")
	c.checkRequests(1, "2mg r2")
	c.checkUndo("north-3", 2) // the second prescription is pinned to the version of its own export again
	c.checkRequests(0, "10mg r1")
	c.checkRequests(1, "r2")
	if value := string(c.Memory.Records[formatListKey(1, requestType)].Value); !strings.Contains(value, `"2mg"`) || strings.Contains(value, `"10mg"`) {
		t.Errorf("the second list is %s, expected a prescription that contains 2mg", value)
	}
}

func TestListThatDiffersFromItsMedicationIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatRequest("r1", 0, "m")))
	conflicts := c.checkConflicts(c.newImport("north", formatMedication("m", "2mg")).omitExportTime(), unordered)
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if key == getLedgerKey(requestKey) {
			return errKilled
		}
		return write()
	}
	c.checkError(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...), errKilled)
	c.Memory.InterceptWrite = nil
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")), merge.ReasonOutOfDate)
	c.resolveAll(merge.TakeSource)
	c.checkRequests(0, "2mg r1")
}

func TestUndoneMedicationEntersNoLaterList(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "fentanyl")))
	c.checkUndo("north-1", 0)
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m")), missingMedication)
	c.checkConflicts(c.newImport("north", formatMedication("m", "insulin")))
	c.checkRequests(0, "insulin r")
}

func TestUnreferencedMedicationIsUpdated(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatRequest("r", 0, "m")))
	c.Memory.EditValue(requestKey, false, func(value []byte) []byte { return encodeEntries(parseEntries(value)[1:], false) })
	c.checkConflicts(c.newImport("north", formatMedication("m", "2mg")))
	c.checkRequests(0, "2mg")
	c.checkUndo("north-2", 0)
	c.checkRequests(0, "10mg")
}

func TestDeletedMedicationLeavesItsLists(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "fentanyl"), formatRequest("r", 0, "m")))
	deletion := c.newMedicationDeletion()
	c.checkConflicts(deletion, missingMedication)
	c.checkConflicts(c.newImport("north", formatRequest("s", 1, "m")), missingMedication, missingMedication)
	c.checkRequests(0, "r")
	c.checkUndo("north-2", 0)
	c.checkRequests(0, "fentanyl r")
	c.checkRequests(1, "fentanyl s")
}

func TestIndirectlyReferencedMedicationsAreIncluded(t *testing.T) {
	c := newMemoryCluster(t)
	const compound = `{"resourceType":"Medication","id":"c","code":"compound","ingredient":` +
		`[{"itemReference":{"reference":"Medication/m"}},{"itemReference":{"reference":"Medication/c"}}]}`
	const event = `{"resourceType":"AdverseEvent","id":"e","code":"event","subject":{"reference":"Patient/0"},` +
		`"suspectEntity":[{"instance":{"reference":"Medication/m"}}]}`
	c.checkConflicts(c.newImport("north", compound, event, formatRequest("r", 0, "c")), missingMedication, missingMedication)
	c.checkConflicts(c.newImport("north", formatMedication("m", "morphine")))
	c.checkRequests(0, "compound morphine r")
	c.checkCodes("Patient/0/AdverseEvent", "event", "morphine")
	c.checkConflicts(c.newImport("north", formatRequest("r", 1, "c")))
	c.checkRequests(0, "")
	c.checkRequests(1, "compound morphine r")
}

func TestPrescriptionWithoutADrugStaysAConflict(t *testing.T) {
	request := formatRequest("r", 7, "m")
	for _, line := range []string{
		strings.Replace(request, `"id":"r",`, "", 1), strings.Replace(request, "Medication/m", "Medication?code=1", 1),
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.addPatientMap(c.newImport("north", line), "7,0"), missingMedication)
		c.checkConflicts(c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "latex")), "7,0"), missingMedication)
	}
}

func getLedgerKey(key string) string { return formatShardKey("north", plan.GetShard(key)) }

// editRequestList replaces the code of one entry, with a conditional write.
func (c *testCluster) editRequestList(index int, code string) {
	c.Memory.EditValue(requestKey, false, func(value []byte) []byte {
		entries := parseEntries(value)
		entries[index].Resource["code"] = code
		return encodeEntries(entries, false)
	})
}

func TestUndoRevertsTheMedicationOfAKeptPrescription(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "warfarin"), formatRequest("r", 0, "m")))
	c.editRequestList(0, "kept")
	c.checkConflicts(c.newImport("north", formatRequest("r", 1, "m")), bothChanged)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", formatMedication("m", "wrong")))
	c.checkUndo("north-4", 0)
	c.checkRequests(0, "kept warfarin")
}

func TestUndoRevertsTheResolutionOfAnEditedMedication(t *testing.T) {
	for _, resolution := range []merge.Resolution{merge.TakeSource, merge.KeepStored} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatRequest("r", 0, "m")))
		c.editRequestList(1, "1mg")
		c.checkConflicts(c.newImport("north", formatMedication("m", "5mg")), bothChanged)
		c.resolveAll(resolution)
		c.checkUndo("north-3", 1)
		c.checkUndo("north-2", 0)
		c.checkRequests(0, "1mg r")
	}
}

func (c *testCluster) newMedicationDeletion() testImport {
	deletion := c.newImport("north")
	deletion.input.DeletedPaths = c.writeLines(`{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"Medication/m"}}]}`)
	return deletion
}

func TestUndoRemovesAMedicationThatWasMissingBefore(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m")), missingMedication)
	c.checkConflicts(c.newImport("north", formatMedication("m", "wrong")))
	c.checkUndo("north-2", 1)
	c.checkConflicts(c.newImport("north", formatMedication("m", "warfarin")))
	c.checkConflicts(c.newMedicationDeletion(), missingMedication)
	c.checkConflicts(c.newImport("north", formatMedication("m", "wrong")))
	c.checkConflicts(c.newImport("north", formatRequest("s", 1, "m")))
	c.checkUndo("north-5", 2)
	c.checkRequests(0, "r")
	c.checkRequests(1, "s")
}

const compoundLine = `{"resourceType":"Medication","id":"m","code":"compound","ingredient":[{"itemReference":{"reference":"Medication/i"}}]}`

func TestKeptPrescriptionKeepsItsMedications(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", compoundLine, formatMedication("i", "ingredient"), formatRequest("r", 0, "m")))
	c.editRequestList(0, "kept")
	c.checkConflicts(c.newImport("north", formatRequest("r", 1, "i")), bothChanged)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", formatRequest("s", 0, "w"), formatMedication("w", "warfarin")))
	c.checkRequests(0, "compound ingredient kept s warfarin")
	c.checkConflicts(c.newMedicationDeletion())
	c.checkOrders(false, "kept of compound of ingredient", "s of warfarin")
	c.checkUndo("north-5", 0)
	c.checkOrders(false, "kept of compound of ingredient", "s of warfarin")
}

func TestAbsoluteIngredientIsIncludedOrReported(t *testing.T) {
	c := newMemoryCluster(t)
	lines := []string{
		strings.Replace(compoundLine, "Medication/", "https://north.example/Medication/", 1),
		formatMedication("i", "ingredient"), formatRequest("r", 0, "m"),
	}
	c.checkConflicts(c.newImport("north", lines...), missingMedication)
	next := c.newImport("north", lines...)
	next.input.BaseURL = "https://north.example"
	c.checkConflicts(next)
	c.checkRequests(0, "compound ingredient r")
}

func TestListKeepsAMedicationConflictOfAnEarlierRelease(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatRequest("r", 0, "m")))
	requireNoError(t, bulk.UpdateState(t.Context(), &bulk.StateStore{Cluster: c.Connection}, getLedgerKey(requestKey), func(shard *ledgerShard) error {
		row, text := shard.Ledgers[requestKey].Rows["Medication/m"], []byte(formatMedication("m", "1mg"))
		row.Unordered = []merge.Statement{{State: row.State, Text: text}}
		row.Unordered[0].State.Digest = fhir.ParseDescription(text).Digest
		shard.Ledgers[requestKey].Rows["Medication/m"] = row
		return nil
	}))
	c.checkConflicts(c.newImport("north", formatRequest("s", 0, "m")), unordered)
	c.resolveAll(merge.TakeSource)
	c.checkRequests(0, "1mg r s")
}

func TestUndoOfAMedicationReachesAListThatWasUnparsable(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "correct")))
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m")))
	c.Memory.EditValue(requestKey, false, func(value []byte) []byte { return append([]byte("#"), value...) })
	c.checkConflicts(c.newImport("north", formatMedication("m", "wrong")), causeNotBundle)
	c.checkUndo("north-3", 1)
	c.checkUndo("north-1", 1) // now the Medication has no record of its own that corrects the list's row
	c.Memory.EditValue(requestKey, false, func(value []byte) []byte { return value[1:] })
	c.checkError(c.newImport("north"), nil)
	c.resolveAll(merge.TakeSource)
	c.checkRequests(0, "correct r")
}

func TestClientsOwnMedicationIncludesNoneOfTheSource(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "warfarin"), formatMedication("n", "insulin")))
	c.checkConflicts(c.newImport("north", formatRequest("r", 1, "m")))
	c.Memory.EditValue(requestKey, false, func([]byte) []byte {
		return []byte(`{"resourceType":"Bundle","entry":[` +
			`{"fullUrl":"https://clinic.example/MedicationRequest/own","resource":` + formatRequest("own", 0, "m") + `},` +
			`{"fullUrl":"https://clinic.example/Medication/m","resource":` + formatMedication("m", "aspirin") + `}]}`)
	})
	c.checkConflicts(c.newImport("north", formatRequest("s", 0, "n")))
	c.checkUndo("north-3", 0)
	c.checkRequests(0, "aspirin own")
	c.checkConflicts(c.newImport("north", formatMedication("m", "warfarin-5")))
	c.checkRequests(0, "aspirin own")
}

func TestUndoKeepsAOnceMissingMedicationForALaterPrescription(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m")), missingMedication)
	c.checkConflicts(c.newImport("north", formatMedication("m", "warfarin")))
	c.checkConflicts(c.newImport("north", formatRequest("s", 0, "m")))
	c.checkUndo("north-2", 0)
	c.checkRequests(0, "r s warfarin")
	c.checkUndo("north-3", 1)
	c.checkRequests(0, "r")
}

func TestOwnRecordOfAMedicationKeepsNoOutdatedVersion(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatRequest("r", 0, "m")))
	killed := c.newImport("north", formatMedication("m", "2mg"))
	c.killBeforeWrite(killed, plan.FormatUnlistedKey("north", "Medication/m"))
	c.checkError(c.newImport("north"), nil)
	c.checkError(c.newImport("north").resolveConflicts(merge.KeepStored, c.listOpenConflicts("north")...), nil)
	c.checkConflicts(killed)
	c.checkRequests(0, "2mg r")
	c.checkConflicts(c.newImport("north", formatRequest("s", 0, "m")))
	c.checkRequests(0, "2mg r s")
}
