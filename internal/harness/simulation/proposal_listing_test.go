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
