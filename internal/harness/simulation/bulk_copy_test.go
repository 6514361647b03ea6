package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/scan"
)

const bulkRecordCount = 600

// bulkScript has a target without a disk, and two liars that a test controls by changing their correct replies.
type bulkScript struct {
	*script
	target *server
	// requestCounts and uploadCount cover the agent's requests.
	requestCounts map[wire.Kind]int
	uploadCount   int
}

func newBulkScript(t *testing.T) *bulkScript {
	layout := topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 1}
	s := &bulkScript{script: newScriptWithOptions(t, layout, Options{Ballots: BallotsFromStart}), requestCounts: map[wire.Kind]int{}}
	group := s.getGroup(s.initialMap, 0)
	s.liars, s.lagging, s.holders = group[:2], group[2:4], group[4:] // The copier prefers the first members.
	s.target = s.holders[0]
	s.segmentBytes = 1 << 20
	s.applySettings()
	s.network.hasFastLiars = true
	return s
}

// alterReplies lets alter change each reply of a liar to a request of the given kind. If it returns false, the reply is lost.
func (s *bulkScript) alterReplies(kind wire.Kind, alter func(*wire.Reply) bool) {
	for _, liar := range s.liars {
		liar.isByzantine = true
	}
	s.addRule(dropMessage, func(m message) bool {
		return m.reply != nil && m.reply.Kind == kind && m.reply.Status == wire.StatusOK && m.server.isByzantine && !alter(m.reply)
	})
}

// measureRefill wipes the target, and returns the time until it is active again.
func (s *bulkScript) measureRefill() time.Duration {
	s.t.Helper()
	startedAt := s.now
	wipeDisks(s.target)
	h := s.startAgent(agent.Options{AntiEntropyInterval: time.Hour})
	s.interceptMessage = func(m message) {
		isProbe := m.request.Kind == wire.KindInstallBatch && len(m.request.Batch.Copies) == 0
		if m.host == h && m.reply == nil && !isProbe {
			s.requestCounts[m.request.Kind]++
			m.forEachUpload(func(*call) { s.uploadCount++ })
		}
	}
	s.waitUntil("the target is active", s.areAllServersActive)
	return s.now - startedAt
}

// preventEarlyCopies leaves all copies to the pass that activates the target.
func (s *bulkScript) preventEarlyCopies() {
	passAt := s.now + scan.CatchUpDelay
	s.addRule(refuseMessage, func(m message) bool { return m.request.Kind == wire.KindList && s.now < passAt })
}

// editRecord gives the script's record a request table, and returns once every server has committed it.
func (s *bulkScript) editRecord() {
	s.writeToAll()
	s.extendChain(1)
	s.runFor(2 * maintenancePeriod)
}

func alterPayloads(alter func(*wire.Payload)) func(*wire.Reply) bool {
	return func(reply *wire.Reply) bool {
		for index := range reply.Batch.Payloads {
			alter(&reply.Batch.Payloads[index])
		}
		return true
	}
}

func alterEntries(alter func(*wire.ListEntry)) func(*wire.Reply) bool {
	return func(reply *wire.Reply) bool {
		for index := range reply.Control.Entries {
			alter(&reply.Control.Entries[index])
		}
		return true
	}
}

func TestLyingSourcesForceNoReadsInARefill(t *testing.T) {
	attacks := map[string]struct {
		kind  wire.Kind
		alter func(*wire.Reply) bool
	}{
		"none":            {wire.KindFetchBatch, func(*wire.Reply) bool { return true }},
		"forged values":   {wire.KindFetchBatch, alterPayloads(func(p *wire.Payload) { p.Value = []byte("forged") })},
		"dropped tables":  {wire.KindFetchBatch, alterPayloads(func(p *wire.Payload) { p.Table = nil })},
		"withheld values": {wire.KindFetchBatch, alterPayloads(func(p *wire.Payload) { *p = wire.Payload{} })},
		"no reply":        {wire.KindFetchBatch, func(*wire.Reply) bool { return false }},
		"reordered values": {wire.KindFetchBatch, func(reply *wire.Reply) bool {
			slices.Reverse(reply.Batch.Payloads)
			return true
		}},
		"short replies": {wire.KindFetchBatch, func(reply *wire.Reply) bool {
			reply.Batch.Payloads = reply.Batch.Payloads[:1]
			return true
		}},
		"forged listings": {wire.KindList, alterEntries(func(e *wire.ListEntry) { e.Committed.Counter++ })},
		"no listings":     {wire.KindList, func(reply *wire.Reply) bool { return len(reply.Control.Entries) == 0 }},
		"forged digests": {wire.KindList, func(reply *wire.Reply) bool {
			reply.Control.ListDigest[0]++
			return true
		}},
		"empty listings": {wire.KindList, func(reply *wire.Reply) bool {
			reply.Control.Entries, reply.Control.More = nil, false
			return true
		}},
	}
	for name, attack := range attacks {
		t.Run(name, func(t *testing.T) {
			s := newBulkScript(t)
			s.editRecord()
			initialCount := int(s.target.replica.Status().RecordCount)
			s.installRecords(bulkRecordCount, s.servers[:10])
			s.alterReplies(attack.kind, attack.alter)
			s.preventEarlyCopies()
			duration := s.measureRefill()
			expectedCount, count := initialCount+bulkRecordCount, int(s.target.replica.Status().RecordCount)
			s.require(count == expectedCount, "the target has %d records, expected %d", count, expectedCount)
			s.require(s.uploadCount == expectedCount, "the agent uploaded %d copies, expected %d", s.uploadCount, expectedCount)
			s.require(s.requestCounts[wire.KindRead] == 0, "the agent sent %d Reads, expected none", s.requestCounts[wire.KindRead])
			const maxDuration = 5 * time.Second // the wait of a catch-up, and one overdue request to each liar
			s.require(duration < maxDuration, "the refill took %v, expected under %v", duration, maxDuration)
			// Each liar may also fail once for each request that is in flight to another member.
			downloadCount, batchCount := s.requestCounts[wire.KindFetchBatch], s.requestCounts[wire.KindInstallBatch]
			s.require(downloadCount <= batchCount*3/2, "%d batches took %d downloads", batchCount, downloadCount)
		})
	}
}

func TestTargetsThatAcknowledgeNoBatchGetFewCopiesAndDelayNoOther(t *testing.T) {
	s := newBulkScript(t)
	s.installRecords(bulkRecordCount, s.servers[:10])
	wastedCount := 0
	s.addRule(dropMessage, func(m message) bool {
		isForLiar := m.request.Kind == wire.KindInstallBatch && slices.Contains(s.liars, m.server)
		if isForLiar {
			wastedCount += len(m.request.Batch.Copies)
		}
		return isForLiar
	})
	startedAt := s.now
	wipeDisks(s.liars[0], s.liars[1], s.target)
	s.startDefaultAgent()
	s.waitUntil("the target is active", s.isServing(s.target))
	duration := s.now - startedAt
	s.require(duration < scan.CatchUpDelay+time.Second, "the refill took %v, expected little more than %v", duration, scan.CatchUpDelay)
	s.runFor(observationTime)
	s.require(wastedCount > 0 && wastedCount < bulkRecordCount/4, "the liars got %d copies in %v", wastedCount, observationTime)
}

func TestRefillListsEachRecordAboutOnce(t *testing.T) {
	const recordCount = 4096
	for name, test := range map[string]struct {
		alter    func(*wire.ListEntry)
		maxCount int
	}{
		"without liars": {func(*wire.ListEntry) {}, recordCount * 7 / 4}, // Every member lists the first page.
		// So it does after a liar, which is then no longer selected.
		"with liars": {func(e *wire.ListEntry) { e.Committed.Counter++ }, recordCount * 11 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBulkScript(t)
			s.installRecords(recordCount, s.servers[:10])
			entryCount := 0
			s.addRule(dropMessage, func(m message) bool {
				if m.reply != nil && m.reply.Kind == wire.KindList {
					entryCount += len(m.reply.Control.Entries)
				}
				return false
			})
			s.alterReplies(wire.KindList, alterEntries(test.alter))
			s.measureRefill()
			s.require(entryCount <= test.maxCount, "the listings had %d entries, expected at most %d", entryCount, test.maxCount)
		})
	}
}

func TestSourcesThatSupplyATableOfAnotherVersionAreSkipped(t *testing.T) {
	s := newBulkScript(t)
	s.editRecord()
	s.alterReplies(wire.KindFetchBatch, alterPayloads(func(p *wire.Payload) { p.Table = nil }))
	s.measureRefill()
	s.require(s.uploadCount == 1, "the agent uploaded %d copies, expected 1", s.uploadCount)
}

func TestRefillInstallsNoVersionThatOnlyLiarsList(t *testing.T) {
	s := newBulkScript(t)
	version := s.writeToAll()
	forged := forgeWrite(s.record.id, version.Counter+1, nil)
	forged.version.RecordBallot = version.RecordBallot
	s.alterReplies(wire.KindList, alterEntries(func(e *wire.ListEntry) { e.Committed = forged.version }))
	s.alterReplies(wire.KindFetchBatch, alterPayloads(func(p *wire.Payload) { p.Value = forged.value }))
	s.measureRefill()
	state, _ := s.target.readState(s.record.id, pki.RoleRepair)
	s.require(state.committed == version, "the target has committed %v, expected %v", state.committed, version)
}

// claimCommitOfPartialWrite has the liars list and supply a version that is pending on three correct members.
func (s *bulkScript) claimCommitOfPartialWrite() wire.Version {
	partial := s.writePartially(slices.Concat(s.liars, s.lagging, s.holders[1:2])...)
	s.removeAllRules()
	value, _ := s.record.findValue(partial)
	s.alterReplies(wire.KindList, alterEntries(func(e *wire.ListEntry) { *e = wire.ListEntry{Record: e.Record, Committed: partial} }))
	s.alterReplies(wire.KindFetchBatch, alterPayloads(func(p *wire.Payload) { p.Value = value }))
	return partial
}

func TestRecoverInstallsNoPartialWriteThatLiarsListAsCommitted(t *testing.T) {
	s := newBulkScript(t)
	s.writeToAll()
	partial := s.claimCommitOfPartialWrite()
	wipeDisks(s.target)
	s.recoverWithoutResuming()
	state, _ := s.target.readState(s.record.id, pki.RoleRepair)
	s.require(state.committed.ETag() == partial.ETag() && partial.Less(state.committed),
		"the target has committed %v, expected %v in a new ballot", state.committed, partial)
}

func TestRecoverCopiesInBatches(t *testing.T) {
	s := newBulkScript(t)
	s.installRecords(bulkRecordCount, s.servers[:10])
	s.runFor(2 * maintenancePeriod)
	s.alterReplies(wire.KindFetchBatch, alterPayloads(func(p *wire.Payload) { p.Value = []byte("forged") }))
	s.interceptMessage = func(m message) { s.requestCounts[m.request.Kind]++ }
	wiped := s.holders[:5]
	wipeDisks(wiped...)
	s.recoverWithoutResuming()
	for _, server := range wiped {
		count := server.replica.Status().RecordCount
		s.require(count == bulkRecordCount, "%s has %d records, expected %d", server.ID, count, bulkRecordCount)
	}
	singleCount := s.requestCounts[wire.KindFetch] + s.requestCounts[wire.KindInstall]
	s.require(singleCount == 0, "recover sent and received %d messages for single records, expected none", singleCount)
}

// A writer in a higher ballot may exclude such a version, so an Install could make two competing writes succeed.
func TestRefillInstallsNoPartialWriteThatLiarsListAsCommitted(t *testing.T) {
	s := newBulkScript(t)
	version := s.writeToAll()
	partial := s.claimCommitOfPartialWrite()
	s.measureRefill()
	state, _ := s.target.readState(s.record.id, pki.RoleRepair)
	s.require(state.committed.ETag() != partial.ETag() || s.requestCounts[wire.KindRead] > 0,
		"the target has committed %v without a read, expected %v", partial, version)
}

func TestRefillKeepsAChosenVersionWhoseCommitWasLost(t *testing.T) {
	s := newBulkScript(t)
	s.writeToAll()
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	chosen := s.writeToExactQuorum()
	s.runFor(time.Second)
	s.removeAllRules()
	s.alterReplies(wire.KindList, alterEntries(func(e *wire.ListEntry) { e.Pending, e.Marked = nil, nil }))
	s.preventEarlyCopies()
	s.measureRefill()
	state, _ := s.target.readState(s.record.id, pki.RoleRepair)
	s.require(!state.excludes(chosen), "the target is active with %v, and excludes %v", state.committed, chosen)
}

func TestRefillReadsARecordThatChangesAfterItsListing(t *testing.T) {
	s := newBulkScript(t)
	s.writeToAll()
	downloads := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindFetchBatch}})
	s.preventEarlyCopies()
	wipeDisks(s.target)
	s.startAgent(agent.Options{AntiEntropyInterval: time.Hour})
	s.waitUntil("the agent downloads the record", func() bool { return len(downloads.held) > 0 })
	version := s.write()
	s.runFor(100 * time.Millisecond)
	s.requireRecovery(version)
	state, _ := s.target.readState(s.record.id, pki.RoleRepair)
	s.require(state.committed == version, "the target has committed %v, expected %v", state.committed, version)
}

func TestBatchesFitASlowLink(t *testing.T) {
	const linkDuration = 15 * time.Second // for all values; one page of them would exceed a request's timeout
	s := newBulkScript(t)
	s.installRecords(250, s.servers[:10])
	s.network.timePerByte = linkDuration / (250 * 8)
	s.measureRefill()
	s.require(s.uploadCount < 250*11/10, "the agent uploaded %d copies of 250 records", s.uploadCount)
}

func TestRefillYieldsToClientsAtASharedBottleneck(t *testing.T) {
	for name, isBehindBottleneck := range map[string]func(*bulkScript, message) bool{
		"requests": func(_ *bulkScript, m message) bool { return m.reply == nil },
		"the target's site": func(s *bulkScript, m message) bool {
			return m.reply == nil && (m.server == s.target || m.host.role == pki.RoleClient)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBulkScript(t)
			s.writeToAll()
			s.installRecords(4096, s.servers[:10])
			s.addBottleneck(1, func(m message) bool { return isBehindBottleneck(s, m) })
			wipeDisks(s.target)
			s.startDefaultAgent()
			s.waitUntil("the refill is half done", func() bool { return s.target.replica.Status().RecordCount > 2048 })
			var durations []time.Duration
			for s.target.replica.Status().RecordCount < 4096 {
				startedAt, read := s.now, s.startRead(s.addClient())
				read.onDone = func() { durations = append(durations, s.now-startedAt) } // waitForResult polls only every 100 ms.
				s.waitForResult(read)
			}
			s.require(durations[0] < 100*time.Millisecond, "a read during the refill took %v, expected under 100ms", durations[0])
			// The window does not cover the listings, of which one page takes 0.4 s on this link.
			slices.Sort(durations)
			median := durations[len(durations)/2]
			s.require(median < 50*time.Millisecond, "the median read during the refill took %v, expected under 50ms", median)
		})
	}
}

// The first five listings show that the target has missed every record, but only two of them list a committed version:
// one correct member lacks the records, and the liars list them as pending.
func TestRefillWaitsForTheListingsThatSpareItsReads(t *testing.T) {
	s := newBulkScript(t)
	s.installRecords(bulkRecordCount, slices.Concat(s.liars, s.lagging[1:], s.holders))
	s.alterReplies(wire.KindList, alterEntries(func(e *wire.ListEntry) { e.Committed, e.Pending = wire.Version{}, []wire.Version{e.Committed} }))
	s.delayReplies(50*time.Millisecond, func(m message) bool {
		return m.request.Kind == wire.KindList && slices.Contains(s.holders[2:], m.server)
	})
	s.preventEarlyCopies()
	s.measureRefill()
	s.require(s.requestCounts[wire.KindRead] == 0, "the agent sent %d Reads, expected none", s.requestCounts[wire.KindRead])
}
