package archive

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

var startTime = time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)

func newTestMap(t *testing.T, serverCount int) *cluster.Map {
	spec := cluster.Map{ClusterID: "test", Faults: 2, GroupSize: 10, PartitionCount: 16, RecordIDCheck: make([]byte, 16)}
	spec.Epoch, spec.BallotEpoch, spec.Release8Epoch = 1, 1, 1
	for index := range serverCount {
		name := fmt.Sprintf("s%02d", index)
		spec.Servers = append(spec.Servers, cluster.Server{ID: name, Site: name, Address: name + ":1"})
	}
	clusterMap, err := cluster.SignMap(spec, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	return clusterMap
}

func TestServersOutsideTheGroupConfirmNothing(t *testing.T) {
	clusterMap, votes := newTestMap(t, 20), newTally(&openReports{})
	entry := wire.JournalEntry{Event: wire.EventOriginal, ClientID: "thief", Version: wire.Version{Counter: 1}}
	group := clusterMap.GetGroup(clusterMap.GetPartition(entry.Record))
	for index, server := range clusterMap.Servers {
		if position := slices.Index(group, uint16(index)); position >= clusterMap.Faults {
			continue
		}
		for _, entry.Version.RecordBallot.Round = range []uint64{1, 2, 3} {
			if confirmed := votes.addReport(clusterMap, report{serverID: server.ID, JournalEntry: entry}); len(confirmed) > 0 {
				t.Fatalf("%s confirmed %+v with only %d members", server.ID, confirmed[0].fact, clusterMap.Faults)
			}
		}
	}
	if confirmed := votes.addReport(clusterMap, report{serverID: clusterMap.Servers[group[2]].ID, JournalEntry: entry}); len(confirmed) != 2 {
		t.Errorf("a third member confirmed %d facts, expected the version and its sender", len(confirmed))
	}
}

func TestLiarsCannotMoveTheTime(t *testing.T) {
	clusterMap, votes := newTestMap(t, 10), newTally(&openReports{})
	var times []uint64
	for index, unixNano := range []uint64{1, 2, 1000, 1001, 1002, 1003} {
		entry := wire.JournalEntry{Event: wire.EventOriginal, ClientID: "ward", UnixNano: unixNano, Version: wire.Version{Counter: 1}}
		for _, confirmed := range votes.addReport(clusterMap, report{serverID: clusterMap.Servers[index].ID, JournalEntry: entry}) {
			if confirmed.kind == factTime {
				times = append(times, confirmed.unixNano)
			}
		}
	}
	if !slices.Equal(times, []uint64{1000}) || len(votes.current[versionID{etag: wire.Version{Counter: 1}}.getKey()].reports) != 0 {
		t.Errorf("the confirmed times are %v, expected only 1000 and no open report", times)
	}
}

// modelServer has a journal, which it loses in a crash.
type modelServer struct {
	journalID   uint64
	entries     []wire.JournalEntry
	arriving    [4][]wire.JournalEntry // by the number of steps until it acknowledges them
	silentUntil time.Time
}

// model runs the tally and the coverage of one archive beside one group, whose first two members omit every entry.
type model struct {
	random     *rand.Rand
	clusterMap *cluster.Map
	now        time.Time
	servers    [10]modelServer

	tally          *tally
	coverage       *coverage
	stoppedUntil   time.Time
	expiresAt      time.Time
	saved          []byte // the coverage at the last flush
	savedFactCount int
	factOrder      []wire.Version

	acknowledgedAt map[wire.Version]time.Time
}

func (m *model) drawDelay() time.Duration {
	return time.Duration(m.random.IntN(90_000)) * time.Millisecond
}

func (m *model) write() {
	version := wire.Version{Counter: uint64(len(m.acknowledgedAt) + 1)}
	for _, index := range m.random.Perm(len(m.servers))[:m.clusterMap.Thresholds().WriteQuorum] {
		if server := &m.servers[index]; index >= m.clusterMap.Faults {
			step := m.random.IntN(len(server.arriving))
			server.arriving[step] = append(server.arriving[step], wire.JournalEntry{Event: wire.EventOriginal, ClientID: "ward", Version: version})
		}
	}
	m.acknowledgedAt[version] = m.now.Add(2 * time.Second)
	for index := range m.servers {
		server := &m.servers[index]
		server.entries = append(server.entries, server.arriving[0]...)
		server.arriving = [4][]wire.JournalEntry{server.arriving[1], server.arriving[2], server.arriving[3]}
	}
}

func (m *model) injectFault() {
	server := &m.servers[m.random.IntN(len(m.servers))]
	switch choice := m.random.IntN(400); {
	case choice < 6:
		server.journalID++
		server.entries = nil
	case choice < 10:
		server.silentUntil = m.now.Add(m.drawDelay())
	case choice == 11 && m.random.IntN(4) == 0: // The reports on a write then arrive far apart.
		for index := range m.servers {
			m.servers[index].silentUntil = m.now.Add(3 * m.drawDelay())
		}
	case choice == 10:
		m.coverage = nil
		m.stoppedUntil = m.now.Add(m.drawDelay())
		m.factOrder = m.factOrder[:m.savedFactCount]
	}
}

func (m *model) runArchive(t *testing.T) {
	if m.now.Before(m.stoppedUntil) {
		return
	}
	if m.coverage == nil {
		var stored storedCoverage
		if err := json.Unmarshal(m.saved, &stored); err != nil {
			t.Fatal(err)
		}
		m.coverage = newCoverage(stored, m.clusterMap, m.now)
		m.tally = newTally(&openReports{})
		m.expiresAt = m.now.Add(resolutionTime)
	}
	if !m.now.Before(m.expiresAt) {
		m.tally.expireVotes(m.now)
		m.expiresAt = m.now.Add(resolutionTime)
	}
	for index, description := range m.clusterMap.Servers {
		if server := &m.servers[index]; !m.now.Before(server.silentUntil) {
			m.readJournal(description.ID, server)
		}
	}
	if m.now.Unix()%5 == 0 {
		m.saved, _ = json.Marshal(m.coverage.getStoredForm())
		m.savedFactCount = len(m.factOrder)
	}
}

func (m *model) readJournal(serverID string, server *modelServer) {
	page := &wire.JournalPage{Start: m.coverage.sources[serverID].cursor}
	if page.Start.JournalID != server.journalID+1 {
		page.Start = wire.JournalCursor{JournalID: server.journalID + 1}
	}
	page.Entries = server.entries[page.Start.Offset:]
	for _, entry := range page.Entries {
		for _, confirmed := range m.tally.addReport(m.clusterMap, report{serverID: serverID, JournalEntry: entry}) {
			m.factOrder = append(m.factOrder, confirmed.etag)
		}
	}
	m.coverage.recordPage(serverID, page, moment{Time: m.now}, m.now)
}

func TestEveryAcknowledgedWriteIsConfirmedOrInAGap(t *testing.T) {
	slowtest.SkipIfShort(t)
	clusterMap := newTestMap(t, 10)
	var coveredCount, escapedCount int
	for seed := range uint64(100) {
		m := &model{
			random: rand.New(rand.NewPCG(seed, 0)), clusterMap: clusterMap, now: startTime,
			saved: []byte("{}"), acknowledgedAt: map[wire.Version]time.Time{},
		}
		for step := 0; step < 900 || m.coverage == nil; step++ {
			m.now = m.now.Add(time.Second / 2)
			m.write()
			m.injectFault()
			m.runArchive(t)
		}
		covered, confirmed := m.coverage.listCoveredPeriods(0, countToleratedForWrites(clusterMap), m.now), map[wire.Version]bool{}
		for _, version := range m.factOrder {
			confirmed[version] = true
		}
		for version, acknowledgedAt := range m.acknowledgedAt {
			isCovered := slices.ContainsFunc(covered, func(period history.Interval) bool {
				return acknowledgedAt.After(period.From) && acknowledgedAt.Before(period.To)
			})
			switch isConfirmed := confirmed[version]; {
			case isCovered && !isConfirmed:
				t.Fatalf("seed %d: the write at %v is not confirmed, although the archive covers %v", seed, acknowledgedAt, covered)
			case isCovered:
				coveredCount++
			case !isConfirmed:
				escapedCount++
			}
		}
	}
	if coveredCount < 3*escapedCount || escapedCount < 100 {
		t.Errorf("%d writes are covered and %d have escaped, expected at least 100 escapes and three times as many covered", coveredCount, escapedCount)
	}
}

func TestOutagesOfOneServerAreBoundedAndNeverShrink(t *testing.T) {
	c := newCoverage(storedCoverage{}, newTestMap(t, 10), startTime)
	random, at := rand.New(rand.NewPCG(1, 0)), startTime
	var starts []time.Time
	for range 3 * maxOutageCount {
		at = at.Add(time.Duration(10+random.IntN(1000)) * time.Second)
		c.addOutage("s00", outage{From: at, To: at})
		starts = append(starts, at)
	}
	for _, start := range starts {
		containsStart := func(o outage) bool { return !start.Before(o.From) && !start.Add(ackSpread).After(o.To) }
		if !slices.ContainsFunc(c.outages["s00"], containsStart) || len(c.outages["s00"]) > maxOutageCount {
			t.Fatalf("the %d outages lack the one at %v", len(c.outages["s00"]), start)
		}
	}
}

func TestReadIsConfirmedOnceByMoreThanTheLiars(t *testing.T) {
	clusterMap, votes := newTestMap(t, 20), newTally(&openReports{})
	read, now := wire.JournalEntry{Event: wire.EventRead, ClientID: "ward"}, startTime
	expireVotes := func() {
		now = now.Add(resolutionTime)
		votes.expireVotes(now)
	}
	group := clusterMap.GetGroup(clusterMap.GetPartition(read.Record))
	addReport := func(index uint16, entry wire.JournalEntry, expected bool) {
		t.Helper()
		if isConfirmed := votes.addAccessReport(&pageOrigin{clusterMap: clusterMap, serverID: clusterMap.Servers[index].ID, now: now}, newAccessKey(&entry), &entry); isConfirmed != expected {
			t.Fatalf("the report %+v of server %d returned %t, expected %t", entry, index, isConfirmed, expected)
		}
	}
	for index := range uint16(len(clusterMap.Servers)) {
		if slices.Index(group, index) < clusterMap.Faults {
			addReport(index, read, false)
			addReport(index, read, false)
		}
	}
	addReport(group[2], wire.JournalEntry{Event: wire.EventRead, ClientID: "other"}, false)
	addReport(group[2], wire.JournalEntry{Event: wire.EventAnnouncement, ClientID: "ward"}, false)
	expireVotes()
	addReport(group[2], read, true)
	for _, index := range group {
		addReport(index, read, false)
	}
	expireVotes()
	expireVotes()
	for _, reporter := range votes.reporters {
		if count := reporter.openReportCount.Load(); count != 0 {
			t.Errorf("%s has %d open reports after all have expired", reporter.serverID, count)
		}
	}
	for position, index := range group {
		addReport(index, read, position == clusterMap.Faults)
	}
}

// listCoveredPeriods returns the periods until now in which at most toleratedCount journals of partition are missing.
func (c *coverage) listCoveredPeriods(partition uint32, toleratedCount int, now time.Time) []history.Interval {
	rule := func(s *coverageSnapshot, missing []*missingPeriod) []history.Interval {
		return s.listTolerablePeriods(missing, toleratedCount)
	}
	return c.takeSnapshot(partition, time.Time{}, now).listRecordPeriods(c.clusterMap.GetFirstRecordID(partition), rule)
}
