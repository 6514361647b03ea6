package fhirimport

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestClientThatKeepsEditingDoesNotStarveAnImport(t *testing.T) {
	for code, expected := range map[string][]merge.Reason{"dust": nil, "mites": {bothChanged}} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "dust")))
		editCount := 0
		c.Memory.InterceptWrite = func(key string, write func() error) error {
			if key == getLedgerKey(formatKey(0)) { // the client needs less time than this write
				if editCount++; editCount > 10 {
					return fmt.Errorf("the import has lost %d races", editCount)
				}
				c.replaceText("dust", "dust+")
			}
			return write()
		}
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, code), formatAllergy("b", 0, "soy")), expected...)
		c.CheckLists("dust" + strings.Repeat("+", editCount) + " soy")
	}
}

func TestLedgerOfATooLargeListIsBounded(t *testing.T) {
	c := newMemoryCluster(t)
	c.addEntries(0, newClientEntry("x", strings.Repeat("x", wire.MaxValueBytes-200)))
	for day := range 3 {
		var lines []string
		for index := range 2000 {
			lines = append(lines, formatAllergy(fmt.Sprint(day, "-", index), 0, "latex"))
		}
		c.checkConflicts(c.newImport("north", lines...), causeTooLarge)
	}
	shard, _, err := bulk.ReadState[ledgerShard](t.Context(), &bulk.StateStore{Cluster: c.Connection}, getLedgerKey(formatKey(0)))
	if rowCount := len(shard.Ledgers[formatKey(0)].Rows); err != nil || rowCount > 5000 {
		t.Fatalf("the ledger has %d rows, error %v; expected at most 5000", rowCount, err)
	}
	// The conflict outlasts the rows, until a complete export has what the ledger lacks.
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return nil })
	_, conflicts, err := c.runImport(t.Context(), c.newImport("north"))
	requireNoError(t, err)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...), causeTooLarge)
	complete := c.newImport("north", formatAllergy("a", 0, "soy")).markComplete()
	complete.MaxRemovals = new(int64(5000))
	c.checkConflicts(complete)
	c.CheckLists("soy")
}

func TestKilledChangeOfOnlyMetaOrPrecisionIsNotForgotten(t *testing.T) {
	for _, members := range []string{`1.00`, `1.0,"meta":{"security":[{"code":"R"}]}`} {
		c := newMemoryCluster(t)
		line := formatAllergy("a", 0, "latex")
		c.checkConflicts(c.newImport("north", line))
		killed := c.newImport("north", strings.Replace(line, "1.0", members, 1))
		c.killBeforeWrite(killed, formatKey(0))
		c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")), merge.ReasonOutOfDate, causeInterruptedImport)
		c.checkConflicts(killed)
		if value := string(c.Memory.Records[formatKey(0)].Value); !strings.Contains(value, members) {
			t.Errorf("the list is %s, expected it to contain %s", value, members)
		}
	}
}

func TestUnrelatedImportFinishesNoInterruptedOne(t *testing.T) {
	c := newMemoryCluster(t)
	const line = `{"resourceType":"Observation","id":"o","subject":{"reference":"Patient/0"}}`
	c.checkConflicts(c.newImport("north", line))
	c.killBeforeWrite(c.newImport("north", strings.Replace(line, "Patient", "Location", 1)), getLedgerKey("Patient/0/Observation"))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")), causeInterruptedImport)
}

func TestOmittedListIsAConflictUntilItHasItsChanges(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "moved"), formatAllergy("b", 0, "active")))
	large := strings.Repeat("x", wire.MaxValueBytes/2)
	next := c.newImport("north",
		formatAllergy("a", 1, "moved"), formatAllergy("b", 0, "stopped"), formatAllergy("c", 0, large), formatAllergy("d", 0, large))
	next.input.OmitOversized = true
	c.checkConflicts(next, causeTooLarge)
	c.CheckLists("active moved", "moved")
	later := c.newImport("north")
	c.addDeletions(&later, "c", "d")
	c.checkConflicts(later, merge.ReasonUnusableRecord, merge.ReasonOutOfDate)
	c.checkMark(formatKey(0), true)
}
