package merge

import (
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/records/provenance"
)

// selectCoverage returns the verdict that the record must have after the merge. isFound is false if it keeps its marks.
func (m *merger) selectCoverage() (verdict listcoverage.Verdict, isFound bool) {
	if m.Coverage == nil || !m.isPatientList() || chart.IsPatientKey(m.Key) {
		return verdict, false
	}
	list := listcoverage.List{Stored: m.Ledger.Coverage, HasResources: m.result.Ledger.HasResources(), IsBlocked: m.IsBlocked}
	if m.HasBoundPatient && m.Coverage.Status == listcoverage.None {
		otherSources := provenance.Decode(m.Record)
		otherSources.SetCoverage(m.Name, provenance.Coverage{})
		list.NeedsVerdict = !otherSources.IsCovered()
	}
	verdict = list.SelectVerdict(*m.Coverage)
	// A restored ledger may lack the run that has ended the coverage, or has added resources.
	isUnconfirmed := m.AwaitsRepeatedImports && m.Complete.Sequence == 0 && !m.provenance.HasCoverage(m.Name)
	if isUnconfirmed && verdict.Status != listcoverage.None {
		verdict = listcoverage.Verdict{Status: listcoverage.Unknown}
	}
	return verdict, true
}

// updateCoverage puts the source's verdict into the write that changes the entries.
func (m *merger) updateCoverage() {
	verdict, isFound := m.selectCoverage()
	if !isFound {
		return
	}
	m.result.Ledger.Coverage = verdict
	coverage := provenance.Coverage{
		IsComplete: verdict.Status == listcoverage.Complete,
		IsSubset:   verdict.Status == listcoverage.Filtered || verdict.Status == listcoverage.Former,
		Criteria:   fhir.ListFilterCriteria(verdict.Filter),
		IsUnknown:  verdict.Status == listcoverage.Unknown,
	}
	m.changesMarks = m.provenance.SetCoverage(m.Name, coverage) || m.changesMarks
}
