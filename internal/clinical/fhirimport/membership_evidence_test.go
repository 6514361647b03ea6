package fhirimport

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

const (
	groupPatients  = "Group/1/$export?_type=Patient"
	groupAllergies = "Group/1/$export?_type=AllergyIntolerance"
)

// s3client-12: the patient may have left the Group before its first export of allergies.
func TestFormerMemberWithoutAnImportedListHasNoEmptyAnswer(t *testing.T) {
	t.Parallel()
	for _, isLegacy := range []bool{false, true} {
		m := &answerModel{testCluster: newMemoryCluster(t)}
		m.checkConflicts(m.newRequestImport(1, groupPatients, formatPatient(0, "A", 1940)))
		for day := 2; day < answerModelDayCount; day++ {
			m.checkConflicts(m.newRequestImport(day, groupAllergies, formatAllergy("b", 1, "soy")))
			if isLegacy {
				m.dropEvidence()
			}
			if m.readsAsEmpty(0) {
				t.Fatalf("the list reads as empty on day %d, although the patient may have left the Group", day)
			}
		}
	}
}

// s3client-12
func TestMemberThatALaterExportHasConfirmedKeepsItsEmptyAnswer(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	patient, allergy := formatPatient(0, "A", 1940), formatAllergy("b", 1, "soy")
	c.checkConflicts(c.newRequestImport(1, groupPatients, patient))
	c.checkConflicts(c.newRequestImport(2, groupAllergies, allergy))
	c.checkConflicts(c.newRequestImport(3, groupPatients+"&_since=2026-01-01T00:00:00Z"))
	c.checkExported(false)
	c.checkConflicts(c.newRequestImport(4, groupPatients, patient))
	c.checkExported(true)
	c.checkUndo("north-4", 0)
	c.checkExported(false)
	c.checkConflicts(c.newRequestImport(4, groupPatients, patient))
	for day := 5; day < 5+answerModelDayCount; day++ {
		c.checkConflicts(c.newRequestImport(day, groupAllergies, allergy))
		c.checkExported(true)
	}
}

// s3client-12: an increment with the history of new members says nothing about earlier ones.
func TestIncrementWithHistoryConfirmsNoEarlierMember(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newRequestImport(1, groupPatients, formatPatient(0, "A", 1940)))
	c.checkConflicts(c.newRequestImport(2, groupAllergies, formatAllergy("b", 1, "soy")))
	for day := 3; day < answerModelDayCount+3; day++ {
		request := fmt.Sprintf("%s,AllergyIntolerance&_since=2026-01-%02dT00:00:00Z", groupPatients, max(1, day-2))
		next := c.newRequestImport(day, request, formatPatient(2, "C", 1960))
		next.AllowsGap, next.HasMemberHistory = true, true
		c.checkConflicts(next)
		c.checkExported(false)
		if sources := c.listSourcesWithoutAllergies(2); len(sources) > 0 {
			t.Fatalf("on day %d, the new member lacks the proof of %q", day, sources)
		}
	}
}

// s3client-12: the chart keeps the Patient of a former member.
func TestExportThatWithholdsAPatientDoesNotConfirmIt(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newRequestImport(1, groupPatients, formatPatient(0, "A", 1940)))
	c.checkConflicts(c.newRequestImport(2, groupAllergies, formatAllergy("b", 1, "soy")))
	c.checkConflicts(c.newRequestImport(3, groupPatients, formatRedactedPatient(0)), merge.ReasonIncompleteResource)
	c.checkExported(false)
}

// emptied-group-list: the source has removed the allergy, and the export of day 3 has shown that the patient is a member.
func TestListThatItsSourceHasEmptiedStaysAnAnswerAfterALaterGroupExport(t *testing.T) {
	t.Parallel()
	m := &answerModel{testCluster: newMemoryCluster(t)}
	patient, other := formatPatient(0, "A", 1940), formatAllergy("b", 1, "soy")
	m.checkConflicts(m.newRequestImport(1, groupPatients+",AllergyIntolerance", patient, formatAllergy("a", 0, "latex"), other))
	m.checkConflicts(m.newRequestImport(2, groupAllergies, other))
	m.checkConflicts(m.newRequestImport(3, groupPatients, patient))
	if !m.readsAsEmpty(0) {
		t.Fatal("the list is no answer after the export of the Patients, expected an empty one")
	}
	m.checkConflicts(m.newRequestImport(4, groupAllergies, other))
	knownbug.ExpectFailure(t, "emptied-group-list", "is no answer", func(t *testing.T) {
		if !m.readsAsEmpty(0) {
			t.Error("the list is no answer after the next export of allergies, expected an empty one")
		}
	})
}

// patient-filter: a server may export only the compartments of the Patients that the filter selects.
func TestExportWithAFilterOfPatientsCoversOnlyThosePatients(t *testing.T) {
	t.Parallel()
	const filtered = "Patient/$export?_type=Patient,AllergyIntolerance&_typeFilter=Patient%3Factive%3Dtrue"
	for _, isLegacy := range []bool{false, true} {
		c := newMemoryCluster(t)
		active, inactive := addLastUpdated(formatPatient(0, "A", 1940), 1), addLastUpdated(formatPatient(1, "B", 1950), 1)
		c.checkConflicts(c.newRequestImport(2, filtered, active))
		if isLegacy {
			c.dropEvidence()
		}
		allPatients := c.newRequestImport(3, "Patient/$export?_type=Patient", active, inactive)
		allPatients.AllowsGap = true
		c.checkConflicts(allPatients)
		c.checkExported(true)
		if len(c.listSourcesWithoutAllergies(1)) == 0 {
			t.Errorf("the inactive patient has an empty list, expected no proof; isLegacy = %t", isLegacy)
		}
		c.checkConflicts(c.newRequestImport(4, "Patient/$export?_type=AllergyIntolerance"))
		if sources := c.listSourcesWithoutAllergies(1); len(sources) > 0 {
			t.Errorf("the inactive patient lacks the proof of %q after an export without the filter", sources)
		}
	}
}

// patient-filter
func TestRepeatedExportWithAFilterOfPatientsCoversEachOfItsPatients(t *testing.T) {
	t.Parallel()
	const filtered = "Patient/$export?_typeFilter=Patient%3Factive%3Dtrue"
	for _, firstRequest := range []string{filtered, "Patient/$export?_format=json"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, firstRequest, formatPatient(0, "A", 1940)))
		for day := 2; day < answerModelDayCount; day++ {
			next := c.newRequestImport(day, filtered, formatPatient(0, "A", 1940))
			next.AllowsGap = day == 2
			c.checkConflicts(next)
			c.checkExported(true)
		}
	}
}
