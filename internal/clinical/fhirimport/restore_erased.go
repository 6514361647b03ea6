package fhirimport

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file keeps a restore from returning an erased patient to the chart that the patient had in the backup.

// erasedRows are the rows of one source's ledger of a list that may be about erased patients, without Medications.
type erasedRows struct {
	source   string
	rows     map[fhir.Name]merge.Row
	patients []fhir.SourcePatient // the erased ones
	persons  []identity.Person    // see listErasedPersons
}

// addErasedLists notes the lists of a ledger shard of the backup that have entries of s.ErasedPatients.
func (s *ledgerGuard) addErasedLists(saved bulk.Record) {
	source, _ := bulk.ParseStateKey(saved.Key)
	shard, _, _ := bulk.DecodeState[ledgerShard](saved.Plaintext) // a damaged shard names nobody
	for patient, binding := range shard.Bindings {
		if id := newSourcePatient(source, patient); s.ErasedPatients[id] && binding.Person != nil && binding.Rival == nil {
			s.erasedPersons[id] = *binding.Person
		}
	}
	for key, ledger := range shard.Ledgers {
		patients := map[fhir.SourcePatient]bool{}
		for _, row := range ledger.ListPatientRows(key, false) {
			if row.IsMerged && s.ErasedPatients[newSourcePatient(source, row.Patient)] {
				patients[row.Patient] = true
			}
		}
		if len(patients) == 0 {
			continue
		}
		erased := erasedRows{source: source, rows: map[fhir.Name]merge.Row{}, patients: slices.Collect(maps.Keys(patients))}
		for patient := range patients {
			for name, row := range ledger.Rows {
				if !name.IsMedication() && row.MayBelongTo(patient, key) {
					erased.rows[name] = row
				}
			}
		}
		s.erasedRows[key] = append(s.erasedRows[key], erased)
	}
}

// RemoveErasedEntries implements bulk.LedgerGuard.
func (s *ledgerGuard) RemoveErasedEntries(list envelope.Plaintext) (_ envelope.Plaintext, isChanged bool) {
	if len(s.erasedRows[list.Key]) == 0 {
		return list, false
	}
	bundle := cmp.Or(fhir.ParseBundle(list.Value), fhir.NewBundle())
	for _, erased := range s.erasedRows[list.Key] {
		var ok bool
		erased.persons = s.listErasedPersons(erased)
		if bundle.Entries, ok = erased.removeEntries(bundle.Entries); !ok || len(bundle.Entries) == 0 {
			return list, false
		}
	}
	s.filteredKeys.Store(list.Key, true)
	s.hasSkippedList.Store(true)
	marks := provenance.Decode(list)
	for _, erased := range s.erasedRows[list.Key] {
		marks.SetMark(erased.source, 0) // Otherwise the merge takes each removed entry for a client's deletion.
	}
	list.Value = bundle.Encode()
	marks.SetIncomplete(provenance.RestoreOwner, true)
	return marks.AttachTo(list), true
}

// listErasedPersons returns the person of each of erased.patients. That is zero if the backup has no undisputed one.
func (s *ledgerGuard) listErasedPersons(erased erasedRows) (persons []identity.Person) {
	for _, patient := range erased.patients {
		persons = append(persons, s.erasedPersons[newSourcePatient(erased.source, patient)])
	}
	return persons
}

// mayBeErasedPatient reports whether entry, a Patient, has no source and may describe one of e.persons.
func (e erasedRows) mayBeErasedPatient(entry *fhir.Entry) bool {
	person := identity.ParsePerson(entry.GetResource())
	mayBeSame := func(other identity.Person) bool { return !person.IsProvablyOther(other) }
	return !entry.HasSource() && (len(e.persons) == 0 || slices.ContainsFunc(e.persons, mayBeSame))
}

// returnsErasedEntries reports whether the backup's list with key has entries that RemoveErasedEntries has not removed.
func (s *ledgerGuard) returnsErasedEntries(key string) bool {
	_, isFiltered := s.filteredKeys.Load(key)
	return len(s.erasedRows[key]) > 0 && !isFiltered
}

// removeEntries returns entries without those of e, and without the Medications that only those reference.
// ok is false if it cannot tell which entries those are.
func (e erasedRows) removeEntries(entries []*fhir.Entry) (_ []*fhir.Entry, ok bool) {
	for name, row := range e.rows {
		entryCount := len(entries)
		url := fhir.FormatFullURL(e.source, name)
		entries = slices.DeleteFunc(entries, func(entry *fhir.Entry) bool { return entry.GetSourceURL() == url })
		isMarked := len(entries) < entryCount
		// A client may have copied the entry, or dropped its fullUrl.
		entries = slices.DeleteFunc(entries, func(entry *fhir.Entry) bool {
			description := entry.GetDescription()
			return !entry.HasSource() && (!isMarked && description.Name == name || description.Digest.HasSameContent(row.GetBase()))
		})
		if !isMarked && name.GetType() == "Patient" && slices.ContainsFunc(entries, e.mayBeErasedPatient) {
			return nil, false // The patient map may have replaced the id.
		}
	}
	return e.removeUnreferencedMedications(entries), true
}

// removeUnreferencedMedications returns entries without the Medications of e.source that no other entry leads to.
func (e erasedRows) removeUnreferencedMedications(entries []*fhir.Entry) []*fhir.Entry {
	isMedication := func(entry *fhir.Entry) bool {
		return entry.GetSourceName() == e.source && entry.GetDescription().Name.IsMedication()
	}
	isKept := map[*fhir.Entry]bool{}
	var keepEntry func(*fhir.Entry)
	keepEntry = func(entry *fhir.Entry) {
		isKept[entry] = true
		if entry.HasSource() && entry.GetSourceName() != e.source {
			return
		}
		for _, reference := range fhir.ListMedicationReferences(entry.GetResource()) {
			for _, target := range entries {
				if !isKept[target] && isMedication(target) && target.GetDescription().Name == reference.Target {
					keepEntry(target)
				}
			}
		}
	}
	for _, entry := range entries {
		if !isMedication(entry) {
			keepEntry(entry)
		}
	}
	return slices.DeleteFunc(entries, func(entry *fhir.Entry) bool { return !isKept[entry] })
}

// checkErasedLeftover takes a key with returnsErasedEntries whose list is as in the backup.
func (s *ledgerGuard) checkErasedLeftover(ctx context.Context, key string) error {
	list, err := s.store.ReadIfDecryptable(ctx, key)
	if err == nil && len(listSourceURLs(list.Value)) > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.leftoverKeys = append(s.leftoverKeys, key)
	}
	return err
}

// ListErasedLeftovers implements bulk.LedgerGuard.
func (s *ledgerGuard) ListErasedLeftovers() []string {
	if s.IsOwnBackup {
		return nil // The erasure has examined this cluster's lists, so an operator has kept those entries.
	}
	return s.leftoverKeys
}
