package backup

import (
	"bytes"
	"encoding/json"
	"regexp"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/cluster"
)

func TestRecoveryRequiresEveryExportThatMayHoldAnOmittedRecord(t *testing.T) {
	c := newNamedCluster(t, "source")
	c.PutText("latex")
	backups := []*Backup{
		c.beginBackupAt(getDay(1), 1).Finish(), c.beginBackupAt(getDay(2), 1).Finish(),
		c.beginBackupAt(getDay(3), 1).Finish(), c.beginBackupAt(getDay(4), 1).Finish(),
	}
	suspended := &cluster.Map{ClusterID: "source", Recovery: cluster.Recovery{RecoveredEpoch: 3}}
	for name, test := range map[string]struct {
		omittedIDs      [4][]string
		restoredIndexes []int
		isAccepted      bool
	}{
		"outdated complete backup":   {[4][]string{3: {"a"}}, []int{3, 1}, false},
		"last complete backup":       {[4][]string{3: {"a"}}, []int{3, 2}, true},
		"without the last export":    {[4][]string{3: {"a"}}, []int{2}, false},
		"equal omissions":            {[4][]string{2: {"a", "b"}, 3: {"b", "a"}}, []int{3, 1}, true},
		"other omissions":            {[4][]string{2: {"a"}, 3: {"a", "b"}}, []int{3, 1}, false},
		"other omissions, all files": {[4][]string{2: {"a"}, 3: {"a", "b"}}, []int{3, 2, 1}, true},
	} {
		for _, completionOrder := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}} {
			var saved, history ExportHistory
			for _, index := range completionOrder {
				saved.AddExport(backups[index].Summary.Header, uint64(index+1), test.omittedIDs[index]...)
			}
			encoded, err := json.Marshal(saved)
			if err == nil {
				err = json.Unmarshal(encoded, &history)
			}
			if err != nil {
				t.Fatal(err)
			}
			for _, index := range test.restoredIndexes {
				history.Restores.AddRestore(suspended, backups[index].Summary.Header, true)
				err = backups[index].CheckRecovery(suspended, bulk.Counts{}, history)
			}
			if (err == nil) != test.isAccepted {
				t.Errorf("%s, completion order %v: error = %v, expected acceptance: %t", name, completionOrder, err, test.isAccepted)
			}
		}
	}
}

func TestEveryFieldOfTheExportHistorySurvivesARewrite(t *testing.T) {
	expected := bulktest.ReadFieldFixture(t, "last-export.json")
	var history ExportHistory
	requireNoError(t, json.Unmarshal(expected, &history))
	expected = regexp.MustCompile(`"Slot":\{[^}]*\},`).ReplaceAll(expected, nil) // no history has used this member
	if actual, err := json.Marshal(history); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the history is %s, error %v; expected %s", actual, err, expected)
	}
}
