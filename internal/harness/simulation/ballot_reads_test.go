package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestWriteWithoutAWriteQuorumBlocksNoRead(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	base := s.writeToAll()
	s.interruptLink(dropMessage, link{to: s.servers[7:10]})
	s.startUpdate(s.addClient())
	s.runFor(5 * time.Second)
	s.requireETag(base)
}

// blockReads leaves a version on seven members. The eighth refuses it, and the liars answer nothing.
func (s *script) blockReads() wire.Version {
	s.runUpdate()
	blocking := s.updatePartially(append(slices.Clone(s.holders), s.lagging[0])...)
	s.raisePromises(100, s.lagging[1])
	s.interruptLink(dropMessage, link{to: s.liars})
	return blocking
}

func TestReadCompletesARefusedVersionInAnEmptyBallot(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	blocking := s.blockReads()
	s.requireETag(blocking)
	committed := s.getCommitted(s.lagging[1])
	s.require(committed.TableDigest == blocking.TableDigest && blocking.Less(committed), "the refusing member has committed %s", formatVersion(committed))
}

func TestBlockedReadersDoNotPreemptEachOther(t *testing.T) {
	for name, clientCount := range map[string]int{"one gateway": 1, "many workstations": 200} {
		t.Run(name, func(t *testing.T) {
			s := newWriteScript(t, BallotsFromStart)
			s.blockReads()
			var clients []*host
			for index := range clientCount {
				clients = append(clients, s.addClient())
				s.delayRequests(clients[index], func(to *server) time.Duration { return time.Duration((index+to.index)%10) * 3 * time.Millisecond })
			}
			first := s.startRead(clients[0])
			for index := 0; index < 2000 && !first.isDone; index++ {
				s.startRead(clients[index%clientCount])
				s.runFor(time.Millisecond)
			}
			s.require(first.hasSucceeded(), "the first read has not finished after 2 s of further reads")
		})
	}
}

func TestDistantReaderFinishesBesideANearWriter(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.checksOnlyResults = true // The other checks take quadratic time in the number of versions.
	s.startLying(imitateOldest, imitateOldest)
	refusing, writer, reader := s.holders[5], s.addClient(), s.addClient()
	s.raisePromises(1<<40, refusing)
	s.interruptLink(dropMessage, link{from: writer, to: []*server{refusing}})
	s.interruptLink(dropMessage, link{from: reader, to: s.liars})
	s.delayRequests(reader, func(to *server) time.Duration { return time.Duration(1+to.index) * 8 * time.Millisecond })
	writes := s.repeatOperation(1000, func() *execution { return s.startUpdate(writer) })
	reads := s.repeatOperation(10, func() *execution { return s.startRead(reader) })
	s.waitUntil("the reads finish", func() bool { return len(*reads) == 10 })
	s.require(len(*writes) < 1000 && slices.Max(*reads) < 500*time.Millisecond, "the reads took %v beside %d writes", *reads, len(*writes))
}
