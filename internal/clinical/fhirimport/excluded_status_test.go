package fhirimport

import (
	"bytes"
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func formatOrder(id, status string) string {
	return fmt.Sprintf(`{"resourceType":"MedicationRequest","id":%q,"status":%q,"code":"%[1]s-%[2]s","subject":{"reference":"Patient/0"}}`,
		id, status)
}

func (i testImport) excludeStoppedOrders() testImport {
	i.input.ExcludedStatuses = fhir.ExcludedStatuses{"MedicationRequest": {"stopped"}}
	return i.limitRemovals()
}

func TestOrderLeavesTheListWhileItsStatusIsExcluded(t *testing.T) {
	c := newMemoryCluster(t)
	newExport := func(day int, lines ...string) testImport {
		return c.setDay(c.newImport("north", lines...), day).excludeStoppedOrders()
	}
	first := newExport(1, formatOrder("a", "active"), formatOrder("b", "stopped"), formatOrder("c", "unknown"))
	c.checkConflicts(first)
	c.checkRequests(0, "a-active c-unknown")
	c.checkConflicts(newExport(2, formatOrder("a", "stopped"), formatOrder("b", "active")))
	c.checkRequests(0, "b-active c-unknown")
	c.checkConflicts(first) // an older export brings back no order
	c.checkRequests(0, "b-active c-unknown")
	c.checkUndo("north-3", 0)
	c.checkUndo("north-2", 0)
	c.checkRequests(0, "a-active c-unknown")
}

func TestNewestLineOfAnOrderDecidesItsExclusion(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north",
		addLastUpdated(formatOrder("a", "active"), 1), addLastUpdated(formatOrder("a", "stopped"), 2),
		addLastUpdated(formatOrder("b", "stopped"), 1), addLastUpdated(formatOrder("b", "active"), 2),
	).excludeStoppedOrders())
	c.checkRequests(0, "b-active")
}

func TestExclusionsCountTowardNoLimitOnRemovals(t *testing.T) {
	c := newMemoryCluster(t)
	lines := []string{formatOrder("a", "active")}
	for index := range 2 * DefaultMaxRemovals {
		lines = append(lines, formatOrder(fmt.Sprint(index), "stopped"))
	}
	export := c.newImport("north", lines...).markComplete()
	c.checkConflicts(export)
	c.checkConflicts(export.excludeStoppedOrders())
	c.checkRequests(0, "a-active")
	c.checkConflicts(export)
	if count := len(c.ListCodes("Patient/0/MedicationRequest")); count != len(lines) {
		t.Errorf("without the exclusion the list has %d entries, expected %d", count, len(lines))
	}
}

func TestStoppedOrderThatAClientEditedIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatOrder("a", "active")))
	c.Memory.EditValue("Patient/0/MedicationRequest", false, func(value []byte) []byte {
		return bytes.Replace(value, []byte("a-active"), []byte("edited"), 1)
	})
	c.checkConflicts(c.newImport("north", formatOrder("a", "stopped")).excludeStoppedOrders(), merge.ReasonBothChanged)
	c.resolveAll(merge.TakeSource)
	c.checkRequests(0, "")
}

func TestIncompleteVersionWithAnExcludedStatusRemovesNoEntry(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatOrder("a", "active")))
	obscured := `{"meta":{"security":[{"code":"PSEUDED"}]},` + formatOrder("a", "stopped")[1:]
	c.checkConflicts(c.newImport("north", obscured).excludeStoppedOrders(), merge.ReasonIncompleteResource)
	c.checkRequests(0, "a-active")
}
