package fhirimport

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// removeExportTimes leaves the undated second export of north as release 0.3.0 stored one from a pipe.
func (c *testCluster) removeExportTimes() {
	c.updateRows(formatKey(0), func(row *merge.Row) {
		export := &row.State.Export
		if export.RivalModifiedAt, export.UndatedRivalModifiedAt = 0, 0; export.Sequence == 2 {
			export.ModifiedAt = 0
		}
		for index := range row.Unordered {
			row.Unordered[index].State.Export.ModifiedAt = 0
		}
	})
	store := &bulk.StateStore{Cluster: c.Connection}
	requireNoError(c.t, bulk.UpdateState(c.t.Context(), store, formatSourceKey("north"), func(state *sourceState) error {
		state.Runs[1].Export.ModifiedAt, state.PastExports[1].Export.ModifiedAt = 0, 0
		state.StartedAt = 0
		return nil
	}))
}

func TestOlderExportOverridesNoPipeOfAnEarlierRelease(t *testing.T) {
	for name, importPipe := range map[string]func(*testCluster){
		"changed no list": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")).omitExportTime())
		},
		"was taken": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", `{"status":"final",`+formatAllergy("a", 0, "stopped")[1:]).omitExportTime(), unordered)
			c.resolveAll(merge.TakeSource)
		},
		"was rejected": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "on-hold")).omitExportTime(), unordered)
			c.resolveAll(merge.KeepStored)
		},
		"has an open conflict": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "on-hold")).omitExportTime(), unordered)
		},
		"was complete": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")).markComplete().omitExportTime())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")))
			exportedAt, lines := time.Now(), []string{formatAllergy("a", 0, "active")}
			if name == "was complete" {
				lines = append(lines, formatAllergy("b", 0, "omitted"))
			}
			importPipe(c)
			c.removeExportTimes()
			older := c.newImport("north", lines...)
			older.ExportedAt = exportedAt
			newer := c.newImport("north", formatAllergy("a", 0, "resumed")).markComplete()
			conflictCount := len(c.listOpenConflicts("north")) + len(lines)
			c.checkConflicts(older, slices.Repeat([]merge.Reason{unordered}, conflictCount)...)
			c.CheckLists("stopped")
			c.checkConflicts(newer)
			c.CheckLists("resumed")
		})
	}
}
