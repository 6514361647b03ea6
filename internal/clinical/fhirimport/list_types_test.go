package fhirimport

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// listNamedTypes returns the types of the lists that the Patient of the chart with chartID names.
func (c *testCluster) listNamedTypes(chartID int) []string {
	patient, err := c.Records.Read(c.t.Context(), formatListKey(chartID, patientType))
	requireNoError(c.t, err)
	return slices.DeleteFunc(slices.Clone(chart.ResourceTypes), func(resourceType string) bool {
		return !chart.HasListType(patient.GetMetadata().ListTypes, resourceType)
	})
}

func (c *testCluster) checkNamedTypes(chartID int, expected ...string) {
	c.t.Helper()
	if actual := c.listNamedTypes(chartID); !slices.Equal(actual, expected) {
		c.t.Fatalf("the Patient of chart %d names %q, expected %q", chartID, actual, expected)
	}
}

// 0.6 restore-16: a backup can read a Patient after any write, so the write that adds it must name the lists.
func TestPatientNamesItsListsFromItsFirstWrite(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "warfarin")))
	if patient := c.Memory.Records[patientKey]; !patient.Version.IsZero() {
		t.Fatalf("the Patient record is %+v, expected none", patient)
	}
	patientWriteCount := 0
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if key == patientKey {
			patientWriteCount++
		}
		return write()
	}
	next := c.newImport("north", formatPatient(0, "A", 1940), formatRedactedAllergy(), formatPatient(1, "B", 1990))
	next.Concurrency = 1
	c.checkConflicts(next, merge.ReasonIncompleteResource)
	c.checkNamedTypes(0, allergyType, requestType) // 0.6 fhir-13: a marked list counts
	c.checkNamedTypes(1)
	if patientWriteCount != 1 {
		t.Errorf("the import wrote the Patient %d times, expected once", patientWriteCount)
	}
}

func TestLaterImportsNameTheirListsAlsoAfterAKill(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"north", "south"} {
		for _, hasPatient := range []bool{false, true} {
			for writeCount, isKilled := 0, true; isKilled; writeCount++ {
				c := newMemoryCluster(t)
				c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
				c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)).sharePatientIDs())
				lines := []string{formatAllergy("a", 0, "latex")}
				if hasPatient {
					lines = append(lines, formatPatient(0, "A", 1940))
				}
				next := c.newImport(source, lines...).sharePatientIDs()
				isKilled = c.killAfterWrites(next, writeCount)
				c.checkConflicts(next)
				c.checkNamedTypes(0, allergyType)
				if patient := c.Memory.Records[patientKey]; !provenance.Decode(patient.Plaintext).IsImported {
					t.Fatalf("the Patient counts as edited after %d writes, expected an imported one", writeCount)
				}
			}
		}
	}
}

func TestImportNamesTheListsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	c := newChartOfA(t)
	patient := c.Memory.Records[patientKey]
	earlier := provenance.Decode(patient.Plaintext)
	earlier.ListTypes = [2]uint64{}
	patient.Plaintext = earlier.AttachTo(patient.Plaintext)
	c.Memory.Records[patientKey] = patient
	c.checkNamedTypes(0)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
	c.checkNamedTypes(0, allergyType, requestType)
}

// 0.6 restore-16, 0.6 restore-18 and 0.6 fhir-13
func TestListThatABackupLacksIsAGapOfItsChart(t *testing.T) {
	t.Parallel()
	c := newChartOfA(t)
	delete(c.Memory.Records, formatKey(0))
	target := newNamedCluster(t, "second")
	target.restoreBackups(backup.RestoreOptions{}, c.beginBackup().Finish())
	keys, err := chart.ListKeys("0")
	requireNoError(t, err)
	var builder chart.Builder
	for _, key := range keys {
		builder.AddRead(key, target.Memory.Records[key].GetMetadata(), nil)
	}
	listing, err := builder.BuildChart()
	if !errors.Is(err, records.ErrIncomplete) || len(listing.Gaps) != 1 || listing.Gaps[0].Key != formatKey(0) {
		t.Errorf("the gaps are %v with the error %v, expected only %s", listing.Gaps, err, formatKey(0))
	}
}

// 0.6 user-5
func TestErasedPatientNamesEveryList(t *testing.T) {
	t.Parallel()
	c := newChartOfA(t)
	c.useUnsignedTombstones()
	_, err := c.newEraser(filepath.Join(t.TempDir(), "erasures.json")).Erase(t.Context(), patientRequest)
	requireNoError(t, err)
	if count := len(c.listNamedTypes(0)); count != len(chart.ResourceTypes)-1 {
		t.Errorf("the erased Patient names %d types, expected all but its own", count)
	}
}

// 0.6 user-9
func TestValueThatIsNoBundleIsMarkedOnceItMissesAChange(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	first := c.newImport("north", formatAllergy("a", 0, "latex"))
	c.checkConflicts(first)
	list := c.Memory.Records[formatKey(0)].Value
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return []byte("no Bundle") })
	_, _, err := c.runImport(t.Context(), first)
	requireNoError(t, err)
	c.checkMark(formatKey(0), false)
	next := c.newImport("north", formatAllergy("b", 0, "penicillin"))
	_, _, err = c.runImport(t.Context(), next)
	requireNoError(t, err)
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return list })
	c.checkMark(formatKey(0), true)
	c.checkConflicts(next)
	c.checkMark(formatKey(0), false)
	c.CheckLists("latex penicillin")
}

// 0.6 restore-14
func TestSourceThatTheRegistryHasLostGetsAConflict(t *testing.T) {
	t.Parallel()
	for writeCount, isKilled := 0, true; isKilled && writeCount < 5; writeCount++ {
		c := newChartOfA(t)
		delete(c.Memory.Records, registryKey)
		delete(c.Memory.Records, formatKey(0))
		next := c.newImport("north", formatAllergy("b", 1, "soy")).sharePatientIDs()
		isKilled = c.killAfterWrites(next, writeCount)
		c.dropAbsentShards()
		_, conflicts, err := c.runImport(t.Context(), next)
		requireNoError(t, err)
		if !slices.ContainsFunc(conflicts, func(conflict merge.Conflict) bool { return getCause(conflict) == causeRestoredLedger }) {
			t.Fatalf("after %d writes the conflicts are %v, expected that of a restored ledger", writeCount, conflicts)
		}
	}
}

// Stored Patients have the indexes of these types.
func TestResourceTypesKeepTheirIndexes(t *testing.T) {
	t.Parallel()
	const expected = "\xff\xfelisted0\xff\xdf\xff\xff\xff\xff\xff\xff\xfelisted1\x00\x00\x00\x00\x00\x00\x00\x1f"
	if actual := string(chart.NewErasedProvenance()); actual != expected {
		t.Errorf("the provenance is %q, expected %q", actual, expected)
	}
	var initials strings.Builder
	for _, resourceType := range chart.ResourceTypes {
		initials.WriteString(resourceType[:1] + resourceType[len(resourceType)-1:])
	}
	const expectedInitials = "AtAtAeAtAeAtBcBeCnCmCmCmCeCnCnCtCnCnCtCtCeCtCeDeDeDtDtDtDtDeErEtEeEtFy" +
		"FgGlGeIyInInInIeLtMtMaMnMeMtMtMeNrOnPtPnPePeQeRnRpRtRtSeStSnSyStTkVn"
	if initials.String() != expectedInitials {
		t.Errorf("the first and last letters of the types are %q, expected %q", initials.String(), expectedInitials)
	}
}

func TestPatientNamesNoListThatAKilledImportNeverWrote(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.killBeforeWrite(c.newImport("north", formatAllergy("a", 0, "latex")), formatKey(0))
	next := c.newImport("north", formatPatient(0, "A", 1940)).markComplete()
	next.input.EmptyTypes = []string{allergyType}
	c.checkConflicts(next)
	c.checkNamedTypes(0)
}
