package simulation

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/storage/memfs"
)

var (
	erasureSeedCount = flag.Uint64("erasure-seeds", 100, "the number of seeds of TestErasureIsFinal")
	firstErasureSeed = flag.Uint64("first-erasure-seed", 0, "the first seed of TestErasureIsFinal")
)

// erasureModel runs random faults around the erasure of one record. The liars forge erasures of the other record.
type erasureModel struct {
	*script
	control *record
	erasure wire.Version
	correct []*server
	// isFinal means that some call has reported the erasure.
	isFinal bool
}

// TestErasureIsFinal first stays within the fault model, where an erasure is linearizable. It then gives any number of
// servers old or empty disks, after which one remaining copy must erase the record.
func TestErasureIsFinal(t *testing.T) {
	for index := range *erasureSeedCount {
		seed := *firstErasureSeed + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newErasureModel(t, seed)
			for range 2 + m.random.IntN(3) {
				m.runOrdinaryStep()
			}
			m.eraseRecord()
			for range m.random.IntN(6) {
				m.runOrdinaryStep()
			}
			m.checkHistories()
			m.require(true, "")
			m.loseDisks()
		})
	}
}

func newErasureModel(t *testing.T, seed uint64) *erasureModel {
	s := &script{simulation: newSimulation(seed, Options{Ballots: BallotsFromStart}), t: t}
	if *printsTrace {
		s.trace = t.Output()
	}
	s.createCluster(topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 1}, 2)
	s.record = s.records[0]
	t.Cleanup(func() {
		if s.close(); s.violation != nil {
			t.Error(s.violation)
		}
	})
	m := &erasureModel{script: s, control: s.records[1]}
	m.writeToAll()
	m.waitForResult(m.addClient().newWrite(m.control, 0).start(0))
	members := drawSample(m.random, s.servers[:10], 10)
	liarCount := m.random.IntN(3)
	m.liars, m.correct = members[:liarCount], members[liarCount:]
	m.startLying(drawElement(m.random, imitateOldest, imitateNewest, commitNewest, inventState, staySilent),
		drawElement(m.random, imitateOldest, imitateNewest, commitNewest))
	m.interceptMessage = m.forgeErasure
	m.takeSnapshots()
	m.startAgent(agent.Options{AbandonedWriteAge: time.Second})
	return m
}

func (m *erasureModel) takeSnapshots() {
	for _, server := range m.correct {
		server.takeSnapshot()
	}
}

// forgeErasure makes the liars report, for the control record, the other record's erasure or an unsigned one.
func (m *erasureModel) forgeErasure(sent message) {
	if sent.reply == nil || !sent.server.isByzantine || m.random.IntN(3) > 0 {
		return
	}
	forged := wire.NewErasure(wire.ErasureSignature{1})
	if !m.erasure.IsZero() && m.drawBool(0.5) {
		forged = m.erasure
	}
	switch reply := sent.reply; {
	case reply.Kind == wire.KindList && reply.Control != nil:
		for index := range reply.Control.Entries {
			if entry := &reply.Control.Entries[index]; entry.Record == m.control.id {
				entry.Committed, entry.Pending, entry.Marked = forged, nil, nil
			}
		}
	case sent.request.Record == m.control.id && (reply.Kind == wire.KindRead || reply.Kind == wire.KindPrepare):
		reply.Committed, reply.Versions, reply.IsTruncated, reply.Marked = forged, nil, false, 0
	}
}

// runOrdinaryStep stays within the fault model.
func (m *erasureModel) runOrdinaryStep() {
	switch m.random.IntN(8) {
	case 0:
		m.writePartially(drawSample(m.random, m.correct, 1+m.random.IntN(6))...)
	case 1:
		m.runWrite(m.startWrite(m.addClient()))
	case 2:
		m.runWrite(m.startUpdate(m.addClient()))
	case 3:
		m.takeSnapshots()
	case 4:
		server := drawElement(m.random, m.correct...)
		m.replaceDisks(server)
		m.runUntil(observationTime, m.isServing(server))
		m.waitUntil("the server has a floor", func() bool { return m.isServing(server)() && server.hasFloor(0) })
	case 5:
		m.runFor(m.drawUniformDuration(15 * time.Second))
	default:
		m.readRecords()
	}
}

func (m *erasureModel) replaceDisks(servers ...*server) {
	for _, server := range servers {
		server.replaceDisk(drawElement(m.random, append(server.snapshots[1:], memfs.New())...))
		server.start()
	}
}

func (m *erasureModel) runWrite(write *execution) {
	wasFinal := m.isFinal
	m.waitUntil("the write ends", func() bool { return write.isDone })
	isRefused := errors.Is(write.err, register.ErrErased)
	m.require(isRefused || (write.err == nil && !wasFinal), "the write returned %v; erased before: %t", write.err, wasFinal)
	m.isFinal = m.isFinal || isRefused
}

// readRecords lets the read of the erased record miss any members that a read can do without.
func (m *erasureModel) readRecords() {
	client := m.addClient()
	rule := m.interruptLink(holdMessage, link{from: client, to: drawSample(m.random, m.correct, 1+m.random.IntN(5))})
	read := m.startRead(client)
	m.runFor(time.Second)
	m.removeRule(rule)
	version := m.waitForResult(read)
	m.require(version == m.erasure || !m.isFinal, "a read returned %v after the erasure", version)
	m.isFinal = m.isFinal || version.IsErasure()
	control := m.waitForResult(m.addClient().newRead(m.control, register.ReadOptions{}).start(0))
	m.require(!control.IsErasure(), "a read returned a forged erasure")
}

// eraseRecord may overlap a write. Unless every member gets the erasure, the command crashes.
func (m *erasureModel) eraseRecord() {
	m.signErasure()
	admin := m.addHost(pki.RoleAdmin, m.adminStore)
	if m.drawBool(0.7) {
		missed := drawSample(m.random, m.servers[:10], 1+m.random.IntN(9))
		m.interruptLink(dropMessage, link{from: admin, to: missed})
	}
	if m.drawBool(0.3) {
		m.interruptLink(dropMessage, link{from: admin, kinds: []wire.Kind{wire.KindCommit}})
	}
	concurrent := m.startUpdate(m.addClient())
	m.runFor(m.drawUniformDuration(5 * time.Millisecond))
	erase := admin.newRead(m.record, register.ReadOptions{Erasure: &m.erasure}).start(0)
	if m.drawBool(0.5) {
		m.runWrite(concurrent)
	} else {
		concurrent.host.stop()
	}
	m.runFor(time.Second)
	m.isFinal = m.isFinal || erase.hasSucceeded()
	admin.stop()
}

func (m *erasureModel) countHolders() (count int) {
	for _, server := range m.correct {
		if state, _ := server.readState(m.record.id, pki.RoleRepair); state.getHighest() == m.erasure {
			count++
		}
	}
	return count
}

// loseDisks leaves the fault model, so the checker's other promises no longer apply.
func (m *erasureModel) loseDisks() {
	m.allowsLostWrites = true
	m.removeAllRules()
	m.runFor(100 * time.Millisecond)
	m.replaceDisks(drawSample(m.random, m.correct, m.random.IntN(len(m.correct)))...)
	if m.countHolders() == 0 {
		return
	}
	if m.drawBool(0.6) {
		_, err := m.runRecover(recovery.RecoverOptions{AllowsMissingRecords: true})
		if hadWork := m.adminStore.Map().Epoch > m.initialMap.Epoch; hadWork && err == nil {
			m.require(m.countHolders() == len(m.correct), "recover has left the erasure on %d servers", m.countHolders())
		}
	} else if m.drawBool(0.5) {
		_ = m.waitForCommand(m.startSettle(func(recovery.Dispute) []byte { // It fails without a write quorum.
			m.t.Error("settle offers a choice for the erased record")
			return nil
		}, m.record.id))
	}
	m.checkConvergence()
}

// checkConvergence requires that every correct server ends up answering clients with only the erasure.
func (m *erasureModel) checkConvergence() {
	isUnfinished := func(server *server) bool {
		state, isServing := server.readState(m.record.id, pki.RoleClient)
		return !isServing || state.committed != m.erasure
	}
	hasConverged := func() bool {
		return !slices.ContainsFunc(m.correct, isUnfinished)
	}
	if !m.runUntil(time.Minute, hasConverged) && !m.areAllServersActive() { // The group has too few sources.
		_, err := m.runRecover(recovery.RecoverOptions{AllowsMissingRecords: true})
		m.require(err == nil, "recover: %v", err)
	}
	m.require(m.runUntil(time.Minute, hasConverged), "%d correct servers hold the erasure", m.countHolders())
	m.requireRead(m.erasure)
}

func (m *erasureModel) signErasure() {
	var err error
	m.erasure, err = m.adminStore.Map().SignErasure(m.record.id, signingKey)
	m.require(err == nil, "sign the erasure: %v", err)
	m.addGivenVersion(m.record, write{version: m.erasure})
	m.record.beginAccess(kindWrite).version = m.erasure.ETag()
}

// The agents find the only copy of an interrupted erasure, although no client reads the record.
func TestAgentsCompleteAnErasureThatOneMemberHolds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		m := newErasureModel(t, seed)
		m.signErasure()
		admin, holder := m.addHost(pki.RoleAdmin, m.adminStore), drawElement(m.random, m.correct...)
		missed := slices.DeleteFunc(slices.Clone(m.servers[:10]), func(s *server) bool { return s == holder })
		m.interruptLink(dropMessage, link{from: admin, to: missed})
		admin.newRead(m.record, register.ReadOptions{Erasure: &m.erasure}).start(0)
		m.runFor(500 * time.Millisecond)
		admin.stop()
		if seed%2 == 0 { // The others have lost it. No agent treats a committed version as an abandoned write.
			m.allowsLostWrites = true
			holder.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindCommit, Record: m.record.id, Version: m.erasure})
		}
		m.require(m.countHolders() == 1, "%d correct servers hold the erasure, expected 1", m.countHolders())
		isComplete := m.runUntil(10*time.Minute, func() bool { return m.countHolders() == len(m.correct) })
		m.require(isComplete, "%d of %d correct servers hold the erasure", m.countHolders(), len(m.correct))
	}
}
