package fhirimport

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// runBeforeWrite calls step once, just before the next conditional write of key. An error of step prevents the write.
func (c *testCluster) runBeforeWrite(key string, step func(write func() error) error) {
	var hasRun atomic.Bool // Other workers read InterceptWrite meanwhile.
	c.Memory.InterceptWrite = func(writtenKey string, write func() error) error {
		if writtenKey == key && !hasRun.Swap(true) {
			if err := step(write); err != nil {
				return err
			}
		}
		return write()
	}
}

func (c *testCluster) checkError(next testImport, expected error) {
	c.t.Helper()
	if _, _, err := c.runImport(c.t.Context(), next); !errors.Is(err, expected) {
		c.t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func TestPatientIsWrittenAfterTheRestOfItsChart(t *testing.T) {
	c := newMemoryCluster(t)
	var lines, keys []string
	for id := range 20 {
		lines = append(lines, formatPatient(id, fmt.Sprint("name", id), 1960), formatAllergy(fmt.Sprint(id), id, "latex"))
	}
	var mutex sync.Mutex
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if !bulk.IsStateKey(key) {
			keys = append(keys, key)
		}
		return write()
	}
	c.checkConflicts(c.newImport("north", lines...))
	if slices.IndexFunc(keys, func(key string) bool { return strings.HasSuffix(key, "/Patient") }) != 20 {
		t.Errorf("the order of the writes is %q, expected the 20 allergy lists first", keys)
	}
}

func TestPatientIDsOfTwoSourcesAreNotEquated(t *testing.T) {
	c := newMemoryCluster(t)
	formatAbsolute := func(host, code string) string {
		return strings.Replace(formatAllergy("a", 0, code), "Patient/", "https://"+host+"/Patient/", 1)
	}
	c.runBeforeWrite(registryKey, func(func() error) error {
		c.checkConflicts(c.newImport("north", formatAbsolute("north.example", "latex")))
		return nil
	})
	south := c.newImport("south", formatAllergy("a", 0, "penicillin"))
	c.checkError(south, ErrPatientIDs) // it loses the race to be the first source
	c.checkError(c.newImport("north", formatAbsolute("south.example", "penicillin")), ErrPatientIDs)
	c.CheckLists("latex")
	c.checkConflicts(south.sharePatientIDs())
	c.CheckLists("latex penicillin")
	c.checkError(south, ErrPatientIDs)

	c = newMemoryCluster(t)
	for _, row := range []string{"0,1", "0,2"} {
		patientMap, err := fhir.LoadPatientMap(c.writeLines("source_id,patient_id", row)[0])
		requireNoError(t, err)
		mapped := south
		mapped.HasPatientMap, mapped.input.PatientMap = true, patientMap
		if row == "0,2" {
			mapped = mapped.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(mapped, identityReason)...)
		}
		c.checkConflicts(mapped)
		c.checkError(south, ErrPatientIDs)
	}
	c.CheckLists("", "", "penicillin")
}

func TestLaterImportOfASourceSupersedesARunningOne(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	c.runBeforeWrite(formatKey(0), func(func() error) error {
		_, _, err := c.runImport(t.Context(), c.newImport("north", formatAllergy("a", 0, "active")))
		return err
	})
	c.checkError(c.newImport("north", formatAllergy("a", 0, "refuted")), ErrSuperseded)
	c.CheckLists("active")
}

func TestFailedWritesAreRepeated(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newMemoryCluster(t)
	c.Records = bulk.StorePool{c.Memory}
	attemptCounts := map[string]int{}
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		switch attemptCounts[key]++; attemptCounts[key] {
		case 1:
			return register.ErrUnavailable
		case 2:
			err := write()
			if key == formatKey(0) {
				c.ReplaceCode("latex", "")
			}
			return errors.Join(register.ErrOutcomeUnknown, err)
		}
		return write()
	}
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy")))
	c.CheckLists("soy")
}

func TestConflictStaysUntilItIsResolved(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "a1"), formatAllergy("b", 0, "b1"), formatAllergy("c", 0, "c1"), formatAllergy("d", 0, "d1")))
	c.ReplaceCode("a1", "a-edit")
	c.ReplaceCode("b1", "")
	c.ReplaceCode("c1", "c-edit")
	next := c.newImport("north", formatAllergy("a", 0, "a2"), formatAllergy("b", 0, "b2"), formatAllergy("d", 0, "d2")).markComplete()
	const changed = merge.ReasonBothChanged
	c.checkConflicts(next, changed, changed, changed)
	conflicts := c.checkConflicts(next, changed, changed, changed)
	c.CheckLists("a-edit c-edit d2")

	c.checkConflicts(next.resolveConflicts(merge.KeepStored, conflicts[1]), changed, changed)
	c.ReplaceCode("a-edit", "a-unreviewed")
	c.checkConflicts(next.resolveConflicts(merge.TakeSource, conflicts...), changed)
	c.CheckLists("a-unreviewed d2")
}

func TestNewMetaAloneIsNoConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newDatedImport(formatAllergy("a", 0, "latex"), 1))
	c.ReplaceCode("latex", "edit")
	c.checkConflicts(c.newDatedImport(formatAllergy("a", 0, "latex"), 2))
	c.CheckLists("edit")
}

func TestUnmergeableRecordIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	fullList := encodeEntries([]clientEntry{newClientEntry("x", strings.Repeat("x", wire.MaxValueBytes-200))}, false)
	c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return []byte(`{"allergies":[]}`) })
	c.Memory.EditValue(formatKey(1), true, func([]byte) []byte { return fullList })
	next := c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 1, "soy"))
	conflicts := c.checkConflicts(next, causeNotBundle, causeTooLarge)
	c.checkConflicts(next.resolveConflicts(merge.TakeSource, conflicts...), causeNotBundle, causeTooLarge)
	c.CheckText(`{"allergies":[]}`)
}

func TestExportOfUnknownOrderChangesNothing(t *testing.T) {
	c := newMemoryCluster(t)
	first := c.newImport("north", formatAllergy("a", 0, "active"), formatAllergy("b", 1, "latex")).omitExportTime()
	c.checkConflicts(first)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")).markComplete())
	conflicts := c.checkConflicts(first, unordered, unordered)
	oldFile := c.newImport("north", formatAllergy("a", 0, "draft"))
	requireNoError(t, os.Chtimes(oldFile.input.Paths[0], getDay(-9999), getDay(-9999)))
	c.checkConflicts(oldFile, unordered, unordered, unordered)
	c.CheckLists("stopped", "")
	c.checkConflicts(first.resolveConflicts(merge.TakeSource, conflicts[1]), unordered, unordered)
	c.CheckLists("stopped", "latex")
	first.ExportedAt = time.Now() // a date does not make the same files new
	c.checkConflicts(first, unordered, unordered)
	c.resolveAll(merge.KeepStored)
	c.CheckLists("stopped", "latex")
}

func TestMistypedYearDoesNotSilentlyFreezeAResource(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newDatedImport(formatAllergy("a", 0, "active"), 365_000))
	next := c.newDatedImport(formatAllergy("a", 0, "stopped"), 1)
	c.checkConflicts(next.resolveConflicts(merge.TakeSource, c.checkConflicts(next, merge.ReasonUnknownOrder)...))
	c.checkConflicts(c.newDatedImport(formatAllergy("a", 0, "resumed"), 2))
	c.CheckLists("resumed")
}

func formatRequest(id string, patient int, medicationID string) string {
	return fmt.Sprintf(`{"resourceType":"MedicationRequest","id":%q,"code":%[1]q,"subject":{"reference":"Patient/%d"},"medicationReference":{"reference":"Medication/%s"}}`,
		id, patient, medicationID)
}

func formatMedication(id, code string) string {
	return fmt.Sprintf(`{"resourceType":"Medication","id":%q,"code":%q}`, id, code)
}

func (c *testCluster) checkRequests(patient int, expected string) {
	c.t.Helper()
	if actual := strings.Join(c.ListCodes(fmt.Sprintf("Patient/%d/MedicationRequest", patient)), " "); actual != expected {
		c.t.Fatalf("patient %d has %q, expected %q", patient, actual, expected)
	}
}

func TestCompleteExportAffectsOnlyItsTypes(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	next := c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "warfarin")).markComplete()
	c.checkConflicts(next)
	c.CheckLists("latex")
	next.input.EmptyTypes = []string{"AllergyIntolerance"}
	c.checkConflicts(next)
	c.CheckLists("")
}

func TestListIncludesItsMedications(t *testing.T) {
	c := newMemoryCluster(t)
	first := c.newImport("north", formatRequest("r1", 0, "1"), formatMedication("1", "warfarin"), formatMedication("2", "insulin"))
	c.checkConflicts(first)
	c.checkConflicts(c.newImport("south", formatRequest("r1", 0, "1"), formatMedication("1", "aspirin")).sharePatientIDs())
	c.checkRequests(0, "aspirin r1 r1 warfarin")

	c.checkConflicts(c.newImport("north", formatRequest("r2", 1, "2"), formatRequest("r3", 1, "3")), causeMissingMedication)
	c.checkRequests(1, "insulin r2 r3")
	c.checkConflicts(c.newImport("north", formatMedication("1", "warfarin-5mg"), formatMedication("3", "heparin")))
	c.checkRequests(0, "aspirin r1 r1 warfarin-5mg")
	c.checkRequests(1, "heparin insulin r2 r3")

	c.Memory.EditValue("Patient/1/MedicationRequest", false, func([]byte) []byte { return nil })
	c.checkConflicts(c.newImport("north", formatRequest("r2", 1, "2"), formatMedication("2", "insulin-pen")).markComplete())
	c.checkRequests(0, "aspirin r1")
	c.checkRequests(1, "")
	c.checkConflicts(c.newImport("north", formatRequest("r4", 1, "2")))
	c.checkRequests(1, "insulin-pen r4")
}

// storeLegacyList stores a list as release 0.1.0 imported it.
func (c *testCluster) storeLegacyList(patient int, resources ...string) {
	value := `{"resourceType":"Bundle","type":"collection","entry":[{"resource":` + strings.Join(resources, `},{"resource":`) + `}]}`
	c.Memory.Records[formatKey(patient)] = records.Record{
		Version: wire.Version{UnixNano: 1 << 61}, IsFirstFormat: true,
		Plaintext: envelope.Plaintext{Key: formatKey(patient), Value: []byte(value), Provenance: []byte(envelope.FirstFormatProvenance)},
	}
}

func TestFirstSourceMustMatchTheLegacyPatients(t *testing.T) {
	c := newMemoryCluster(t)
	const format = `{"resourceType":"Patient","id":"1","name":[{"given":[%q]}],"birthDate":%q}`
	c.storeLegacyList(0, fmt.Sprintf(format, "A", "1970-02-03"))
	patient := c.Memory.Records[formatKey(0)]
	patient.Key = "Patient/1/Patient"
	c.Memory.Records = map[string]records.Record{patient.Key: patient}
	c.checkError(c.newImport("south", fmt.Sprintf(format, "B", "1980-01-01")), ErrPatientIDs)
	c.checkConflicts(c.newImport("north", fmt.Sprintf(format, "a", "1970-02-03")))
}

func TestLegacyListsAreAdopted(t *testing.T) {
	c := newMemoryCluster(t)
	withoutID := strings.Replace(formatAllergy("", 0, "egg"), `"id":"",`, "", 1)
	c.storeLegacyList(0, formatAllergy("a", 0, "active"), formatAllergy("b", 0, "latex"), withoutID)
	c.storeLegacyList(1, formatAllergy("c", 1, "soy"), formatAllergy("d", 1, "milk"))
	c.storeLegacyList(2, formatAllergy("e", 2, "fish"))
	c.storeLegacyList(3, formatAllergy("f", 3, "wheat"))
	c.Memory.EditValue(formatKey(2), false, func([]byte) []byte { return encodeEntries([]clientEntry{newClientEntry("x", "edit")}, false) })
	c.checkConflicts(c.newImport("north", formatAllergy("n", 0, "new")))
	c.CheckLists("active egg latex new")
	complete := c.newImport("north", formatAllergy("a", 0, "stopped"), withoutID, formatAllergy("e", 2, "fish")).markComplete()
	conflicts := c.checkConflicts(complete, slices.Repeat([]merge.Reason{unknownHistory}, 5)...) // b, c, d, e and f
	c.checkConflicts(complete.resolveConflicts(merge.TakeSource, conflicts[0]), slices.Repeat([]merge.Reason{unknownHistory}, 4)...)
	c.CheckLists("egg stopped", "milk soy", "edit")
	// Another source needs an identical resource to show that a list is its own.
	south := c.newImport("south", formatAllergy("c", 1, "soy"), formatAllergy("d", 1, "lactose"), formatAllergy("f", 3, "penicillin")).sharePatientIDs()
	c.checkConflicts(south.resolveConflicts(merge.TakeSource, c.checkConflicts(south, merge.ReasonUnknownHistory)...))
	c.CheckLists("egg stopped", "lactose soy", "edit", "penicillin wheat")
}

// Release 0.1.0 imported five allergies, removed soy, deleted patient 2's list and wrote the backup.
func TestFirstBackupFormatRestoresAndIsAdopted(t *testing.T) {
	c := newMemoryCluster(t)
	keyring, err := envelope.LoadKeyring("testdata/version-1-secrets.toml")
	requireNoError(t, err)
	source, err := backup.OpenBackup(t.Context(), "testdata/version-1.backup", keyring, nil)
	requireNoError(t, err)
	defer source.Close()
	c.checkRestore(source, bulk.Counts{Stored: 3})
	c.CheckLists("latex peanut", "egg", "")
	next := c.newImport("north", formatAllergy("a", 0, "nuts"), formatAllergy("b", 0, "latex"),
		formatAllergy("c", 1, "egg"), formatAllergy("d", 1, "soy"), formatAllergy("e", 2, "milk"))
	c.checkConflicts(next, merge.ReasonUnknownHistory, merge.ReasonUnknownHistory)
	c.checkConflicts(next.resolveConflicts(merge.KeepStored, c.checkConflicts(next, merge.ReasonUnknownHistory, merge.ReasonUnknownHistory)...))
	c.checkConflicts(next)
	c.CheckLists("latex nuts", "egg", "")
}

func TestRestoredListTakesLaterImportsAgain(t *testing.T) {
	for _, isBlind := range []bool{false, true} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "a1"), formatAllergy("b", 0, "b1")))
		c.Memory.EditValue(formatKey(0), isBlind, func(value []byte) []byte { return encodeEntries(parseEntries(value)[:1], true) })
		saved, backupTime := c.Memory.Records[formatKey(0)].Plaintext, time.Now().UnixMicro()
		next := c.newImport("north", formatAllergy("a", 0, "a2"), formatAllergy("b", 0, "b1"), formatAllergy("c", 0, "c1"))
		if isBlind {
			next = next.resolveConflicts(merge.KeepStored, c.checkConflicts(next, unknownHistory)...)
		}
		c.checkConflicts(next)
		_, err := c.restoreRecord(t.Context(), saved, backupTime)
		requireNoError(t, err)
		c.CheckLists("a1")
		c.checkConflicts(next)
		c.CheckLists("a2 c1")
	}
}

func TestBlindWriteAfterAKilledImport(t *testing.T) {
	for _, test := range []struct {
		isWritten, isDeleted bool
		expectedCodes        string
		expectedReasons      []merge.Reason
	}{
		{expectedCodes: "edit latex soy"},
		{isWritten: true, expectedCodes: "edit soy", expectedReasons: []merge.Reason{unknownHistory}},
		{isWritten: true, isDeleted: true, expectedReasons: []merge.Reason{merge.ReasonUnknownHistory, merge.ReasonUnknownHistory}},
	} {
		c := newMemoryCluster(t)
		next := c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy"))
		c.runBeforeWrite(formatKey(0), func(write func() error) error {
			if test.isWritten {
				return errors.Join(errKilled, write())
			}
			return errKilled
		})
		c.checkError(next, errKilled)
		c.Memory.EditValue(formatKey(0), true, func(value []byte) []byte {
			if entries := parseEntries(value); !test.isDeleted {
				return encodeEntries(append(entries[min(1, len(entries)):], newClientEntry("x", "edit")), true)
			}
			return nil
		})
		c.checkConflicts(next, test.expectedReasons...)
		c.CheckLists(test.expectedCodes)
	}
}

func TestEntryWithAnUnknownBaseIsNotClaimedByAnotherSource(t *testing.T) {
	c := newMemoryCluster(t)
	south := c.newImport("south", formatAllergy("a", 0, "soy")).sharePatientIDs()
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "refuted")))
	c.checkConflicts(south)
	// The blind write drops south's entry and each fullUrl, and reverts north's update.
	c.Memory.EditValue(formatKey(0), true, func([]byte) []byte {
		return []byte(`{"resourceType":"Bundle","entry":[{"resource":` + formatAllergy("a", 0, "active") + "}]}")
	})
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "refuted")), unknownHistory)
	c.checkConflicts(south, unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("refuted")
}
