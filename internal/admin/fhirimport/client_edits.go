package fhirimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/chart"
	"pickett.example/maskstore/internal/records"
)

// Import moves only its own source's entries, and cannot tell which person a client's edit is about.
// So a chart with such edits loses or changes its person only after an operator has had it reviewed.

// maxNamedListCount is the number of edited lists that a refusal names.
const maxNamedListCount = 20

// addReassignedCharts notes charts from which the command moves a patient, or which it gives to another person.
func (s *bindingStage) addReassignedCharts(chartIDs ...string) {
	s.stageMutex.Lock()
	defer s.stageMutex.Unlock()
	for _, chartID := range chartIDs {
		s.reassignedCharts[chartID] = true
	}
}

// findEditedLists returns the sorted keys of the lists that clients or KeepStored have edited in the reassigned charts, apart
// from the charts in ImportOptions.ReviewedChartIDs. Package identity judges the Patient lists.
func (s *bindingStage) findEditedLists(ctx context.Context) (editedKeys []string, err error) {
	var mutex sync.Mutex
	checkList := func(ctx context.Context, key string) error {
		record, err := s.Records.Read(ctx, key)
		if err != nil && !errors.Is(err, records.ErrUndecryptable) {
			return bulk.DescribeRecordError(key, err)
		}
		if !record.Version.IsZero() && !provenance.Decode(bulk.GetPlaintext(record)).IsImported {
			mutex.Lock()
			defer mutex.Unlock()
			editedKeys = append(editedKeys, key)
		}
		return nil
	}
	chartIDs := maps.Clone(s.reassignedCharts)
	for _, chartID := range s.options.ReviewedChartIDs {
		delete(chartIDs, chartID)
	}
	err = bulk.RunTasks(ctx, s.options.Options, func(_ context.Context, submit bulk.SubmitFunc) error {
		for chartID := range chartIDs {
			for _, resourceType := range chart.ResourceTypes {
				key := chart.FormatKey(chartID, resourceType)
				if chart.IsPatientKey(key) {
					continue
				}
				if err := submit(bulk.Task{Run: func(ctx context.Context) error { return checkList(ctx, key) }}); err != nil {
					return err
				}
			}
		}
		return nil
	})
	slices.Sort(editedKeys)
	return editedKeys, err
}

// checkEditedLists refuses the command unless editedKeys, a result of findEditedLists, is empty.
func checkEditedLists(editedKeys []string) error {
	if len(editedKeys) == 0 {
		return nil
	}
	namedKeys := editedKeys[:min(len(editedKeys), maxNamedListCount)]
	var chartIDs []string
	for _, key := range namedKeys {
		chartIDs = append(chartIDs, chart.ParsePatientID(key))
	}
	return fmt.Errorf("clients or resolutions have edited %d lists of charts that this command takes from a patient "+
		"or gives to another one, so no list was written: %s; import cannot move those edits, so have a clinician "+
		"put each into its person's chart, and then pass --reviewed-chart %s",
		len(editedKeys), strings.Join(namedKeys, ", "), strings.Join(slices.Compact(chartIDs), ","))
}
