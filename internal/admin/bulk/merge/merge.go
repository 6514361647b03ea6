// Package merge decides what an import does to one list. It performs no I/O.
//
// The merge is three-way, by resource. The base of a resource is the digest of the source's version
// that was last merged into the list. A source that still has the base changes nothing. An entry that
// still has the base follows the source. If neither has it and they differ, that is a Conflict.
//
// A client may replace the whole record, so the bases are kept in a Ledger, in another record. The
// two cannot be written atomically. The caller therefore writes the Ledger with an Intent, then the
// record, whose Provenance names the Intent, and then the Ledger without the Intent.
package merge

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Change is what an export says about one resource of a list.
type Change struct {
	fhir.Description        // only the Name, unless State.Presence is Present
	Text             []byte // nil unless State.Presence is Present
	State            SourceState
	IsUnordered      bool
}

// Source is the part of Input that is the same for every list of an import.
type Source struct {
	Name string
	// OwnsLegacyLists means that the lists which release 0.1.0 imported are presumed to come from this source.
	OwnsLegacyLists bool
	Resolutions     map[Conflict]Resolution
}

// Input is the argument of ApplyChanges, which does not modify it.
type Input struct {
	Source
	Key     string
	Version wire.Version // zero if the record was never written
	Record  envelope.Plaintext
	Ledger  Ledger
	Changes []Change
	// CompleteAt is the export's time if Changes has every resource that the source has for the list, and otherwise 0.
	CompleteAt int64
	Now        int64 // Unix microseconds

	// Few merges need the following, so the caller supplies them on demand.
	FindMedication  func(fhir.Name) *fhir.Entry  // the source's newest version, or nil
	GetOtherLedgers func() map[string]Ledger     // of this list, by source
	IsSlotUnused    func(slot wire.Version) bool // see conditional.IsSlotUnused
}

// Counts are numbers of entries.
type Counts struct {
	Added   int64 `json:"added"`
	Updated int64 `json:"updated"`
	Removed int64 `json:"removed"`
}

// Result is the outcome of ApplyChanges.
type Result struct {
	// Ledger must be stored before Record. Once Record is stored too, Ledger.CommitIntent replaces it.
	Ledger    Ledger
	Record    *envelope.Plaintext // without Key and Writer; nil if the record needs no write
	IsChanged bool                // Record has a new value, and not only a new provenance
	KeepsEdit bool                // a client's edit or deletion of a resource in Changes stays
	Counts    Counts
	Conflicts []Conflict
}

type merger struct {
	Input
	provenance Provenance
	bundle     *fhir.Bundle
	entries    entryIndex
	rows       map[fhir.Name]Row
	changes    map[fhir.Name]Change
	bases      map[fhir.Name]fhir.Digest
	written    map[fhir.Name]bool // the resources that this merge has put into the list
	// mayHideDeletions means that a client may have removed resources of the source that have no base.
	mayHideDeletions bool
	result           Result
}

// ApplyChanges applies the changes of an export to one list.
func ApplyChanges(input Input) Result {
	m := &merger{
		Input: input, provenance: DecodeProvenance(input.Record), bundle: fhir.NewBundle(),
		rows: map[fhir.Name]Row{}, changes: map[fhir.Name]Change{}, written: map[fhir.Name]bool{},
	}
	maps.Copy(m.rows, input.Ledger.Rows)
	m.result.Ledger = Ledger{Rows: m.rows, LastWriteID: input.Ledger.LastWriteID, Intents: input.Ledger.Intents}
	for _, change := range input.Changes {
		if m.changes[change.Name] = change; !change.IsUnordered {
			m.setState(change.Name, change.State)
		}
	}
	isReplaced := false
	if input.Version.IsZero() {
		m.provenance.IsImported = true
	} else if !input.Record.Deleted {
		if m.bundle = fhir.ParseBundle(input.Record.Value); m.bundle == nil {
			if m.resolveConflict(Conflict{Reason: ReasonNotBundle, Digests: strconv.FormatUint(hashValue(input.Record), 16)}) != TakeSource {
				m.result.KeepsEdit = true
				return m.result
			}
			m.bundle, m.provenance, isReplaced = fhir.NewBundle(), Provenance{Origin: Origin{IsImported: true}}, true
		}
	}
	m.entries, m.result.IsChanged = newEntryIndex(m.bundle), isReplaced
	m.bases = m.recoverBases()
	recoveredBases := maps.Clone(m.bases)
	m.adoptLegacyEntries()
	m.mayHideDeletions = m.hasUnrecordedImport()
	m.mergeResources()
	m.mergeMedications()
	m.prepareWrite(recoveredBases)
	return m.result
}

func (m *merger) setState(name fhir.Name, state SourceState) {
	m.rows[name] = Row{State: state, History: m.rows[name].History}
}

// mergeResources also retries the removals that earlier imports left undone.
func (m *merger) mergeResources() {
	for name, row := range m.rows {
		if _, ok := m.changes[name]; !ok && row.State.Presence != Present {
			m.changes[name] = Change{Description: fhir.Description{Name: name}, State: row.State}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.changes)) {
		if !m.isIncluded(name) {
			m.mergeResource(m.changes[name])
		}
	}
}

func (m *merger) mergeResource(change Change) {
	base, target := m.bases[change.Name], change.Digest
	if target == base {
		m.result.KeepsEdit = m.result.KeepsEdit || !m.provenance.IsImported && !base.IsZero() && !m.hasUneditedEntry(change.Name)
		return
	}
	entry := m.findEntry(change)
	var stored fhir.Digest
	if entry != nil {
		stored = entry.GetDescription().Digest
	} else if base.IsZero() && m.mayHideDeletions && !m.isIncluded(change.Name) && !change.IsUnordered {
		base, m.bases[change.Name] = unknownBase, unknownBase
	}
	resolution := TakeSource
	switch {
	case isVersion(stored, target) && change.IsUnordered:
		return
	case isVersion(stored, target), isVersion(stored, base) && !change.IsUnordered:
	case !target.IsZero() && target.Content == base.Content && !change.IsUnordered:
		resolution = KeepStored // the source changed only meta
	default:
		resolution = m.resolveConflict(Conflict{Resource: string(change.Name), Reason: getReason(change, base), Digests: stored.String() + "-" + target.String()})
		if resolution == TakeSource && entry != nil && !entry.HasSource() && base.IsZero() && !m.OwnsLegacyLists {
			entry = nil // it may be another source's resource with the same id
		}
	}
	switch {
	case resolution == TakeSource:
		m.applyChange(entry, change)
		m.setState(change.Name, change.State)
		m.bases[change.Name] = target
	case resolution == KeepStored && !change.IsUnordered:
		m.bases[change.Name], m.result.KeepsEdit = target, true
	}
}

func getReason(change Change, base fhir.Digest) Reason {
	switch {
	case change.IsUnordered:
		return ReasonUnknownOrder
	case base.IsZero() || base == unknownBase:
		return ReasonUnknownHistory
	}
	return ReasonBothChanged
}

// prepareWrite sets the result's Record and Intent. A write is needed also if only a base has
// changed, because the record's mark selects the bases. It is needed after an interrupted import,
// whose write could otherwise still take effect.
func (m *merger) prepareWrite(recoveredBases map[fhir.Name]fhir.Digest) {
	writeID := max(m.Ledger.LastWriteID, m.provenance.getMark(m.Name), m.provenance.DefaultWriteID)
	for _, intent := range m.Ledger.Intents {
		writeID = max(writeID, intent.WriteID)
	}
	next := conditional.GetSuccessor(m.Version)
	intent := Intent{WriteID: max(m.Now, writeID+1), Slot: Slot{next.Counter, next.Origin, next.Sequence, next.UnixNano}}
	needsWrite, lastBases := m.result.IsChanged || len(m.Ledger.Intents) > 0, m.Ledger.getLastBases()
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		if m.bases[name] != lastBases[name] {
			intent.Bases = append(intent.Bases, Base{name, m.bases[name], m.written[name]})
		}
		needsWrite = needsWrite || m.bases[name] != recoveredBases[name]
	}
	if !needsWrite && len(intent.Bases) == 0 {
		return
	}
	record := envelope.Plaintext{Value: m.Record.Value, Deleted: m.Record.Deleted || m.Version.IsZero()}
	if m.result.IsChanged {
		record = envelope.Plaintext{Value: m.encodeBundle()}
		m.result.IsChanged = !bytes.Equal(record.Value, m.Record.Value)
	}
	if len(record.Value) > wire.MaxValueBytes {
		m.result = Result{Ledger: m.result.Ledger, Conflicts: []Conflict{{Key: m.Key, Reason: ReasonTooLarge}}}
		return
	}
	m.provenance.setMark(m.Name, intent.WriteID)
	m.provenance.BackupTime = 0
	m.result.Record = new(m.provenance.AttachTo(record))
	m.result.Ledger.Intents = append(slices.Clone(m.Ledger.Intents), intent)
}

// encodeBundle sorts a list that no client has edited, so that its bytes do not depend on the order of imports.
func (m *merger) encodeBundle() []byte {
	m.bundle.Entries = slices.DeleteFunc(m.bundle.Entries, func(entry *fhir.Entry) bool { return m.entries.removed[entry] })
	if m.provenance.IsImported {
		sortKeys := make(map[*fhir.Entry]string, len(m.bundle.Entries))
		for _, entry := range m.bundle.Entries {
			if sortKeys[entry] = entry.GetFullURL(); strings.Contains(sortKeys[entry], "/Medication/") {
				sortKeys[entry] = "~" + sortKeys[entry] // included resources come last
			}
		}
		slices.SortStableFunc(m.bundle.Entries, func(a, b *fhir.Entry) int { return cmp.Compare(sortKeys[a], sortKeys[b]) })
	}
	return m.bundle.Encode()
}
