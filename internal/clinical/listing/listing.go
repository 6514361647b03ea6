// Package listing finds the records whose keys have a prefix.
package listing

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/util/spill"
)

// maxSortBytes is the memory for sorting. Further keys go to encrypted temporary files.
const maxSortBytes = 64 << 20

// Entry describes one record.
type Entry struct {
	Key          string `json:"key,omitempty"`
	Version      string `json:"version,omitempty"` // VisitPrefix leaves it empty
	Writer       string `json:"writer"`
	ValueBytes   int    `json:"size"`
	IsIncomplete bool   `json:"incomplete,omitempty"`
}

// Gaps are the records that a scan could not read. Their keys are unknown, so each may have the prefix.
type Gaps struct {
	RecordIDs []string
	FirstErr  error
}

// VisitPrefix reads every record of the cluster, as export does, because a key is stored only inside its encrypted value.
// It then calls visit, in the order of the keys, for each record that exists and whose key starts with prefix.
func VisitPrefix(ctx context.Context, c *bulk.Cluster, prefix string, options bulk.Options, visit func(Entry) error) (gaps Gaps, err error) {
	clusterMap, err := c.PrepareFullScan(ctx, options)
	if err != nil {
		return Gaps{}, err
	}
	sorter := spill.NewSorter("", maxSortBytes)
	defer func() { err = errors.Join(err, sorter.Close()) }()
	err = c.RunFullScan(ctx, clusterMap, options, func(record bulk.Record, readErr error) error {
		if readErr != nil {
			gaps.RecordIDs = append(gaps.RecordIDs, record.Key)
			gaps.FirstErr = cmp.Or(gaps.FirstErr, readErr)
			return nil
		}
		isIncomplete := records.Record{Plaintext: record.Plaintext}.IsIncomplete()
		entry := Entry{Writer: record.Writer, ValueBytes: len(record.Value), IsIncomplete: isIncomplete}
		if (record.Deleted && !entry.IsIncomplete) || !strings.HasPrefix(record.Key, prefix) {
			return nil
		}
		encoded, err := json.Marshal(entry)
		return errors.Join(err, sorter.Add(spill.Entry{Key: record.Key, Value: encoded}))
	})
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return Gaps{}, err
	}
	slices.Sort(gaps.RecordIDs)
	for sorted, err := range sorter.All(ctx) {
		entry := Entry{Key: sorted.Key}
		if err := cmp.Or(err, json.Unmarshal(sorted.Value, &entry)); err != nil {
			return gaps, err
		}
		if err := visit(entry); err != nil {
			return gaps, err
		}
	}
	return gaps, nil
}
