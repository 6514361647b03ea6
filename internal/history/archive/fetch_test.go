package archive

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 archive-17.
func TestSilentMemberDelaysNoFetchOfAValueThatIsGone(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	g.answerFetch = func(index int, _ *wire.Request) *wire.Reply {
		if index == 9 {
			return nil
		}
		return &wire.Reply{}
	}
	const valueCount = 100
	for counter := range uint64(valueCount) {
		g.writeValue(testRecord, counter+1)
	}
	startedAt := time.Now()
	a.readJournals(allMembers)
	if elapsed := time.Since(startedAt); elapsed > valueCount*fetchHedgeDelay/2 {
		t.Errorf("one worker took %v for %d values, expected no wait for the silent member", elapsed, valueCount)
	}
}

// 0.6 archive-10.
func TestReportersThatIgnoreFetchesAreAskedLast(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	var ignoredCount atomic.Int64
	g.answerFetch = func(index int, request *wire.Request) *wire.Reply {
		if index < g.clusterMap.Faults {
			ignoredCount.Add(1)
			return nil
		}
		return &wire.Reply{Value: g.values[request.Versions[0].Digest]}
	}
	var versions []wire.Version
	for counter := range uint64(20) {
		versions = slices.Insert(versions, 0, g.writeValue(testRecord, counter+1))
	}
	a.readJournals(allMembers)
	a.checkValues(testRecord, versions...)
	if count := ignoredCount.Load(); count >= int64(len(versions)) {
		t.Errorf("the liars have delayed %d requests for %d values", count, len(versions))
	}
}

// 0.6 archive-3.
func TestValueIsFetchedFromTheBallotThatHasRepeatedIt(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	version := g.writeValue(testRecord, 1)
	repeated := version
	repeated.RecordBallot.Round = 7
	g.answerFetch = func(_ int, request *wire.Request) *wire.Reply {
		reply := &wire.Reply{Committed: repeated}
		if slices.Contains(request.Versions, repeated) {
			reply.Value = g.values[version.Digest]
		}
		return reply
	}
	a.readJournals(allMembers)
	a.checkValues(testRecord, version)
}

// 0.6 access-4. The liars report other ballots, which one request cannot name together.
func TestFetchFitsInAFrameAtTheLargestNumberOfLiars(t *testing.T) {
	g := newTestGroup(t)
	spec := cluster.Map{ClusterID: "test", Faults: 15, GroupSize: 62, PartitionCount: 1, RecordIDCheck: make([]byte, 16)}
	for index := range spec.GroupSize {
		name := fmt.Sprintf("s%02d", index)
		spec.Servers = append(spec.Servers, cluster.Server{ID: name, Site: name, Address: name + ":1"})
	}
	a := g.openArchive()
	version := g.storeValue(nil, testRecord, 1)
	var err error
	g.clusterMap, err = cluster.SignMap(spec, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	g.check(err)
	g.answerFetch = func(_ int, request *wire.Request) *wire.Reply {
		if len(request.Versions) > wire.MaxFetchCount || !slices.Contains(request.Versions, version) {
			return &wire.Reply{}
		}
		return &wire.Reply{Value: g.values[version.Digest]}
	}
	stored := confirmation{versionID: versionID{testRecord, version}, notBefore: moment{Time: time.Now()}}
	for index := range spec.Faults + 1 {
		entry := wire.JournalEntry{Version: version}
		entry.Version.RecordBallot.Round = uint64(spec.Faults - index)
		stored.reports = append(stored.reports, report{serverID: spec.Servers[index].ID, JournalEntry: entry})
	}
	a.completeFetch(t.Context(), stored)
	if hasValue, err := a.database.hasValue(stored.versionID); !hasValue {
		t.Errorf("the archive lacks the value (error %v)", err)
	}
}

// 0.6 user-17.
func TestRefusedFetchIsRepeatedAlsoAfterARestart(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	current, replaced := g.writeValue(testRecord, 2), g.writeValue(testRecord, 1)
	delete(g.values, replaced.Digest)
	g.answerFetch = func(int, *wire.Request) *wire.Reply { return &wire.Reply{Status: wire.StatusWrongMap} }
	a.readJournals(allMembers)
	g.check(a.repeatDeferredFetches(t.Context()))
	g.check(a.saveProgress())
	a.checkValues(testRecord)

	g.answerFetch = nil
	a = a.restartAfterKill()
	g.check(a.repeatDeferredFetches(t.Context()))
	g.check(a.lateFetches.Wait())
	a.checkValues(testRecord, current)
	for _, version := range []wire.Version{current, replaced} {
		if deferred, err := a.database.readKey(encodeVersionKey(deferredFetchTable, versionID{testRecord, version})); deferred != nil || err != nil {
			t.Errorf("the fetch of %v is still deferred (error %v)", version, err)
		}
	}
}

// s2ops-18. The correct members refuse the archive's map until each has been asked.
func TestRefusedFetchIsRepeatedWithoutWaitingForASilentMember(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	version := g.writeValue(testRecord, 1)
	var hasRefused [10]atomic.Bool
	g.answerFetch = func(index int, _ *wire.Request) *wire.Reply {
		if index == 9 {
			return nil
		}
		if !hasRefused[index].Swap(true) {
			return &wire.Reply{Status: wire.StatusWrongMap}
		}
		return &wire.Reply{Value: g.values[version.Digest]}
	}
	a.readJournals(allMembers)
	a.checkValues(testRecord, version)
}

// The liars report first, have the lowest measured delay, and hold every request.
func TestLiarsWithoutAMeasuredDelayHoldOnlyTheirShareOfTheWorkers(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	for _, server := range g.clusterMap.Servers[g.clusterMap.Faults:] {
		a.fetchDelays.recordDelay(server.ID, time.Hour, true)
	}
	var heldCount atomic.Int64
	g.answerFetch = func(index int, request *wire.Request) *wire.Reply {
		if index < g.clusterMap.Faults {
			heldCount.Add(1)
			return nil
		}
		return &wire.Reply{Value: g.values[request.Versions[0].Digest]}
	}
	stored := confirmation{versionID: versionID{testRecord, g.writeValue(testRecord, 1)}}
	stored.reports = []report{{serverID: g.clusterMap.Servers[0].ID, JournalEntry: wire.JournalEntry{Version: stored.etag}}}
	var rounds sync.WaitGroup
	for range fetchConcurrency {
		// The liars' requests stay open until the test ends.
		rounds.Go(func() { a.newFetchRound(stored).waitForValue(t.Context(), func() bool { return false }) })
	}
	rounds.Wait()
	if count := heldCount.Load(); count > fetchConcurrency/2 {
		t.Errorf("the liars hold %d requests of %d workers, expected at most half as many", count, fetchConcurrency)
	}
}
