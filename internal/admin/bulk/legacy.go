package bulk

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// legacyScan says whether a source must still search the cluster for lists of release 0.1.0. That release kept
// no ledger, so nothing else finds an entry whose resource has left a list that no later export mentions.
type legacyScan uint8

const (
	legacyScanUnneeded legacyScan = iota // the source has adopted no list
	legacyScanAdvised                    // a state of format 1 does not say whether it has
	legacyScanRequired
	legacyScanDone
)

// legacyMarkerKey is that of a record which exists if a restore may have stored lists of release 0.1.0.
const legacyMarkerKey = plan.StatePrefix + "legacy"

// hasLegacyMap reports whether release 0.1.0 activated the cluster. It requires an earlier read,
// because the map of a bundle from before the activation has no ActivationID either.
func (c *Cluster) hasLegacyMap() bool { return c.store != nil && c.store.Map().ActivationID == "" }

// showsLegacyHistory reports whether the cluster of record may have had lists of release 0.1.0.
func showsLegacyHistory(record envelope.Plaintext) bool {
	return record.Key == legacyMarkerKey || merge.DecodeProvenance(record).IsLegacy()
}

// storeLegacyMarker must precede the lists of source, because a blind write erases the evidence in a list.
func (s *stateStore) storeLegacyMarker(ctx context.Context, source *Backup) error {
	if !source.hasLegacyHistory {
		return nil
	}
	err := s.updateRecord(ctx, legacyMarkerKey, func(current records.Record) (envelope.Plaintext, error) {
		if current.Exists() {
			return envelope.Plaintext{}, errUnchanged
		}
		return envelope.Plaintext{Value: []byte{stateFormat}}, nil
	})
	if errors.Is(err, records.ErrUndecryptable) {
		return nil // a damaged marker must not stop the restore that repairs it
	}
	return err
}

// collectLegacyEvidence sets CheckedTypes, HasLegacyLists and HasLegacyHistory of r.source for the import of export.
func (r *importRun) collectLegacyEvidence(ctx context.Context, export merge.Export, otherRuns []run) error {
	isOfOtherRun := func(problem sourceProblem) bool { return problem.Export.Sequence != export.Sequence }
	if !slices.ContainsFunc(r.state.Problems, isOfOtherRun) {
		r.source.CheckedTypes = slices.Sorted(maps.Keys(r.state.getLastComplete(otherRuns)))
	}
	r.source.HasLegacyLists, r.source.HasLegacyHistory = r.legacyScan >= legacyScanRequired, r.hasLegacyMap()
	// The restores of earlier releases stored no marker.
	for _, key := range append([]string{legacyMarkerKey}, r.plan.SampleKeys...) {
		if r.source.HasLegacyHistory || slices.Contains(r.source.CheckedTypes, path.Base(key)) {
			continue
		}
		record, err := r.readSample(ctx, key)
		if err != nil {
			return err
		}
		r.source.HasLegacyHistory = showsLegacyHistory(getPlaintext(record))
	}
	return nil
}

// requireLegacyScan must succeed before a list is adopted, because afterwards nothing shows the adoption.
func (r *importRun) requireLegacyScan(ctx context.Context) error {
	r.legacyOnce.Do(func() {
		if r.legacyScan >= legacyScanRequired {
			return
		}
		r.legacyScan = legacyScanRequired
		r.legacyErr = updateState(ctx, r.store, formatSourceKey(r.source.Name), func(state *sourceState) error {
			state.LegacyScan = legacyScanRequired
			state.addProblem(sourceProblem{Reason: ReasonLegacyLists})
			return nil
		})
	})
	return r.legacyErr
}

// scanLegacyLists gives each remaining entry of release 0.1.0 a row in the source's ledger, so that it becomes
// a conflict once the source moves or removes its resource. Only an administrator may list the records.
func (r *importRun) scanLegacyLists(ctx context.Context) error {
	isAdvised := r.legacyScan == legacyScanAdvised && r.source.OwnsLegacyLists
	if r.scanRecords == nil || r.options.IsDryRun || r.legacyScan != legacyScanRequired && !isAdvised {
		return nil
	}
	if err := r.plan.Close(); err != nil { // frees its buffers
		return err
	}
	options := plan.Options{
		Options:            fhir.Options{Source: r.source.Name},
		TemporaryDirectory: r.plan.Options.TemporaryDirectory,
	}
	r.plan, r.isLegacyScan = plan.NewPlan(options), true
	defer r.plan.Close()
	r.needsFence = false
	var mutex sync.Mutex // guards r.plan
	err := r.scanRecords(ctx, r.options.Options, func(record envelope.Plaintext) error {
		if !strings.HasPrefix(record.Key, "Patient/") || strings.ContainsFunc(record.Key, isSeparator) {
			return nil
		}
		names := merge.ListLegacyNames(record)
		mutex.Lock()
		defer mutex.Unlock()
		return r.plan.AddLegacyEntries(record.Key, names)
	})
	if err == nil {
		err = r.scanLedgers(ctx, r.plan.AddLedger)
	}
	if err == nil {
		history := plan.History{
			LastComplete:    r.state.getLastComplete(r.state.Runs),
			OwnsLegacyLists: r.source.OwnsLegacyLists,
		}
		_, err = r.plan.DecideChanges(ctx, history)
	}
	if err == nil {
		err = r.updateSource(ctx, func(*sourceState) error { return nil })
	}
	if err == nil {
		err = r.mergeLists(ctx)
	}
	if err != nil {
		return err
	}
	return r.updateSource(ctx, func(state *sourceState) error {
		state.LegacyScan = legacyScanDone
		state.removeProblems(func(problem sourceProblem) bool { return problem.Reason == ReasonLegacyLists })
		return nil
	})
}

// isSeparator reports whether a key with character cannot be that of an imported list.
func isSeparator(character rune) bool { return character <= ' ' || character > '~' }

// visitRecords calls visit, concurrently, for each record that exists and decrypts.
func (c *Cluster) visitRecords(ctx context.Context, options Options, visit func(envelope.Plaintext) error) error {
	var estimate sizeEstimate
	return runTasks(ctx, options, func(ctx context.Context, submit submitFunc) error {
		return c.visitRecordIDs(ctx, options, func(ids []wire.RecordID) error {
			return submit(task{estimate.getBytes(), func(context.Context) error {
				record, err := c.readRegisters(ctx, ids, options.getTimeout())
				estimate.addSample(len(record.Value))
				if err == nil && record.Key != "" && (!record.Deleted || options.includesTombstones && !record.IsKeyless) {
					return visit(record.Plaintext)
				}
				for _, id := range ids {
					if err == nil && record.Key == "" && options.visitOrphanRegister != nil {
						err = options.visitOrphanRegister(ctx, id)
					}
				}
				if errors.Is(err, records.ErrUndecryptable) && !options.requiresDecryption {
					if options.visitUndecryptableRecord != nil {
						options.visitUndecryptableRecord(ids)
					}
					return nil
				}
				return err
			}})
		})
	})
}
