package merge

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirapi"
	"pickett.example/maskstore/internal/util/rawjson"
)

// A dose has a meaning only together with its Medication, which a list's prescriptions share. So every merge ends with
// one check of every entry, whoever wrote it: if the list has another Medication than the entry's last author saw, the
// entry is pinned, which means that it gets a contained copy of the one that its author saw. An entry of the source is
// then in conflict with the source. See journal/medication-versions.md.

// medicationTexts has, for one author, each Medication of the source that the merged list has in another version.
// The text is that which the author saw, or the result of fhir.FormatUnknownMedication.
type medicationTexts map[fhir.Name][]byte

// authorTexts has the medicationTexts of each kind of author.
type authorTexts struct {
	stored   medicationTexts           // for an entry that the merge has left as it was
	outdated medicationTexts           // the same, if the entry is the source's but lacks the source's current content
	source   medicationTexts           // for an entry to which the merge has given the source's content
	reverted map[int64]medicationTexts // for an entry that an undo has returned to its state before a run, by its number

	firstRevertedRun int64 // of an undo: the first run whose change of one of the list's Medications it takes back
	changesDrug      bool  // the merged list lacks one of stored, or has a version for which fhir.HasSameDrug is false
}

// pinMedications requires that the merge has brought the Medications and all other entries to their new states.
// It reports whether it has pinned an entry.
func (m *merger) pinMedications() (hasPinned bool) {
	if !m.isPatientList() {
		return false
	}
	texts := &authorTexts{
		stored: m.listReplacedMedications(false), outdated: m.listReplacedMedications(true), source: m.listSourceMedications(),
		reverted: map[int64]medicationTexts{}, firstRevertedRun: m.UndoneRun,
	}
	for name := range texts.outdated {
		texts.firstRevertedRun = min(texts.firstRevertedRun, cmp.Or(m.RevertedMedications[name], m.UndoneRun))
	}
	for name, text := range texts.stored {
		entry := m.findEntry(newRemoval(name))
		texts.changesDrug = texts.changesDrug || entry == nil || !fhir.HasSameDrug(text, entry.GetResource())
	}
	if len(texts.outdated)+len(texts.source)+len(m.Resolutions) == 0 && !m.IsUndo {
		return false
	}
	names := m.indexOwnEntries()
	m.keepUnwrittenReversions()
	getResolver := sync.OnceValue(func() fhirapi.MedicationResolver {
		return fhirapi.NewMedicationResolver(fhirapi.ListName{PatientID: chart.ParsePatientID(m.Key), Type: path.Base(m.Key)}, m.bundle)
	})
	// All copies precede the first pin, because a Medication with an ingredient can be both copied and pinned.
	pinnedTexts, pinnedMedications := map[*fhir.Entry][]byte{}, medicationTexts{}
	hasOwnVersion := map[*fhir.Entry]bool{}
	for _, selectsMedications := range []bool{true, false} {
		for _, entry := range m.bundle.Entries {
			name := names[entry]
			if name.IsMedication() != selectsMedications {
				continue
			}
			seenTexts := m.selectSeenTexts(entry, name, texts)
			if versions := m.listReferencedVersions(entry, name); len(versions) > 0 {
				seenTexts = combineTexts(seenTexts, versions)
				hasOwnVersion[entry] = true
			}
			if seenTexts != nil && len(pinnedMedications) > 0 { // a pin may give them other ingredients than this author saw
				seenTexts = combineTexts(pinnedMedications, seenTexts)
			}
			if len(seenTexts) > 0 {
				pinnedTexts[entry] = m.containMedications(entry, name, seenTexts, getResolver())
			}
			if selectsMedications && pinnedTexts[entry] != nil {
				pinnedMedications[name] = entry.GetResource()
			}
		}
	}
	for _, entry := range slices.Clone(m.bundle.Entries) {
		if text := pinnedTexts[entry]; text != nil {
			m.pinEntry(entry, names[entry], text, hasOwnVersion[entry])
			hasPinned = true
		}
	}
	return hasPinned
}

// keepUnwrittenReversions sets IsKept for each prescription whose state an undo reverts without a write of its entry.
// No check then compares that state with the Medications, and a client may have written the same text.
func (m *merger) keepUnwrittenReversions() {
	for name, earlier := range m.Ledger.Rows {
		row, hasRow := m.rows[name]
		isReverted := earlier.IsKept || !row.State.Digest.HasSameContent(earlier.State.Digest)
		if m.IsUndo && hasRow && isReverted && !row.State.Digest.IsZero() && !name.IsMedication() && !m.isWritten(name) {
			row.IsKept = true
			m.rows[name] = row
		}
	}
}

// combineTexts returns the union of texts and preferred.
func combineTexts(texts, preferred medicationTexts) medicationTexts {
	combined := medicationTexts{}
	maps.Copy(combined, texts)
	maps.Copy(combined, preferred)
	return combined
}

// selectSeenTexts returns the texts of the last author of entry, or nil if that needs no check.
// name is empty unless entry is the source's.
func (m *merger) selectSeenTexts(entry *fhir.Entry, name fhir.Name, texts *authorTexts) medicationTexts {
	switch state := m.rows[name].State.Digest; {
	case m.entries.removed[entry]:
		return nil
	case name == "":
		return texts.stored
	case m.isWritten(name) && m.IsUndo: // which also repeats the steps of earlier undos
		runNumber := m.findRevertedRun(name)
		if texts.reverted[runNumber] == nil {
			texts.reverted[runNumber] = m.listUnrevertedMedications(runNumber)
		}
		return texts.reverted[runNumber]
	case m.isWritten(name) && m.isWithheld(name): // the source may have changed its ingredients since
		return listUnknownIngredients(entry)
	case m.isWritten(name):
		return texts.source
	case m.followsMedications(name, entry, texts):
		return nil
	case state.IsZero() || !m.bases[name].HasSameContent(state) || !m.hasSourceContent(name, entry):
		return texts.outdated
	}
	return texts.stored
}

// findRevertedRun returns the run before which the entry called name had the text that this undo has written.
func (m *merger) findRevertedRun(name fhir.Name) int64 {
	record := m.rewrites[name]
	if record.revertedRun != 0 {
		return record.revertedRun
	}
	for _, step := range m.UndoSteps { // A Medication has followed its own record instead of a step.
		if step.Name == name && step.Text != nil && fhir.ParseDescription(step.Text).Digest.HasSameContent(record.current) {
			return step.RunNumber
		}
	}
	return m.UndoneRun
}

// indexOwnEntries returns the name of each entry that is certainly the source's.
func (m *merger) indexOwnEntries() map[*fhir.Entry]fhir.Name {
	names := map[*fhir.Entry]fhir.Name{}
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		if entry, isAmbiguous := m.findReplaceableEntry(newRemoval(name)); entry != nil && !isAmbiguous {
			names[entry] = name
		}
	}
	return names
}

// listReplacedMedications returns authorTexts.stored, or authorTexts.outdated if isOutdated.
// Only an entry that is not outdated may get a Medication that the list has never had.
func (m *merger) listReplacedMedications(isOutdated bool) medicationTexts {
	texts := medicationTexts{}
	for name, record := range m.rewrites {
		if !m.isIncluded(name) || record.current.HasSameContent(record.original) {
			continue
		}
		last := m.Ledger.Rows[name].findLastVersion()
		switch {
		case record.originalText != nil:
			texts[name] = record.originalText
		case (isOutdated || !last.IsZero()) && !last.HasSameContent(record.current), m.isWithheld(name):
			texts[name] = fhir.FormatUnknownMedication(name) // it returns, and its removal may have pinned nothing
		}
	}
	return texts
}

// findLastVersion returns the last base that is the digest of a resource, or zero.
func (r Row) findLastVersion() fhir.Digest {
	for _, revision := range slices.Backward(r.History) {
		if !revision.Base.IsZero() && revision.Base != unknownBase {
			return revision.Base
		}
	}
	return fhir.Digest{}
}

// listSourceMedications returns authorTexts.source.
func (m *merger) listSourceMedications() medicationTexts {
	texts := medicationTexts{}
	for name, row := range m.rows {
		if !m.isIncluded(name) {
			continue
		}
		stored := getDigest(m.findEntry(newRemoval(name)))
		if stored.IsZero() {
			continue
		}
		if text := m.findWithheldText(name); text != nil {
			texts[name] = text
		} else if stored.Content != row.State.Digest.Content {
			texts[name] = m.findSourceText(name)
		}
	}
	return texts
}

// findSourceText returns the source's newest version of a Medication.
func (m *merger) findSourceText(name fhir.Name) []byte {
	if change, isStated := m.changes[name]; isStated && change.Text != nil {
		return change.Text
	}
	if entry := m.FindMedication(name); entry != nil {
		return entry.GetResource()
	}
	return fhir.FormatUnknownMedication(name)
}

// isWithheld reports whether name is a Medication of which the source may have a version that its own record lacks.
func (m *merger) isWithheld(name fhir.Name) bool {
	return name.IsMedication() && m.ListWithheldVersions != nil && len(m.ListWithheldVersions(name)) > 0
}

// listUnknownIngredients returns the texts for a Medication of whose ingredients no version is known to belong to it.
func listUnknownIngredients(medication *fhir.Entry) medicationTexts {
	texts := medicationTexts{}
	for _, reference := range fhir.ListMedicationReferences(medication.GetResource()) {
		texts[reference.Target] = fhir.FormatUnknownMedication(reference.Target)
	}
	return texts
}

// findWithheldText returns nil unless isWithheld.
// A withheld version is known to belong only to the prescriptions of its own export.
func (m *merger) findWithheldText(name fhir.Name) (text []byte) {
	if !m.isWithheld(name) {
		return nil
	}
	for _, statement := range m.ListWithheldVersions(name) {
		if statement.Text != nil && !statement.isIncomplete() && m.hasWrittenOnlyExport(statement.State.Export.Sequence) {
			return statement.Text
		}
		text = fhir.FormatUnknownMedication(name)
	}
	return text
}

// hasWrittenOnlyExport reports whether the export with sequence has stated each prescription that this merge has written.
func (m *merger) hasWrittenOnlyExport(sequence int64) bool {
	for name := range m.rewrites {
		if !name.IsMedication() && m.isWritten(name) && m.rows[name].State.Export.Sequence != sequence {
			return false
		}
	}
	return true
}

// ListWithheldVersions returns the versions that may be the source's newest, but that the list has not taken.
// It omits deletions, and versions with the content of the list's.
func (l Ledger) ListWithheldVersions() (statements []Statement) {
	for name, row := range l.Rows {
		isWithheld := func(conflict Conflict) bool {
			return conflict.Resource == string(name) && conflict.Reason != ReasonUnknownOrder && conflict.withholdsChange() &&
				conflict.Detail != DetailIncomplete
		}
		if slices.ContainsFunc(l.Conflicts, isWithheld) && !row.State.Digest.IsZero() {
			statements = append(statements, row.Statement)
		}
		for _, statement := range row.Unordered {
			if digest := statement.State.Digest; !digest.IsZero() && !digest.HasSameContent(row.State.Digest) {
				statements = append(statements, statement)
			}
		}
	}
	return statements
}

// listUnrevertedMedications returns authorTexts.reverted of the run with runNumber.
func (m *merger) listUnrevertedMedications(runNumber int64) medicationTexts {
	loggedTexts := medicationTexts{}
	for _, step := range m.UndoSteps {
		if step.RunNumber == runNumber && step.Text != nil {
			loggedTexts[step.Name] = step.Text
		}
	}
	texts, earlierBases := medicationTexts{}, m.getBasesBeforeRun(runNumber)
	for name := range m.rows {
		if !m.isIncluded(name) {
			continue
		}
		stored, base, earlierBase := getDigest(m.findEntry(newRemoval(name))), m.bases[name], earlierBases[name]
		switch logged := loggedTexts[name]; {
		case logged != nil:
			if !stored.HasSameContent(fhir.ParseDescription(logged).Digest) {
				texts[name] = logged
			}
		case !earlierBase.IsZero() && !earlierBase.HasSameContent(base): // a later run has changed it
			texts[name] = fhir.FormatUnknownMedication(name)
		case !stored.IsZero() && stored.Content != base.Content: // a client has edited it, perhaps since the run
			texts[name] = fhir.FormatUnknownMedication(name)
		}
	}
	return texts
}

// getBasesBeforeRun returns nil if no row's History shows a write of the undone run with runNumber.
func (m *merger) getBasesBeforeRun(runNumber int64) map[fhir.Name]fhir.Digest {
	for _, step := range m.UndoSteps {
		if step.RunNumber != runNumber || !m.isWritten(step.Name) {
			continue
		}
		history := m.Ledger.Rows[step.Name].History
		for index := len(history) - 1; index > 0; index-- {
			if history[index-1].Base == step.Base && history[index].Base == step.NextBase {
				return m.Ledger.getBases(history[index].WriteID - 1)
			}
		}
	}
	return nil
}

// followsMedications reports whether entry, whose content this merge has not changed, is what the source prescribes
// together with the current versions of its Medications.
func (m *merger) followsMedications(name fhir.Name, entry *fhir.Entry, texts *authorTexts) bool {
	row := m.rows[name]
	isStatedLater := m.IsUndo && row.RunNumber > texts.firstRevertedRun
	mayHaveLostVersion := row.RunNumber < m.FirstVersionedRun && !name.IsMedication() && texts.changesDrug
	isNeverStated := row.Status == Found && row.State.Export.Sequence == 0 // so its state may be a client's version
	mayBeOutdated := m.isWithheld(name) || m.mayMissChange(name)
	isKept := row.IsKept || m.isResolvedNow(name, KeepStored)
	if isKept || isStatedLater || isNeverStated || mayBeOutdated || mayHaveLostVersion {
		return false
	}
	return m.hasSourceContent(name, entry) &&
		!slices.ContainsFunc(m.listVersionedTargets(entry.GetResource()), versionedTarget.isOtherVersion)
}

// hasSourceContent reports whether entry has the content of its row's state, apart from appended notes.
func (m *merger) hasSourceContent(name fhir.Name, entry *fhir.Entry) bool {
	_, hasContent := fhir.FindAddedNotes(entry.GetResource(), m.rows[name].State.Digest, m.provenance.HasNotationEdit)
	return hasContent
}

// mayMissChange reports whether an unfinished import or an unordered statement may have a newer state of the resource
// called name than its row. No pin of that resource ends while that is so.
func (m *merger) mayMissChange(name fhir.Name) bool {
	return m.rows[name].RunNumber < m.UnfinishedRun || len(m.rows[name].Unordered) > 0
}

// findMedicationName returns the source's Medication that reference names in an entry of the source, or "".
func (m *merger) findMedicationName(reference string) fhir.Name {
	target := fhir.ParseReference(reference)
	isOwn := target.BaseURL == "" || target.BaseURL+"/" == fhir.FormatFullURL(m.Name, "")
	if !isOwn || !target.Name.IsMedication() {
		return ""
	}
	return target.Name
}

// resolveMedications returns, for each reference in entry, the source's Medication that readers get for it, or "".
func (m *merger) resolveMedications(entry *fhir.Entry, isOwn bool, resolve fhirapi.MedicationResolver) map[string]fhir.Name {
	names := map[string]fhir.Name{}
	rawjson.ReplaceMemberStrings(entry.GetResource(), "reference", func(reference string) string {
		names[reference] = ""
		if target := resolve(entry, reference); target != nil {
			if name := m.getEntryName(target); m.entries.removed[target] || m.findEntry(newRemoval(name)) == target {
				names[reference] = name
			}
		} else if isOwn { // a client may have dropped or replaced its fullUrl
			names[reference] = m.findMedicationName(reference)
		}
		return reference
	})
	return names
}

// containMedications returns the resource of entry with copies of its Medications, or nil unless it references one of
// seenTexts, directly or as an ingredient. name is empty unless entry is the source's.
func (m *merger) containMedications(entry *fhir.Entry, name fhir.Name, seenTexts medicationTexts, resolve fhirapi.MedicationResolver) []byte {
	isAffected, targets := false, m.resolveMedications(entry, name != "", resolve)
	text := fhir.ContainMedications(entry.GetResource(), func(reference string) []byte {
		target, isDirect := targets[reference]
		if !isDirect {
			target = m.findMedicationName(reference)
		}
		if target == "" || target == name {
			return nil
		}
		copied := seenTexts[target]
		if copied != nil {
			isAffected = true
		} else if medication := m.findEntry(newRemoval(target)); medication != nil {
			copied = medication.GetResource()
		}
		isMissingIngredient := !isDirect && copied == nil // its reference would get whichever version arrives
		hidesConflict := isDirect && m.isUnapprovedVersion(name, reference, copied)
		if isMissingIngredient || hidesConflict {
			return fhir.FormatUnknownMedication(target)
		}
		return copied
	})
	if !isAffected {
		return nil
	}
	return text
}

// pinEntry gives entry the result of containMedications. name is empty unless entry is the source's.
// hasOwnVersion means that text has a result of listReferencedVersions, which no later merge could find again.
func (m *merger) pinEntry(entry *fhir.Entry, name fhir.Name, text []byte, hasOwnVersion bool) {
	description := fhir.ParseDescription(text)
	m.provenance.IsImported = false
	if name == "" {
		entry.SetResource(text, description)
		m.pinnedNames = append(m.pinnedNames, description.Name)
		m.result.IsChanged = true
		return
	}
	row := m.rows[name]
	hasSourceText := getDigest(entry) == row.State.Digest
	isProvisional := hasSourceText && m.isWritten(name) && !m.IsUndo && !hasOwnVersion
	if change, isStated := m.changes[name]; isStated {
		row.Text = change.Text
	} else if hasSourceText {
		row.Text = entry.GetResource()
	}
	row.IsKept = row.IsKept || m.IsUndo // a client's write of an earlier list can remove the pin
	m.applyChange(entry, newStoredChange(name, description.Digest, text))
	m.rows[name] = row
	switch base := m.bases[name]; {
	case base.IsZero() || base == unknownBase: // the entry is in conflict already, or was kept after the source's removal
	case isProvisional && !m.isWritten(name) && m.isResolvedNow(name, TakeSource): // the operator has seen this very pin
	case isProvisional:
		m.bases[name] = deriveProvisionalBase(entry)
	default:
		m.bases[name] = derivePinnedBase(entry)
	}
	// A conflict names the digest of its entry, so those that the merge has reported are outdated.
	ledger := &m.result.Ledger
	ledger.Conflicts = slices.DeleteFunc(ledger.Conflicts, func(conflict Conflict) bool { return conflict.Resource == string(name) })
	m.mergeRow(name)
}

// isResolvedNow reports whether this run has resolution for a conflict of the resource called name.
func (m *merger) isResolvedNow(name fhir.Name, resolution Resolution) bool {
	isResolved := func(conflict Conflict) bool {
		return conflict.Resource == string(name) && m.Resolutions[conflict.WithoutDetail()] == resolution
	}
	return slices.ContainsFunc(m.Ledger.Conflicts, isResolved) || slices.ContainsFunc(m.Ledger.Closed, isResolved)
}

// derivePinnedBase returns the base of an entry that was just pinned. It is the digest of no resource, so both sides
// count as changed. An undo tells by it that nobody has edited the entry since.
func derivePinnedBase(entry *fhir.Entry) fhir.Digest {
	base := getDigest(entry)
	base.Content[0] ^= 0xff
	return base
}

// deriveProvisionalBase is derivePinnedBase for the source's own version, which the merge that wrote it has pinned.
// Such an entry has nothing that a later version of the source could overwrite.
func deriveProvisionalBase(entry *fhir.Entry) fhir.Digest {
	base := getDigest(entry)
	base.Content[1] ^= 0xff
	return base
}

// isUneditedPin reports whether entry is as the merge left it that has pinned it and has set base.
func isUneditedPin(entry *fhir.Entry, base fhir.Digest) bool {
	return entry != nil && (base == derivePinnedBase(entry) || base == deriveProvisionalBase(entry))
}

// releasesPin reports whether change may replace a provisional pin, because the source has stated the resource or
// one of its Medications again. If the list still has another Medication, pinMedications repeats the pin.
func (m *merger) releasesPin(entry *fhir.Entry, change Change, isStated bool) bool {
	if entry == nil || m.bases[change.Name] != deriveProvisionalBase(entry) || m.IsUndo || m.IsBlocked || m.mayMissChange(change.Name) {
		return false
	}
	if _, isPinnedNow := m.rewrites[change.Name]; isPinnedNow || m.isResolvedNow(change.Name, KeepStored) {
		return false
	}
	if change.Digest.IsZero() {
		return isStated && entry.EncodeOtherMembers() == nil
	}
	isMedicationStated := slices.ContainsFunc(fhir.ListMedicationReferences(change.Text), func(reference fhir.MedicationReference) bool {
		_, hasChange := m.changes[reference.Target]
		return hasChange || slices.Contains(m.TakenMedications, reference.Target)
	})
	return change.Text != nil && (isStated || isMedicationStated)
}

// isPinned reports whether a merge has pinned the entry called name. That shows a change of the source without the Ledger.
func (m *merger) isPinned(name fhir.Name) bool {
	entry := m.findEntry(newRemoval(name))
	return entry != nil && fhir.HasMedicationCopy(entry.GetResource())
}
