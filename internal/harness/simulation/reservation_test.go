package simulation

import (
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The holders of the interrupted write become active first. The others need a ballot of all eight running members.
func TestWritersWithoutAQuorumDoNotStarveACatchUp(t *testing.T) {
	const maxDelay, callTimeout = 30 * time.Millisecond, 5 * time.Second
	for _, holderCount := range []int{3, 4, 7} {
		for _, isEdit := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d holders, edits %t", holderCount, isEdit), func(t *testing.T) {
				s := newWriteScript(t, BallotsFromStart)
				s.writeToAll()
				s.writePartially(s.servers[:holderCount]...)
				s.servers[8].crash(true)
				s.servers[9].crash(true)
				s.restartAllServers()
				drawDelay := func(*server) time.Duration { return time.Duration(s.random.Int64N(int64(maxDelay))) }
				for range 2 {
					s.delayRequests(s.startDefaultAgent(), drawDelay)
				}
				deadline := s.now + observationTime/2
				for _, member := range s.servers[:8] {
					for !s.runUntil(100*time.Millisecond, s.isServing(member)) {
						s.require(s.now < deadline, "timeout until %s answers for the record", member.ID)
						client := s.addClient()
						s.delayRequests(client, drawDelay)
						if isEdit {
							client.newConditionalCall(s.record, nil).start(callTimeout)
						} else {
							client.newWrite(s.record, 0).start(callTimeout)
						}
					}
				}
				s.runUpdate()
			})
		}
	}
}

func (s *script) reserveRecord(role pki.Role, servers ...*server) {
	for _, server := range servers {
		server.callDirectly(role, wire.Request{
			Kind: wire.KindPrepare, Record: s.record.id, Minimum: wire.RecordBallot{Nonce: 1}, MinTurn: register.ReservationTime,
		})
	}
}

func (s *script) requireWriteWithoutDelay() {
	s.t.Helper()
	write := s.startWrite(s.addClient())
	s.require(s.runUntil(register.ReservationTime/3, write.hasSucceeded), "the write waits for a reservation")
}

func TestReservationOfACrashedAgentExpires(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	stable := s.writeToAll()
	s.reserveRecord(pki.RoleRepair, s.holders...)
	write := s.startWrite(s.addClient())
	s.requireRead(stable)
	s.require(!s.runUntil(register.ReservationTime/2, write.hasSucceeded), "the write finished during the reservation")
	s.waitForResult(write)
}

func TestCommitEndsAReservation(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	commits := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	s.write()
	s.reserveRecord(pki.RoleRepair, s.holders...)
	s.removeRule(commits)
	s.requireWriteWithoutDelay()
}

func TestClientReservesNoRecord(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.reserveRecord(pki.RoleClient, s.holders...)
	s.requireWriteWithoutDelay()
}

func TestAgentWithoutAWriteQuorumReservesNoRecord(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.writePartially(s.holders[:4]...)
	s.raisePromises(1, s.servers[:10]...)
	agent := s.addHost(pki.RoleRepair, s.adminStore.CloneInMemory())
	s.interruptLink(dropMessage, link{from: agent, to: s.servers[:3]})
	prepares := s.collectReplies(s.holders[0], wire.KindPrepare)
	agent.newRead(s.record, register.ReadOptions{CatchUp: &register.CatchUp{}}).start(0)
	s.runFor(register.ReservationTime)
	s.require(len(*prepares) > 0, "the agent has started no empty ballot")
	s.requireWriteWithoutDelay()
}
