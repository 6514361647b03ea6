package listcoverage

import "testing"

const testType = "AllergyIntolerance"

func TestOnlyAFinishedRunGrantsCoverage(t *testing.T) {
	types := NewTypeSet(testType)
	grant, revocation := State{Granted: types, MemberSince: 1}, State{Revoked: types}
	periods := Periods{testType: {{Until: 2, ExactUntil: 2, Scope: WholeServer + 1}}}
	for _, test := range []struct {
		name          string
		log           Log
		unfinishedRun int64
		expected      Status
	}{
		{"finished grant", Log{{1, grant}}, 0, Complete},
		{"unfinished grant", Log{{1, grant}}, 1, Unknown},
		{"unfinished revocation", Log{{1, grant}, {2, revocation}}, 2, Unknown},
		{"unfinished grant after a revocation", Log{{1, revocation}, {2, grant}}, 2, Unknown},
		{"finished grant after a revocation", Log{{1, revocation}, {2, grant}}, 0, Complete},
	} {
		state := test.log.GetState(func(runNumber int64) bool { return runNumber == test.unfinishedRun })
		if status := state.GetVerdict(periods, testType).Status; status != test.expected {
			t.Errorf("%s: status = %v, expected %v", test.name, status, test.expected)
		}
	}
}

func TestGapBetweenExportsEndsCoverageUntilItIsFilled(t *testing.T) {
	state := State{Granted: NewTypeSet(testType), MemberSince: 1}
	var periods Periods
	for _, step := range []struct {
		since, until int64
		expected     Status
	}{{1, 2, Unknown}, {0, 2, Complete}, {2, 3, Complete}, {4, 5, Unknown}, {5, 6, Unknown}, {3, 7, Complete}} {
		periods = periods.Merge(Periods{testType: {{Since: step.since, Until: step.until, ExactUntil: step.until, Scope: WholeServer}}})
		if status := state.GetVerdict(periods, testType).Status; status != step.expected {
			t.Errorf("after the export from %d to %d: status = %v, expected %v", step.since, step.until, status, step.expected)
		}
	}
}
