package bulk

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestClientThatKeepsEditingDoesNotStarveAnImport(t *testing.T) {
	for code, expected := range map[string][]merge.Reason{"dust": nil, "mites": {bothChanged}} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "dust")))
		editCount := 0
		c.memory.interceptWrite = func(key string, write func() error) error {
			if key == getLedgerKey(formatKey(0)) { // the client needs less time than this write
				if editCount++; editCount > 10 {
					return fmt.Errorf("the import has lost %d races", editCount)
				}
				c.replaceText("dust", "dust+")
			}
			return write()
		}
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, code), formatAllergy("b", 0, "soy")), expected...)
		c.checkLists("dust" + strings.Repeat("+", editCount) + " soy")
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
		c.checkConflicts(c.newImport("north", lines...), merge.ReasonTooLarge)
	}
	shard, _, err := readState[ledgerShard](t.Context(), &stateStore{Cluster: c.Cluster}, getLedgerKey(formatKey(0)))
	if rowCount := len(shard.Ledgers[formatKey(0)].Rows); err != nil || rowCount > 5000 {
		t.Fatalf("the ledger has %d rows, error %v; expected at most 5000", rowCount, err)
	}
	// The conflict outlasts the rows, until a complete export has what the ledger lacks.
	c.memory.editValue(formatKey(0), false, func([]byte) []byte { return nil })
	_, conflicts, err := c.runImport(t.Context(), c.newImport("north"))
	requireNoError(t, err)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...), merge.ReasonTooLarge)
	complete := c.newImport("north", formatAllergy("a", 0, "soy")).markComplete()
	complete.MaxRemovals = new(int64(5000))
	c.checkConflicts(complete)
	c.checkLists("soy")
}

// promisedStore has a promise for every slot.
type promisedStore struct{ *memoryStore }

func (promisedStore) IsSlotPromised(context.Context, string, wire.Version) (bool, error) {
	return true, nil
}

func TestDryRunListsThePendingWriteOfAKilledImport(t *testing.T) {
	c := newMemoryCluster(t)
	c.records = promisedStore{c.memory}
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 1))
	var pendingWrite func() error
	c.runBeforeWrite(formatKey(0), func(write func() error) error {
		pendingWrite = write
		return errKilled
	})
	c.checkError(c.newDeletion("a", 2), errKilled)
	c.runBeforeWrite(formatKey(0), func(func() error) error { return pendingWrite() })
	next := c.newImport("north", formatAllergy("b", 1, "soy"))
	for _, next.IsDryRun = range []bool{true, false} {
		if result, _, err := c.runImport(t.Context(), next); err != nil || result.Entries != (EntryCounts{Added: 1, Removed: 1}) {
			t.Errorf("IsDryRun %t: entries %+v, error %v; expected 1 added and 1 removed", next.IsDryRun, result.Entries, err)
		}
	}
	c.checkLists("", "soy")
}
