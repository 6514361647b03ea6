// Package closure closes a chart that may have the data of two persons (docs/import-identity.md).
package closure

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// FindKeys returns the sorted keys of the chart's records, including the deleted ones. It reads every record of the
// cluster, and fails if the chart has none.
func FindKeys(ctx context.Context, c *bulk.Cluster, options bulk.Options, patientID string) ([]string, error) {
	if _, err := chart.ListKeys(patientID); err != nil {
		return nil, err
	}
	if c.ScanRecords == nil {
		return nil, errors.New("only the administrator can close a chart; use admin.toml")
	}
	var mutex sync.Mutex
	found := map[string]bool{}
	options.IncludesTombstones = true // Their histories have values.
	err := c.ScanRecords(ctx, options, func(record envelope.Plaintext) error {
		mutex.Lock()
		defer mutex.Unlock()
		neverHadValue := record.Deleted && record.Writer == ""
		if strings.HasPrefix(record.Key, chart.FormatKey(patientID, "")) && !neverHadValue {
			found[record.Key] = true
		}
		return nil
	})
	if err == nil && len(found) == 0 {
		err = fmt.Errorf("the chart %q has no record, so nothing was closed", patientID)
	}
	return slices.Sorted(maps.Keys(found)), err
}

// CloseChart closes the records of FindKeys, which it returns, and every other list that the chart can have.
// After an error, call it again.
func CloseChart(ctx context.Context, c *bulk.Cluster, options bulk.Options, log Log, patientID string) ([]string, error) {
	foundKeys, err := FindKeys(ctx, c, options, patientID)
	if err != nil {
		return nil, err
	}
	entry := logEntry{Format: logFormat, PatientID: patientID, Keys: foundKeys}
	if err := log.saveEntry(entry); err != nil {
		return nil, err
	}
	return foundKeys, closeRecords(ctx, c, options, entry, false)
}

// closeRecords skips a record that does not decrypt if isRepetition, so that no such record prolongs a suspension.
func closeRecords(ctx context.Context, c *bulk.Cluster, options bulk.Options, entry logEntry, isRepetition bool) error {
	listKeys, err := chart.ListKeys(entry.PatientID)
	if err != nil {
		return err
	}
	keys := slices.Compact(slices.Sorted(slices.Values(slices.Concat(entry.Keys, listKeys))))
	var estimate bulk.SizeEstimate
	return bulk.RunTasks(ctx, options, func(_ context.Context, submit bulk.SubmitFunc) (err error) {
		for index := 0; err == nil && index < len(keys); index++ {
			err = submit(bulk.Task{ValueBytes: estimate.GetBytes(), Run: func(ctx context.Context) error {
				err := closeRecord(ctx, c, keys[index], &estimate)
				if isRepetition && errors.Is(err, records.ErrUndecryptable) {
					return nil
				}
				return bulk.DescribeRecordError(keys[index], err)
			}})
		}
		return err
	})
}

// closeRecord keeps the record's value, its writer and what import knows about it.
func closeRecord(ctx context.Context, c *bulk.Cluster, key string, estimate *bulk.SizeEstimate) error {
	_, err := c.Records.Update(ctx, key, func(current records.Record) (envelope.Plaintext, error) {
		estimate.AddSample(len(current.Value))
		if current.IsClosed() {
			return envelope.Plaintext{}, bulk.ErrUnchanged
		}
		slot := current.Version.NextSlot()
		next := provenance.Rebind(current.Plaintext, current.Version, current.IsFirstFormat, current.Value, slot)
		next.Deleted = !current.Exists()
		return records.AddClosureMark(next), nil
	})
	if errors.Is(err, bulk.ErrUnchanged) || errors.Is(err, register.ErrErased) {
		return nil
	}
	return err
}
