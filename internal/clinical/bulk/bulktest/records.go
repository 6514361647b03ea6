package bulktest

import (
	"bytes"
	"errors"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records"
)

// CheckCounts expects no error, and fills in expected.Skipped.
func (c *Fixture) CheckCounts(counts bulk.Counts, err error, expected bulk.Counts) {
	c.t.Helper()
	expected.Skipped = expected.SkippedIdentical + expected.SkippedEdited + expected.SkippedImported
	if err != nil || counts != expected {
		c.t.Fatalf("counts = %+v, error %v; expected %+v", counts, err, expected)
	}
}

// CheckValue expects the patient's value to contain text, or to be absent if text is empty.
func (c *Fixture) CheckValue(patient int, text string) {
	c.t.Helper()
	record, err := c.Client.Get(c.t.Context(), FormatKey(patient))
	if text == "" && errors.Is(err, maskstore.ErrNotFound) || text != "" && bytes.Contains(record.Value, []byte(text)) {
		return
	}
	c.t.Fatalf("patient %d has value %q, error %v; expected %q", patient, record.Value, err, text)
}

// CheckMarkedDeletion expects that the patient's list is deleted, and is marked because it lacks a source's change.
func (c *Fixture) CheckMarkedDeletion(patient int) {
	c.t.Helper()
	record, err := c.Client.Get(c.t.Context(), FormatKey(patient))
	if len(record.Value) > 0 || !errors.Is(err, maskstore.ErrIncomplete) {
		c.t.Fatalf("patient %d has value %q, error %v; expected none and %v", patient, record.Value, err, maskstore.ErrIncomplete)
	}
}

// EditValue writes text, or deletes the record if text is empty.
func (c *Fixture) EditValue(patient int, text string) {
	c.t.Helper()
	var err error
	if text == "" {
		_, err = c.Client.Delete(c.t.Context(), FormatKey(patient))
	} else {
		_, err = c.Client.Put(c.t.Context(), FormatKey(patient), []byte(text))
	}
	RequireNoError(c.t, err)
}

// PutText is a blind write of patient 0's record in a MemoryStore.
func (c *Fixture) PutText(text string) {
	c.Memory.EditValue(FormatKey(0), true, func([]byte) []byte { return []byte(text) })
}

// CheckText compares the value of patient 0's record.
func (c *Fixture) CheckText(expected string) {
	c.t.Helper()
	if record, err := c.Connection.Records.Read(c.t.Context(), FormatKey(0)); err != nil || string(record.Value) != expected {
		c.t.Fatalf("value = %q, error %v; expected %q", record.Value, err, expected)
	}
}

// PutTextConditionally is a conditional write of patient 0's record, or its deletion if text is empty. It returns the result.
func (c *Fixture) PutTextConditionally(text string) records.Record {
	c.Memory.EditValue(FormatKey(0), false, func([]byte) []byte { return append([]byte(nil), text...) })
	return c.Memory.Records[FormatKey(0)]
}
