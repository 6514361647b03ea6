package merge

import "pickett.example/maskstore/internal/clinical/fhir"

// checkVersionIDs makes a change unordered if its meta.versionId may be lower than that of the source's known version.
// It covers Medications and the rows without a VersionNumber, and the plan covers the others. See journal/bugs/export-faults-without-evidence.md.
func (m *merger) checkVersionIDs() {
	for name, change := range m.changes {
		known := m.rows[name].State
		isContentChange := change.Text != nil && !known.Digest.IsZero() && !change.Digest.HasSameContent(known.Digest)
		if !isContentChange || (known.VersionNumber != 0 && !name.IsMedication()) || change.State.UpdatedAt > known.UpdatedAt {
			continue
		}
		entry, number := m.findEntry(change), fhir.ParseVersionNumber(getVersionID(change.Text))
		if entry == nil || number == 0 {
			continue
		}
		mayBeLower := !name.IsMedication() && known.Digest.Meta != [4]byte{} // a client may have replaced the known meta
		if getDigest(entry).Meta == known.Digest.Meta {
			mayBeLower = number < fhir.ParseVersionNumber(getVersionID(entry.GetResource()))
		}
		if mayBeLower {
			change.IsUnordered = true
			m.changes[name] = change
		}
	}
}
