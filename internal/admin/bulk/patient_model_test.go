package bulk

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"pickett.example/maskstore/internal/admin/bulk/merge"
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
func (m *operatorModel) replacePatientMap(charts []int) {
	for patient, chart := range charts {
		if !m.hasPatients || chart == m.charts[patient] {
			continue
		}
		if slices.ContainsFunc(m.chartPersons[chart], func(person int) bool { return person != m.getPerson(patient) }) {
			m.disputedCharts = append(m.disputedCharts, chart)
		}
	}
	m.charts = charts
}

func isInChart(key string, chart int) bool { return key == formatListKey(chart, path.Base(key)) }

func (m *operatorModel) isExpectedDispute(conflict merge.Conflict) bool {
	return (conflict.Reason == patientReplaced || conflict.Reason == withheld) &&
		slices.ContainsFunc(m.disputedCharts, func(chart int) bool { return isInChart(conflict.Key, chart) })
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
