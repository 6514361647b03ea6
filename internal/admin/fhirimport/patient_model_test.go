package fhirimport

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// This file has the Patient resources of operatorModel.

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

func (m *operatorModel) getPerson(patient int) int {
	return m.resources[fmt.Sprint(patientType, "/p", patient)].person
}

// replacePatientMap expects a dispute in each chart that gets a patient after it has had another person.
// If the map gives that patient's former chart to nobody, its changes are withheld too.
func (m *operatorModel) replacePatientMap(charts []int) {
	for patient, chart := range charts {
		if !m.hasPatients || chart == m.charts[patient] {
			continue
		}
		if slices.ContainsFunc(m.chartPersons[chart], func(person int) bool { return person != m.getPerson(patient) }) {
			m.disputedCharts = append(m.disputedCharts, chart)
			if !slices.Contains(charts, m.charts[patient]) {
				m.vacatedCharts = append(m.vacatedCharts, m.charts[patient])
			}
		}
	}
	m.charts = charts
}

func isInChart(key string, chart int) bool { return key == formatListKey(chart, path.Base(key)) }

func (m *operatorModel) isExpectedDispute(conflict merge.Conflict) bool {
	hasConflict := func(chart int) bool { return isInChart(conflict.Key, chart) }
	return (conflict.Reason == patientReplaced || conflict.Reason == withheld) && slices.ContainsFunc(m.disputedCharts, hasConflict) ||
		conflict.Reason == withheld && slices.ContainsFunc(m.vacatedCharts, hasConflict)
}

// checkVacatedCharts requires that an import with a new map removes nothing whose new chart is in dispute.
func (m *operatorModel) checkVacatedCharts(previousCharts []int, previousEntries map[listedCode]int, conflicts []merge.Conflict) {
	entries := m.readEntries()
	for _, chart := range m.vacatedCharts {
		target := m.charts[slices.Index(previousCharts, chart)]
		isDisputed := slices.ContainsFunc(conflicts, func(conflict merge.Conflict) bool {
			return (conflict.Reason == patientReplaced || conflict.Reason == withheld) && isInChart(conflict.Key, target)
		})
		for entry := range previousEntries {
			if isDisputed && isInChart(entry.key, chart) && !merge.IsPatientKey(entry.key) && entries[entry] == 0 {
				m.t.Fatalf("%v was removed, expected it to stay while chart %d is disputed", entry, target)
			}
		}
	}
}

func (m *operatorModel) readChart(chart int) map[listedCode]int {
	entries := m.readEntries()
	maps.DeleteFunc(entries, func(entry listedCode, _ int) bool { return !isInChart(entry.key, chart) })
	return entries
}

// importOtherPerson imports an export in which a patient has another name and birth date. That must
// leave the chart as it is, until the operator undoes the run or confirms that they are one person.
func (m *operatorModel) importOtherPerson() {
	name, previousResources, previousEntries := m.drawName(patientType), maps.Clone(m.resources), m.readEntries()
	patient := m.resources[name].patient
	chart := m.charts[patient]
	m.resources[name] = operatorResource{patient: patient, day: m.day + 1, person: modelPatientCount + m.day}
	m.disputedCharts, m.runIDs = []int{chart}, nil
	expected := m.readChart(chart)
	conflicts := m.importFiles(m.createExport(m.random.IntN(2) == 0))
	if actual := m.readChart(chart); !maps.Equal(actual, expected) {
		m.t.Fatalf("the disputed chart has %v, expected %v", actual, expected)
	}
	if m.random.IntN(2) == 0 {
		m.undoRuns(previousEntries)
		m.resources = previousResources
		return
	}
	m.disputedCharts = nil // the confirmation must release what was withheld
	m.takeSource(slices.DeleteFunc(conflicts, func(conflict merge.Conflict) bool { return conflict.Reason == merge.ReasonWithheld }))
}

// importCompleteExportWithNewMap is changePatientMap without the incremental export, whose withheld moves
// would keep the vacated chart disputed whatever the complete export does.
func (m *operatorModel) importCompleteExportWithNewMap() {
	previous, previousEntries := m.charts, m.readEntries()
	m.disputedCharts, m.vacatedCharts = nil, nil
	m.replacePatientMap(m.random.Perm(operatorChartCount)[:modelPatientCount])
	conflicts := m.importFiles(m.createExport(true))
	m.checkVacatedCharts(previous, previousEntries, conflicts)
	m.takeSource(conflicts)
}
