package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// addInterruptedWrites adds count records above s.record. After a restart, none can be decided without the servers in s.liars.
func (s *script) addInterruptedWrites(count int) {
	for index := range count {
		r := &record{id: wire.RecordID{s.record.id[0] + 1, byte(index)}}
		s.records = append(s.records, r)
		s.storeDirectly(r, 1, 0, s.holders[:2]...)
	}
}

func TestFailedPassesDoNotProlongTheActivationOfAPartition(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindList, wire.KindActivate} {
		t.Run(kind.String(), func(t *testing.T) {
			s := newScript(t)
			s.writeToAll()
			s.addInterruptedWrites(5)
			s.interruptLink(refuseMessage, link{to: s.liars})
			s.restartAllServers()
			outage := s.interruptLink(refuseMessage, link{kinds: []wire.Kind{kind}})
			s.startAgent(agent.Options{PageSize: 1})
			s.runFor(50 * time.Second)
			s.removeRule(outage)
			s.waitUntil("the record without an interrupted write is active", s.isServing(s.lagging[0]))
		})
	}
}

func TestDecidedRecordDoesNotWaitForUndecidedOnes(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.writePartially(s.holders[:2]...)
	s.addInterruptedWrites(5)
	s.interruptLink(refuseMessage, link{to: s.liars[1:]})
	isRecordReadable := false
	s.addRule(refuseMessage, func(m message) bool {
		isReadable := isRecordReadable && m.request.Control == nil && m.request.Record == s.record.id
		return m.server == s.liars[0] && !isReadable
	})
	s.restartAllServers()
	s.startAgent(agent.Options{PageSize: 1})
	target := s.lagging[0]
	s.require(s.runUntil(3*observationTime, func() bool { return target.isUndecided(s.record) }), "timeout until the record is undecided")

	isRecordReadable = true
	confirmations := s.collectReplies(target, wire.KindStore)
	s.waitUntil("the agent stores the decided version", func() bool { return len(*confirmations) > 0 })
	s.require(s.runUntil(time.Second, s.isServing(target)), "the record is inactive 1s after it was decided")
	s.require(target.isUndecided(s.records[len(s.records)-1]), "a record was activated without a decision")
}

func TestLargeWriteIsResentOnceItsConnectionsAreSilent(t *testing.T) {
	s := newScript(t)
	outage := s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindStore}})
	client := s.addClient()
	version, value := s.createVersion(s.record, 1, 2*wire.MaxSmallValueBytes) // The Stores time out after 37 s.
	version = s.placeInSharedBallot(s.record.id, version)
	s.record.writes[0].version = version
	write := client.newStore(s.record, register.StoreOptions{Version: version, Value: value})
	write.start(0)
	s.runFor(time.Second)
	s.removeRule(outage)
	s.waitForResult(write)
	s.requireRead(version)
}
