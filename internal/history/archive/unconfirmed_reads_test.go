// Pebble does not run in a synctest bubble under the race detector.
//go:build !race

package archive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/pki"
	authorization "pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
)

var readsOfTestRecord = history.Subject{Index: history.ReadsOfRecord, Name: testRecord.String()}

func (g *testGroup) sendRead(members []int, clientID string) {
	for _, index := range members {
		sender := authorization.Principal{ID: clientID, Role: pki.RoleClient}
		g.journals[index].RecordRequest(sender, &wire.Request{Kind: wire.KindRead, Record: testRecord}, g)
	}
}

// listReaders appends a question mark to the client of an unconfirmed read.
func (a testArchive) listReaders() (readers []string) {
	activity, err := a.ListActivity(getExpiredContext(), history.ActivityQuery{Subjects: []history.Subject{readsOfTestRecord}})
	a.group.check(err)
	for _, event := range activity.Events {
		readers = append(readers, event.ClientID+map[bool]string{true: "?"}[event.IsUnconfirmed])
	}
	slices.Sort(readers)
	return readers
}

// startArchiveWithout returns an archive that stops reaching the first missingCount members once it covers the present.
func (s *steppedArchives) startArchiveWithout(missingCount int) testArchive {
	isCutOff := false
	a := s.startArchive(namedNetwork{editReply: func(index int, reply *wire.Reply) *wire.Reply {
		if isCutOff && index < missingCount {
			return nil
		}
		return reply
	}}, s.TempDir())
	s.advance(10*time.Second, nil)
	isCutOff = true
	s.advance(time.Second, nil)
	return a
}

// The members 8 and 9 omit every read, and invent others.
func TestReadsAreCompleteWhileUpToBJournalsAreMissing(t *testing.T) {
	for missingCount, expected := range [][]string{
		{"busy", "idle"},
		{"busy?", "idle", "invented twice?"},
		{"busy?", "idle", "invented once?", "invented twice?"},
		nil,
	} {
		runInVirtualTime(t, func(s *steppedArchives) {
			a := s.startArchiveWithout(missingCount)
			readAt := time.Now()
			s.sendRead(allMembers[:8], "idle")
			s.sendRead(allMembers[:3], "busy")
			s.sendRead(allMembers[9:], "invented once")
			s.sendRead(allMembers[8:], "invented twice")
			s.advance(3*time.Second, nil)
			covered, readers := s.listCoverage(readsOfTestRecord), a.listReaders()
			if isCovered(covered, readAt) != (expected != nil) || (expected != nil && !slices.Equal(readers, expected)) {
				s.Errorf("without %d journals, the readers are %q and the coverage is %v; expected %q, or a gap if that is empty",
					missingCount, readers, covered.Covered, expected)
			}
		})
	}
}

func TestRepeatedUnconfirmedReadIsListedAgain(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		a := s.startArchiveWithout(1)
		s.advance(2*history.ArchiveMergePeriod+5*time.Second, func() { s.sendRead(allMembers[:3], "busy") })
		if readers := a.listReaders(); !slices.Equal(readers, []string{"busy?", "busy?", "busy?"}) {
			s.Errorf("the readers are %q, expected one for each %v", readers, history.ArchiveMergePeriod)
		}
	})
}

func TestTooManyUnconfirmedReadsAreAGap(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		a := s.startArchiveWithout(1)
		readAt := time.Now().Add(time.Millisecond)
		for index := range 2 * maxUnconfirmedReadCount {
			s.sendRead(allMembers[8:], fmt.Sprint("invented-", index))
		}
		s.advance(3*time.Second, nil)
		if covered, count := s.listCoverage(readsOfTestRecord), len(a.listReaders()); isCovered(covered, readAt) || count != maxUnconfirmedReadCount {
			s.Errorf("%d reads are listed with the coverage %v, expected %d and a gap", count, covered.Covered, maxUnconfirmedReadCount)
		}
	})
}

func TestRestartOfTheOnlyArchiveIsAGapForReads(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		s.startArchiveWithout(0)
		directory := s.stopArchive(wire.ArchiveName{})
		s.advance(10*time.Second, nil)
		stoppedAt := time.Now().Add(-time.Second)
		s.startArchive(namedNetwork{}, directory)
		s.advance(10*time.Second, nil)
		if covered := s.listCoverage(readsOfTestRecord); isCovered(covered, stoppedAt) || !isCovered(covered, time.Now().Add(-time.Second)) {
			s.Errorf("the coverage is %v, expected a gap at %v that has ended", covered.Covered, stoppedAt)
		}
	})
}
