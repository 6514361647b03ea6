package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// This file records the types of a chart's lists in its Patient. See journal/list-types.md.

// chartTypes are types of the lists of one chart for which the source has resources.
type chartTypes struct {
	ChartID   string
	Types     envelope.ListTypes
	IsVisited bool // the command has merged one of those lists
}

// listTypeIndex collects the types until the merge reaches the Patients, which follow all other lists.
type listTypeIndex struct {
	// Both queues are by the shard of the chart's Patient key.
	collected *plan.ShardQueue[chartTypes]
	remaining *plan.ShardQueue[chartTypes] // that no write of the merge has recorded

	reader    *plan.ShardReader[chartTypes] // of collected; nil until the first Patient
	nextShard int                           // that reader returns next
	charts    map[string]chartTypes         // those of the shard before nextShard that takeTypes has not returned
}

func newListTypeIndex(options plan.Options) *listTypeIndex {
	return &listTypeIndex{
		collected: plan.NewShardQueue[chartTypes](options),
		remaining: plan.NewShardQueue[chartTypes](options),
	}
}

func (x *listTypeIndex) close() error {
	if x.reader != nil {
		x.reader.Close()
	}
	return errors.Join(x.collected.Close(), x.remaining.Close())
}

// addList collects the type of the list with key, if its ledger has resources. It is safe for concurrent use.
func (x *listTypeIndex) addList(key string, ledger merge.Ledger, isVisited bool) error {
	chartID := chart.ParsePatientID(key)
	if chartID == "" || chart.IsPatientKey(key) || !ledger.HasResources() {
		return nil
	}
	types := chart.AddListType(envelope.ListTypes{}, path.Base(key))
	return x.collected.Add(getPatientKeyShard(chartID), chartTypes{ChartID: chartID, Types: types, IsVisited: isVisited})
}

// addRemaining is safe for concurrent use.
func (x *listTypeIndex) addRemaining(chartID string, types envelope.ListTypes) error {
	return x.remaining.Add(getPatientKeyShard(chartID), chartTypes{ChartID: chartID, Types: types})
}

func getPatientKeyShard(chartID string) int { return plan.GetShard(chart.FormatPatientKey(chartID)) }

// takeTypes returns the types of the chart with chartID, which the caller must record or pass to addRemaining.
// Its calls must follow those of addList, in the order of the shards.
func (x *listTypeIndex) takeTypes(ctx context.Context, chartID string) (envelope.ListTypes, error) {
	err := x.advanceTo(ctx, getPatientKeyShard(chartID))
	types := x.charts[chartID].Types
	delete(x.charts, chartID)
	return types, err
}

// advanceTo reads shard, which is plan.ShardCount at the end. The visited charts before it become remaining ones.
func (x *listTypeIndex) advanceTo(ctx context.Context, shard int) error {
	if x.reader == nil {
		x.reader = x.collected.OpenReader(context.WithoutCancel(ctx)) // it outlives the merge's context
	}
	for ; x.nextShard <= shard; x.nextShard++ {
		for _, chartID := range slices.Sorted(maps.Keys(x.charts)) {
			if skipped := x.charts[chartID]; skipped.IsVisited {
				if err := x.addRemaining(chartID, skipped.Types); err != nil {
					return err
				}
			}
		}
		encoded, readErr := x.reader.ReadShard(x.nextShard)
		items, decodeErr := encoded.Decode()
		if err := cmp.Or(readErr, decodeErr); err != nil {
			return err
		}
		x.charts = mergeChartTypes(items)
	}
	return nil
}

// mergeChartTypes returns the union of items for each chart, by its ID.
func mergeChartTypes(items []chartTypes) map[string]chartTypes {
	if len(items) == 0 {
		return nil
	}
	charts := map[string]chartTypes{}
	for _, item := range items {
		item.Types = item.Types.Merge(charts[item.ChartID].Types)
		item.IsVisited = item.IsVisited || charts[item.ChartID].IsVisited
		charts[item.ChartID] = item
	}
	return charts
}

// recordsListTypes reports whether the current pass gives the Patients their types.
func (r *importRun) recordsListTypes() bool { return r.pass == passChanges && !r.options.IsDryRun }

// collectListTypes notes what the merge of list means for the Patient of its chart.
func (r *importRun) collectListTypes(list *listUpdate) error {
	switch {
	case !r.recordsListTypes() || list.isBlocked:
		return nil
	case !chart.IsPatientKey(list.Key):
		return r.listTypes.addList(list.Key, list.result.Ledger, true)
	case list.lacksListTypes:
		return r.listTypes.addRemaining(chart.ParsePatientID(list.Key), list.listTypes)
	}
	return nil
}

// storeRemainingListTypes updates the Patients that the merge has not written.
func (r *importRun) storeRemainingListTypes(ctx context.Context) error {
	if err := r.listTypes.advanceTo(ctx, plan.ShardCount); err != nil {
		return err
	}
	return bulk.RunTasks(ctx, r.options.Options, func(ctx context.Context, submitTask bulk.SubmitFunc) error {
		submit := r.addSizeEstimates(submitTask)
		reader := r.listTypes.remaining.OpenReader(ctx)
		defer reader.Close()
		for shard := range plan.ShardCount {
			encoded, readErr := reader.ReadShard(shard)
			items, decodeErr := encoded.Decode()
			err := cmp.Or(readErr, decodeErr)
			for index := 0; err == nil && index < len(items); index++ {
				err = submit(bulk.Task{Run: func(ctx context.Context) error { return r.storeListTypes(ctx, items[index]) }})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// storeListTypes never creates the Patient record, because that would change whom the chart admits.
func (r *importRun) storeListTypes(ctx context.Context, listed chartTypes) error {
	key := chart.FormatPatientKey(listed.ChartID)
	stored, err := r.ReadIfDecryptable(ctx, key)
	r.listSize.AddSample(len(stored.Value))
	if err == nil && lacksListTypes(stored, listed.Types) {
		err = r.updateProvenance(ctx, key, func(current records.Record) (envelope.Plaintext, bool) {
			return merge.AddListTypes(listed.Types, current.Version, bulk.GetPlaintext(current)), lacksListTypes(current, listed.Types)
		})
	}
	return bulk.DescribeRecordError(key, err)
}

// lacksListTypes reports whether patient was ever written, and does not name all of types.
func lacksListTypes(patient records.Record, types envelope.ListTypes) bool {
	stored := envelope.FindListTypes(patient.Provenance)
	return !patient.Version.IsZero() && stored.Merge(types) != stored
}
