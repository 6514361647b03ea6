package archive

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/history/journal"
	authorization "pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// testGroup is a Network of ten members with real journals. Each returns every value that it has ever stored.
type testGroup struct {
	*testing.T
	clusterMap *cluster.Map
	journals   [10]journal.Journal
	values     map[[32]byte][]byte            // by digest
	current    map[wire.RecordID]wire.Version // A read of any other record fails.
	// answerFetch, unless nil, replaces the reply of the member with an index. A nil reply is silence.
	answerFetch  func(index int, request *wire.Request) *wire.Reply
	clockOffsets [10]atomic.Int64 // from the host's clock, in nanoseconds
	uptime       atomic.Int64     // the monotonic clock of every member, in nanoseconds
}

var (
	testRecord = wire.RecordID{1}
	allMembers = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
)

func newTestGroup(t *testing.T) *testGroup {
	t.Parallel()
	return &testGroup{T: t, clusterMap: newTestMap(t, 10), values: map[[32]byte][]byte{}, current: map[wire.RecordID]wire.Version{}}
}

func (g *testGroup) check(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *testGroup) Map() *cluster.Map { return g.clusterMap }

func (g *testGroup) Call(ctx context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	index, _ := g.clusterMap.FindServer(server.ID)
	if request.Kind == wire.KindFetch && g.answerFetch != nil {
		if reply := g.answerFetch(index, request); reply != nil {
			return reply, nil
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if request.Kind == wire.KindFetch {
		return &wire.Reply{Value: g.values[request.Versions[0].Digest]}, nil
	}
	return g.answerJournalRequest(wire.ArchiveName{}, index, request), nil
}

func (g *testGroup) answerJournalRequest(sender wire.ArchiveName, index int, request *wire.Request) *wire.Reply {
	reply := g.journals[index].AnswerRequest(time.Duration(g.uptime.Load()), sender, request)
	reply.Clocks.UnixMicro = uint64(time.Now().Add(time.Duration(g.clockOffsets[index].Load())).UnixMicro())
	return reply
}

func (g *testGroup) Read(_ context.Context, record wire.RecordID, _ register.ReadOptions) (register.ReadResult, error) {
	version, isAvailable := g.current[record]
	if !isAvailable {
		return register.ReadResult{}, register.ErrUnavailable
	}
	return register.ReadResult{Version: version}, nil
}

// beginGeneration installs the map of a recovery that may lose writes.
func (g *testGroup) beginGeneration() {
	next := *g.clusterMap
	next.Epoch++
	next.Recovery.MinGeneration = next.Epoch
	g.clusterMap = &next
}

// Respond discards the members' replies.
func (g *testGroup) Respond(*wire.Reply) {}

func (g *testGroup) sendRequest(members []int, request wire.Request) {
	for _, index := range members {
		g.journals[index].RecordRequest(authorization.Principal{ID: "ward"}, &request, g).Respond(&wire.Reply{Status: wire.StatusOK})
	}
}

// storeValue sends a random value without a Commit, like a write that fails.
func (g *testGroup) storeValue(members []int, record wire.RecordID, counter uint64) wire.Version {
	value := []byte(rand.Text())
	version := wire.Version{Counter: counter, UnixNano: time.Now().UnixNano(), Digest: sha256.Sum256(value)}
	g.values[version.Digest] = value
	g.sendRequest(members, wire.Request{Kind: wire.KindStore, Record: record, Version: version, IsOriginal: true})
	return version
}

func (g *testGroup) commitVersion(record wire.RecordID, version wire.Version) {
	g.current[record] = version
	g.sendRequest(allMembers, wire.Request{Kind: wire.KindCommit, Record: record, Version: version})
}

func (g *testGroup) writeValue(record wire.RecordID, counter uint64) wire.Version {
	version := g.storeValue(allMembers, record, counter)
	g.commitVersion(record, version)
	return version
}

// testArchive does only the steps that a test calls.
type testArchive struct {
	*Archive
	group *testGroup
}

// openArchive returns a new archive that has read every journal.
func (g *testGroup) openArchive() testArchive {
	a := g.openDirectory(g.TempDir())
	a.readJournals(allMembers)
	g.check(a.saveProgress())
	return a
}

func (g *testGroup) openDirectory(directory string) testArchive {
	opened, err := Open(g, Options{Directory: directory, Retention: time.Hour, Logger: slog.Default()})
	g.check(err)
	g.Cleanup(func() { g.check(opened.Close()) })
	return testArchive{opened, g}
}

// restartAfterKill returns an archive that has only what a has written to its files.
func (a testArchive) restartAfterKill() testArchive {
	return a.group.openDirectory(a.copyDirectory())
}

func (a testArchive) copyDirectory() string {
	for {
		directory := a.group.TempDir()
		compactionCount := a.database.Metrics().Compact.Count
		err := os.CopyFS(directory, os.DirFS(a.options.Directory))
		metrics := a.database.Metrics()
		if errors.Is(err, os.ErrNotExist) || metrics.Compact.Count != compactionCount || metrics.Compact.NumInProgress > 0 {
			continue // A compaction has changed the files.
		}
		a.group.check(err)
		return directory
	}
}

func (a testArchive) readJournals(members []int) {
	for _, index := range members {
		for hasMore := true; hasMore; {
			hasMore = a.readJournal(a.group.Context(), a.group.clusterMap.Servers[index].ID)
		}
	}
	for len(a.fetches) > 0 {
		a.completeFetch(a.group.Context(), <-a.fetches)
	}
	if a.group.answerFetch == nil { // No member is silent.
		a.group.check(a.lateFetches.Wait())
	}
}

// getExpiredContext makes a request skip its wait for the journals.
func getExpiredContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func (a testArchive) queryRecord(record wire.RecordID) history.Page {
	page, err := a.Query(getExpiredContext(), "reader", history.Query{Record: record, Highest: wire.MaxETag, Limit: 100})
	a.group.check(err)
	return page
}

// checkValues takes the versions in descending order.
func (a testArchive) checkValues(record wire.RecordID, expected ...wire.Version) {
	a.group.Helper()
	var actual []wire.Version
	for _, entry := range a.queryRecord(record).Entries {
		if entry.Stored != nil {
			actual = append(actual, entry.ETag)
		}
	}
	if !slices.Equal(actual, expected) {
		a.group.Errorf("the archive has the values of %v, expected %v", actual, expected)
	}
}
