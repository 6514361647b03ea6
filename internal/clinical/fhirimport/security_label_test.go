package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func TestNewSecurityLabelOfAnEditedEntryIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	importLabeled := func(label string, day int, expected ...merge.Reason) {
		line := strings.Replace(formatVersionOfDay("latex", "", day), `"meta":{`, `"meta":{"security":[{"code":"`+label+`"}],`, 1)
		c.checkConflicts(c.setDay(c.newImport("north", line), day), expected...)
	}
	importLabeled("N", 1)
	c.replaceText("latex", "edited")
	importLabeled("N", 2)
	importLabeled("R", 3, bothChanged)
	c.checkConflicts(c.newImport("north"), bothChanged)
	c.resolveAll(merge.TakeSource)
	c.checkResource(`{"code":"R"}`)
}
