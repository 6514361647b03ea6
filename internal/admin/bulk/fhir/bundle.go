package fhir

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"pickett.example/maskstore/internal/admin/bulk/spill"
	"pickett.example/maskstore/internal/progress"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	bundlePrefix   = `{"resourceType":"Bundle","type":"collection","entry":[{"resource":`
	entrySeparator = `},{"resource":`
	bundleSuffix   = `}]}`
	// sortKeySeparator is below every character of a record key, so sort keys are in record key order.
	sortKeySeparator = "\x00"
)

func formatSortKey(r resource) string {
	return patientType + "/" + r.patientID + "/" + r.resourceType + sortKeySeparator + r.id
}

// bundle collects the resources of one record key, in the order of their ids.
type bundle struct {
	key            string
	position       position // of the first resource
	resources      [][]byte // incomplete if isOversized
	resourceCount  int64
	duplicateCount int64
	valueBytes     int
}

func (b *bundle) addResource(text []byte) {
	if b.resourceCount == 0 {
		b.valueBytes = len(bundlePrefix) + len(bundleSuffix) - len(entrySeparator)
	}
	b.resourceCount++
	b.valueBytes += len(entrySeparator) + len(text)
	if !b.isOversized() {
		b.resources = append(b.resources, text)
	}
}

func (b *bundle) isOversized() bool { return b.valueBytes > wire.MaxValueBytes }

func (b *bundle) encode() []byte {
	value := append(make([]byte, 0, b.valueBytes), bundlePrefix...)
	for index, text := range b.resources {
		if index > 0 {
			value = append(value, entrySeparator...)
		}
		value = append(value, text...)
	}
	return append(value, bundleSuffix...)
}

// VisitRecords calls visit with each key and its Bundle, in key order, until visit fails.
// The Bundles do not depend on the order of the files or of their lines.
func (d *Dataset) VisitRecords(ctx context.Context, visit func(key string, value []byte) error) error {
	return d.visitBundles(ctx, func(b *bundle) error {
		if b.isOversized() {
			return nil
		}
		return visit(b.key, b.encode())
	})
}

// checkBundles finds the problems that appear only after grouping, and completes d.Summary.
func (d *Dataset) checkBundles(ctx context.Context) error {
	bar := progress.NewBar(d.options.Progress, "checking", d.Summary.ResourceCount, "resources")
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional
	d.Summary.ResourceCount = 0
	return d.visitBundles(ctx, func(b *bundle) error {
		_ = bar.Add64(b.resourceCount + b.duplicateCount)
		switch {
		case !b.isOversized():
			d.Summary.RecordCount++
			d.Summary.ResourceCount += b.resourceCount
			d.Summary.DuplicateCount += b.duplicateCount
			d.Summary.ValueBytes += int64(b.valueBytes)
		case d.options.OmitOversized:
			d.Summary.OversizedKeys = append(d.Summary.OversizedKeys, b.key)
		default:
			d.problems.add(b.position, fmt.Errorf("the Bundle %s has %d bytes in %d resources, and the limit is %d bytes; --omit-oversized imports the other records",
				b.key, b.valueBytes, b.resourceCount, wire.MaxValueBytes))
		}
		return nil
	})
}

func (d *Dataset) visitBundles(ctx context.Context, visit func(*bundle) error) error {
	current := &bundle{}
	var previous spill.Entry
	for entry, err := range d.sorter.All(ctx) {
		if err != nil {
			return err
		}
		key, id, _ := strings.Cut(entry.Key, sortKeySeparator)
		if key != current.key {
			if current.resourceCount > 0 {
				if err := visit(current); err != nil {
					return err
				}
			}
			current = &bundle{key: key, position: position(entry.Origin)}
		}
		switch {
		case entry.Key == previous.Key && bytes.Equal(entry.Value, previous.Value):
			current.duplicateCount++
		case entry.Key == previous.Key && id != "":
			first, second := position(min(entry.Origin, previous.Origin)), position(max(entry.Origin, previous.Origin))
			d.problems.add(second, fmt.Errorf("id %q also appears at %s, with different content", id, first.format(d.paths)))
		default:
			current.addResource(entry.Value)
		}
		previous = entry
	}
	if current.resourceCount == 0 {
		return nil
	}
	return visit(current)
}
