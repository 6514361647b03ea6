// Pebble does not run in a synctest bubble under the race detector.
//go:build !race

package archive

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/history/journal"
	"pickett.example/maskstore/internal/protocol/wire"
)

func listArchiveNames(count, siteCount int) (names []wire.ArchiveName) {
	for index := range count {
		names = append(names, wire.ArchiveName{ID: fmt.Sprint("repair-", index), Site: fmt.Sprint("site-", index%siteCount)})
	}
	return names
}

func TestEachRangeHasTwoOwnersOfWhichOneOutlastsAnyChange(t *testing.T) {
	for _, siteCount := range []int{1, 2, 3, 100} {
		for count := 2; count <= 12; count++ {
			names := listArchiveNames(count, siteCount)
			for rangeIndex := range wire.RecordRangeCount {
				owners := selectOwners(names, rangeIndex)
				if len(owners) != 2 || owners[0] == owners[1] || (siteCount > 1 && owners[0].Site == owners[1].Site) {
					t.Fatalf("range %d of %v has the owners %v, expected two at different sites", rangeIndex, names, owners)
				}
				for index := range names {
					others := selectOwners(slices.Delete(slices.Clone(names), index, index+1), rangeIndex)
					if !slices.Contains(others, owners[0]) && !slices.Contains(others, owners[1]) {
						t.Fatalf("without %v, the owners of range %d change from %v to %v", names[index], rangeIndex, owners, others)
					}
				}
			}
		}
	}
	names := listArchiveNames(8, 8)
	for _, name := range names {
		if share := computeShare(computeAssignedRanges(name, names)); share < 0.15 || share > 0.35 {
			t.Errorf("%v follows %.2f of the records, expected about a quarter", name, share)
		}
	}
}

// namedNetwork is a testGroup whose members know the archive's name.
type namedNetwork struct {
	*testGroup
	name wire.ArchiveName
	// editReply, unless nil, changes the reply of a member to a request for its journal. A nil result is a failure.
	editReply func(index int, reply *wire.Reply) *wire.Reply
}

func (n namedNetwork) Call(ctx context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	if request.Journal == nil {
		return n.testGroup.Call(ctx, server, request)
	}
	index, _ := n.clusterMap.FindServer(server.ID)
	reply := n.answerJournalRequest(n.name, index, request)
	if n.editReply != nil {
		reply = n.editReply(index, reply)
	}
	if reply == nil {
		return nil, context.DeadlineExceeded
	}
	return reply, nil
}

func TestLiarsNeitherInventNorHideAnArchive(t *testing.T) {
	g, names := newTestGroup(t), listArchiveNames(6, 6)
	for _, name := range names[:4] {
		for index := range g.journals {
			g.answerJournalRequest(name, index, &wire.Request{
				Kind: wire.KindFollowJournal, Journal: &wire.JournalCursor{}, Follow: &wire.FollowRequest{Ranges: wire.AllRecordRanges},
			})
		}
	}
	network := namedNetwork{g, names[0], func(index int, reply *wire.Reply) *wire.Reply {
		if index < g.clusterMap.Faults {
			reply.Journal.Archives = slices.Repeat(names[4:], 3)
		}
		return reply
	}}
	assigned, isKnown := discoverRanges(t.Context(), network, names[0])
	if expected := computeAssignedRanges(names[0], names[:4]); !isKnown || assigned != expected {
		t.Errorf("the ranges are %x, and isKnown is %t; expected %x", assigned, isKnown, expected)
	}
}

// steppedArchives runs archives beside one group in virtual time, one poll at a time.
type steppedArchives struct {
	*testGroup
	startedAt time.Time
	running   map[wire.ArchiveName]testArchive
	stepCount int
}

// runInVirtualTime must not be called by a parallel test; see emptyPools.
func runInVirtualTime(t *testing.T, test func(*steppedArchives)) {
	emptyPools()
	defer emptyPools()
	synctest.Test(t, func(t *testing.T) {
		g := &testGroup{T: t, clusterMap: newTestMap(t, 10), values: map[[32]byte][]byte{}, current: map[wire.RecordID]wire.Version{}}
		s := &steppedArchives{testGroup: g, startedAt: time.Now(), running: map[wire.ArchiveName]testArchive{}}
		defer func() {
			for name := range s.running {
				s.stopArchive(name)
			}
		}()
		test(s)
	})
}

func (s *steppedArchives) startArchive(network namedNetwork, directory string) testArchive {
	network.testGroup = s.testGroup
	opened, err := Open(network, Options{Directory: directory, Retention: day, Name: network.name, Logger: slog.New(slog.DiscardHandler)})
	s.check(err)
	s.running[network.name] = testArchive{opened, s.testGroup}
	s.running[network.name].readJournals(allMembers)
	return s.running[network.name]
}

func (s *steppedArchives) stopArchive(name wire.ArchiveName) (directory string) {
	a := s.running[name]
	delete(s.running, name)
	s.check(a.Close())
	return a.options.Directory
}

// advance does the periodic tasks of Run for a duration, and calls beforePoll, unless nil, once a second.
func (s *steppedArchives) advance(duration time.Duration, beforePoll func()) {
	for range int(duration.Seconds()) {
		if beforePoll != nil {
			beforePoll()
		}
		time.Sleep(time.Second)
		s.uptime.Store(int64(time.Since(s.startedAt)))
		s.stepCount++
		for _, a := range s.running {
			a.readJournals(allMembers)
			s.check(a.writeLogs())
			if s.stepCount%int(discoveryInterval.Seconds()) == 0 {
				a.updateRanges(s.Context())
			}
			if s.stepCount%int(resolutionTime.Seconds()) == 0 {
				a.visitShards(func(next *shard) { next.tally.expireVotes(a.getTime()) })
			}
		}
	}
}

func (s *steppedArchives) queryAll(record wire.RecordID) history.Page {
	var pages []history.Page
	for _, a := range s.running {
		pages = append(pages, a.queryRecord(record))
	}
	return history.MergePages(pages)
}

// listCoverage returns the periods that the running archives together cover for subject.
func (s *steppedArchives) listCoverage(subject history.Subject) history.Page {
	query := history.ActivityQuery{Subjects: []history.Subject{subject}}
	var ranges []history.RangeCoverage
	for _, a := range s.running {
		ranges = append(ranges, history.GroupRanges(a.takeSnapshot(time.Time{}).listSubjectPeriods(query.Subjects), time.Now())...)
	}
	return history.MergeCoverage(ranges, query.ListRanges())
}

func (s *steppedArchives) checkFollowerCounts(expected int) {
	s.Helper()
	var counts [wire.RecordRangeCount]int
	for _, a := range s.running {
		for _, index := range a.coverage.getFollowedRanges().ListIndexes() {
			counts[index]++
		}
	}
	if slices.Min(counts[:]) != expected || slices.Max(counts[:]) != expected {
		s.Errorf("the ranges have %v archives, expected %d each", counts, expected)
	}
}

type timedWrite struct {
	versionID
	at time.Time
}

// newWriter returns a function that writes to three further ranges at each call.
func (s *steppedArchives) newWriter(writes *[]timedWrite) func() {
	return func() {
		for range 3 {
			record := wire.RecordID{byte(37 * len(*writes))}
			*writes = append(*writes, timedWrite{versionID{record, s.writeValue(record, uint64(len(*writes)+1))}, time.Now()})
		}
	}
}

func hasWrite(page history.Page, write timedWrite) bool {
	return slices.ContainsFunc(page.Entries, func(entry history.Entry) bool { return entry.ETag == write.etag && entry.Stored != nil })
}

func TestAddedAndLostArchivesLeaveNoGap(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		names := listArchiveNames(4, 4)
		for _, name := range names[:2] {
			s.startArchive(namedNetwork{name: name}, s.TempDir())
		}
		s.advance(5*time.Second, nil)
		var writes []timedWrite
		write := s.newWriter(&writes)
		for _, name := range names[2:] {
			s.advance(10*time.Second, write)
			s.startArchive(namedNetwork{name: name}, s.TempDir())
		}
		s.advance(handoverDelay+3*discoveryInterval, write)
		s.checkFollowerCounts(2)
		s.startArchive(namedNetwork{name: names[0]}, s.stopArchive(names[0]))
		s.checkFollowerCounts(2)
		s.stopArchive(names[1])
		s.advance(journal.ArchiveTimeout+3*discoveryInterval, write)
		s.checkFollowerCounts(2)
		s.stopArchive(names[2]) // Each of its ranges has had another archive since the first loss, and that has a successor.
		s.advance(5*time.Second, write)
		s.startArchive(namedNetwork{name: names[1]}, s.TempDir())

		missingCount := 0
		for _, write := range writes {
			page := s.queryAll(write.record)
			if isCovered(page, write.at) && !hasWrite(page, write) {
				s.Fatalf("the archives lack the write of %v at %v, and cover %v", write.record, write.at, page.Covered)
			} else if !hasWrite(page, write) {
				missingCount++
			}
		}
		covered := s.listCoverage(history.Subject{Index: history.WritesByClient})
		if missingCount == 0 || isCovered(covered, writes[len(writes)/2].at) || !isCovered(covered, writes[len(writes)-1].at) {
			s.Errorf("two lost archives have left %d missing writes and the coverage %v, expected a gap that has ended", missingCount, covered.Covered)
		}
	})
}

func TestOneLostArchiveLosesNoWrite(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		names := listArchiveNames(5, 5)
		s.startArchive(namedNetwork{name: names[0]}, s.TempDir())
		s.startArchive(namedNetwork{name: names[1]}, s.TempDir())
		s.advance(5*time.Second, nil)
		var writes []timedWrite
		write := s.newWriter(&writes)
		for _, name := range names[2:] {
			s.startArchive(namedNetwork{name: name}, s.TempDir())
			s.advance(25*time.Second, write)
		}
		s.advance(handoverDelay, write)
		for _, lost := range names {
			directory := s.stopArchive(lost)
			for _, write := range writes {
				if page := s.queryAll(write.record); !isCovered(page, write.at) || !hasWrite(page, write) {
					s.Fatalf("without %v, the write of %v at %v has %d entries and the coverage %v", lost, write.record, write.at, len(page.Entries), page.Covered)
				}
			}
			if covered := s.listCoverage(history.Subject{Index: history.WritesByClient}); len(covered.Covered) != 1 {
				s.Errorf("without %v, all ranges have the coverage %v, expected one period", lost, covered.Covered)
			}
			s.startArchive(namedNetwork{name: lost}, directory)
		}
	})
}

func TestServersLearnTheLagOfTheSlowestArchive(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		getLag := func() time.Duration { return s.journals[0].GetArchiveLag(time.Duration(s.uptime.Load())) }
		checkLag := func(minimum, maximum time.Duration) {
			s.Helper()
			if lag := getLag(); lag < minimum || lag > maximum {
				s.Errorf("the server keeps replaced values for a further %v, expected %v to %v", lag, minimum, maximum)
			}
		}
		a := s.startArchive(namedNetwork{name: wire.ArchiveName{ID: "repair-1"}}, s.TempDir())
		saveProgress := func() { s.check(a.saveProgress()) }
		s.advance(10*time.Second, saveProgress)
		checkLag(time.Second, 2*time.Second)

		s.answerFetch = func(int, *wire.Request) *wire.Reply { return &wire.Reply{Status: wire.StatusOverloaded} }
		s.writeValue(testRecord, 1)
		a.readJournals(allMembers)
		s.advance(10*time.Second, saveProgress)
		checkLag(10*time.Second, time.Minute)
		if lag := a.GetStatistics().Lag; lag < 10*time.Second {
			s.Errorf("the lag is %v while a fetch is deferred, expected at least 10 s", lag)
		}

		s.answerFetch = func(int, *wire.Request) *wire.Reply { return &wire.Reply{State: wire.StateActive} }
		s.check(a.repeatDeferredFetches(s.Context()))
		s.check(a.lateFetches.Wait())
		s.advance(2*time.Second, saveProgress)
		checkLag(time.Second, 2*time.Second)
		if count := a.GetStatistics().LostValueCount; count != 1 {
			s.Errorf("the archive counts %d lost values, expected 1", count)
		}

		s.stopArchive(a.options.Name)
		s.advance(time.Minute, nil)
		checkLag(time.Minute, time.Minute+2*time.Second)
		s.advance(journal.ArchiveTimeout, nil)
		checkLag(0, 0)
	})
}

func TestHistoryThatOnlyLostArchivesHadIsAGap(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		names := listArchiveNames(3, 3)
		for _, name := range names {
			s.startArchive(namedNetwork{name: name}, s.TempDir())
		}
		record := wire.RecordID{byte(computeAssignedRanges(names[2], names).Invert().ListIndexes()[0])}
		s.advance(10*time.Second, nil)
		writtenAt := time.Now()
		s.writeValue(record, 1)
		s.advance(10*time.Minute, nil)
		listGaps := func() []history.Interval {
			page := s.queryAll(record)
			page.IsCurrent = true
			_, gaps := page.FindGaps()
			return gaps
		}
		if gaps := listGaps(); len(gaps) > 0 {
			s.Errorf("all archives have the gaps %v, expected none", gaps)
		}
		s.stopArchive(names[0])
		s.stopArchive(names[1])
		s.advance(journal.ArchiveTimeout+3*discoveryInterval, nil)
		if gaps := listGaps(); !isCovered(history.Page{Covered: gaps}, writtenAt) {
			s.Errorf("the remaining archive has the gaps %v, expected one at %v", gaps, writtenAt)
		}
	})
}
