package fhirimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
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
	isReviewed := func(chartID string) bool { return slices.Contains(s.options.ReviewedChartIDs, chartID) }
	chartIDs := slices.DeleteFunc(slices.Collect(maps.Keys(s.reassignedCharts)), isReviewed)
	err = s.visitChartLists(ctx, chartIDs, func(_ context.Context, key string, list records.Record) error {
		isOnlyClosed := list.IsClosed() && list.Deleted && list.Writer == "" // It never had a value.
		if !chart.IsPatientKey(key) && !isOnlyClosed && !provenance.Decode(bulk.GetPlaintext(list)).IsImported {
			mutex.Lock()
			defer mutex.Unlock()
			editedKeys = append(editedKeys, key)
		}
		return nil
	})
	slices.Sort(editedKeys)
	return editedKeys, err
}

// visitChartLists calls visit concurrently for each list of the charts with chartIDs that was ever written.
// A list that does not decrypt has no value.
func (r *importRun) visitChartLists(
	ctx context.Context,
	chartIDs []string,
	visit func(ctx context.Context, key string, list records.Record) error,
) error {
	visitList := func(ctx context.Context, key string) error {
		list, err := r.Records.Read(ctx, key)
		if err != nil && !errors.Is(err, records.ErrUndecryptable) {
			return bulk.DescribeRecordError(key, err)
		}
		if list.Version.IsZero() {
			return nil
		}
		return visit(ctx, key, list)
	}
	return r.visitChartKeys(ctx, chartIDs, visitList)
}

// visitChartKeys calls visit concurrently for each key that a list of the charts with chartIDs can have.
func (r *importRun) visitChartKeys(
	ctx context.Context, chartIDs []string, visit func(ctx context.Context, key string) error,
) error {
	return bulk.RunTasks(ctx, r.options.Options, func(_ context.Context, submit bulk.SubmitFunc) error {
		for _, chartID := range chartIDs {
			for _, resourceType := range chart.ResourceTypes {
				key := chart.FormatKey(chartID, resourceType)
				if err := submit(bulk.Task{Run: func(ctx context.Context) error { return visit(ctx, key) }}); err != nil {
					return err
				}
			}
		}
		return nil
	})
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
