package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/requesttable"
)

// addRequestIDs gives the first record a table with count further IDs, as a restore does.
func (s *loadScript) addRequestIDs(count int) {
	requests := make([]requesttable.Request, count)
	for index := range requests {
		requests[index].ID = s.random.Uint64() | 1
	}
	c := newProposerCall(s.addClient().newConditionalCall(s.records[0], nil))
	c.host.Go(func() {
		_, c.progress.err = proposer.FenceRecord(c, c.record.id, requests...)
		c.progress.isDone = true
	})
	s.runUntil(operationTimeout, func() bool { return c.progress.isDone })
	if !c.progress.hasSucceeded() {
		s.t.Fatalf("FenceRecord has not succeeded: %v", c.progress.err)
	}
}

// s2write-3: each write is a new process, which has cached no part of the table.
func TestWriteWithALargeTableLeavesDatagramsBehindAShortQueue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newWideAreaScript(t, seed, groupTopology)
		s.addRequestIDs(5500)
		for range 3 {
			s.workstation = s.workstation.startSuccessor()
			s.limitLink(2, 30_000)
			write := s.workstation.newCopy(s.records[0], s.newRepetition(s.records[0], true), nil)
			s.expectAtMost("the write's duration in seconds", s.measureCalls(write.start(0).progress), 4)
			s.runFor(time.Second)
		}
	}
}
