package archive

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file votes on the journals' entries. It does no I/O.

// maxOpenReportCount bounds the memory that one server's reports take until others confirm them.
const maxOpenReportCount = 1 << 17

// versionID names one value of one record.
type versionID struct {
	record wire.RecordID
	etag   wire.Version
}

// fact is a statement about a version that b+1 members support, so that it is true.
type fact struct {
	kind     factKind
	clientID string // factSender
	unixNano uint64 // factTime
}

// factKind is stored in the database's keys.
type factKind byte

const (
	factStored    factKind = 's' // a client has sent the version, and a correct member has kept it
	factCommitted factKind = 'c'
	factReplaced  factKind = 'r'
	factSender    factKind = 'o' // the client has sent it as its own
	factTime      factKind = 't'
	factErased    factKind = 'e' // set by an erasure, and not by a vote
)

// report is one server's entry.
type report struct {
	serverID string
	wire.JournalEntry
}

// supports reports whether r is a vote for f.
func (r *report) supports(f fact) bool {
	switch f.kind {
	case factStored:
		return r.Event == wire.EventCopy || r.Event == wire.EventOriginal
	case factCommitted:
		return r.Event == wire.EventCommit
	case factReplaced:
		return r.Event == wire.EventReplaced
	default:
		isOwn := r.Event == wire.EventOriginal || r.Event == wire.EventReplaced
		return isOwn && (f.kind == factTime || r.ClientID == f.clientID)
	}
}

// versionVotes has the confirmed facts of one version, and the reports that may confirm further ones.
type versionVotes struct {
	facts   []fact // without unixNano
	reports []report
}

func (v *versionVotes) listOpenFacts(r *report) []fact {
	candidates := []fact{
		{kind: factStored}, {kind: factCommitted}, {kind: factReplaced}, {kind: factSender, clientID: r.ClientID}, {kind: factTime},
	}
	return slices.DeleteFunc(candidates, func(f fact) bool { return !r.supports(f) || slices.Contains(v.facts, f) })
}

// confirmation is a fact that has just got enough votes.
type confirmation struct {
	versionID
	fact
	reports []report // one of each supporting member
}

// tally keeps each version's votes until the second call of expireVotes.
type tally struct {
	current, previous map[versionID]*versionVotes
	// These have the IDs of the servers that have reported an access, or nil once it is confirmed.
	currentAccesses, previousAccesses map[access][]string
	openReportCounts                  map[string]int // by server ID
}

func newTally() *tally {
	return &tally{current: map[versionID]*versionVotes{}, currentAccesses: map[access][]string{}, openReportCounts: map[string]int{}}
}

// isMember decides whose reports count. Any number of the servers outside the record's group may lie.
func isMember(clusterMap *cluster.Map, record wire.RecordID, serverID string) bool {
	group := clusterMap.GetGroup(clusterMap.GetPartition(record))
	return slices.ContainsFunc(group, func(index uint16) bool { return clusterMap.Servers[index].ID == serverID })
}

func (t *tally) addReport(clusterMap *cluster.Map, r report) (confirmed []confirmation) {
	if !isMember(clusterMap, r.Record, r.serverID) {
		return nil
	}
	id := versionID{r.Record, r.Version.ETag()}
	votes := cmp.Or(t.current[id], t.previous[id], &versionVotes{})
	openFacts := votes.listOpenFacts(&r)
	if len(openFacts) == 0 || isRedundant(votes.reports, &r) {
		return nil
	}
	// Each new report renews the votes, so that a liar's early one cannot make the correct ones expire early.
	delete(t.previous, id)
	t.current[id] = votes
	votes.reports = append(votes.reports, r)
	t.openReportCounts[r.serverID]++
	for _, f := range openFacts {
		supporters := selectSupporters(clusterMap, votes.reports, f)
		requiredCount := clusterMap.Faults + 1
		if f.kind == factTime {
			requiredCount += clusterMap.Faults // The median then lies between two correct clocks.
		}
		if len(supporters) >= requiredCount {
			votes.facts = append(votes.facts, f)
			f.unixNano = computeMedianTime(supporters)
			confirmed = append(confirmed, confirmation{id, f, supporters})
		}
	}
	if len(confirmed) > 0 {
		t.dropReports(votes, func(r report) bool { return len(votes.listOpenFacts(&r)) == 0 })
	}
	return confirmed
}

// isRedundant reports whether r repeats an earlier report, or its server has made more than a correct one does.
func isRedundant(reports []report, r *report) bool {
	const maxCountPerServer = 16
	count := 0
	for index := range reports {
		earlier := &reports[index]
		if earlier.serverID != r.serverID {
			continue
		}
		count++
		if count == maxCountPerServer || (earlier.Event == r.Event && earlier.ClientID == r.ClientID) {
			return true
		}
	}
	return false
}

func selectSupporters(clusterMap *cluster.Map, reports []report, f fact) (supporters []report) {
	for _, r := range reports {
		isCounted := slices.ContainsFunc(supporters, func(other report) bool { return other.serverID == r.serverID })
		if !isCounted && r.supports(f) && isMember(clusterMap, r.Record, r.serverID) {
			supporters = append(supporters, r)
		}
	}
	return supporters
}

func computeMedianTime(reports []report) uint64 {
	times := make([]uint64, len(reports))
	for index := range reports {
		times[index] = reports[index].UnixNano
	}
	slices.Sort(times)
	return times[len(times)/2]
}

func (t *tally) dropReports(votes *versionVotes, isDropped func(report) bool) {
	var kept []report
	for _, r := range votes.reports {
		if isDropped(r) {
			t.openReportCounts[r.serverID]--
		} else {
			kept = append(kept, r)
		}
	}
	votes.reports = kept
}

func (t *tally) expireVotes() {
	for _, votes := range t.previous {
		t.dropReports(votes, func(report) bool { return true })
	}
	t.expireAccesses()
	t.previous = t.current
	t.current = map[versionID]*versionVotes{}
}

func (t *tally) hasRoomFor(serverID string) bool {
	return t.openReportCounts[serverID] < maxOpenReportCount
}
