package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// ErrConfirmation means that a confirmation of identity cannot take effect in this command.
var ErrConfirmation = errors.New("cannot confirm the identity, so no list was written")

// objectionDetails has the Detail of the conflict for each objection.
var objectionDetails = map[identity.Objection]string{
	identity.Moved:         "the patient is bound to another chart",
	identity.Unproven:      "a given name or a birth date is missing, or the gender, multipleBirth or identifiers differ",
	identity.OtherPerson:   "the chart has or had a person with another name or birth date",
	identity.OtherPatient:  "another patient of this source is bound to the chart, or still has entries in it",
	identity.ChangedPerson: "the source has exported another name or birth date for this patient",
	identity.MixedChart:    "the patient is bound to the chart, which may also have another person",
	identity.Inconsistent:  "the ledger has an unresolved dispute about this patient, or has the patient in several charts",
	identity.Erased:        "the patient was erased with another chart; a confirmation imports the patient again",
}

func hasBindingConflict(binding identity.Binding) bool {
	return binding.IsBlocked() || (binding.ClaimedChartID != "" && binding.HasOpenGap())
}

// listBindingConflicts returns the open conflicts of the bindings of one shard, in a fixed order.
func listBindingConflicts(source string, bindings bindingMap) (conflicts []merge.Conflict) {
	for _, patient := range slices.Sorted(maps.Keys(bindings)) {
		if hasBindingConflict(bindings[patient]) {
			conflicts = append(conflicts, newBindingConflict(source, bindings[patient]))
		}
	}
	return conflicts
}

func newBindingConflict(source string, binding identity.Binding) merge.Conflict {
	conflict := merge.Conflict{Key: chart.FormatPatientKey(binding.ClaimedChartID)}
	if binding.SourceID != "" {
		conflict.Resource = "Patient/" + binding.SourceID
	}
	if !binding.IsBlocked() {
		conflict.Reason = merge.ReasonOutOfDate
		conflict.Detail = describeGaps(source, binding)
		return conflict
	}
	conflict.Reason = merge.ReasonIdentity
	conflict.Digests = strconv.FormatUint(binding.Digest, 16)
	conflict.Detail = objectionDetails[binding.Objection]
	isClaimed := func(chartID string) bool { return chartID == binding.ClaimedChartID }
	if others := slices.DeleteFunc(slices.Clone(binding.ListHeldCharts()), isClaimed); len(others) > 0 {
		conflict.Detail += "; a confirmation moves its entries out of Patient/" + strings.Join(others, " and Patient/")
	}
	return conflict
}

func describeGaps(source string, binding identity.Binding) string {
	types, runNumbers := binding.SummarizeGaps()
	detail := "the chart lacks changes of the source; import a complete export of " + strings.Join(types, ", ")
	var runIDs []string
	for _, runNumber := range runNumbers {
		runIDs = append(runIDs, formatRunID(source, runNumber))
	}
	if len(runIDs) > 0 {
		detail += ", or the files of " + strings.Join(runIDs, " and ") + " again"
	}
	return detail
}

// groupConfirmations returns the digests of the confirmed conflicts by chart ID.
func groupConfirmations(resolutions map[merge.Conflict]merge.Resolution) map[string][]uint64 {
	confirmations := map[string][]uint64{}
	for conflict, resolution := range resolutions {
		digest, err := strconv.ParseUint(conflict.Digests, 16, 64)
		if err == nil && conflict.Reason == merge.ReasonIdentity && resolution == merge.ConfirmIdentity {
			chartID := chart.ParsePatientID(conflict.Key)
			confirmations[chartID] = append(confirmations[chartID], digest)
		}
	}
	return confirmations
}

// checkConfirmations refuses a confirmation after which entries would be in no chart, or in another person's.
func (s *bindingStage) checkConfirmations() error {
	slices.SortFunc(s.confirmed, func(a, b verdict) int { return cmp.Compare(a.State.ChartID, b.State.ChartID) })
	for _, confirmed := range s.confirmed {
		key := chart.FormatPatientKey(confirmed.State.ChartID)
		if s.erasures.HasPatient(confirmed.State.ChartID) {
			return fmt.Errorf("%w: Patient/%s is erased; give the patient another chart", ErrConfirmation, confirmed.State.ChartID)
		}
		if s.blocked.hasChart(confirmed.State.ChartID) {
			return fmt.Errorf("%w: %s stays blocked, because another patient of the source has a conflict about that "+
				"chart, or the export precedes the confirmed name; unbind that patient, or pass the newest export",
				ErrConfirmation, key)
		}
		leaving := cmp.Or(s.leavers[confirmed.Patient], &leaver{})
		for _, gap := range leaving.gaps {
			if !gap.IsClosedBy(s.coverage) {
				return fmt.Errorf("%w: the patient of %s has %s entries in another chart, which only an export can move; "+
					"pass a new complete export with its time and the patient map, or first run import unbind",
					ErrConfirmation, key, gap.Type)
			}
		}
	}
	return nil
}

// reportBindingConflicts reports the conflicts that the bindings have after the command.
func (s *bindingStage) reportBindingConflicts(ctx context.Context) error {
	shards := s.conflictShards
	if s.options.IsDryRun {
		shards = s.listChangedShards()
	}
	reportShard := func(ctx context.Context, shard int, items plan.ShardItems[verdict]) (int, error) {
		stored, encodedBytes, err := s.readShard(ctx, shard)
		verdicts, decodeErr := items.Decode()
		if err = cmp.Or(err, decodeErr); err != nil {
			return 0, err
		}
		if s.options.IsDryRun {
			stored.Bindings = s.applyVerdicts(stored.Bindings, verdicts)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, conflict := range listBindingConflicts(s.source.Name, stored.Bindings) {
			if err := s.reportConflict(conflict); err != nil {
				return 0, err
			}
		}
		return encodedBytes, nil
	}
	return visitQueuedShards(ctx, s.options.Options, s.verdicts, shards, reportShard)
}
