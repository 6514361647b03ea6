package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// listUndecidedByRecover runs recover once, and returns the IDs that it reports as undecided.
func (s *script) listUndecidedByRecover(isDryRun bool) (ids []wire.RecordID) {
	s.t.Helper()
	options := recovery.RecoverOptions{IsDryRun: isDryRun, AllowsMissingRecords: true, ReportRecord: func(found recovery.RecoveredRecord) error {
		if found.Verdict == recovery.VerdictUndecided {
			ids = append(ids, found.Record)
		}
		return nil
	}}
	s.requireSuccess(s.startCommand(func(admin *host) error {
		_, err := admin.runRecover(options)
		return err
	}))
	return ids
}

// Absence and all imports of release 0.1.0 share one successor, so the slot of a proposal does not show that its base is lost.
func TestProposalOnALostImportIsLeftForSettle(t *testing.T) {
	for name, hasEarlierImport := range map[string]bool{"absent record": false, "earlier import": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			imports := s.prepareWrites(0, 2)
			var survivor wire.Version
			if hasEarlierImport {
				survivor = s.storeVersion(s.record, imports[0])
				s.runFor(time.Second)
			}
			s.addRule(dropMessage, func(m message) bool {
				return m.request.Version == imports[1].Version && slices.Contains(s.lagging, m.server)
			})
			s.newProposer(s.storeVersion(s.record, imports[1])).runUntilStep(stepReadPromise).host.stop()
			s.runFor(time.Second)
			wipeDisks(slices.Concat(s.holders, s.liars)...)
			// An agent's write-backs reach an empty disk, so that b+1 servers hold everything but the proposal's base.
			installMap(s.initialMap, s.holders[0])
			for _, r := range s.listRegisters() {
				for _, w := range r.writes {
					if r != s.record || w.version == survivor {
						s.holders[0].callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: r.id, Version: w.version, Value: w.value})
					}
				}
			}
			s.require(s.holders[0].replica.Sync(s.now) == nil, "cannot sync the write-backs")
			s.removeAllRules()
			s.forgetLostWrites()

			_, accepted := conditional.GetPairIDs(s.record.id, survivor)
			previewedIDs, undecidedIDs := s.listUndecidedByRecover(true), s.listUndecidedByRecover(false)
			s.waitForResult(s.addClient().newRead(s.record, register.ReadOptions{}).startRecorded(0))
			s.startDefaultAgent()
			s.runFor(unknownOutcomeLimit)
			s.requireRead(survivor)
			for _, ids := range [][]wire.RecordID{previewedIDs, undecidedIDs, s.listUndecidedByRecover(false)} {
				s.require(slices.Equal(ids, []wire.RecordID{accepted}), "recover reported %v as undecided, expected %v", ids, accepted)
			}
			s.runFor(unknownOutcomeLimit)
			s.requireRead(survivor)

			var proposed []byte
			s.requireSuccess(s.startSettle(func(dispute recovery.Dispute) []byte {
				proposed = dispute.Candidates[0].Value
				return proposed
			}, accepted))
			log := s.record.getRegister(accepted).writes[0].value
			s.require(len(proposed) > 0 && bytes.HasSuffix(log, proposed), "settle offered %x, expected the value in the log %x", proposed, log)
			s.extendChain(1)
		})
	}
}
