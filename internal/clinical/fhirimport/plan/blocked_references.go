package plan

import (
	"bytes"
	"cmp"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// References are mapped while the export is read, and the bindings are decided later. This file takes back the
// references to blocked patients, whose charts may be other persons'.

// isReferenceBlocked reports whether the resource called name must not name the chart of the patient with sourceID.
// A link to a bound chart stays, because another text would reopen its resolved merge.
func (p *Plan) isReferenceBlocked(name fhir.Name, sourceID string) bool {
	if p.history.Blocked == nil {
		return false
	}
	isBlocked, isBound := p.history.Blocked.FindPatient(fhir.HashPatientID(sourceID))
	return isBlocked && (!isBound || name.GetType() != "Patient")
}

// unmapBlockedPatients updates change, which has the text of listed.
func (p *Plan) unmapBlockedPatients(list *List, change *merge.Change, listed item) {
	var mappedIDs []string
	if len(listed.keys) > 0 {
		mappedIDs = listed.keys
	}
	namesOnlyOwnPatient := mappedIDs == nil && listed.state.Patient != fhir.UnmappedPatient
	if namesOnlyOwnPatient || p.history.Blocked == nil || !p.history.Blocked.HasPatients() {
		return
	}
	unmapPatients := func(isBlocked func(sourceID string) bool) merge.Change {
		next := *change
		if next.Text = fhir.UnmapPatients(change.Text, p.Options.Source, p.getBaseURL(), mappedIDs, isBlocked); !bytes.Equal(next.Text, change.Text) {
			next.Digest = fhir.ParseDescription(next.Text).Digest
			next.State.Digest = next.Digest
		}
		return next
	}
	unmapped := unmapPatients(func(sourceID string) bool { return p.isReferenceBlocked(change.Name, sourceID) })
	if unmapped.Digest == change.Digest {
		return
	}
	if list.boundVersions == nil {
		list.boundVersions = map[fhir.Name]merge.Change{}
	}
	list.boundVersions[change.Name] = unmapPatients(func(sourceID string) bool {
		isBlocked, isBound := p.history.Blocked.FindPatient(fhir.HashPatientID(sourceID))
		return isBlocked && !isBound
	})
	*change = unmapped
}

// KeepKnownReferences gives each resource that ledger already has in this version its references to bound charts back.
// That version precedes the block, so it names the person that is bound.
func (l *List) KeepKnownReferences(ledger merge.Ledger) {
	for index, change := range l.Changes {
		bound, isFound := l.boundVersions[change.Name]
		if isFound && change.Text != nil && bound.Digest.IsSameVersion(ledger.Rows[change.Name].State.Digest) {
			l.Changes[index] = bound
		}
	}
}

func (p *Plan) getBaseURL() string { return cmp.Or(p.Options.BaseURL, p.Export.BaseURL) }
