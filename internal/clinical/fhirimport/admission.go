package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// errOccupied means that a chart cannot admit a patient, because another person has not left it.
var errOccupied = errors.New("the chart may still belong to another person")

// checkAdmission enforces one rule for imports, confirmations and undos: a chart admits a patient only if each
// member in others, who may be another person, is unbound and has no entry in the chart's lists. It reads the lists,
// because a restore, a resolution or an interrupted command can make the ledger disagree with them.
//
// With isJoin, an operator states that the bound members of other sources are the same person. Those must have an
// entry that the operator can have seen.
func (s *bindingStage) checkAdmission(ctx context.Context, chartID string, others []identity.Member, isJoin bool) error {
	if len(others) == 0 {
		return nil
	}
	isRival := func(other identity.Member) bool { return !other.IsFormer && other.Source == s.source.Name }
	if slices.ContainsFunc(others, isRival) {
		return fmt.Errorf("%w: Patient/%s would have two patients of the source, and the patient map does not join "+
			"them with same_as; to move or swap patients, first run import unbind for each one that leaves its chart, "+
			"and then import a complete export with --confirm-identity", errOccupied, chartID)
	}
	// A killed or paused command of a former member may have sent a write that no read shows yet.
	if slices.ContainsFunc(others, func(other identity.Member) bool { return other.IsFormer }) {
		if err := s.fenceChartLists(ctx, chartID); err != nil {
			return err
		}
	}
	listKeys, err := s.findListsBySource(ctx, chartID)
	if err != nil {
		return err
	}
	for _, other := range others {
		switch key, hasEntries := listKeys[other.Source]; {
		case other.IsFormer && hasEntries:
			return fmt.Errorf("%w: %s has entries of an unbound patient of source %q; delete them, or pass their "+
				"conflicts to --take-source", errOccupied, key, other.Source)
		case !other.IsFormer && (!isJoin || !hasEntries):
			return fmt.Errorf("%w: a patient of source %q is bound to Patient/%s; first finish that source's "+
				"interrupted command, or unbind the patient", errOccupied, other.Source, chartID)
		}
	}
	return nil
}

// fenceChartLists decides every write that was sent to a list of the chart with chartID, unless this is a dry run.
func (r *importRun) fenceChartLists(ctx context.Context, chartID string) error {
	if r.options.IsDryRun {
		return nil
	}
	return r.visitChartKeys(ctx, []string{chartID}, func(ctx context.Context, key string) error {
		_, err := r.Records.FenceRecord(ctx, key)
		return bulk.DescribeRecordError(key, err)
	})
}

// findListsBySource returns, for each source with entries in the chart with chartID, the first key of their lists.
func (r *importRun) findListsBySource(ctx context.Context, chartID string) (map[string]string, error) {
	var mutex sync.Mutex
	listKeys := map[string]string{}
	err := r.visitChartLists(ctx, []string{chartID}, func(_ context.Context, key string, list records.Record) error {
		bundle := fhir.ParseBundle(list.Value)
		if bundle == nil {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range bundle.Entries {
			if firstKey, isFound := listKeys[entry.GetSourceName()]; !isFound || key < firstKey {
				listKeys[entry.GetSourceName()] = key
			}
		}
		return nil
	})
	return listKeys, err
}

// findUnprovenEntries sets request.HasUnprovenEntries. A restore returns the bindings of a chart whose Patient it skips,
// and those are no evidence for the entries of a list that it has marked, or of a source that is not bound to target.
func (s *bindingStage) findUnprovenEntries(ctx context.Context, target identity.Chart, request *chartRequest) error {
	if !request.IsPatientLost {
		return nil
	}
	isUnbound := func(entry *fhir.Entry) bool {
		isBound := func(member identity.Member) bool { return !member.IsFormer && member.Source == entry.GetSourceName() }
		return entry.HasSource() && !slices.ContainsFunc(target.Members, isBound)
	}
	var isFound atomic.Bool
	err := s.visitChartLists(ctx, []string{request.ChartID}, func(_ context.Context, _ string, list records.Record) error {
		entries := cmp.Or(fhir.ParseBundle(list.Value), fhir.NewBundle()).Entries
		isMarked := provenance.Decode(list.Plaintext).IsIncomplete(provenance.RestoreOwner)
		if (isMarked && len(entries) > 0) || slices.ContainsFunc(entries, isUnbound) {
			isFound.Store(true)
		}
		return nil
	})
	request.HasUnprovenEntries = isFound.Load()
	return err
}

// checkApplicant applies checkAdmission to a request for operationDecide that target would otherwise accept.
// It refuses a confirmation that violates the rule, and sets IsOccupied of any other such request.
func (s *bindingStage) checkApplicant(ctx context.Context, target identity.Chart, request *chartRequest) error {
	trial := *request
	confirmations := s.confirmations[request.ChartID]
	trialShard := chartShard{Charts: map[string]identity.Chart{request.ChartID: target}}
	trialShard.applyRequest(s.source.Name, &trial, confirmations)
	state := trial.Verdict.State
	if state.IsBlocked() {
		return nil
	}
	isConfirmed := slices.Contains(confirmations, state.ConfirmedDigest)
	if isConfirmed && target.HasUnrecordedStranger(s.getMemberID(trial), state, request.Record) {
		return fmt.Errorf("%w: %w: Patient/%s/Patient has an entry of another patient of the source, whose binding a restore "+
			"has lost; repeat the imports since the backup, or delete that entry", ErrConfirmation, errOccupied, request.ChartID)
	}
	others := target.ListOtherPersons(s.getMemberID(trial), state)
	request.CheckedMembers = describeForeignMembers(s.source.Name, others)
	err := s.checkAdmission(ctx, request.ChartID, others, state.ConfirmedDigest != 0)
	request.IsOccupied = errors.Is(err, errOccupied)
	switch {
	case !request.IsOccupied:
		return err
	case isConfirmed:
		return fmt.Errorf("%w: %w", ErrConfirmation, err)
	}
	return nil
}

// isCheckOutdated reports whether other sources have bound or released members of target since checkApplicant.
func (s *bindingStage) isCheckOutdated(target identity.Chart, request chartRequest) bool {
	others := target.ListOtherPersons(s.getMemberID(request), request.Verdict.State)
	return len(others) > 0 && describeForeignMembers(s.source.Name, others) != request.CheckedMembers
}

// describeForeignMembers identifies the members that do not belong to source, and whether each is bound.
func describeForeignMembers(source string, members []identity.Member) (description string) {
	for _, member := range members {
		if member.Source != source {
			description += fmt.Sprintln(member.Source, uint64(member.Patient), member.IsFormer)
		}
	}
	return description
}

func (s *bindingStage) getMemberID(request chartRequest) identity.MemberID {
	return identity.MemberID{Source: s.source.Name, Patient: request.Verdict.Patient}
}
