package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// markIncompleteLists makes reads fail for the lists that could not take their changes.
// The ledgers already have their conflicts, so the next import marks them if this one is interrupted.
func (b *batch) markIncompleteLists(ctx context.Context) error {
	var lists []*listUpdate
	for _, list := range b.lists {
		if list.result.NeedsMark {
			lists = append(lists, list)
		}
	}
	return b.runForEach(ctx, lists, func(ctx context.Context, list *listUpdate) error {
		return b.writeMark(ctx, list.Key, b.source.Name, true)
	})
}

// writeMark sets or clears the mark of owner on the list with key. It also marks a value that is no Bundle,
// because whoever replaces that value cannot supply the resources that the list has missed.
func (r *importRun) writeMark(ctx context.Context, key, owner string, isIncomplete bool) error {
	var lookupErr error
	err := r.updateProvenance(ctx, key, func(current records.Record) (envelope.Plaintext, bool) {
		record := bulk.GetPlaintext(current)
		if isIncomplete && current.Version.IsZero() && !chart.IsPatientKey(key) {
			var isMissing bool
			if isMissing, lookupErr = r.isListNamed(ctx, key); isMissing || lookupErr != nil {
				return merge.MarkMissingList(owner), lookupErr == nil
			}
		}
		needsWrite := provenance.Decode(record).IsIncomplete(owner) != isIncomplete
		return merge.MarkIncomplete(owner, isIncomplete, current.Version, record), needsWrite
	})
	return cmp.Or(err, lookupErr)
}

// isListNamed reports whether the Patient of its chart names the list with key as an imported one.
func (r *importRun) isListNamed(ctx context.Context, key string) (bool, error) {
	patient, err := r.ReadIfDecryptable(ctx, chart.FormatPatientKey(chart.ParsePatientID(key)))
	return chart.HasListType(envelope.FindListTypes(patient.Provenance), path.Base(key)), err
}

// updateProvenance stores the result of change in the record with key, if that needsWrite and its chart is not erased.
func (r *importRun) updateProvenance(
	ctx context.Context, key string, change func(records.Record) (next envelope.Plaintext, needsWrite bool),
) error {
	if r.erasures.HasChartKey(key) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.GetTimeout())
	defer cancel()
	update := func(current records.Record) (envelope.Plaintext, error) {
		next, needsWrite := change(current)
		if !needsWrite {
			return next, bulk.ErrUnchanged
		}
		next.Writer = cmp.Or(next.Writer, current.Writer, r.Identity.ID)
		return next, r.checkRun(ctx)
	}
	_, err := bulk.RetryWhile(ctx, register.ErrOutcomeUnknown, func() (records.Record, error) {
		return r.Records.Update(ctx, key, update)
	})
	if errors.Is(err, bulk.ErrUnchanged) || errors.Is(err, records.ErrUndecryptable) {
		return nil // nobody can read a record that does not decrypt
	}
	return err
}

// formatMarkOwner returns the owner of the marks that the gaps of patient cause.
func formatMarkOwner(source string, patient fhir.SourcePatient) string {
	return fmt.Sprintf("%s/%x", source, patient)
}

// setGapMarks marks the lists that will have missed an export after the command. It precedes the merge,
// which may remove their entries or add their chart's Patient.
func (s *bindingStage) setGapMarks(ctx context.Context) error {
	return s.visitGapShards(ctx, func(ctx context.Context, shard int) error {
		return s.writeShardMarks(ctx, shard, false, func(_ fhir.SourcePatient, binding identity.Binding) []string {
			if s.source.IsUndo {
				binding.RevertRuns(s.state.isUndone, nil)
			}
			return binding.ListIncompleteKeys()
		})
	})
}

// updateGapMarks marks the lists that have missed an export, and clears the marks of closed gaps.
// It follows the merge, because only that supplies the resources of a closed gap.
func (s *bindingStage) updateGapMarks(ctx context.Context) error {
	return s.visitGapShards(ctx, func(ctx context.Context, shard int) error {
		if err := s.writeShardMarks(ctx, shard, true, s.listIncompleteKeys); err != nil {
			return err
		}
		_, err := s.storeMarkedKeys(ctx, shard, s.listIncompleteKeys)
		return err
	})
}

// keyLister returns the sorted keys of some lists of the chart of patient.
type keyLister func(patient fhir.SourcePatient, binding identity.Binding) []string

// listIncompleteKeys is the keyLister of the marks that remain after the merge.
func (s *bindingStage) listIncompleteKeys(patient fhir.SourcePatient, binding identity.Binding) []string {
	keys := mergeKeys(binding.ListIncompleteKeys(), s.split.listKeys(patient))
	if !s.awaitsRepeatedImports() {
		return keys
	}
	// The binding may be newer than a restored list, which then lacks the export that has closed its gap.
	isSupplied := func(key string) bool { return slices.Contains(s.coverage.CompleteTypes, path.Base(key)) }
	return mergeKeys(keys, slices.DeleteFunc(slices.Clone(binding.MarkedKeys), isSupplied))
}

// mergeKeys returns the sorted union of first and second.
func mergeKeys(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// visitGapShards calls visit for each shard whose bindings may have gaps or marks, unless this is a dry run.
func (s *bindingStage) visitGapShards(ctx context.Context, visit func(ctx context.Context, shard int) error) error {
	if s.options.IsDryRun {
		return nil
	}
	shards := s.gapShards
	shards.AddShards(s.conflictShards)
	return visitShards(ctx, s.options.Options, shards, func(ctx context.Context, shard int) (int, error) {
		return s.shards[shard].encodedBytes, visit(ctx, shard)
	})
}

// writeShardMarks marks the lists that listKeys returns for each binding of shard, and if clearsOthers, no others.
// A binding has a key before that list is marked, and until the mark is cleared.
// So the next command finishes the work of an interrupted one.
func (s *bindingStage) writeShardMarks(
	ctx context.Context, shard int, clearsOthers bool, listKeys keyLister,
) error {
	bindings, err := s.storeMarkedKeys(ctx, shard, func(patient fhir.SourcePatient, binding identity.Binding) []string {
		return mergeKeys(binding.MarkedKeys, listKeys(patient, binding))
	})
	if err != nil {
		return err
	}
	for _, patient := range slices.Sorted(maps.Keys(bindings)) {
		owner := formatMarkOwner(s.source.Name, patient)
		incompleteKeys := listKeys(patient, bindings[patient])
		for _, key := range bindings[patient].MarkedKeys {
			isIncomplete := slices.Contains(incompleteKeys, key)
			if !isIncomplete && !clearsOthers {
				continue
			}
			if err := s.writeMark(ctx, key, owner, isIncomplete); err != nil {
				return bulk.DescribeRecordError(key, err)
			}
		}
	}
	return nil
}

// storeMarkedKeys sets the MarkedKeys of each binding of shard to the result of listKeys, and returns the bindings.
func (s *bindingStage) storeMarkedKeys(
	ctx context.Context, shard int, listKeys keyLister,
) (bindings bindingMap, err error) {
	err = s.updateShard(ctx, shard, func(stored *ledgerShard) error {
		bindings = stored.Bindings
		result := bulk.ErrUnchanged
		for patient, binding := range bindings {
			if keys := listKeys(patient, binding); !slices.Equal(keys, binding.MarkedKeys) {
				binding.MarkedKeys = keys
				if bindings[patient] = binding; binding.IsEmpty() {
					delete(bindings, patient)
				}
				result = nil
			}
		}
		return result
	})
	return bindings, err
}
