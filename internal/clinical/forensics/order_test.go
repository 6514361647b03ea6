package forensics

import (
	"context"
	"slices"
	"sync"
	"testing"
)

func TestRevertNeverLeavesAKnownPatientWithoutAList(t *testing.T) {
	planDeletion := func(key string) *step {
		return &step{RevertedRecord: RevertedRecord{Key: key, Outcome: OutcomeDeleted}, hasEntries: true}
	}
	planRecreation := func(key string) *step {
		return &step{RevertedRecord: RevertedRecord{Key: key, Outcome: OutcomeRestored}, restoresEntries: true}
	}
	planEmptying := func(key string) *step {
		return &step{RevertedRecord: RevertedRecord{Key: key, Outcome: OutcomeRestored}, hasEntries: true}
	}
	planConflict := func(key string) *step {
		return &step{RevertedRecord: RevertedRecord{Key: key, Outcome: OutcomeConflict}}
	}
	const patient, list, otherList = "Patient/1/Patient", "Patient/1/AllergyIntolerance", "Patient/2/AllergyIntolerance"
	for _, test := range []struct {
		name         string
		steps        []*step
		contestedKey string // Another client writes it after the plan.
		expectedKeys []string
	}{
		{"created chart", []*step{planDeletion(list), planDeletion(patient)}, "", []string{patient, list}},
		{"deleted chart", []*step{planRecreation(patient), planRecreation(list)}, "", []string{list, patient}},
		{"patient stays", []*step{planDeletion(list), planConflict(patient), planDeletion(otherList)}, "", []string{otherList}},
		{"patient is edited meanwhile", []*step{planDeletion(list), planDeletion(patient)}, patient, nil},
		{"list returns to a patient that stays", []*step{planRecreation(list), planConflict(patient)}, "", []string{list}},
		{"list stays deleted", []*step{planRecreation(patient), planConflict(list)}, "", nil},
		{"list is edited meanwhile", []*step{planRecreation(patient), planRecreation(list)}, list, nil},
		{"emptied list of a patient that stays", []*step{planEmptying(list), planConflict(patient)}, "", nil},
		{"patient that becomes an empty list", []*step{planDeletion(list), planEmptying(patient)}, "", []string{patient, list}},
		{"keys outside charts", []*step{planConflict("a"), planDeletion("b"), planRecreation(patient)}, "", []string{"b", patient}},
	} {
		var mutex sync.Mutex
		var writtenKeys []string
		err := executeSteps(t.Context(), test.steps, concurrency, func(_ context.Context, next *step) error {
			mutex.Lock()
			defer mutex.Unlock()
			if next.Key == test.contestedKey {
				next.setConflict("edited")
			} else {
				writtenKeys = append(writtenKeys, next.Key)
			}
			return nil
		})
		if err != nil || !slices.Equal(writtenKeys, test.expectedKeys) {
			t.Errorf("%s: the writes are %v, error %v; expected %v", test.name, writtenKeys, err, test.expectedKeys)
		}
		for _, executed := range test.steps {
			if (executed.Outcome == OutcomeConflict) == slices.Contains(writtenKeys, executed.Key) {
				t.Errorf("%s: %s is %s, expected a conflict exactly if it was not written", test.name, executed.Key, executed.Outcome)
			}
		}
	}
}

func TestUnreadableRecordStopsOnlyTheWritesThatMayEmptyAList(t *testing.T) {
	steps := []*step{
		{RevertedRecord: RevertedRecord{Outcome: OutcomeConflict}, isUnreadable: true},
		{RevertedRecord: RevertedRecord{Key: "Patient/1/Goal", Outcome: OutcomeDeleted}},
		{RevertedRecord: RevertedRecord{Key: "Patient/2/Goal", Outcome: OutcomeRestored}, restoresEntries: true},
		{RevertedRecord: RevertedRecord{Key: "note", Outcome: OutcomeDeleted}},
	}
	if err := executeSteps(t.Context(), steps, concurrency, func(context.Context, *step) error { return nil }); err != nil {
		t.Fatal(err)
	}
	for index, expected := range []Outcome{OutcomeConflict, OutcomeConflict, OutcomeRestored, OutcomeDeleted} {
		if steps[index].Outcome != expected {
			t.Errorf("step %d has the outcome %q, expected %q", index, steps[index].Outcome, expected)
		}
	}
}
