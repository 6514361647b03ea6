package forensics

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file keeps a revert from joining one person's Patient with another's lists. See journal/revert-of-a-chart.md.

// chartPlan has the steps of one chart.
type chartPlan struct {
	store   RevertStore
	options RevertOptions
	chartID string
	steps   []*step
}

// checkCharts makes conflicts of steps, and returns the removals that must precede the others.
func checkCharts(ctx context.Context, store RevertStore, options RevertOptions, steps []*step) ([]*step, error) {
	stepsByChart := map[string][]*step{}
	for _, planned := range steps {
		if chartID := chart.ParsePatientID(planned.Key); chartID != "" {
			stepsByChart[chartID] = append(stepsByChart[chartID], planned)
		}
	}
	removals := make([]*step, len(stepsByChart))
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(options.Concurrency)
	for index, chartID := range slices.Sorted(maps.Keys(stepsByChart)) {
		checks.Go(func() (err error) {
			removals[index], err = chartPlan{store, options, chartID, stepsByChart[chartID]}.checkPersons(ctx)
			return err
		})
	}
	err := checks.Wait()
	return slices.DeleteFunc(removals, func(removal *step) bool { return removal == nil }), err
}

func areDifferentPersons(first, second []byte) bool {
	return identity.ParsePatientRecord(first).Contradicts(identity.ParsePatientRecord(second))
}

// checkPersons returns a removal of the Patient if the revert gives that another person, and the chart has other steps.
func (c chartPlan) checkPersons(ctx context.Context) (removal *step, err error) {
	if !slices.ContainsFunc(c.steps, func(planned *step) bool { return planned.isWriteDue() && planned.restoresEntries }) {
		return nil, nil
	}
	current, err := c.store.ReadByID(ctx, c.store.GetRecordID(chart.FormatPatientKey(c.chartID)))
	if isUnreadable(ctx, err) {
		c.setConflicts("the chart's Patient cannot be read")
		return nil, nil
	}
	if err != nil && !errors.Is(err, records.ErrUndecryptable) {
		return nil, err
	}
	patient, final, err := c.checkPatientStep(ctx, current)
	for _, list := range c.steps {
		if err == nil && list != patient && list.isWriteDue() && list.restoresEntries && chart.HasEntries(final) {
			err = c.checkListPerson(ctx, list, final, patient != nil && patient.Outcome == OutcomeConflict)
		}
	}
	if err != nil || patient == nil || !patient.isWriteDue() || len(c.steps) == 1 {
		return nil, err
	}
	if !patient.restoresEntries {
		patient.removesPerson = patient.hasEntries
		return nil, nil
	}
	if !areDifferentPersons(current.Value, final) {
		return nil, nil
	}
	if slices.ContainsFunc(c.steps, func(planned *step) bool { return planned.Outcome == OutcomeConflict }) {
		c.setConflicts("the chart's Patient names another person now, and one of its lists is a conflict")
		return nil, nil
	}
	return newRemoval(patient, current), nil
}

func (c chartPlan) setConflicts(reason string) {
	for _, planned := range c.steps {
		if planned.isWriteDue() {
			planned.setConflict(reason)
		}
	}
}

// checkPatientStep returns the step of the chart's Patient, or nil, and the value that the revert leaves in that record.
func (c chartPlan) checkPatientStep(ctx context.Context, current records.Record) (patient *step, final []byte, err error) {
	index := slices.IndexFunc(c.steps, func(planned *step) bool { return chart.IsPatientKey(planned.Key) })
	if index < 0 {
		return nil, current.Value, nil
	}
	patient = c.steps[index]
	switch {
	case !patient.isWriteDue():
		return patient, current.Value, nil
	case !patient.restoresEntries:
		return patient, nil, nil
	}
	target, err := c.store.ReadArchivedVersionByID(ctx, patient.Record, patient.target)
	if err == nil && (!patient.hasEntries || areDifferentPersons(current.Value, target.Value)) {
		err = c.checkVacatedLists(ctx, patient, target)
	}
	if !patient.isWriteDue() {
		return patient, current.Value, err
	}
	return patient, target.Value, err
}

// checkVacatedLists makes patient a conflict if import has removed entries from its chart since target, its earlier version.
// The record of departures lacks an interrupted unbinding, and a patient that its source has deleted.
func (c chartPlan) checkVacatedLists(ctx context.Context, patient *step, target records.Record) error {
	types := provenance.Decode(target.Plaintext).ListTypes.Merge(patient.baseProvenance.ListTypes)
	for _, resourceType := range chart.ResourceTypes {
		if !chart.HasListType(types, resourceType) {
			continue
		}
		list, err := c.store.ReadByID(ctx, c.store.GetRecordID(chart.FormatKey(c.chartID, resourceType)))
		switch {
		case isUnreadable(ctx, err):
			patient.setConflict("a list of the chart cannot be read")
		case err != nil && !errors.Is(err, records.ErrUndecryptable):
			return err
		case provenance.Decode(list.Plaintext).GetDepartureTime() > max(c.options.Since.UnixMicro(), patient.targetTime.UnixMicro()):
			patient.setConflict("import has removed entries from the chart since the earlier version")
		}
	}
	return nil
}

// checkListPerson makes list a conflict unless final, a value of the chart's Patient, agrees with the last person
// that the chart had before the client changed that list. If mayBeForged, the chart must have had such a person.
func (c chartPlan) checkListPerson(ctx context.Context, list *step, final []byte, mayBeForged bool) error {
	id := c.store.GetRecordID(chart.FormatPatientKey(c.chartID))
	found, err := c.store.ReadHistoryByID(ctx, id, records.HistoryRequest{Limit: records.MaxHistoryLimit})
	if err != nil && !errors.Is(err, records.ErrIncomplete) {
		return err
	}
	// A version without a time comes first, and ends no search. After a recovery, the order of versions is not that of time.
	slices.SortStableFunc(found.Entries, func(a, b records.HistoryEntry) int { return getSortTime(b).Compare(getSortTime(a)) })
	lacksVersion := !found.Next.IsZero()
	for _, entry := range found.Entries {
		isByClient := entry.IsWriterVerified && entry.Writer == c.options.ClientID && !entry.Time.Before(c.options.Since)
		switch {
		case entry.Effect != records.EffectApplied:
			continue
		case isByClient || entry.Time.After(list.changedAt):
			lacksVersion = lacksVersion || entry.IsBaseMissing
			continue
		}
		earlier, err := c.store.ReadArchivedVersionByID(ctx, id, entry.Version)
		switch {
		case errors.Is(err, records.ErrVersionNotKept) || errors.Is(err, records.ErrUndecryptable):
			lacksVersion = true
		case err != nil:
			return err
		case areDifferentPersons(earlier.Value, final):
			list.setConflict("the chart's Patient has named another person since the change")
			return nil
		case chart.HasEntries(earlier.Value) && !entry.Time.IsZero():
			return nil
		}
	}
	if lacksVersion {
		list.setConflict("the archives lack the Patient that the chart had before the change")
	} else if mayBeForged {
		list.setConflict("the chart's Patient is a conflict, and the chart had none before the change")
	}
	return nil
}

func getSortTime(entry records.HistoryEntry) time.Time {
	if entry.Time.IsZero() {
		return time.Unix(1<<40, 0)
	}
	return entry.Time
}
