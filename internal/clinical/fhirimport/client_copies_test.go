package fhirimport

import (
	"bytes"
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

const copiedOrderKey = "Patient/0/MedicationRequest"

func formatIdentifiedOrder(id, identifier, status string) string {
	return fmt.Sprintf(`{"resourceType":"MedicationRequest","id":%q,"status":%q,"subject":{"reference":"Patient/0"},`+
		`"identifier":[{"system":"urn:orders","value":%q}]}`, id, status, identifier)
}

// newClientOrderCluster returns a cluster in which a client has created an active order with the identifier 1001.
func newClientOrderCluster(t *testing.T) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newRequestImport(1, "$export?_type=Patient,MedicationRequest", formatPatient(0, "A", 1940)), 1))
	c.Memory.EditValue(copiedOrderKey, false, func([]byte) []byte {
		return fmt.Appendf(nil, `{"resourceType":"Bundle","entry":[{"fullUrl":"urn:client:1","resource":%s}]}`,
			formatIdentifiedOrder("own", "1001", "active"))
	})
	return c
}

func TestStoppedCopyOfAClientsOrderLeavesNoActiveOrder(t *testing.T) {
	for _, excluded := range []fhir.ExcludedStatuses{nil, {"MedicationRequest": {"stopped"}}} {
		c := newClientOrderCluster(t)
		stop := c.newIncrement(1, 2, formatIdentifiedOrder("555", "1001", "stopped"))
		stop.input.ExcludedStatuses = excluded
		c.checkConflicts(stop, merge.ReasonDuplicateEntry)
		c.checkConflicts(c.newIncrement(2, 3, formatIdentifiedOrder("556", "1002", "active")), merge.ReasonDuplicateEntry)
		c.checkMark(copiedOrderKey, true)
		c.Memory.EditValue(copiedOrderKey, false, func(value []byte) []byte {
			return bytes.Replace(value, []byte(`"active"`), []byte(`"entered-in-error"`), 1)
		})
		c.checkConflicts(c.newIncrement(3, 4, formatIdentifiedOrder("556", "1002", "stopped")))
		c.checkMark(copiedOrderKey, false)
	}
}

func TestEqualCopyOfAClientsOrderIsReadableUntilTheSourceRemovesIt(t *testing.T) {
	c := newClientOrderCluster(t)
	c.checkConflicts(c.newIncrement(1, 2, formatIdentifiedOrder("555", "1001", "active")), merge.ReasonDuplicateEntry)
	c.checkMark(copiedOrderKey, false)
	omission := c.setDay(c.newRequestImport(3, "$export?_type=Patient,MedicationRequest", formatPatient(0, "A", 1940)), 3)
	omission.MaxRemovals = new(int64(1))
	c.checkConflicts(omission, merge.ReasonDuplicateEntry)
	c.checkMark(copiedOrderKey, true)
}
