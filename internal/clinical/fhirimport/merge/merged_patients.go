package merge

import (
	"maps"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
)

// This file keeps the conflicts of the patients that a source has merged. See journal/merged-patients.md.

// ListLinks returns the references of a conflict of ReasonPatientMerged, and nil for any other.
// A link without a literal reference is an empty element.
func (c Conflict) ListLinks() []string {
	if c.Reason != ReasonPatientMerged {
		return nil
	}
	return strings.Split(c.Digests, " ")
}

// HasPatientMerge reports whether the Ledger has an open or accepted conflict of ReasonPatientMerged.
func (l Ledger) HasPatientMerge() bool {
	isMerge := func(conflict Conflict) bool { return conflict.Reason == ReasonPatientMerged }
	return slices.ContainsFunc(l.Conflicts, isMerge) || slices.ContainsFunc(l.Accepted, isMerge)
}

// checkMergedPatients reports each of the source's Patients that has had a link. Only a resolution ends that conflict.
func (m *merger) checkMergedPatients() {
	if !chart.IsPatientKey(m.Key) {
		return
	}
	links := map[fhir.Name][]string{}
	addLinks := func(name fhir.Name, references []string) {
		for _, reference := range references {
			if !slices.Contains(links[name], reference) {
				links[name] = append(links[name], reference)
			}
		}
	}
	for _, conflict := range m.listLastingConflicts() {
		addLinks(fhir.Name(conflict.Resource), conflict.ListLinks())
	}
	for name := range m.rows {
		addLinks(name, m.listStoredLinks(name))
	}
	for name, references := range m.StatedLinks {
		addLinks(name, slices.Sorted(slices.Values(references))) // The order of an export's lines has no effect.
	}
	for _, name := range slices.Sorted(maps.Keys(links)) {
		m.reportCondition(Conflict{Resource: string(name), Reason: ReasonPatientMerged, Digests: strings.Join(links[name], " ")})
	}
}

// findWiderAcceptance is findAcceptance for a merge of the same Patient that has every link of conflict.
// An open conflict accumulates links, of which later exports state only the remaining ones.
func (m *merger) findWiderAcceptance(conflict Conflict) (runNumber int64, isAccepted bool) {
	links := conflict.ListLinks()
	if links == nil {
		return 0, false
	}
	acceptances := []map[Conflict]int64{m.Ledger.AcceptingRuns}
	for _, step := range m.UndoSteps {
		acceptances = append(acceptances, step.EndedAcceptances)
	}
	for _, acceptingRuns := range acceptances {
		for accepted, number := range acceptingRuns {
			isNew := func(link string) bool { return !slices.Contains(accepted.ListLinks(), link) }
			if accepted.Resource == conflict.Resource && !m.isUndone(number) && !slices.ContainsFunc(links, isNew) {
				runNumber, isAccepted = max(runNumber, number), true
			}
		}
	}
	return runNumber, isAccepted
}

// listLastingConflicts returns the conflicts whose links still count: the open ones, and the accepted ones of a
// Patient that has no new version. An acceptance ends with its link, so that a second merge is a new conflict.
func (m *merger) listLastingConflicts() []Conflict {
	conflicts := slices.Clone(m.Ledger.Conflicts)
	for _, conflict := range m.Ledger.Accepted {
		name := fhir.Name(conflict.Resource)
		_, isStated := m.changes[name]
		hasVersion := m.rows[name].State.Digest == m.Ledger.Rows[name].State.Digest
		if (!isStated && hasVersion) || m.isUndone(m.Ledger.AcceptingRuns[conflict]) {
			conflicts = append(conflicts, conflict)
		}
	}
	for _, step := range m.UndoSteps {
		conflicts = slices.AppendSeq(conflicts, maps.Keys(step.EndedAcceptances))
	}
	return conflicts
}

// listStoredLinks returns the links of the entry called name, and of the versions that its row has the text of.
func (m *merger) listStoredLinks(name fhir.Name) (references []string) {
	if !m.bases[name].IsZero() {
		if entry := m.findEntry(newRemoval(name)); entry != nil {
			references = fhir.ListMergedPatients(entry.GetResource())
		}
	}
	for _, statement := range m.rows[name].ListStatements() {
		if statement.Text != nil {
			references = append(references, fhir.ListMergedPatients(statement.Text)...)
		}
	}
	return references
}
