package forensics

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file orders the writes of a revert. The FHIR API takes a known patient's absent or empty list for a true one.
// So a revert removes a Patient before the rest of its chart and returns it afterwards, and a conflict stops the later write.

// step is the planned revert of one record.
type step struct {
	RevertedRecord
	base, target   wire.Version // the current version, and the one to restore
	baseProvenance provenance.Provenance
	targetTime     time.Time
	changedAt      time.Time // of the client's first version
	// These say whether base and target are Bundles with an entry.
	hasEntries, restoresEntries bool
	isUnreadable                bool // its key is unknown, so it may belong to any chart
	removesPerson               bool // so its conflict stops every write of its chart

	// These are set only in a result of newRemoval.
	successor      *step
	keptProvenance []byte
}

// newRemoval returns a step that deletes current, the base of patient, so that the chart names nobody while its lists change.
func newRemoval(patient *step, current records.Record) *step {
	removal := &step{
		RevertedRecord: RevertedRecord{Record: patient.Record, Key: patient.Key, Outcome: OutcomeDeleted},
		base:           patient.base, hasEntries: true, removesPerson: true, successor: patient, keptProvenance: current.Provenance,
	}
	patient.hasEntries = false
	return removal
}

func (s *step) isWriteDue() bool { return s.Outcome == OutcomeRestored || s.Outcome == OutcomeDeleted }

func (s *step) setConflict(reason string) {
	s.Outcome = OutcomeConflict
	s.Detail = reason
}

// getPhase puts a Patient first unless the step makes its patient known, so that its conflict can stop the chart's other writes.
func (s *step) getPhase() chart.WritePhase {
	switch {
	case !chart.IsPatientKey(s.Key):
		return chart.PhaseLists
	case s.hasEntries || !s.restoresEntries || !s.isWriteDue():
		return chart.PhaseRemovedPatients
	default:
		return chart.PhasePatients
	}
}

// executeSteps calls write, up to writerCount times at once within a phase, for each step that is due. write may make its step a conflict.
func executeSteps(ctx context.Context, steps []*step, writerCount int, write func(context.Context, *step) error) error {
	var phases [chart.PhaseCount][]*step
	for _, next := range steps {
		phases[next.getPhase()] = append(phases[next.getPhase()], next)
	}
	conflictKeys := map[string]string{} // of the earlier phases, by patient ID
	keepsPerson := map[string]bool{}    // by patient ID
	hasUnreadable := slices.ContainsFunc(steps, func(s *step) bool { return s.isUnreadable })
	for current, phaseSteps := range phases {
		writes, writeCtx := errgroup.WithContext(ctx)
		writes.SetLimit(writerCount)
		for _, next := range phaseSteps {
			conflictKey := conflictKeys[chart.ParsePatientID(next.Key)]
			mayEmptyList := !next.restoresEntries || chart.WritePhase(current) == chart.PhasePatients
			switch {
			case !next.isWriteDue():
			case conflictKey != "" && mayEmptyList:
				next.setConflict(fmt.Sprintf("%q is a conflict, and a list of that patient might read as empty", conflictKey))
			case keepsPerson[chart.ParsePatientID(next.Key)]:
				next.setConflict("the chart's Patient is a conflict, and may name another person")
			case hasUnreadable && mayEmptyList && chart.ParsePatientID(next.Key) != "":
				next.setConflict("another record cannot be read, and a list of this patient might read as empty")
			default:
				writes.Go(func() error {
					if err := write(writeCtx, next); err != nil {
						return fmt.Errorf("record %v: %w", next.Record, err)
					}
					return nil
				})
			}
		}
		if err := writes.Wait(); err != nil {
			return err
		}
		for _, next := range phaseSteps {
			if patientID := chart.ParsePatientID(next.Key); next.Outcome == OutcomeConflict && patientID != "" {
				conflictKeys[patientID] = next.Key
				keepsPerson[patientID] = keepsPerson[patientID] || next.removesPerson
			}
		}
	}
	return nil
}
