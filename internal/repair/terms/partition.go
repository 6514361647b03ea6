package terms

import (
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// advanceInterval is the least time between two advances that one agent starts in a partition.
// It limits the fsyncs that a server causes by pretending to restart.
const advanceInterval = time.Second

// requestNumber orders a Keeper's requests. A request with a higher number was sent later.
type requestNumber uint64

// partition is what a Keeper knows and intends about one partition. It does no I/O.
type partition struct {
	index   uint32
	members []member
	// joining is the index in members of a new member whose previous group may not be fenced, or remote.NoMember.
	joining int

	target        uint64 // the term at which the latest advance ends
	nextTerm      uint64 // the term to send to each member that has a lower one
	completeTerm  uint64 // the highest term that a write quorum has reported
	witnessedTerm uint64 // see findWitnessedTerm
	minTerm       uint64 // see rules.minTerm
	nextAdvanceAt time.Duration
	isDeferred    bool // an advance is necessary, and waits for nextAdvanceAt
	isQueued      bool // Keeper.changed has the partition
}

// member is one server's part in a partition.
type member struct {
	partition *partition
	server    *server

	report     wire.TermReport
	reportedBy requestNumber // 0 without a report under the server's current boot ID
	// outdatedUpTo is the last request whose report has to be requested again.
	outdatedUpTo requestNumber

	// needsFloorAfter, unless 0, means that the member needs a floor. Only later requests may determine that floor,
	// because the member may have made a promise after any earlier one.
	needsFloorAfter requestNumber
	floor           uint64 // 0 until it is determined
}

// requestFloor begins the search for a floor of m, unless one is in progress. latest is the last request sent.
func (m *member) requestFloor(latest requestNumber) {
	if m.needsFloorAfter != 0 || m.isUnfenced() {
		return
	}
	m.needsFloorAfter = latest
	for index := range m.partition.members {
		m.partition.members[index].outdatedUpTo = latest
	}
}

func (m *member) cancelFloor() {
	m.needsFloorAfter = 0
	m.floor = 0
}

// isUnfenced reports whether m is a new member whose previous group may still advance and make promises.
// Such a member gets no floor, and counts toward no write quorum.
func (m *member) isUnfenced() bool {
	p := m.partition
	return p.joining != remote.NoMember && m == &p.members[p.joining]
}

func (m *member) needsReport() bool { return m.reportedBy <= m.outdatedUpTo }

func (m *member) needsAdvance() bool {
	return m.reportedBy != 0 && m.report.Term < m.partition.nextTerm
}

func (m *member) isFloorReady() bool {
	return m.floor != 0 && m.floor <= min(m.partition.completeTerm, m.partition.witnessedTerm)
}

// appendReports appends the reports that count and that answer a request after the given one.
func (p *partition) appendReports(reports []wire.TermReport, after requestNumber) []wire.TermReport {
	for index := range p.members {
		if m := &p.members[index]; m.reportedBy > after && !m.isUnfenced() {
			reports = append(reports, m.report)
		}
	}
	return reports
}

// updatePlan derives the floors and the next term from the reports. It reports whether an advance has to wait.
// An advance starts once it has been necessary for delay.
func (p *partition) updatePlan(r rules, now, delay time.Duration) (isDeferred bool) {
	var buffer [quorum.MaxGroupSize]wire.TermReport
	current := r.measureProgress(p.appendReports(buffer[:0], 0))
	target := current.vouched
	if current.isInterrupted {
		target++
	}
	for index := range p.members {
		m := &p.members[index]
		if m.needsFloorAfter != 0 && m.floor == 0 {
			m.floor, _ = r.findFloor(p.appendReports(buffer[:0], m.needsFloorAfter))
		}
		target = max(target, m.floor)
	}
	if target > max(p.target, current.vouched) {
		if !p.isDeferred {
			p.nextAdvanceAt = max(p.nextAdvanceAt, now+delay)
		}
		isDeferred = now < p.nextAdvanceAt
		if !isDeferred {
			p.target = target
			p.nextAdvanceAt = now + advanceInterval
		}
	}
	p.isDeferred = isDeferred
	p.nextTerm = current.selectNextTerm(p.target)
	p.completeTerm = current.complete
	p.minTerm = r.minTerm
	p.witnessedTerm = r.findWitnessedTerm(p.appendReports(buffer[:0], 0))
	return isDeferred
}
