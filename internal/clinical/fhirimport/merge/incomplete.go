package merge

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file handles the resources that a list does not take: incomplete versions, and those that did not fit.
// A list that lacks one has a mark in its provenance, which makes reads fail. See journal/incomplete-lists.md.

func (s Statement) isIncomplete() bool { return s.State.Presence == order.Incomplete }

// resolveIncomplete reports the conflict of an incomplete version. TakeSource treats that as a deletion, which is then
// the returned statement. The result is Unresolved after KeepStored, which accepts this version in later exports too.
func (m *merger) resolveIncomplete(name fhir.Name, statement Statement) (Statement, Resolution) {
	removal := newRemoval(name)
	conflict := m.newConflict(removal, getDigest(m.findEntry(removal)), ReasonIncompleteResource)
	conflict.Alternatives = statement.State.Digest.String()
	entry, isAmbiguous := m.findReplaceableEntry(removal)
	if m.getResolution(conflict) == TakeSource && !isAmbiguous {
		m.applyChange(entry, removal)
		statement.State.Presence = order.Deleted
		statement.State.Digest = fhir.Digest{}
		return statement, TakeSource
	}
	conflict.Detail = DetailIncomplete
	m.reportCondition(conflict)
	return statement, Unresolved
}

// withholdsChange reports whether the list may lack a resource, an update or a removal of the source while c is open.
func (c Conflict) withholdsChange() bool {
	reasons := []Reason{ReasonBothChanged, ReasonUnknownHistory, ReasonUnknownOrder, ReasonOutOfDate}
	details := []string{DetailIncomplete, DetailMedicationVersion, DetailDifferentCopy}
	return slices.Contains(reasons, c.Reason) || slices.Contains(details, c.Detail)
}

// updateIncompleteMark sets or clears the source's mark, once the merge has reported every other conflict.
func (m *merger) updateIncompleteMark() {
	if !m.isPatientList() {
		return
	}
	wasIncomplete := m.provenance.IsIncomplete(m.Name)
	isIncomplete := m.foldUnstoredResources() || m.result.Ledger.Truncated.Sequence != 0
	isIncomplete = isIncomplete || slices.ContainsFunc(m.result.Ledger.Conflicts, Conflict.withholdsChange)
	isIncomplete = isIncomplete || m.missesMedicationChange()
	m.provenance.SetIncomplete(m.Name, isIncomplete)
	m.changesMarks = isIncomplete != wasIncomplete
}

// foldUnstoredResources reports whether the list lacks resources that an earlier merge skipped, and that the Ledger has
// no text for. Only an export can supply them, so one conflict of the list replaces their out-of-date conflicts.
func (m *merger) foldUnstoredResources() bool {
	isUnusable := func(conflict Conflict) bool { return conflict.Reason == ReasonUnusableRecord }
	if !slices.ContainsFunc(slices.Concat(m.Ledger.Conflicts, m.Ledger.Accepted, m.Ledger.Closed), isUnusable) {
		return false
	}
	var hash uint64
	ledger := &m.result.Ledger
	conflictCount := len(ledger.Conflicts)
	ledger.Conflicts = slices.DeleteFunc(ledger.Conflicts, func(conflict Conflict) bool {
		row := m.rows[fhir.Name(conflict.Resource)]
		isUnstored := conflict.Reason == ReasonOutOfDate && row.Text == nil && !row.State.Digest.IsZero()
		if isUnstored {
			hash += xxh3.HashString(row.State.Digest.String())
		}
		return isUnstored
	})
	if len(ledger.Conflicts) == conflictCount {
		return false
	}
	if ledger.Truncated.Sequence == 0 { // otherwise checkTruncation has reported the list
		// The operator's line may come from the merge that skipped the list, and so have other digests.
		isKept := func(previous Conflict) bool {
			return isUnusable(previous) && len(m.Changes) == 0 && m.Resolutions[previous.WithoutDetail()] == KeepStored
		}
		conflict := Conflict{Reason: ReasonUnusableRecord, Digests: strconv.FormatUint(hash, 16), Detail: DetailUnstored}
		m.reportUnlessKept(conflict, slices.ContainsFunc(m.Ledger.Conflicts, isKept))
	}
	return true
}

// MarkIncomplete returns the successor of a record with or without the mark of owner, which is a source or one
// of its patients. That write is no edit and changes no base, so it needs no Intent.
func MarkIncomplete(owner string, isIncomplete bool, version wire.Version, record envelope.Plaintext) envelope.Plaintext {
	m := newMerger(Input{Version: version, Record: record})
	if version.IsZero() {
		record = newEmptyList()
		m.provenance.IsImported = true
		m.provenance.SetMark(owner, 0) // an imported list without any mark would count as a legacy one
	}
	m.provenance.SetIncomplete(owner, isIncomplete)
	m.provenance.BackupTime = 0 // as in prepareWrite; otherwise a newer backup would replace the mark
	return m.provenance.AttachToSuccessor(record, version)
}

// MarkMissingList is MarkIncomplete for a list without a record that its Patient names. The empty Bundle stays an
// error after the mark of owner is cleared.
func MarkMissingList(owner string) envelope.Plaintext {
	record := MarkIncomplete(owner, true, wire.Version{}, envelope.Plaintext{})
	marks := provenance.Decode(record)
	marks.SetMissingEntries(true)
	return marks.AttachToSuccessor(record, wire.Version{})
}

// newEmptyList returns the value that holds the mark of an absent list. A tombstone would make a patch answer "not found".
func newEmptyList() envelope.Plaintext { return envelope.Plaintext{Value: fhir.NewBundle().Encode()} }
