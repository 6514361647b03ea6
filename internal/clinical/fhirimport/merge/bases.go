package merge

import (
	"cmp"
	"math"
	"path"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// selectBases returns the bases as of the write that provenance names. The record is ahead of
// the Ledger's revisions after an interrupted import, and behind them after a restore.
func selectBases(ledger Ledger, provenance provenance.Provenance, source string) map[fhir.Name]fhir.Digest {
	writeID := provenance.GetMark(source)
	if index := ledger.findIntent(writeID); index >= 0 {
		return ledger.getIntendedBases(ledger.Intents[index])
	}
	return ledger.getBases(cmp.Or(writeID, provenance.DefaultWriteID, math.MaxInt64))
}

// recoverBases returns the bases that the record's value reflects.
func (m *merger) recoverBases() map[fhir.Name]fhir.Digest {
	writeID := m.provenance.GetMark(m.Name)
	if m.provenance.IsImported && (writeID != m.Ledger.LastWriteID || len(m.Ledger.Intents) > 0) {
		return m.readBasesFromEntries()
	}
	bases := selectBases(m.Ledger, m.provenance, m.Name)
	if writeID != 0 {
		return bases
	}
	for index, intent := range m.Ledger.Intents {
		if !m.mayHaveLostMark(intent) {
			continue
		}
		intendedBases := m.Ledger.getIntendedBases(intent)
		if m.showsWrite(intent, m.Ledger.Intents[:index]) {
			bases = intendedBases
		}
		for name := range m.Ledger.Rows {
			if bases[name] != intendedBases[name] {
				bases[name] = unknownBase
			}
		}
	}
	return bases
}

// mayHaveLostMark reports whether the value may come from a blind write that followed a read of the intent's write.
func (m *merger) mayHaveLostMark(intent Intent) bool {
	if backupTime := m.provenance.DefaultWriteID; backupTime != 0 {
		return backupTime >= intent.WriteID // the version of a restored value says nothing about its history
	}
	slot := intent.Slot
	isErasedLater := m.Version.Counter == slot.Counter && uint64(m.provenance.GetMark(erasureSource)) > slot.Sequence
	return isErasedLater || m.Version.Counter > slot.Counter &&
		!m.IsSlotUnused(wire.Version{Counter: slot.Counter, UnixNano: slot.UnixNano, Origin: slot.Origin, Sequence: slot.Sequence})
}

// isProvenanceErased reports whether a conditional write that named no version has acted as a blind one.
func (m *merger) isProvenanceErased() bool {
	return m.provenance.GetMark(erasureSource) != 0
}

// erasureSource is no valid name of a source. Its mark is the sequence of the last version with an erased provenance.
const erasureSource = envelope.ErasedProvenance

// markErasure keeps an erasure visible to the other sources once this one has written the record.
func (m *merger) markErasure() {
	if envelope.IsErased(m.Record.Provenance) {
		m.provenance.SetMark(erasureSource, int64(m.Version.Sequence))
	}
}

// readBasesFromEntries requires a list that no client has edited, whose entries are therefore the bases.
func (m *merger) readBasesFromEntries() map[fhir.Name]fhir.Digest {
	bases := map[fhir.Name]fhir.Digest{}
	for fullURL, entry := range m.entries.byFullURL {
		if name, ok := strings.CutPrefix(fullURL, fhir.FormatFullURL(m.Name, "")); ok {
			bases[fhir.Name(name)] = entry.GetDescription().Digest
			if _, hasRow := m.rows[fhir.Name(name)]; !hasRow {
				bases[fhir.Name(name)] = m.addFoundRow(fhir.Name(name), entry)
			}
		}
	}
	return bases
}

// checkFoundEntries tracks each entry with the source's fullUrl that the Ledger does not know in an edited list: a client
// has moved it there, or a restore has lost its row. It may have an edit, so a change of the source is a conflict.
func (m *merger) checkFoundEntries() {
	if m.provenance.IsImported {
		return
	}
	for _, entry := range m.entries.byFullURL {
		name := m.getEntryName(entry)
		if !name.IsValid() {
			continue
		}
		if _, hasRow := m.rows[name]; !hasRow {
			m.bases[name] = m.addFoundRow(name, entry)
			if m.isIncluded(name) {
				m.bases[name] = unknownBase // the merge compares it with the Medication's own record
				continue
			}
			m.updateRow(name, func(row *Row) { row.Status = Found })
		}
		row := m.rows[name]
		_, isStated := m.changes[name]
		if row.Status == Found && row.State.Export.Sequence == 0 && row.State.Presence == order.Present && m.OutdatedNames[name] {
			// A newer export has moved or removed the resource while the Ledger lacked this entry.
			m.updateRow(name, func(row *Row) { row.State = order.SourceState{Presence: order.Moved} })
			m.bases[name] = unknownBase
		}
		isFirstStatement := isStated && row.Status == Found && row.State.Export.Sequence == 0
		isUnrecorded := len(row.History) == 0 && len(m.Ledger.Intents) == 0 || m.isAheadOfLedger()
		if isFirstStatement || m.bases[name].IsZero() && isUnrecorded || m.isAddedAfterMark(name) {
			m.bases[name] = unknownBase
		}
	}
}

// isAddedAfterMark reports whether the Ledger attributes a resource only to later writes than that of a restored record.
// The record may have it all the same, because CommitIntent attributes an interrupted write to its repetition.
func (m *merger) isAddedAfterMark(name fhir.Name) bool {
	mark := m.provenance.GetMark(m.Name)
	isLater := func(revision Revision) bool { return revision.WriteID > mark && !revision.Base.IsZero() }
	return mark != 0 && m.bases[name].IsZero() && slices.ContainsFunc(m.rows[name].History, isLater)
}

// addFoundRow records an entry of the source that the Ledger lacks, and returns its base. If a complete
// export lacks it too, it becomes a conflict, because no limit on removals has counted it.
func (m *merger) addFoundRow(name fhir.Name, entry *fhir.Entry) fhir.Digest {
	digest := entry.GetDescription().Digest
	m.rows[name] = Row{Statement: Statement{State: order.SourceState{Presence: order.Present, Digest: digest}}}
	change, isStated := m.changes[name]
	if !isStated && m.Complete != (order.Export{}) && !name.IsMedication() {
		change = newRemoval(name)
		change.State = order.SourceState{Presence: order.Omitted, Export: m.Complete}
		m.changes[name], isStated = change, true
	}
	if isStated && change.State.Presence != order.NeverSeen && change.Digest.IsZero() {
		return unknownBase
	}
	return digest
}

// showsWrite reports whether the list has a resource, or a version of one, that intent was the first to write.
func (m *merger) showsWrite(intent Intent, earlierIntents []Intent) bool {
	var earlierBases []Base
	for _, earlier := range earlierIntents {
		earlierBases = append(earlierBases, earlier.Bases...)
	}
	return slices.ContainsFunc(intent.Bases, func(base Base) bool {
		if !base.IsWritten || slices.Contains(earlierBases, base) {
			return false
		}
		isNew := len(m.Ledger.Rows[base.Name].History) == 0 && findBase(earlierBases, base.Name) < 0
		entry := m.findEntry(Change{Description: fhir.Description{Name: base.Name, Digest: base.Digest}})
		return entry != nil && (isNew && entry.HasSource() || hasVersion(entry, base.Digest))
	})
}

// isAheadOfLedger reports whether the record reflects a write that the Ledger lacks, as after a restore.
func (m *merger) isAheadOfLedger() bool {
	writeID := m.provenance.GetMark(m.Name)
	return writeID > m.Ledger.LastWriteID && m.Ledger.findIntent(writeID) < 0
}

// hasUnrecordedImport reports whether a client has edited a list that may have held resources of
// the source which the Ledger lacks. Release 0.1.0 kept no Ledger, and a backup may have read it before the record.
func (m *merger) hasUnrecordedImport() bool {
	if m.provenance.IsImported {
		return false
	}
	if m.isAheadOfLedger() {
		return true
	}
	for _, change := range m.changes {
		isNew := m.bases[change.Name].IsZero() && !change.Digest.IsZero() && !m.rows[change.Name].hasKeptEntry()
		if isNew && !m.isIncluded(change.Name) && m.findEntry(change) != nil {
			return true
		}
	}
	hasOnlyConditionalWrites := m.Version.Counter == 1 && m.Version.Sequence > 0 && m.Version.UnixNano == 0 && m.provenance.DefaultWriteID == 0
	mayBeLegacy := m.provenance.IsLegacyEdit || (!hasOnlyConditionalWrites || m.isProvenanceErased()) && m.mayHideLegacyList()
	if !mayBeLegacy || m.reflectsImport(m.Name, m.Ledger) {
		return false
	}
	for source, ledger := range m.GetOtherLedgers() {
		if m.reflectsImport(source, ledger) {
			return false
		}
	}
	return true
}

// hasKeptEntry reports whether the last merge has kept the entry of a resource that the source had removed.
func (r Row) hasKeptEntry() bool { return r.Status.isRetracted() && r.Edit != nil && !r.Edit.IsZero() }

// mayHideLegacyList reports whether a blind write, which leaves no trace of release 0.1.0, may have replaced a list of it.
// A list without entries suggests a deletion, so it needs less evidence: a restored one may come from any cluster.
func (m *merger) mayHideLegacyList() bool {
	isUnchecked := !slices.Contains(m.CheckedTypes, path.Base(m.Key))
	if len(m.bundle.Entries) == 0 && (m.HasLegacyLists || isUnchecked && m.provenance.DefaultWriteID != 0) {
		return true
	}
	return isUnchecked && (m.HasLegacyLists || m.HasLegacyHistory)
}

// reflectsImport reports whether the record's value descends from a write that ledger has recorded.
func (m *merger) reflectsImport(source string, ledger Ledger) bool {
	return m.provenance.GetMark(source) != 0 || len(selectBases(ledger, m.provenance, source)) > 0
}
