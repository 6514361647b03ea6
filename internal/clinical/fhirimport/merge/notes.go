package merge

import (
	"bytes"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// This file merges a source's change with the notes that clients have appended. See journal/withheld-changes.md.

// hasUneditedMeta reports whether the meta of entry has nothing that replacing it with that of change would lose.
func (m *merger) hasUneditedMeta(entry *fhir.Entry, base fhir.Digest, change Change) bool {
	meta, previous := getDigest(entry).Meta, m.Ledger.Rows[change.Name].State
	return meta == base.Meta || meta == [4]byte{} || fhir.HasSameLabels(entry.GetResource(), change.Text) ||
		fhir.HasLabelsOfBase(entry.GetResource(), base, previous.UpdatedAt, previous.VersionNumber, change.Text)
}

// mergeNotes applies change to entry and reports true, if clients have only appended notes to the version base.
func (m *merger) mergeNotes(entry *fhir.Entry, base fhir.Digest, change Change) bool {
	if entry == nil || !entry.HasSource() || change.Text == nil || !m.hasUneditedMeta(entry, base, change) {
		return false
	}
	added, isFound := fhir.FindAddedNotes(entry.GetResource(), base, m.provenance.HasNotationEdit)
	text := fhir.AppendNotes(change.Text, added)
	if !isFound || text == nil {
		return false
	}
	m.applyChange(entry, newStoredChange(change.Name, fhir.ParseDescription(text).Digest, text))
	if record, isRewritten := m.rewrites[change.Name]; isRewritten {
		record.hasMergedNotes = len(added) > 0
		m.rewrites[change.Name] = record
	}
	return true
}

// isResultOfMergeNotes reports whether entry has the source's version after step, and only the notes that it had before.
func (m *merger) isResultOfMergeNotes(entry *fhir.Entry, step Step) bool {
	if entry == nil || step.Text == nil || step.NextBase.IsZero() || getDigest(entry).Meta != step.NextBase.Meta {
		return false
	}
	added, isFound := fhir.FindAddedNotes(entry.GetResource(), step.NextBase, m.provenance.HasNotationEdit)
	_, hadOnlyNotes := fhir.FindAddedNotes(step.Text, step.Base, false)
	return isFound && len(added) > 0 && hadOnlyNotes && bytes.Equal(fhir.AppendNotes(step.Text, added), step.Text)
}
