package fhirimport

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file decides which lists a restore marks as incomplete. See journal/restored-persons.md.

// maxClockSkew is how long before an export's start an import may have dated a write that overlapped that export.
const maxClockSkew = 24 * time.Hour

// chartEvidence is what the cluster and the backup show about the lists of one chart.
type chartEvidence struct {
	// hasSameBinding means that a surviving record shows that a patient of the backup has not left the chart since.
	hasSameBinding bool
	savedTypes     envelope.ListTypes // of the backup's lists
	changedTypes   envelope.ListTypes // of those that have a newer survivor with another value
	// survivors has the marks of the surviving lists that are an answer only with hasSameBinding, by key.
	survivors map[string]provenance.Provenance
	// emptiedLists are the backup's lists without entries that a source has written which overlapped the export.
	emptiedLists []emptiedList
	// hasRecentPatient means that such a source may have written the backup's Patient during the export.
	hasRecentPatient bool
	// vacatedLists has the provenance of the backup's lists that a departure may have left without entries, by key.
	vacatedLists     map[string]provenance.Provenance
	hasPatientRecord bool // in the backup
	// departureTimes has those of the backup's lists, by key. Only an overwrite sets it.
	departureTimes map[string]int64
	// joinedSources have an entry in the surviving Patient record, but none in the backup's.
	joinedSources []string
	// mayHaveRejoined means that a source with an entry in both has overlapped the export.
	mayHaveRejoined bool
}

type emptiedList struct {
	key          string
	marks        provenance.Provenance
	isRecent     bool // that write may have overlapped the export
	hasDeparture bool
}

func (s *ledgerGuard) updateEvidence(chartID string, change func(*chartEvidence)) {
	s.evidenceMutex.Lock()
	defer s.evidenceMutex.Unlock()
	evidence := s.evidence[chartID]
	change(&evidence)
	s.evidence[chartID] = evidence
}

func (s *ledgerGuard) getEvidence(chartID string) chartEvidence {
	s.evidenceMutex.Lock()
	defer s.evidenceMutex.Unlock()
	return s.evidence[chartID]
}

func (s *ledgerGuard) addUnprovenSurvivor(key string, marks provenance.Provenance) {
	s.updateEvidence(chart.ParsePatientID(key), func(evidence *chartEvidence) {
		if evidence.survivors == nil {
			evidence.survivors = map[string]provenance.Provenance{}
		}
		evidence.survivors[key] = marks
	})
}

func (s *ledgerGuard) confirmBinding(chartID string) {
	s.updateEvidence(chartID, func(evidence *chartEvidence) { evidence.hasSameBinding = true })
}

// addSavedList notes the type of a list of the backup, and whether a departure may have emptied it.
func (s *ledgerGuard) addSavedList(list envelope.Plaintext) {
	// Release 0.6.0 has left no departure time.
	isVacated := isEmptyList(list) && !chart.IsPatientKey(list.Key)
	s.updateEvidence(chart.ParsePatientID(list.Key), func(evidence *chartEvidence) {
		evidence.savedTypes = chart.AddListType(evidence.savedTypes, path.Base(list.Key))
		evidence.hasPatientRecord = evidence.hasPatientRecord || chart.IsPatientKey(list.Key)
		if !isVacated {
			return
		}
		if evidence.vacatedLists == nil {
			evidence.vacatedLists = map[string]provenance.Provenance{}
		}
		evidence.vacatedLists[list.Key] = provenance.Decode(list)
	})
}

// addJoinedSources compares the backup's Patient record with a survivor that is at least as new.
func (s *ledgerGuard) addJoinedSources(saved, current envelope.Plaintext) {
	savedMarks := newSourceMarks(saved.Value)
	for _, entry := range cmp.Or(fhir.ParseBundle(current.Value), fhir.NewBundle()).Entries {
		if !entry.HasSource() {
			continue
		}
		s.updateEvidence(chart.ParsePatientID(saved.Key), func(evidence *chartEvidence) {
			if source := entry.GetSourceName(); !savedMarks.IsIncomplete(source) {
				evidence.joinedSources = append(evidence.joinedSources, source)
			} else if !s.isConsistent(source) {
				evidence.mayHaveRejoined = true
			}
		})
	}
}

// PrecedesReturn reports whether a source has emptied the backup's list with key by a departure, and the chart may have
// got a source's Patient since. The surviving Patient record would make that list an answer.
func (s *ledgerGuard) PrecedesReturn(key string) bool {
	evidence := s.getEvidence(chart.ParsePatientID(key))
	list := evidence.vacatedLists[key]
	hasNewPatient := evidence.mayHaveRejoined || len(evidence.joinedSources) > 0
	hasNewWriter := slices.ContainsFunc(evidence.joinedSources, func(source string) bool { return list.GetMark(source) != 0 })
	return !s.Overwrite && (hasNewWriter || (hasNewPatient && list.GetDepartureTime() != 0))
}

// addOverlappedList notes a list of the backup that may be the result of an unbind which the export has overlapped.
// Release 0.6.0 gave such a list no departure time.
func (s *ledgerGuard) addOverlappedList(list envelope.Plaintext, overlappedSources []string) {
	isPatient := chart.IsPatientKey(list.Key)
	if !isPatient && !isEmptyList(list) {
		return
	}
	saved := provenance.Decode(list)
	emptied := emptiedList{key: list.Key, hasDeparture: saved.GetDepartureTime() != 0}
	hasWriter := false
	for _, source := range overlappedSources {
		if writeID := saved.GetMark(source); writeID != 0 {
			hasWriter = true
			emptied.marks.SetIncomplete(source, true)
			emptied.isRecent = emptied.isRecent || writeID > s.BackupTime-maxClockSkew.Microseconds()
		}
	}
	if !hasWriter || (isPatient && !emptied.isRecent) {
		return
	}
	s.updateEvidence(chart.ParsePatientID(list.Key), func(evidence *chartEvidence) {
		if isPatient {
			evidence.hasRecentPatient = true
		} else {
			evidence.emptiedLists = append(evidence.emptiedLists, emptied)
		}
	})
}

// ListUnprovenLists implements bulk.LedgerGuard.
func (s *ledgerGuard) ListUnprovenLists(patientKey string) map[string]provenance.Provenance {
	evidence := s.getEvidence(chart.ParsePatientID(patientKey))
	lists := map[string]provenance.Provenance{}
	for _, emptied := range evidence.emptiedLists {
		if emptied.isRecent || evidence.hasRecentPatient {
			lists[emptied.key] = emptied.marks
		}
	}
	if !evidence.hasSameBinding {
		maps.Copy(lists, evidence.survivors)
	}
	return lists
}

// PrepareSkip implements bulk.LedgerGuard.
func (s *ledgerGuard) PrepareSkip(ctx context.Context, saved, current envelope.Plaintext) (marks provenance.Provenance, isMarked bool, err error) {
	if _, hasOtherPerson := s.contradictedCharts.Load(chart.ParsePatientID(saved.Key)); hasOtherPerson && !s.IsOwnBackup {
		return marks, false, nil // This cluster has never had the record.
	}
	marks = newMarks(saved)
	if s.PrecedesReturn(saved.Key) { // The source's ledger may lack the return too, so its import cannot decide.
		marks.SetIncomplete(provenance.RestoreOwner, true)
	}
	marks.AddIncompleteMarks(newMarks(current))
	marks.AddIncompleteMarks(provenance.Decode(saved))
	patient, err := s.store.ReadIfDecryptable(ctx, chart.FormatPatientKey(chart.ParsePatientID(saved.Key)))
	if err != nil {
		return marks, false, err
	}
	// The cluster may have lost the entries of a source that has entered the chart since, which no other source's import knows.
	if owners := marks; !chart.IsPatientKey(saved.Key) && s.FollowsRecovery && owners.AddIncompleteMarks(newSourceMarks(patient.Value)) {
		marks.SetIncomplete(provenance.RestoreOwner, true)
	}
	_, err = s.PrepareWrite(ctx, bulk.RestoredWrite{Record: saved, IsReplaced: true, IsOutdated: true})
	return marks, true, err
}

// newMarks returns the incomplete marks that stand for the content of list. The sources' next imports decide about
// their own entries, and remove their marks. Only a restore can do that for what a client has written.
func newMarks(list envelope.Plaintext) (marks provenance.Provenance) {
	if isEmptyList(list) {
		return marks
	}
	isImported := provenance.Decode(list).IsImported
	if isImported {
		marks = newSourceMarks(list.Value)
	}
	if !isImported || len(listSourceURLs(list.Value)) == 0 {
		marks.SetIncomplete(provenance.RestoreOwner, true)
	}
	return marks
}

// newSourceMarks returns the incomplete marks of the sources that have an entry in list.
func newSourceMarks(list []byte) (marks provenance.Provenance) {
	for _, entry := range cmp.Or(fhir.ParseBundle(list), fhir.NewBundle()).Entries {
		if entry.HasSource() {
			marks.SetIncomplete(entry.GetSourceName(), true)
		}
	}
	return marks
}

func isEmptyList(list envelope.Plaintext) bool {
	return len(list.Value) == 0 || (chart.IsBundle(list.Value) && !chart.HasEntries(list.Value))
}

// listSourcesWithSameBindings returns the sources whose surviving states show that no binding has ended since the backup.
func (s *ledgerGuard) listSourcesWithSameBindings(ctx context.Context) (sources []string, err error) {
	for source, record := range s.SourceStates {
		current, isDamaged, err := readStateRecord(ctx, s.store, record.Key)
		if err != nil {
			return nil, err
		}
		if isDamaged || !current.Exists() || s.IsRestoredFromSameCluster(current) || s.IsOutdated(current, record) {
			continue
		}
		saved, _, _ := bulk.DecodeState[sourceState](record.Plaintext) // a damaged one counts as absent
		state, _, _ := bulk.DecodeState[sourceState](current.Plaintext)
		if !state.mayHaveEndedBindings(saved) {
			sources = append(sources, source)
		}
	}
	return sources, nil
}

// mayHaveEndedBindings reports whether a patient may have left its chart between the state earlier and s.
func (s *sourceState) mayHaveEndedBindings(earlier sourceState) bool {
	hasExpiredRuns := len(s.Runs) > 0 && s.Runs[0].Number > earlier.LastRunNumber+1
	return hasExpiredRuns || slices.ContainsFunc(s.Runs, func(later run) bool {
		isNew := later.Number > earlier.LastRunNumber || (later.Number == earlier.LastRunNumber && earlier.IsUnfinished)
		return (later.ChangesBindings && isNew) || (later.isUndone() && !earlier.isUndone(later.Number))
	})
}
