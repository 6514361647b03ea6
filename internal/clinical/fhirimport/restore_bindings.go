package fhirimport

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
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

// trackGapMarks adds the key of list to the MarkedKeys of each patient whose mark it brings back. The patient's gap may
// have been closed since the backup, and only that key makes the source's next command remove the mark.
func (s *ledgerGuard) trackGapMarks(ctx context.Context, list envelope.Plaintext) error {
	if !envelope.HasIncompleteMark(list.Provenance) {
		return nil
	}
	chartID := chart.ParsePatientID(list.Key)
	record, _, err := readStateRecord(ctx, s.store, formatChartShardKey(plan.GetShard(chartID)))
	charts, _, _ := bulk.DecodeState[chartShard](record.Plaintext) // a damaged shard names nobody
	for _, member := range charts.Charts[chartID].Members {
		if err == nil && provenance.Decode(list).IsIncomplete(formatMarkOwner(member.Source, member.Patient)) {
			err = s.addMarkedKey(ctx, member.MemberID, list.Key)
		}
	}
	return err
}

// addMarkedKey changes only a shard that was written after the backup. The backup's own shard has the key.
func (s *ledgerGuard) addMarkedKey(ctx context.Context, id identity.MemberID, key string) error {
	saved, _, _ := bulk.DecodeState[sourceState](s.SourceStates[id.Source].Plaintext) // a damaged one counts as absent
	shardKey := formatShardKey(id.Source, plan.GetPatientShard(id.Patient))
	if _, isDamaged, err := readStateRecord(ctx, s.store, shardKey); err != nil || isDamaged {
		return err
	}
	return s.store.UpdateRecord(ctx, shardKey, func(current records.Record) (envelope.Plaintext, error) {
		stored, _, err := bulk.DecodeState[ledgerShard](current.Plaintext)
		binding := stored.Bindings[id.Patient]
		if err != nil || stored.RunID <= saved.RunID || slices.Contains(binding.MarkedKeys, key) {
			return envelope.Plaintext{}, cmp.Or(err, bulk.ErrUnchanged)
		}
		binding.MarkedKeys = slices.Sorted(slices.Values(append(binding.MarkedKeys, key)))
		if stored.Bindings == nil {
			stored.Bindings = bindingMap{}
		}
		stored.Bindings[id.Patient] = binding
		value, err := bulk.EncodeState(&stored)
		return s.NewCopy(current, value), err
	})
}

// reassignedCharts caches what IsReassigned needs of one chart shard.
type reassignedCharts struct {
	mutex        sync.Mutex
	isReassigned map[string]bool // by chart ID; nil until the shard has been read
}

// IsReassigned reports whether the record with key belongs to a chart whose lists in the backup may be another person's.
func (s *ledgerGuard) IsReassigned(ctx context.Context, key string, isOutdated bool) (bool, error) {
	chartID := chart.ParsePatientID(key)
	if chartID == "" {
		return false, nil
	}
	if _, isForeign := s.foreignCharts.Load(chartID); isForeign || s.returnsErasedEntries(key) {
		return true, nil
	}
	if _, isVacated := s.vacatedCharts.Load(chartID); isVacated && chart.IsPatientKey(key) {
		return true, nil
	}
	if s.PrecedesReturn(key) {
		return true, nil
	}
	if !isOutdated {
		if isOccupied, err := s.hasOtherOccupant(ctx, key); isOccupied || err != nil {
			return isOccupied, err
		}
		if empties, err := s.emptiesPatientsList(ctx, key); empties || err != nil {
			return empties, err
		}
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
			returnedAt, _ := s.returnedCharts.Load(id)
			if chart.ReassignedAt > s.savedReassignments[id] && returnedAt != chart.ReassignedAt {
				cache.isReassigned[id] = true
			}
		}
	}
	return cache.isReassigned[chartID], nil
}
