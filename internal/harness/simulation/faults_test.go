package simulation

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

// Each test in this file is a kind of fault that has broken another replicated store.

func TestRepeatedRepliesCountAsOneVote(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.startLying(staySilent, staySilent)
	forged, replyCount := forgeWrite(s.record.id, 2, nil), 0
	s.adversary.selectStrategy = func(c *call) strategy {
		for range s.thresholds.GroupSize {
			replyCount++
			c.Respond(&wire.Reply{Kind: c.request.Kind, Committed: forged.version, ValueVersion: forged.version, Value: forged.value})
		}
		return staySilent
	}
	// While the correct servers are silent, the read retries and so hears the liars again.
	rule := s.interruptLink(holdMessage, link{to: slices.Concat(s.lagging, s.holders)})
	read := s.startRead(s.addClient())
	s.requireNever("the liars' replies decided a read", read.hasSucceeded)
	s.require(replyCount > 2*len(s.liars)*s.thresholds.GroupSize, "the liars sent only %d replies", replyCount)
	s.removeRule(rule)
	s.require(s.waitForResult(read) == v1, "the read returned %v, expected %v", read.version, v1)

	spec := *s.initialMap
	spec.Servers = append(slices.Clone(spec.Servers[2:]), s.liars[0].Server, s.liars[0].Server)
	_, err := cluster.SignMap(spec, signingKey)
	s.require(err != nil, "a map that lists one server three times was accepted")
}

func TestMaximumCounterAndEpochAreIgnored(t *testing.T) {
	const writeCount = 1000
	s := newScript(t)
	s.startLying(useBehavior, useBehavior)
	s.adversary.behaviors, s.network.hasFastLiars = []byzantine.Behavior{byzantine.Inflate}, true
	client := s.addClient()
	var last wire.Version
	for range writeCount {
		last = s.waitForResult(s.startWrite(client))
	}
	s.require(last.Counter == writeCount, "the counter is %d, expected %d", last.Counter, writeCount)
	s.require(client.store.Map() == s.initialMap, "the client's map has epoch %d, expected 1", client.store.Map().Epoch)
	s.requireRead(last)
}

func TestWritersWithOneFrozenClockGetDistinctVersions(t *testing.T) {
	const writerCount = 200
	s := newScript(t)
	s.startLying(inventState, inventState)
	s.hasFrozenWallClock = true
	var writes []*execution
	for range writerCount {
		writes = append(writes, s.startWrite(s.addClient()))
		s.startRead(s.addClient())
	}
	var versions []wire.Version
	for _, write := range writes {
		versions = append(versions, s.waitForResult(write))
	}
	slices.SortFunc(versions, wire.Version.Compare)
	counters := map[uint64]bool{}
	for _, version := range versions {
		counters[version.Counter] = true
	}
	s.require(len(counters) <= writerCount/10, "the writers got %d different counters, expected them to share a few", len(counters))
	s.require(len(slices.Compact(versions)) == writerCount, "two writers got the same version")
	s.requireRead(versions[writerCount-1])
}

func TestRetriedWriteIsNotAppliedTwice(t *testing.T) {
	s := newScript(t)
	writer := s.addClient()
	rule := s.addRule(refuseMessage, func(m message) bool { return m.host == writer && m.reply != nil && m.reply.Kind == wire.KindStore })
	first := s.startWrite(writer)
	s.runFor(time.Second)
	s.require(!first.isDone, "a write finished without acknowledgements")
	s.requireRead(s.record.writes[0].version)
	second := s.write()
	s.removeRule(rule)
	s.require(s.waitForResult(first).Less(second), "the retry got %v, expected less than %v", first.version, second)
	s.requireRead(second)
}

func TestPartialWriteIsNotReturnedBeforeItIsStable(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.startDefaultAgent()
	withValue, full := s.servers[:3], s.servers[3:6]
	v2 := s.writePartially(withValue...)
	isFull := true
	for _, server := range full {
		server.hasDiskFault = true
		server.disk.SetFault(func(operation memfs.Operation, _ string) error {
			if isFull && operation == memfs.OperationWrite {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	// Without two of the others, the read cannot exclude v2, and its write-back reaches only six servers.
	reader := s.addClient()
	s.interruptLink(dropMessage, link{from: reader, to: s.servers[7:9], kinds: []wire.Kind{wire.KindRead}})
	read := s.startRead(reader)
	s.requireNever(fmt.Sprintf("a read returned while %v was neither stable nor excluded and %v was committed", v2, v1), read.hasSucceeded)
	isFull = false
	s.require(s.waitForResult(read).ETag() == v2.ETag(), "the read returned %v, expected %v", read.version, v2)
	s.requireRecovery(v2)
}

var diskLosses = map[string]func(*server){
	"snapshot": (*server).restoreLastSnapshot,
	"empty": func(s *server) {
		s.replaceDisk(memfs.New())
		s.start()
	},
}

func TestServerWithLostDiskDoesNotVote(t *testing.T) {
	for name, loseDisk := range diskLosses {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.writeToAll()
			s.startLying(imitateOldest, imitateOldest)
			s.startDefaultAgent()
			s.holders[0].takeSnapshot()
			v2 := s.writeToExactQuorum()
			loseDisk(s.holders[0])
			reader := s.addClient()
			s.interruptLink(holdMessage, link{from: reader, to: s.holders[1:]})
			read := s.startRead(reader)
			s.waitUntil("the server has caught up", s.isServing(s.holders[0]))
			s.requireRecovery(v2)
			s.require(s.waitForResult(read) == v2, "the read returned %v, expected %v", read.version, v2)
		})
	}
}

func TestAcknowledgementFromBeforeALostDiskDoesNotCompleteAWrite(t *testing.T) {
	for name, loseDisk := range diskLosses {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.writeToAll()
			s.startLying(imitateOldest, imitateOldest)
			agent, lost, seventh := s.startDefaultAgent(), s.holders[0], s.holders[4]
			lost.takeSnapshot()
			s.dropStores(s.lagging...)
			delay := s.interruptLink(holdMessage, link{to: []*server{seventh}, kinds: []wire.Kind{wire.KindStore}})
			// The agent sees only servers that lack v2, so the catch-up rightly ends with v1.
			s.hideRecords(agent, s.holders[1:4]...)
			write := s.startWrite(s.addClient())
			s.runFor(quorum.AckWindow / 10)
			loseDisk(lost)
			s.waitUntil("the server has caught up", s.isServing(lost))
			s.removeRule(delay)
			v2 := s.waitForResult(write)
			state, _ := lost.readState(s.record.id, pki.RoleClient)
			s.require(!state.excludes(v2), "the write finished without %v", state)
			s.requireRecovery(v2)
		})
	}
}

func TestClientsWithAnOldMapSurviveAChangeKilledAtAnyMessage(t *testing.T) {
	for killAfter, wasKilled := 1, true; wasKilled; killAfter += 1 + killAfter/16 {
		t.Run(fmt.Sprint(killAfter), func(t *testing.T) {
			s := newScript(t)
			s.startLying(imitateOldest, imitateOldest)
			s.startDefaultAgent()
			s.write()
			change, messageCount := s.startChange(s.getReplacedMembership()), 0
			s.interceptMessage = func(m message) {
				if m.host == change.host && m.reply == nil {
					if messageCount++; messageCount == killAfter {
						s.schedule(0, change.host.stop)
					}
				}
			}
			// Each operation comes from a new client with the first map.
			useCluster := func() {
				for deadline := s.now + observationTime; !change.isDone && change.host.err == nil && s.now < deadline; {
					s.requireRead(s.write())
				}
				s.requireRead(s.write())
			}
			useCluster()
			if wasKilled = !change.isDone; wasKilled {
				change = s.startChange(change.target)
				useCluster()
			}
			s.require(change.isDone, "the change did not finish")
			s.require(s.isServing(s.joining)() && !s.isServing(s.departing)(), "the departing server was not replaced")
			s.requireRecovery(s.record.floor)
		})
		if t.Failed() {
			return
		}
	}
}
