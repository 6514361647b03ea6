package fhirimport

import (
	"os"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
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
	c.CheckLists("first")
	c.checkConflicts(createExport("newest", getDay(5), 5))
	c.CheckLists("newest")
}

func TestUndatedCompleteExportOrdersAResourceThatWasNeverSeen(t *testing.T) {
	c := newMemoryCluster(t)
	createExport := func(exportedAt time.Time, downloadDay int, lines ...string) testImport {
		next := c.newImport("north", lines...)
		next.ExportedAt, next.input.IsComplete = exportedAt, true
		for _, path := range next.input.Paths {
			requireNoError(t, os.Chtimes(path, time.Time{}, getDay(downloadDay)))
		}
		return next
	}
	latex := formatAllergy("a", 0, "latex")
	c.checkConflicts(createExport(getDay(1), 5, latex))
	c.checkConflicts(createExport(time.Time{}, 3, latex, formatAllergy("b", 0, "soy")), merge.ReasonUnknownOrder)
	c.resolveAll(merge.KeepStored)
	late := createExport(getDay(2), 6, latex, formatAllergy("c", 0, "nickel"))
	c.checkConflicts(late, merge.ReasonUnknownOrder)
	c.CheckLists("latex")
}
