// Package merge decides what an import does to one list. It performs no I/O.
//
// The merge is three-way, by resource. The base of a resource is the digest of the source's version
// that was last merged into the list. A source that still has the base changes nothing. An entry that
// still has the base follows an export. Any other difference between the source and the base is a Conflict,
// which each later merge finds again, because the Ledger keeps the source's state.
//
// A client may replace the whole record, so the Ledger is in another record. The two cannot be written
// atomically. The caller therefore writes the Steps for an undo, then the Ledger with an Intent, then the
// record, whose Provenance names the Intent, and then the Ledger without the Intent.
package merge

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// Change is what an export says about one resource of a list.
type Change struct {
	fhir.Description        // only the Name, unless State.Presence is Present
	Text             []byte // nil unless State.Presence is Present
	State            order.SourceState
	IsUnordered      bool
	IsDeparture      bool // the resource's patient leaves the chart
	IsLegacy         bool // see Legacy; State may then be zero
	isStored         bool // the Ledger has the only copy of Text
}

// Checks has what a comparison of the ledgers shows about a list, apart from the changes.
type Checks struct {
	IsOversized   bool               // the export's resources alone exceed a value, so the changes have no texts
	OutdatedNames map[fhir.Name]bool // of the export's resources of which the ledgers have a newer state
	// TakenMedications have a TakeSource in their own records. StaleMedications differ from those for another cause.
	TakenMedications, StaleMedications []fhir.Name
	// StatedLinks has fhir.ListMergedPatients of the export's Patients of this chart, whether or not the list takes them.
	StatedLinks map[fhir.Name][]string
	// ExcludedIdentifiers has fhir.ListIdentifiers of the export's resources that have an excluded status.
	ExcludedIdentifiers map[fhir.Name][]string
}

// Source is the part of Input that is the same for every list of a run.
type Source struct {
	Name string
	// OwnsLegacyLists means that the lists which release 0.1.0 imported are presumed to come from this source.
	OwnsLegacyLists  bool
	HasLegacyLists   bool     // the source has adopted such a list
	HasLegacyHistory bool     // that release has written the cluster, or one whose backup it has received
	CheckedTypes     []string // of which an earlier run has imported a complete export
	Resolutions      map[Conflict]Resolution
	RunNumber        int64
	ConfirmsLedger   bool // an operator says that a restored Ledger has had every import again
	IsUndo           bool
	UndoneRun        int64 // the number of the run that an undo reverts
	// RevertedMedications has, for an undo, the first undone run that has changed each Medication's own record.
	RevertedMedications map[fhir.Name]int64
	// UnfinishedRun is the number of the last interrupted import whose changes the lists may still lack after this one, or 0.
	UnfinishedRun int64
	// FirstVersionedRun is, for an import, the first run that has kept the version in a reference to a Medication.
	FirstVersionedRun     int64
	AwaitsRepeatedImports bool // the Ledger is restored, and no operator has confirmed it
	// ListWithheldVersions is Ledger.ListWithheldVersions of a Medication's own record. It may be nil.
	ListWithheldVersions func(fhir.Name) []Statement
}

// Input is the argument of ApplyChanges, which does not modify it.
type Input struct {
	Source
	Key             string
	Version         wire.Version // zero if the record was never written
	Record          envelope.Plaintext
	IsUndecryptable bool
	// IsBlocked means that the source may not change the chart. No resolution applies, and no Medication is added.
	IsBlocked bool
	Ledger    Ledger
	Changes   []Change
	UndoSteps []Step // newest first
	// Complete is the export if Changes has every resource that the source has for the list, and otherwise zero.
	Complete order.Export
	Now      int64 // Unix microseconds
	// Coverage is the verdict of the list's patients after the command, or nil if the merge does not change that.
	Coverage *listcoverage.Verdict
	// HasBoundPatient means that Coverage is the verdict of at least one patient, even if its Status is None.
	HasBoundPatient bool
	// ListTypes are added to the record, a chart's Patient, if it needs a write.
	ListTypes envelope.ListTypes
	// IsDeparturePass means that the merge only removes the entries of patients that leave the chart.
	IsDeparturePass bool
	IsReassigned    bool // the command changes the chart's person
	Checks
	Snapshot *Snapshot // the Result.Snapshot of this run's previous merge of the list, or nil

	// Few merges need the following, so the caller supplies them on demand.
	FindMedication  func(fhir.Name) *fhir.Entry  // the source's newest version, or nil
	GetOtherLedgers func() map[string]Ledger     // of this list, by source
	IsSlotUnused    func(slot wire.Version) bool // see records.Store.IsSlotUnused
	// KeepsRemovedPatient is Ledger.KeepsRemovedPatient for the Patient of the list's chart, after the command. It may be nil.
	KeepsRemovedPatient func() bool
	// HasLaterPatient reports whether the Patient of the list's chart is from a run that a restore may have taken from the list.
	// isOpen means that the list has that conflict already. It may be nil.
	HasLaterPatient func(isOpen bool) bool
	// HasRemovedPatient reports whether the Patient list of the list's chart has lost its last entry. It may be nil.
	HasRemovedPatient func() bool
	// MayBeOtherSourcesList reports whether the cluster has another source, and the chart's Patient names the list. It may be nil.
	MayBeOtherSourcesList func() bool
}

// Action is what a merge does to an entry.
type Action string

// The values of Action.
const (
	ActionAdd    Action = "add"
	ActionUpdate Action = "update"
	ActionRemove Action = "remove"
)

// EntryChange is the change of one entry.
type EntryChange struct {
	Action    Action    `json:"action"`
	Key       string    `json:"key"`
	Resource  fhir.Name `json:"resource"`
	IsPending bool      `json:"pending,omitempty"` // an interrupted write has made it
	IsForeign bool      `json:"foreign,omitempty"` // that write is another source's or a client's
}

// Result is the outcome of ApplyChanges.
type Result struct {
	Steps []Step // must be stored before Ledger
	// Ledger must be stored before Record. Once Record is stored too, Ledger.CommitIntent replaces it.
	Ledger          Ledger
	Record          *envelope.Plaintext // without Key and Writer; nil if the record needs no write
	EntryChanges    []EntryChange
	Snapshot        *Snapshot // nil unless the Ledger had an Intent or an entry changes
	IsChanged       bool      // Record has a new value, and not only a new provenance
	KeepsEdit       bool      // a client's edit or deletion of a resource of the source stays
	IsAheadOfLedger bool      // so Ledger must be stored even without rows, for a run with ConfirmsLedger
	NeedsMark       bool      // the list could not take its changes, so the caller must store the result of MarkIncomplete
	IsAdopted       bool      // the list had entries of release 0.1.0, which are now the source's
	HasUnordered    bool      // the outcome of a Change depends on the order of exports
}

// OnlyRemovesEntries reports whether the merge removes an entry, and changes no other.
func (r Result) OnlyRemovesEntries() bool {
	isOther := func(change EntryChange) bool { return change.Action != ActionRemove }
	return len(r.EntryChanges) > 0 && !slices.ContainsFunc(r.EntryChanges, isOther)
}

type merger struct {
	Input
	provenance provenance.Provenance
	bundle     *fhir.Bundle
	entries    entryIndex
	rows       map[fhir.Name]Row
	changes    map[fhir.Name]Change // after recordChanges, only those that state the source's newest version
	bases      map[fhir.Name]fhir.Digest
	rewrites   map[fhir.Name]rewrite
	// pinnedNames are those of the pinned entries that are not the source's, and so have no element in rewrites.
	pinnedNames []fhir.Name
	// mayHideDeletions means that a client may have removed resources of the source that have no base.
	mayHideDeletions bool
	changesMarks     bool
	result           Result
}

func newMerger(input Input) *merger {
	m := &merger{
		Input: input, provenance: provenance.Decode(input.Record), bundle: fhir.NewBundle(),
		rows: map[fhir.Name]Row{}, changes: map[fhir.Name]Change{}, rewrites: map[fhir.Name]rewrite{},
	}
	if input.IsBlocked {
		m.Resolutions = nil
	}
	m.markErasure()
	maps.Copy(m.rows, input.Ledger.Rows)
	m.result.Ledger = Ledger{Rows: m.rows, LastWriteID: input.Ledger.LastWriteID, Intents: input.Ledger.Intents}
	m.result.Ledger.Truncated = input.Ledger.Truncated
	m.result.Ledger.Coverage = input.Ledger.Coverage
	for _, change := range input.Changes {
		m.changes[change.Name] = change
	}
	return m
}

// ApplyChanges applies the changes of an export, or the steps of an undo, to one list.
func ApplyChanges(input Input) Result {
	m := newMerger(input)
	if input.Version.IsZero() {
		m.provenance.IsImported = true
	} else if !input.Record.Deleted {
		m.bundle = fhir.ParseBundle(input.Record.Value)
	}
	if input.IsUndecryptable {
		return skipList(input, DetailUndecryptable)
	}
	if input.IsOversized {
		return skipList(input, DetailTooLarge)
	}
	if m.bundle == nil {
		return skipList(input, DetailNotBundle)
	}
	m.entries = newEntryIndex(m.bundle)
	readWriteID := m.provenance.GetMark(m.Name)
	m.bases = m.recoverBases()
	recoveredBases := maps.Clone(m.bases)
	m.inspectEntries()

	previousRows, previousBases := maps.Clone(m.rows), maps.Clone(m.bases)
	m.updateStatements()
	m.mergeRows()

	m.recordEdits()
	m.recordSteps(previousRows, previousBases)
	m.recordEndedAcceptances()
	m.prepareWrite(recoveredBases)
	if m.result.Record != nil && len(m.result.Record.Value) > wire.MaxValueBytes {
		return skipList(input, DetailTooLarge)
	}
	m.result.EntryChanges = m.listEntryChanges()
	m.addRewritesToSnapshot(readWriteID)
	return m.result
}

// inspectEntries corrects the bases for what the Ledger cannot know: blind writes, restores and lists that predate it.
func (m *merger) inspectEntries() {
	m.result.Snapshot = m.getSnapshot()
	m.result.IsAheadOfLedger = m.isAheadOfLedger()
	m.adoptLegacyEntries()
	m.checkFoundEntries()
	m.checkBlindWrite()
	m.checkDepartingEntries()
	m.mayHideDeletions = m.hasUnrecordedImport()
}

// updateStatements puts the source's states after the export or the undo into the rows.
func (m *merger) updateStatements() {
	m.checkVersionIDs()
	m.recordChanges()
	m.checkLegacyEntries()
	m.revertSteps()
}

// mergeRows brings each entry to the state in its row, and reports the conflicts that remain.
func (m *merger) mergeRows() {
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		if !m.isIncluded(name) {
			m.mergeRow(name)
		}
	}
	missingTargets := m.mergeMedications()
	if m.pinMedications() {
		missingTargets = slices.DeleteFunc(missingTargets, m.isUnreferenced)
	}
	for _, target := range missingTargets {
		m.reportCondition(Conflict{Resource: target, Reason: ReasonIncompleteResource, Detail: DetailMissingMedication})
	}
	m.checkMedicationVersions()
	m.checkMergedPatients()
	m.checkClientCopies()
	m.checkRemovedPatient()
	m.checkLaterPatient()
	m.checkTruncation()
	m.updateIncompleteMark()
	m.updateCoverage()
}

// prepareWrite sets the result's Record and Intent. A write is needed also if only a base has
// changed, because the record's mark selects the bases. It is needed after an interrupted import,
// whose write could otherwise still take effect, and after a blind write or a restore, to tell it from later edits.
func (m *merger) prepareWrite(recoveredBases map[fhir.Name]fhir.Digest) {
	mark := m.provenance.GetMark(m.Name)
	writeID := max(m.Ledger.LastWriteID, mark, m.provenance.DefaultWriteID)
	for _, intent := range m.Ledger.Intents {
		writeID = max(writeID, intent.WriteID)
	}
	next := m.Version.NextSlot()
	intent := Intent{WriteID: max(m.Now, writeID+1), Slot: Slot{next.Counter, next.Origin, next.Sequence, next.UnixNano}}
	needsWrite := m.result.IsChanged || len(m.Ledger.Intents) > 0 || mark < m.Ledger.LastWriteID ||
		m.ConfirmsLedger && m.isAheadOfLedger()
	needsWrite = needsWrite || m.changesMarks
	lastBases := m.Ledger.getLastBases()
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		if m.bases[name] != lastBases[name] {
			intent.Bases = append(intent.Bases, Base{name, m.bases[name], m.isWritten(name)})
		}
		needsWrite = needsWrite || m.bases[name] != recoveredBases[name]
	}
	if !needsWrite && len(intent.Bases) == 0 {
		return
	}
	record := envelope.Plaintext{Value: m.Record.Value, Deleted: m.Record.Deleted || m.Version.IsZero()}
	if m.Version.IsZero() && m.changesMarks {
		record = newEmptyList()
	}
	if m.result.IsChanged {
		record = envelope.Plaintext{Value: m.encodeBundle()}
		m.result.IsChanged = !bytes.Equal(record.Value, m.Record.Value)
	}
	if !record.Deleted {
		m.updateMissingEntries()
	}
	m.recordRemovals()
	m.provenance.SetMark(m.Name, intent.WriteID)
	if m.result.IsChanged && (m.IsDeparturePass || m.followsRemovedPatient()) {
		m.provenance.SetDepartureTime(intent.WriteID)
	}
	if m.IsReassigned {
		m.provenance.SetReassignmentTime(intent.WriteID)
	}
	m.provenance.AddListTypes(m.ListTypes)
	m.provenance.BackupTime = 0
	m.result.Record = new(m.provenance.AttachToSuccessor(record, m.Version))
	m.result.Ledger.Intents = append(slices.Clone(m.Ledger.Intents), intent)
	m.result.Ledger.Closed = m.listClosedConflicts()
}

// encodeBundle sorts a list that no client has edited, so that its bytes do not depend on the order of imports.
func (m *merger) encodeBundle() []byte {
	m.bundle.RecordCandidates(m.entries.removed)
	m.bundle.Entries = slices.DeleteFunc(m.bundle.Entries, func(entry *fhir.Entry) bool { return m.entries.removed[entry] })
	if m.provenance.IsImported {
		sortKeys := make(map[*fhir.Entry]string, len(m.bundle.Entries))
		for _, entry := range m.bundle.Entries {
			sortKeys[entry] = entry.GetSourceURL()
			if strings.Contains(sortKeys[entry], "/Medication/") {
				sortKeys[entry] = "~" + sortKeys[entry] // included resources come last
			}
		}
		slices.SortStableFunc(m.bundle.Entries, func(a, b *fhir.Entry) int { return cmp.Compare(sortKeys[a], sortKeys[b]) })
	}
	return m.bundle.Encode()
}
