package erasurelist

import "testing"

// 0.6 core-5
func TestOnlyTheBackupsOwnListSaysWhetherItFollowsAnErasure(t *testing.T) {
	newList := func(erasure Erasure, precedesBackup bool) Erasures {
		return Erasures{Patients: map[string]Erasure{"1": erasure}, PrecedesBackup: precedesBackup}
	}
	finished := Erasure{StartedAt: 100, FinishedAt: 110}
	for name, test := range map[string]struct {
		backup       Erasures
		backupTime   int64
		mayHaveValue bool
	}{
		"unlisted, with a fast clock":      {Erasures{}, 500, true},
		"finished, with a slow clock":      {newList(finished, true), 5, false},
		"unfinished":                       {newList(Erasure{StartedAt: 100}, true), 500, true},
		"only an earlier erasure":          {newList(Erasure{StartedAt: 50, FinishedAt: 60}, true), 500, true},
		"older backup after the erasure":   {newList(finished, false), 500, false},
		"older backup that may overlap it": {newList(finished, false), 105, true},
	} {
		if later := newList(finished, false).SelectAfterBackup(test.backup, test.backupTime); later.HasKey("Patient/1/note") != test.mayHaveValue {
			t.Errorf("%s: the later erasures are %+v, expected that they cover the chart: %v", name, later, test.mayHaveValue)
		}
	}
}
