package fhirimport

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// This file has the Patient resources and the bindings of operatorModel.

// advancePatients creates the source's Patients, or changes some without changing the person.
func (m *operatorModel) advancePatients() {
	for patient := 0; m.hasPatients && patient < modelPatientCount; patient++ {
		name := fmt.Sprint(patientType, "/p", patient)
		resource, exists := m.resources[name]
		if !exists {
			resource = operatorResource{patient: patient, person: patient}
		}
		if !exists || m.random.IntN(4) == 0 {
			resource.day = m.day
		}
		m.resources[name] = resource
	}
}

func isInChart(key string, chart int) bool { return key == formatListKey(chart, path.Base(key)) }

// readCharts returns the entries of some charts.
func (m *operatorModel) readCharts(charts []int) map[listedCode]int {
	entries := m.readEntries()
	maps.DeleteFunc(entries, func(entry listedCode, _ int) bool {
		return !slices.ContainsFunc(charts, func(chart int) bool { return isInChart(entry.key, chart) })
	})
	return entries
}

// hasClientPatient reports whether a client has written the Patient record of chart.
func (m *operatorModel) hasClientPatient(chart int) bool {
	key := formatListKey(chart, patientType)
	return slices.ContainsFunc(m.clientEntries, func(entry listedCode) bool { return entry.key == key })
}

// listBlockedPatients is the model of the bindings. It returns the patients that the last export must block.
func (m *operatorModel) listBlockedPatients() (patients []int) {
	for patient, chart := range m.charts {
		boundChart, isBound := m.boundCharts[patient]
		// With Patients, the first export binds everybody. So a later first claim has no name that could match.
		isTaken := m.hasClientPatient(chart) || slices.Contains(slices.Collect(maps.Values(m.boundCharts)), chart)
		isRejected := !isBound && m.isClaimed[patient] && isTaken
		if (isBound && boundChart != chart) || isRejected || m.isRenamed[patient] {
			patients = append(patients, patient)
		}
	}
	return patients
}

// importExport imports the last export. It expects one conflict for each blocked patient, and no change of their charts.
func (m *operatorModel) importExport(next testImport, allowed ...merge.Reason) []merge.Conflict {
	patients := m.listBlockedPatients()
	var charts []int
	var expected, actual []string
	for _, patient := range patients {
		charts = append(charts, m.charts[patient])
		if chart, isBound := m.boundCharts[patient]; isBound {
			charts = append(charts, chart)
		}
		expected = append(expected, fmt.Sprint(formatListKey(m.charts[patient], patientType), " Patient/p", patient))
	}
	m.mayHaveGaps = m.mayHaveGaps || len(patients) > 0
	previousEntries := m.readCharts(charts)
	conflicts := m.importFiles(next, append(allowed, identityReason)...)
	for _, conflict := range conflicts {
		if conflict.Reason == identityReason {
			actual = append(actual, conflict.Key+" "+conflict.Resource)
		}
	}
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		m.t.Fatalf("the blocked patients are %q, expected %q", actual, expected)
	}
	if entries := m.readCharts(charts); !maps.Equal(entries, previousEntries) {
		m.t.Fatalf("the blocked charts have %v, expected %v", entries, previousEntries)
	}
	m.bindPatients(patients)
	return conflicts
}

// bindPatients binds each claimed patient to its chart, except for blocked.
func (m *operatorModel) bindPatients(blocked []int) {
	for patient := range m.isClaimed {
		if !slices.Contains(blocked, patient) {
			m.boundCharts[patient] = m.charts[patient]
			delete(m.isRenamed, patient)
		}
	}
}

// finishExport resolves the conflicts of importExport. If a patient is blocked or has a gap, the operator
// confirms each identity with a new complete export. No conflict about a binding may remain after that.
func (m *operatorModel) finishExport(conflicts []merge.Conflict) {
	isAboutBinding := func(conflict merge.Conflict) bool { return conflict.Reason == identityReason || isGap(conflict) }
	m.mayHaveGaps = false
	if slices.ContainsFunc(conflicts, isAboutBinding) {
		m.day++
		hasUnbound := m.vacateClaimedCharts()
		next := m.formatExport(true, nil)
		if hasUnbound {
			dryRun := next
			dryRun.IsDryRun = true
			dryRun.ReviewedChartIDs = m.editedChartIDs
			var err error
			_, conflicts, err = m.runImport(m.t.Context(), dryRun)
			requireNoError(m.t, err)
		}
		conflicts = m.importFiles(next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
		m.bindPatients(nil)
	}
	m.takeSource(conflicts)
}

// vacateClaimedCharts unbinds each patient whose chart another one claims, and that other patient. It then removes
// their edited entries. It reports whether there were such patients.
func (m *operatorModel) vacateClaimedCharts() bool {
	var sourceIDs []string
	var patients, vacatedCharts []int
	for patient, claimedChart := range m.charts {
		boundChart, isBound := m.boundCharts[patient]
		if (isBound && boundChart == claimedChart) || !m.isClaimed[patient] {
			continue
		}
		isOccupied := slices.Contains(slices.Collect(maps.Values(m.boundCharts)), claimedChart)
		if isOccupied || (isBound && slices.Contains(m.charts, boundChart)) {
			sourceIDs = append(sourceIDs, fmt.Sprint("p", patient))
			patients = append(patients, patient)
			if isBound {
				vacatedCharts = append(vacatedCharts, boundChart)
			}
		}
	}
	if len(sourceIDs) == 0 {
		return false
	}
	m.vacatedCharts = append(m.vacatedCharts, vacatedCharts...)
	for _, patient := range patients {
		delete(m.boundCharts, patient)
		delete(m.isClaimed, patient)
	}
	conflicts := m.runCommand("unbinding", func() (ImportResult, error) {
		return m.Unbind(m.t.Context(), "north", sourceIDs, "", ImportOptions{Options: bulk.Options{Concurrency: 1}})
	})
	conflicts = slices.DeleteFunc(conflicts, func(conflict merge.Conflict) bool {
		return !slices.ContainsFunc(vacatedCharts, func(chart int) bool { return isInChart(conflict.Key, chart) })
	})
	for _, conflict := range conflicts {
		// An edited prescription stays, and its Medication has missed the exports that were blocked.
		isKeptMedication := conflict.Reason == merge.ReasonOutOfDate && path.Dir(conflict.Resource) == "Medication" &&
			slices.ContainsFunc(conflicts, func(other merge.Conflict) bool { return other.Key == conflict.Key && m.hasEditedEntry(other) })
		if !m.hasEditedEntry(conflict) && !isKeptMedication && !followsRemovedPatient(conflict, conflicts) {
			m.t.Fatalf("the unbinding left the conflict %+v, expected only conflicts of edited entries", conflict)
		}
	}
	if len(conflicts) > 0 {
		removal := m.newImport("north").resolveConflicts(merge.TakeSource, conflicts...)
		removal.Concurrency = 1
		m.runCommand("resolution", func() (ImportResult, error) {
			result, _, err := m.runImport(m.t.Context(), removal)
			return result, err
		})
	}
	return true
}

// hasEditedEntry reports whether conflict is both-changed, and about a resource that a client has edited in its list.
func (m *operatorModel) hasEditedEntry(conflict merge.Conflict) bool {
	isAboutEntry := func(entry listedCode) bool {
		return conflict.Key == entry.key && conflict.Resource == getResourceName(entry.code)
	}
	return getCause(conflict) == bothChanged && slices.ContainsFunc(slices.Collect(maps.Keys(m.isEdited)), isAboutEntry)
}

// importOtherPerson imports an export in which a patient has another name and birth date. That must
// leave the chart as it is, until the operator undoes the run or confirms that they are one person.
func (m *operatorModel) importOtherPerson() {
	name, previousResources, previousEntries := m.drawName(patientType), maps.Clone(m.resources), m.readEntries()
	patient := m.resources[name].patient
	m.resources[name] = operatorResource{patient: patient, day: m.day + 1, person: modelPatientCount + m.day}
	m.isRenamed[patient] = true
	m.runIDs = nil
	conflicts := m.importExport(m.createExport(m.random.IntN(2) == 0))
	if m.random.IntN(2) == 0 {
		m.undoRuns(previousEntries)
		m.resources = previousResources
		m.mayHaveGaps = false
		delete(m.isRenamed, patient)
		return
	}
	m.finishExport(conflicts)
}

// changePatientMap imports an incremental export with a new map, and a complete one with either map.
func (m *operatorModel) changePatientMap() {
	previous := m.charts
	m.charts = m.random.Perm(operatorChartCount)[:modelPatientCount]
	m.importExport(m.createExport(false))
	if m.random.IntN(2) == 0 {
		m.charts = previous
	}
	m.finishExport(m.importExport(m.createExport(true)))
}

// importCompleteExportWithNewMap is changePatientMap without the incremental export.
func (m *operatorModel) importCompleteExportWithNewMap() {
	m.charts = m.random.Perm(operatorChartCount)[:modelPatientCount]
	m.finishExport(m.importExport(m.createExport(true)))
}
