// Package chart lists the records in which import stores one patient's resources. Servers see no keys, so
// a listing reads the key of every resource type. docs/history.md describes the result for callers.
package chart

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// FormatKey returns the key of the record that has the patient's resources of resourceType.
func FormatKey(patientID, resourceType string) string {
	return "Patient/" + patientID + "/" + resourceType
}

// FormatPatientKey returns the key of the Patient list of the chart with patientID.
func FormatPatientKey(patientID string) string { return FormatKey(patientID, "Patient") }

// IsPatientKey reports whether key is that of a chart's Patient list.
func IsPatientKey(key string) bool {
	return strings.HasPrefix(key, "Patient/") && path.Base(key) == "Patient"
}

// ParsePatientID returns the ID of the chart that the list with key belongs to, or "" if it belongs to none.
func ParsePatientID(key string) string {
	rest, isChartKey := strings.CutPrefix(key, "Patient/")
	if !isChartKey {
		return ""
	}
	patientID, _, _ := strings.Cut(rest, "/")
	return patientID
}

// ListKeys returns the keys that a patient's chart can have, in ascending order. An error wraps records.ErrInvalidKey.
func ListKeys(patientID string) ([]string, error) {
	if patientID == "" || strings.Contains(patientID, "/") {
		return nil, fmt.Errorf("%w: the patient ID is empty or has a slash; for Patient/7, expected 7", records.ErrInvalidKey)
	}
	keys := make([]string, len(ResourceTypes))
	for index, resourceType := range ResourceTypes {
		keys[index] = FormatKey(patientID, resourceType)
		if err := records.ValidateKey(keys[index]); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// Chart is the listing of one patient's records.
type Chart struct {
	Records []ListedRecord // those that exist, in the order of their keys
	Gaps    []Gap          // the keys that could not be read, and so may or may not exist
}

// ListedRecord describes a record without its value.
type ListedRecord struct {
	Key          string
	Version      wire.Version
	Writer       string // the ID in the writer's certificate
	ValueBytes   int
	IsIncomplete bool // the record is a list that lacks resources which an import could not store
}

// Gap is a key whose read has failed with Err, or whose imported list the cluster has lost.
type Gap struct {
	Key string
	Err error
}

// Builder collects the reads of a chart's keys.
type Builder struct {
	chart         Chart
	listTypes     envelope.ListTypes // of the chart's Patient, if that exists
	unwrittenKeys []string
}

// errMissingList is the Err of the Gap for a list that the Patient names, but that the cluster has never had.
var errMissingList = fmt.Errorf("%w: the whole list is missing, as after the restore of a backup without it", records.ErrIncomplete)

// AddRead adds the outcome of the read of key.
func (b *Builder) AddRead(key string, metadata records.Metadata, err error) {
	switch {
	case err != nil:
		b.chart.Gaps = append(b.chart.Gaps, Gap{key, err})
	case metadata.Exists || metadata.IsIncomplete:
		b.chart.Records = append(b.chart.Records, ListedRecord{
			Key: key, Version: metadata.Version, Writer: metadata.Writer,
			ValueBytes: metadata.ValueBytes, IsIncomplete: metadata.IsIncomplete,
		})
		b.listTypes = b.listTypes.Merge(metadata.ListTypes)
	case metadata.Version == records.NeverWritten:
		b.unwrittenKeys = append(b.unwrittenKeys, key)
	}
}

// CheckErasure follows the reads. Import skips an erased chart, so each of its unwritten keys is a gap, even if a blind
// write of release 0.6.0 has removed the Patient's list types. isErased is called only if its result can add a gap.
func (b *Builder) CheckErasure(isErased func() (bool, error)) {
	isUnnamed := func(key string) bool { return !HasListType(b.listTypes, path.Base(key)) }
	hasPatient := slices.ContainsFunc(b.chart.Records, func(record ListedRecord) bool { return IsPatientKey(record.Key) })
	if !hasPatient || !slices.ContainsFunc(b.unwrittenKeys, isUnnamed) {
		return
	}
	if isErased, err := isErased(); err != nil {
		for _, key := range b.unwrittenKeys {
			b.chart.Gaps = append(b.chart.Gaps, Gap{key, err})
		}
		b.unwrittenKeys = nil
	} else if isErased {
		b.listTypes = envelope.FindListTypes(NewErasedProvenance())
	}
}

// BuildChart returns no error only if the chart has a record and no gap. If it has both, the error
// matches records.ErrIncomplete. Without a record, the error is that of the first gap, or else records.ErrNotFound.
func (b *Builder) BuildChart() (Chart, error) {
	for _, key := range b.unwrittenKeys {
		if HasListType(b.listTypes, path.Base(key)) {
			b.chart.Gaps = append(b.chart.Gaps, Gap{key, errMissingList})
		}
	}
	switch hasRecord, hasGap := len(b.chart.Records) > 0, len(b.chart.Gaps) > 0; {
	case hasRecord && hasGap:
		return b.chart, newGapError(b.chart.Gaps)
	case hasRecord:
		return b.chart, nil
	case hasGap:
		return Chart{}, b.chart.Gaps[0].Err
	}
	return Chart{}, fmt.Errorf("%w: the patient has no record of any resource type", records.ErrNotFound)
}

// newGapError names only the resource types, because no error of the client contains a key.
func newGapError(gaps []Gap) error {
	var resourceTypes []string
	for _, gap := range gaps {
		resourceTypes = append(resourceTypes, path.Base(gap.Key))
	}
	return records.NewIncompleteListingError(strings.Join(resourceTypes, ", "), gaps[0].Err)
}
