package merge

import (
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// This file keeps a missing list from reading as complete once import writes it again. See journal/lists-without-imported-entries.md.

// updateMissingEntries sets Provenance.HasMissingEntries for a write that stores a value.
func (m *merger) updateMissingEntries() {
	if !m.isPatientList() || chart.IsPatientKey(m.Key) {
		return
	}
	wasMissing := m.Record.Deleted
	if m.Version.IsZero() {
		wasMissing = m.MayBeOtherSourcesList != nil && m.MayBeOtherSourcesList()
	}
	if wasMissing || m.provenance.HasMissingEntries() {
		m.provenance.SetMissingEntries(m.lacksResources(m.Name, m.rows) || m.lacksOtherSourcesResources())
	}
}

func (m *merger) lacksOtherSourcesResources() bool {
	for source, ledger := range m.GetOtherLedgers() {
		if m.lacksResources(source, ledger.Rows) {
			return true
		}
	}
	return false
}

// lacksResources reports whether rows, which are those of source, have a present resource without an entry.
func (m *merger) lacksResources(source string, rows map[fhir.Name]Row) bool {
	for name, row := range rows {
		entry := m.entries.byFullURL[fhir.FormatFullURL(source, name)]
		if row.State.Presence == order.Present && !name.IsMedication() && (entry == nil || m.entries.removed[entry]) {
			return true
		}
	}
	return false
}
