package fhirimport

import (
	"context"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/protocol/wire"
)

// pendingWriteStore has one write that no read shows, and that takes effect when its record is fenced.
type pendingWriteStore struct {
	bulk.RecordStore
	key   string
	write func()
}

func (s pendingWriteStore) FenceRecord(ctx context.Context, key string) (wire.Version, error) {
	if key == s.key {
		s.write()
	}
	return s.RecordStore.FenceRecord(ctx, key)
}

// newConfirmationOfB returns south's confirmed import of another person into chart 0.
func (c *testCluster) newConfirmationOfB() testImport {
	next := c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990), formatAllergy("c", 7, "latex")), "7,0")
	next.ReviewedChartIDs = modelChartIDs
	return next.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(next, identityReason)...)
}

func TestAdmissionFencesTheListsOfAFormerPatient(t *testing.T) {
	t.Parallel()
	c := newChartOfA(t)
	formerValue := c.Memory.Records[formatKey(0)].Value
	_, err := c.unbindPatientOfNorth("0")
	requireNoError(t, err)
	confirmation := c.newConfirmationOfB()
	c.Connection.Records = pendingWriteStore{RecordStore: c.Connection.Records, key: formatKey(0), write: func() {
		c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return formerValue })
	}}
	c.checkError(confirmation, errOccupied)
	c.CheckLists("penicillin")
}

// A patient without a Patient resource changes no digest of a confirmation, so only isCheckOutdated notices it.
func TestAdmissionFailsIfAnotherSourceBindsAPatientMeanwhile(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "penicillin")), "7,0"))
	c.Memory.EditValue(patientKey, false, func([]byte) []byte { return []byte(formatPatient(5, "A", 1940)) })
	_, err := c.unbindPatientOfNorth("7")
	requireNoError(t, err)
	confirmation := c.newConfirmationOfB()
	stateWriteCount := 0
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if key == formatSourceKey("south") {
			stateWriteCount++
			if stateWriteCount == 2 { // it follows checkAdmission
				c.checkUndo("north-2", 0)
			}
		}
		return write()
	}
	_, _, err = c.runImport(t.Context(), confirmation)
	requireNoError(t, err)
	c.CheckLists("penicillin")
}

// unrecorded-stranger: a recovery has lost the ledger and the binding of the patient in the chart's Patient.
func TestConfirmationJoinsNoPatientThatTheLedgerLacks(t *testing.T) {
	t.Parallel()
	c, other := newMemoryCluster(t), newMemoryCluster(t)
	other.checkConflicts(other.addPatientMap(other.newImport("north", formatPatient(8, "B", 1990)), "8,0"))
	c.Memory.Records[patientKey] = other.Memory.Records[patientKey]
	newImport := func() testImport {
		return c.addPatientMap(c.newImport("north", formatPatient(7, "A", 1940), formatAllergy("a", 7, "penicillin")).markComplete(), "7,0")
	}
	_, conflicts, err := c.runImport(t.Context(), newImport())
	requireNoError(t, err)
	conflicts = slices.DeleteFunc(conflicts, func(conflict merge.Conflict) bool { return conflict.Reason != identityReason })
	c.checkError(newImport().resolveConflicts(merge.ConfirmIdentity, conflicts...), errOccupied)
	c.CheckLists("")

	c.Memory.EditValue(patientKey, false, func([]byte) []byte { return nil })
	_, _, err = c.runImport(t.Context(), newImport().resolveConflicts(merge.ConfirmIdentity, conflicts...))
	requireNoError(t, err)
	c.CheckLists("penicillin")
}
