package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// The FHIR API takes a known patient's absent or empty list for a true one. This file refuses each selection
// that would join a Patient and such a list which have never belonged together.

// selectionCheck is one call of checkSelection.
type selectionCheck struct {
	*Cluster
	source     *Backup
	options    RestoreOptions
	isSelected func(key string) bool
	omittedIDs []string // sorted

	mutex        sync.Mutex
	emptiedLists map[string][]emptiedList // by the key of their Patient
}

// emptiedList is a list of a known patient that has content in the cluster, and none in the backup.
type emptiedList struct {
	key         string
	patientHash uint64 // of the cluster's Patient
	isImported  bool   // an import has added one of its entries, or has written it since the backup
}

// checkSelection refuses a key or a prefix that matches no record, as a mistyped one would.
// It also refuses a Patient without its lists, and an empty list without its Patient.
func (c *Cluster) checkSelection(ctx context.Context, source *Backup, options RestoreOptions) error {
	s := &selectionCheck{
		Cluster: c, source: source, options: options, isSelected: options.getSelector(),
		omittedIDs: slices.Sorted(slices.Values(source.Summary.OmittedRecordIDs)), emptiedLists: map[string][]emptiedList{},
	}
	keys, prefixes := slices.Compact(slices.Sorted(slices.Values(options.Keys))), slices.Clone(options.Prefixes)
	// With Overwrite, this key removes the cluster's damaged list of deletions, which the backup may lack.
	keys = slices.DeleteFunc(keys, func(key string) bool { return key == keylessDeletionsKey })
	err := bulk.RunTasks(ctx, options.Options, func(ctx context.Context, submit bulk.SubmitFunc) error {
		_, err := source.VisitRecords(func(record bulk.Record) error {
			if record.IsOmitted {
				return ctx.Err()
			}
			if index, ok := slices.BinarySearch(keys, record.Key); ok {
				keys = slices.Delete(keys, index, index+1)
			}
			prefixes = slices.DeleteFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(record.Key, prefix) })
			if check := s.selectCheck(record.Plaintext); check != nil {
				return submit(bulk.Task{Run: check})
			}
			return ctx.Err()
		})
		return err
	})
	switch {
	case err != nil:
		return err
	case len(keys) > 0:
		return fmt.Errorf("the backup has no record with the key %q, so no record was written", keys[0])
	case len(prefixes) > 0:
		return fmt.Errorf("the backup has no record with the prefix %q, so no record was written", prefixes[0])
	}
	return s.checkEmptiedLists(ctx)
}

// readsAsEmpty reports whether list has neither an entry nor the mark of an incomplete list.
func readsAsEmpty(list envelope.Plaintext) bool {
	return !chart.HasEntries(list.Value) && !envelope.HasIncompleteMark(list.Provenance)
}

func hasImportedEntry(list []byte) bool {
	return slices.ContainsFunc(cmp.Or(fhir.ParseBundle(list), fhir.NewBundle()).Entries, (*fhir.Entry).HasSource)
}

func getPatientKey(key string) string { return chart.FormatPatientKey(chart.ParsePatientID(key)) }

func formatChartPrefix(key string) string { return chart.FormatKey(chart.ParsePatientID(key), "") }

// selectCheck returns nil if the backup's record needs no comparison with the cluster.
func (s *selectionCheck) selectCheck(saved envelope.Plaintext) func(context.Context) error {
	key := saved.Key
	switch {
	case chart.ParsePatientID(key) == "":
	case chart.IsPatientKey(key):
		if len(s.omittedIDs) > 0 && s.isSelected(key) && chart.HasEntries(saved.Value) {
			return func(ctx context.Context) error { return s.checkOmittedLists(ctx, key) }
		}
	case !s.isSelected(key):
		if s.isSelected(getPatientKey(key)) && !readsAsEmpty(saved) {
			return func(ctx context.Context) error { return s.checkUnselectedList(ctx, key) }
		}
	case s.options.Overwrite && readsAsEmpty(saved):
		savedMarks := provenance.Decode(saved)
		return func(ctx context.Context) error { return s.findEmptiedList(ctx, key, savedMarks) }
	}
	return nil
}

// isListMissing reports whether the list with key would read as empty once the restore has made its patient known.
func (s *selectionCheck) isListMissing(ctx context.Context, key string) (bool, error) {
	patient, err := s.ReadIfDecryptable(ctx, getPatientKey(key))
	if err != nil {
		return false, err
	}
	// A killed import removes a Patient first, and its write that empties the list may still be in flight.
	if !chart.HasEntries(patient.Value) && !patient.Version.IsZero() && !s.options.IsDryRun {
		if _, err := s.Records.FenceRecord(ctx, key); err != nil && !errors.Is(err, records.ErrUndecryptable) {
			return false, bulk.DescribeRecordError(key, err)
		}
	}
	list, err := s.ReadIfDecryptable(ctx, key)
	// A client's Patient in a vacated chart may be another person than the backup's.
	mayReplacePerson := s.options.Overwrite && provenance.Decode(list.Plaintext).GetDepartureTime() != 0 && !hasImportedEntry(patient.Value)
	if chart.HasEntries(patient.Value) && !mayReplacePerson {
		return false, err
	}
	isEdited := !list.Version.IsZero() && !provenance.Decode(bulk.GetPlaintext(list)).IsImported
	keepsEdit := isEdited && !s.options.Overwrite
	return err == nil && !keepsEdit && readsAsEmpty(list.Plaintext), err
}

func (s *selectionCheck) checkUnselectedList(ctx context.Context, key string) error {
	if isMissing, err := s.isListMissing(ctx, key); !isMissing {
		return err
	}
	return fmt.Errorf("the selection has %s but not %s, whose entries the cluster lacks, so that list would read as "+
		"empty; no record was written; use --prefix %s", getPatientKey(key), key, formatChartPrefix(key))
}

// checkOmittedLists compares record IDs, because the backup lacks the key of an omitted record.
func (s *selectionCheck) checkOmittedLists(ctx context.Context, patientKey string) error {
	keys, _ := chart.ListKeys(chart.ParsePatientID(patientKey)) // the FHIR API serves no chart with an invalid ID
	for _, key := range keys {
		if _, isOmitted := slices.BinarySearch(s.omittedIDs, s.source.keyring.GetRecordID(key).String()); !isOmitted {
			continue
		}
		isMissing, err := s.isListMissing(ctx, key)
		if err != nil {
			return err
		}
		if isMissing {
			return fmt.Errorf("the selection has %s, but the backup omits %s, so that list would read as empty; "+
				"no record was written; first restore that list from another backup", patientKey, key)
		}
	}
	return nil
}

// findEmptiedList adds the list with key, which is empty in the backup, to s.emptiedLists if it is one.
func (s *selectionCheck) findEmptiedList(ctx context.Context, key string, saved provenance.Provenance) error {
	list, err := s.ReadIfDecryptable(ctx, key)
	if err != nil || !chart.HasEntries(list.Value) {
		return err
	}
	patientKey := getPatientKey(key)
	patient, err := s.ReadIfDecryptable(ctx, patientKey)
	if err != nil || !chart.HasEntries(patient.Value) {
		return err
	}
	stored := provenance.Decode(list.Plaintext)
	hasLaterMark := !stored.HasSameImports(saved) && !stored.HasSameImports(provenance.Provenance{}) // a blind write leaves none
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.emptiedLists[patientKey] = append(s.emptiedLists[patientKey], emptiedList{
		key: key, patientHash: provenance.HashValue(patient.Plaintext), isImported: hasLaterMark || hasImportedEntry(list.Value),
	})
	return nil
}

// checkEmptiedLists accepts a list whose Patient returns to the backup too. It also accepts the removal of
// entries that only clients have added, if the Patient is unchanged since the backup.
func (s *selectionCheck) checkEmptiedLists(ctx context.Context) error {
	if len(s.emptiedLists) == 0 {
		return nil
	}
	var flags, foreignKeys []string
	_, err := s.source.VisitRecords(func(saved bulk.Record) error {
		isRefused := func(list emptiedList) bool {
			return list.isImported || list.patientHash != provenance.HashValue(saved.Plaintext)
		}
		if !s.isSelected(saved.Key) && slices.ContainsFunc(s.emptiedLists[saved.Key], isRefused) {
			flags = append(flags, "--key "+saved.Key)
		}
		delete(s.emptiedLists, saved.Key)
		return ctx.Err()
	})
	for _, lists := range s.emptiedLists {
		for _, list := range lists {
			foreignKeys = append(foreignKeys, list.key)
		}
	}
	const problem = "selected lists have entries in the cluster and none in the backup, so each would read as empty " +
		"beside the cluster's Patient; no record was written"
	switch {
	case err == nil && len(foreignKeys) > 0:
		return fmt.Errorf("%s; the backup lacks their Patients, so leave out and edit %s", problem, joinFirstItems(foreignKeys))
	case err == nil && len(flags) > 0:
		return fmt.Errorf("%s; to return their Patients to the backup too, add %s", problem, joinFirstItems(flags))
	}
	return err
}

// joinFirstItems sorts items.
func joinFirstItems(items []string) string {
	const maxCount = 100
	slices.Sort(items)
	if len(items) > maxCount {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:maxCount], " "), len(items)-maxCount)
	}
	return strings.Join(items, " ")
}
