package plan

import (
	"bytes"
	"cmp"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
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
func (p *Plan) unmapBlockedPatients(change *merge.Change, listed item) {
	var mappedIDs []string
	if len(listed.keys) > 0 {
		mappedIDs = listed.keys
	}
	namesOnlyOwnPatient := mappedIDs == nil && listed.state.Patient != fhir.UnmappedPatient
	if namesOnlyOwnPatient || p.history.Blocked == nil || !p.history.Blocked.HasPatients() {
		return
	}
	isBlocked := func(sourceID string) bool { return p.isReferenceBlocked(change.Name, sourceID) }
	text := fhir.UnmapPatients(change.Text, p.Options.Source, p.getBaseURL(), mappedIDs, isBlocked)
	if !bytes.Equal(text, change.Text) {
		change.Text, change.Digest = text, fhir.ParseDescription(text).Digest
		change.State.Digest = change.Digest
	}
}

func (p *Plan) getBaseURL() string { return cmp.Or(p.Options.BaseURL, p.Export.BaseURL) }
