package backup

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file marks a list as incomplete if a restore cannot tell whose it is. See journal/restored-persons.md.

// skipRecord leaves out record, which may be another person's, and marks current if that is older.
func (r *recordRestorer) skipRecord(ctx context.Context, current records.Record, record bulk.Record, isOutdated bool) (Difference, error) {
	difference := Difference{Key: record.Key, Reason: ReasonOtherPerson, Writer: current.Writer, IsDeleted: current.Deleted}
	if !isOutdated || r.isDryRun {
		return difference, nil
	}
	marks, isMarked, err := r.guard.PrepareSkip(ctx, record.Plaintext, bulk.GetPlaintext(current))
	difference.isMarked = isMarked
	if err != nil || !isMarked {
		return difference, err
	}
	if chart.IsPatientKey(record.Key) && chart.HasEntries(record.Value) && !chart.HasEntries(current.Value) {
		if difference.unprovenKeys, err = r.markSurvivors(ctx, record.Key); err != nil {
			return difference, err
		}
	}
	return difference, r.addMarks(ctx, record.Key, current, marks)
}

// markSurvivors precedes the skip of the lost Patient with key. The restored binding lets an import store that Patient
// again, beside the surviving entries of the chart's next person, so only an operator may remove these marks.
func (r *recordRestorer) markSurvivors(ctx context.Context, key string) (markedKeys []string, err error) {
	var marks provenance.Provenance
	marks.SetIncomplete(provenance.RestoreOwner, true)
	for listKey := range r.guard.ListUnprovenLists(key) {
		list, err := r.ReadIfDecryptable(ctx, listKey)
		if err == nil && chart.HasEntries(list.Value) {
			markedKeys = append(markedKeys, listKey)
			err = r.addMarks(ctx, listKey, list, marks)
		}
		if err != nil {
			return nil, err
		}
	}
	return markedKeys, nil
}

// markUnprovenLists precedes the write of the Patient with key, which would make those lists an answer.
func (r *recordRestorer) markUnprovenLists(ctx context.Context, key string) (markedKeys []string, err error) {
	for listKey, marks := range r.guard.ListUnprovenLists(key) {
		list, err := r.ReadIfDecryptable(ctx, listKey)
		if err == nil && list.Key == listKey {
			err = r.addMarks(ctx, listKey, list, marks)
		}
		if err != nil {
			return nil, err
		}
		if marks.IsIncomplete(provenance.RestoreOwner) {
			markedKeys = append(markedKeys, listKey)
		}
	}
	return markedKeys, nil
}

// addMarks adds the incomplete marks of marks to current. A backup still replaces the result if it would replace current.
func (r *recordRestorer) addMarks(ctx context.Context, key string, current records.Record, marks provenance.Provenance) error {
	if stored := provenance.Decode(current.Plaintext); !stored.AddIncompleteMarks(marks) {
		return nil
	}
	next := r.newMarkedCopy(current, current.Value, marks)
	if current.Version.IsZero() {
		oldest := provenance.Provenance{Origin: provenance.Origin{IsImported: true, BackupTime: bulk.PlaceholderBackupTime}}
		oldest.SetMark(provenance.RestoreOwner, 0) // An imported list without any mark would count as one of release 0.1.0.
		oldest.AddIncompleteMarks(marks)
		empty := envelope.Plaintext{Key: key, Writer: r.Identity.ID, Deleted: true}
		if fhir.IsValidType(path.Base(key)) { // A tombstone would make a patch answer "not found".
			empty.Value = fhir.NewBundle().Encode()
			empty.Deleted = false
		}
		next = oldest.AttachToSuccessor(empty, current.Version)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := r.Records.RestoreValue(ctx, current.Version, records.RestoredValue{
		Plaintext: next, FollowsLostWrites: current.Version.IsZero() && r.followsRecovery(),
	})
	return err
}

// removeMarks implements RestoreOptions.KeepsStored. The Counts have the lists that have lost a mark as stored.
func (c *Cluster) removeMarks(ctx context.Context, source *Backup, options RestoreOptions) (bulk.Counts, error) {
	keys, err := listMarkCandidates(ctx, source, options)
	if err != nil {
		return bulk.Counts{}, err
	}
	t := newTally(options, int64(len(keys)))
	err = bulk.RunTasks(ctx, options.Options, func(_ context.Context, submit bulk.SubmitFunc) (err error) {
		for index := 0; err == nil && index < len(keys); index++ {
			err = submit(bulk.Task{Run: func(ctx context.Context) error { return c.removeMark(ctx, keys[index], t) }})
		}
		return err
	})
	_ = t.bar.Exit() // a progress bar's output is optional
	if err == nil && t.counts.Stored == 0 {
		err = errors.New("no selected record has the mark of a restore; only import removes other marks, see maskstore import conflicts")
	}
	return t.counts, err
}

func (c *Cluster) removeMark(ctx context.Context, key string, t *tally) error {
	_, err := c.Records.Update(ctx, key, func(current records.Record) (envelope.Plaintext, error) {
		if !provenance.Decode(current.Plaintext).IsIncomplete(provenance.RestoreOwner) {
			return envelope.Plaintext{}, bulk.ErrUnchanged
		}
		return merge.MarkIncomplete(provenance.RestoreOwner, false, current.Version, bulk.GetPlaintext(current)), nil
	})
	switch {
	case err == nil:
		return t.addDifference(Difference{Key: key, Reason: ReasonOtherPerson, IsReplaced: true})
	case errors.Is(err, bulk.ErrUnchanged):
		return nil
	}
	return bulk.DescribeRecordError(key, err)
}

// listMarkCandidates returns the selected keys that a restore of source may have marked.
func listMarkCandidates(ctx context.Context, source *Backup, options RestoreOptions) ([]string, error) {
	if !options.hasSelection() {
		return nil, errors.New("--keep-stored needs --key or --prefix")
	}
	isSelected := options.getSelector()
	candidates := map[string]bool{}
	addKeys := func(keys ...string) {
		for _, key := range keys {
			if chart.ParsePatientID(key) != "" && isSelected(key) {
				candidates[key] = true
			}
		}
	}
	addKeys(options.Keys...)
	_, err := source.VisitRecords(func(record bulk.Record) error {
		addKeys(record.Key)
		if chart.IsPatientKey(record.Key) {
			listKeys, _ := chart.ListKeys(chart.ParsePatientID(record.Key)) // a chart with an invalid ID has no lists
			addKeys(listKeys...)
		}
		return ctx.Err()
	})
	return slices.Sorted(maps.Keys(candidates)), err
}
