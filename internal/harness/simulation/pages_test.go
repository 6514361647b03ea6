package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// storeNextVersion leaves a new version, above all others, pending on the given servers.
func (s *script) storeNextVersion(servers ...*server) wire.Version {
	return s.storeDirectly(s.record, s.record.writes[len(s.record.writes)-1].version.Counter+1, 0, servers...)
}

func (s *script) commitDirectly(version wire.Version, server *server) {
	server.callDirectly(pki.RoleClient, wire.Request{Kind: wire.KindCommit, Record: s.record.id, Version: version})
}

func (s *script) holdLaterPages() *linkRule {
	return s.addRule(holdMessage, func(m message) bool { return !m.request.Cursor.IsZero() })
}

// readBelowAFullPage completes a write without its Commit, and gives its first holder a page of higher partial
// writes. For a second, a read then hears from only two holders. The second lists the version, which makes
// it the bound, and so the first holder's cursor. betweenPages runs before that holder sends its second page.
func (s *script) readBelowAFullPage(betweenPages func(hidden wire.Version)) {
	s.writeToAll()
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	hidden := s.writeToExactQuorum()
	s.removeAllRules()
	for range wire.PageSize {
		s.storeNextVersion(s.holders[0])
	}
	s.startLying(imitateOldest, imitateOldest)
	s.interruptLink(holdMessage, link{to: s.holders[2:]})
	laterPages, read := s.holdLaterPages(), s.startRead(s.addClient())
	s.waitUntil("the read asks for a later page", func() bool { return len(laterPages.held) > 0 })
	betweenPages(hidden)
	s.removeRule(laterPages)
	s.runFor(time.Second)
	s.removeAllRules()
	s.require(s.waitForResult(read) == hidden, "the read returned %v, expected %v", read.version, hidden)
}

func TestVersionBelowAFullPageIsFound(t *testing.T) {
	newScript(t).readBelowAFullPage(func(wire.Version) {})
}

func TestCommitBetweenTwoPagesDoesNotHideTheVersion(t *testing.T) {
	s := newScript(t)
	s.readBelowAFullPage(func(hidden wire.Version) { s.commitDirectly(hidden, s.holders[0]) })
}

func TestFloodingLiarsDoNotProlongPaging(t *testing.T) {
	const partialWriteCount = 600
	s := newScript(t)
	expected, correct, listLengths := s.writeToAll(), slices.Concat(s.lagging, s.holders), make([]int, 7)
	for range partialWriteCount {
		index := s.random.IntN(len(correct))
		listLengths[index]++
		s.storeNextVersion(correct[index])
	}
	s.startLying(imitateOldest, imitateOldest)
	// The liars fill each page with invented versions directly below the cursor, and so vouch for no partial write.
	messageCount := 0
	s.interceptMessage = func(m message) {
		messageCount++
		s.require(messageCount <= 10*partialWriteCount, "the read has no result after %d messages", messageCount)
		if m.reply == nil || m.reply.Kind != wire.KindRead || !m.server.isByzantine {
			return
		}
		m.reply.Versions, m.reply.IsTruncated = nil, true
		for version := m.request.Cursor; len(m.reply.Versions) < wire.PageSize; {
			version = version.GetPredecessor()
			m.reply.Versions = slices.Insert(m.reply.Versions, 0, version)
		}
	}
	read := s.startRead(s.addClient())
	s.require(s.waitForResult(read) == expected, "the read returned %v, expected %v", read.version, expected)
	maxRounds := slices.Max(listLengths)/wire.PageSize + 2 // the pages, and a Fetch of the value
	s.require(read.Trace.Rounds <= maxRounds, "the read took %d rounds, expected at most %d", read.Trace.Rounds, maxRounds)
}

func TestCommitPastTheCursorIsFetchedWithoutARetry(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	for index := range len(s.servers) * (wire.PageSize + 1) {
		s.storeNextVersion(s.servers[index%9])
	}
	laterPages, read := s.holdLaterPages(), s.startRead(s.addClient())
	for len(laterPages.held) == 0 {
		s.runFor(time.Millisecond)
	}
	// Each server commits another version, so that none is vouched without a Fetch.
	for _, server := range s.servers[:9] {
		s.commitDirectly(s.storeNextVersion(s.servers[:9]...), server)
	}
	s.addRule(dropMessage, func(m message) bool { return m.request.Kind == wire.KindRead && m.request.Cursor.IsZero() })
	s.removeRule(laterPages)
	s.waitForResult(read)
}
