package fhirimport

import (
	"context"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/identity"
	"pickett.example/maskstore/internal/admin/fhirimport/plan"
	"pickett.example/maskstore/internal/envelope"
)

// This file keeps a restore from changing a binding, and from putting a former person's lists into a chart.

// keepLaterBindings returns the value of a restored shard, with the cluster's bindings if a later command has written
// those. A restore must neither end a dispute nor bring back a confirmation.
func (s *ledgerGuard) keepLaterBindings(ctx context.Context, record envelope.Plaintext) ([]byte, error) {
	current, isDamaged, err := readStateRecord(ctx, s.store, record.Key)
	if err != nil || isDamaged {
		return record.Value, err
	}
	stored, _, storedErr := bulk.DecodeState[ledgerShard](current.Plaintext)
	restored, _, restoredErr := bulk.DecodeState[ledgerShard](record)
	if isDecoded := storedErr == nil && restoredErr == nil; !isDecoded || record.Deleted || stored.RunID <= restored.RunID {
		return record.Value, nil
	}
	restored.RunID = stored.RunID
	restored.Bindings = stored.Bindings
	return bulk.EncodeState(&restored)
}

// reassignedCharts caches what IsReassigned needs of one chart shard.
type reassignedCharts struct {
	mutex        sync.Mutex
	isReassigned map[string]bool // by chart ID; nil until the shard has been read
}

// IsReassigned reports whether the record with key belongs to a chart that was given to another person after the backup.
func (s *ledgerGuard) IsReassigned(ctx context.Context, key string) (bool, error) {
	chartID := identity.ParseChartID(key)
	if chartID == "" {
		return false, nil
	}
	shard := plan.GetShard(chartID)
	cache := &s.reassigned[shard]
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.isReassigned == nil {
		record, _, err := readStateRecord(ctx, s.store, formatChartShardKey(shard))
		if err != nil {
			return false, err
		}
		stored, _, _ := bulk.DecodeState[chartShard](record.Plaintext) // a damaged shard must not stop its own repair
		cache.isReassigned = map[string]bool{}
		for id, chart := range stored.Charts {
			if chart.ReassignedAt > s.BackupTime {
				cache.isReassigned[id] = true
			}
		}
	}
	return cache.isReassigned[chartID], nil
}
