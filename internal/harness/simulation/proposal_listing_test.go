package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestAgentFetchesManyOpenProposalsOncePerSweep(t *testing.T) {
	const proposalCount, maxSweepCount = 20, 16
	s := newDefaultSizeScript(t)
	for index := range byte(proposalCount) {
		s.record = &record{id: wire.RecordID{2, index}}
		s.records = append(s.records, s.record)
		s.newProposer(s.writeToAll()).runUntilStep(stepReadPromise)
	}
	fullListCount := 0
	s.addRule(dropMessage, func(m message) bool {
		if m.reply != nil && m.reply.Kind == wire.KindStatus && len(m.reply.Control.Entries) == proposalCount {
			fullListCount++
		}
		return false
	})
	s.startAgentWithoutSamples()
	s.runFor(unknownOutcomeLimit)
	s.require(fullListCount <= maxSweepCount*s.thresholds.GroupSize, "%d replies listed every proposal, expected one per server and sweep", fullListCount)
	remaining := s.servers[0].callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Entries
	s.require(len(remaining) == 0, "%d proposals are still listed, expected 0", len(remaining))
}

func TestStalledProposalsHideNoHigherPartition(t *testing.T) {
	s := newScriptWithTopology(t, topology{faults: 1, groupSize: 6, serverCount: 6, partitionCount: 2})
	s.skipsMaintenance = true
	propose := func(id wire.RecordID) {
		s.record = &record{id: id}
		s.records = append(s.records, s.record)
		s.newProposer(s.write()).runUntilStep(stepReadPromise)
	}
	for index := range wire.MaxListedProposalCount + 20 { // A server may miss a few.
		propose(wire.RecordID{2, byte(index), byte(index >> 8)})
	}
	propose(wire.RecordID{0xf0})
	// As in a group without a write quorum, the agent starts no ballot in the lower partition.
	s.addRule(refuseMessage, func(m message) bool {
		return m.request.Kind == wire.KindQuery && s.initialMap.GetPartition(m.request.Record) == 0
	})
	s.startAgentWithoutSamples()
	isFinished := func() bool { return s.record.stable.Sequence > 0 }
	s.require(s.runUntil(10*unknownOutcomeLimit, isFinished), "the proposal of the higher partition is still open")
}
