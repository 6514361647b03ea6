package fhirimport

import (
	"context"
	"slices"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/identity"
)

// This file keeps a restore from returning an erased patient to the chart that the patient had in the backup.

// addErasedLists notes the lists of a ledger shard of the backup that have entries of s.ErasedPatients.
func (s *ledgerGuard) addErasedLists(saved bulk.Record) {
	source, _ := bulk.ParseStateKey(saved.Key)
	shard, _, _ := bulk.DecodeState[ledgerShard](saved.Plaintext) // a damaged shard names nobody
	isErased := func(row identity.LedgerRow) bool {
		return row.IsMerged && s.ErasedPatients[newSourcePatient(source, row.Patient)]
	}
	for key, ledger := range shard.Ledgers {
		if slices.ContainsFunc(ledger.ListPatientRows(key, false), isErased) {
			s.hasErasedEntries[key] = true
		}
	}
}

// checkErasedLeftover takes a key of s.hasErasedEntries whose list is as in the backup.
func (s *ledgerGuard) checkErasedLeftover(ctx context.Context, key string) error {
	list, err := s.store.ReadIfDecryptable(ctx, key)
	if err == nil && len(listSourceURLs(list.Value)) > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.leftoverKeys = append(s.leftoverKeys, key)
	}
	return err
}

// ListErasedLeftovers implements bulk.LedgerGuard.
func (s *ledgerGuard) ListErasedLeftovers() []string {
	if s.IsOwnBackup {
		return nil // The erasure has examined this cluster's lists, so an operator has kept those entries.
	}
	return s.leftoverKeys
}
