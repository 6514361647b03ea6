package merge

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// ListLegacyNames returns the resources of a record that release 0.1.0 may have imported, and no source has adopted.
func ListLegacyNames(record envelope.Plaintext) (names []fhir.Name) {
	if provenance := provenance.Decode(record); !provenance.IsImported && !provenance.IsLegacyEdit {
		return nil
	}
	if bundle := fhir.ParseBundle(record.Value); bundle != nil {
		for _, entry := range newEntryIndex(bundle).unmarked {
			if name := entry.GetDescription().Name; name.IsValid() && !name.IsMedication() {
				names = append(names, name)
			}
		}
	}
	return names
}

// adoptLegacyEntries takes over a list that release 0.1.0 imported and no client has edited. Such a
// list comes from one export, so one resource in common shows that all of it comes from this source.
func (m *merger) adoptLegacyEntries() {
	if !m.provenance.IsImported || !slices.ContainsFunc(m.entries.unmarked, func(entry *fhir.Entry) bool {
		change := m.changes[entry.GetDescription().Name]
		return !change.Digest.IsZero() && (m.OwnsLegacyLists || change.Digest == entry.GetDescription().Digest)
	}) {
		return
	}
	m.result.IsAdopted = true
	for _, entry := range slices.Clone(m.entries.unmarked) {
		name := entry.GetDescription().Name
		m.markEntry(entry, name)
		switch state := m.rows[name].State; {
		case state.Presence == order.NeverSeen:
			m.bases[name] = m.addFoundRow(name, entry)
		case m.bases[name].IsZero() && (state.Presence == order.Present || hasVersion(entry, m.Ledger.listVersions(name)...)):
			m.bases[name] = entry.GetDescription().Digest
		}
	}
}

// checkLegacyEntries makes a conflict of each entry of release 0.1.0 whose resource the source does not
// have in this list. That release recorded no source, so the entry may also be another source's or a client's.
func (m *merger) checkLegacyEntries() {
	for name, row := range m.rows {
		if m.provenance.IsImported && m.bases[name].IsZero() && len(row.History) > 0 && row.State.Presence != order.NeverSeen &&
			m.findEntry(newRemoval(name)) != nil {
			m.bases[name] = unknownBase // a restore has brought the entry back
		}
		// A complete export also omits every entry that a client has added.
		mayBelongToClient := !m.provenance.IsImported && m.getMarkedEntry(name) == nil
		if row.Status != Legacy || row.State.Presence == order.NeverSeen || row.State.Presence == order.Omitted && mayBelongToClient {
			continue
		}
		if row.State.Presence != order.Present && len(row.History) == 0 && m.findEntry(newRemoval(name)) != nil {
			m.bases[name] = unknownBase
		}
	}
}

// unknownVersion stands for a version of the source that a ledger of format 1 had not merged.
var unknownVersion = fhir.Digest{Meta: [4]byte{2}}

// DeriveSourceDigests sets the digest of each present resource from its base, for a ledger whose format lacks them.
func (l Ledger) DeriveSourceDigests() {
	bases := l.getLastBases()
	if len(l.Intents) > 0 {
		bases = l.getIntendedBases(l.Intents[len(l.Intents)-1])
	}
	for name, row := range l.Rows {
		if row.State.Presence != order.Present {
			continue
		}
		row.State.Digest = bases[name]
		if !name.IsMedication() && (row.State.Digest.IsZero() || row.State.Digest == unknownBase) {
			row.State.Digest = unknownVersion
		}
		l.Rows[name] = row
	}
}
