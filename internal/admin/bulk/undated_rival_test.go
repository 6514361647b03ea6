package bulk

import (
	"os"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/bulk/merge"
)

func TestRejectedUndatedExportStillOrdersLaterImports(t *testing.T) {
	c := newMemoryCluster(t)
	createExport := func(code string, exportedAt time.Time, downloadDay int) testImport {
		next := c.newImport("north", formatAllergy("a", 0, code))
		next.ExportedAt = exportedAt
		for _, path := range next.input.Paths {
			requireNoError(t, os.Chtimes(path, time.Time{}, getDay(downloadDay)))
		}
		return next
	}
	c.checkConflicts(createExport("first", getDay(1), 1))
	c.checkConflicts(createExport("undated", time.Time{}, 3), merge.ReasonUnknownOrder)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(createExport("late", getDay(2), 4), merge.ReasonUnknownOrder)
	c.checkLists("first")
	c.checkConflicts(createExport("newest", getDay(5), 5))
	c.checkLists("newest")
}
