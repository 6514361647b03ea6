package archive

import (
	"cmp"
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file votes on the journals' entries. It does no I/O.

// versionID names one value of one record.
type versionID struct {
	record wire.RecordID
	etag   wire.Version
}

// versionKey is a short form of a versionID. Its seed is secret, and only two versions of one record could collide.
type versionKey struct {
	record   wire.RecordID
	etagHash uint64
}

func (id versionID) getKey() versionKey {
	return versionKey{id.record, maphash.Comparable(accessSeeds[0], id.etag)}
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
	// notBefore is a moment at which the server's journal did not have the entry yet.
	notBefore moment
	// isUnobserved means that the archive cannot tell when the journal has got the entry; see boundReportTime.
	isUnobserved bool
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
	facts     []fact // without unixNano
	reports   []report
	notBefore moment // the earliest of all reports
	// factStorage holds the facts of an ordinary write, so that its later reports cause no further cache miss.
	factStorage [4]fact
}

// listOpenFacts yields the facts that r supports, and that are not confirmed yet.
func (v *versionVotes) listOpenFacts(r *report) iter.Seq[fact] {
	return func(yield func(fact) bool) {
		for _, f := range [...]fact{
			{kind: factStored}, {kind: factCommitted}, {kind: factReplaced}, {kind: factSender, clientID: r.ClientID}, {kind: factTime},
		} {
			if r.supports(f) && !slices.Contains(v.facts, f) && !yield(f) {
				return
			}
		}
	}
}

func (v *versionVotes) hasOpenFact(r *report) bool {
	for range v.listOpenFacts(r) {
		return true
	}
	return false
}

// confirmation is a fact that has just got enough votes.
type confirmation struct {
	versionID
	fact
	reports   []report // one of each supporting member, for a fact that can start a fetch
	notBefore moment   // see versionVotes
}

// tally keeps each version's votes until the second call of expireVotes.
type tally struct {
	current, previous map[versionKey]*versionVotes
	accesses          accessTally
	openReports       *openReports
	reporters         []reporter
	reporterIndexes   map[string]uint16 // by server ID
	lastReporterIndex uint16
}

func newTally(counts *openReports) *tally {
	return &tally{
		current: map[versionKey]*versionVotes{}, accesses: newAccessTally(),
		openReports: counts, reporterIndexes: map[string]uint16{},
	}
}

func (t *tally) isCommitted(id versionID) bool {
	key := id.getKey()
	votes := cmp.Or(t.current[key], t.previous[key])
	return votes != nil && slices.Contains(votes.facts, fact{kind: factCommitted})
}

// isMember decides whose reports count. Any number of the servers outside the record's group may lie.
func isMember(clusterMap *cluster.Map, record wire.RecordID, serverID string) bool {
	index, isListed := clusterMap.FindServer(serverID)
	return isListed && slices.Contains(clusterMap.GetGroup(clusterMap.GetPartition(record)), uint16(index))
}

func (t *tally) addReport(clusterMap *cluster.Map, r report) (confirmed []confirmation) {
	id := versionID{r.Record, r.Version.ETag()}
	key := id.getKey()
	votes, isCurrent := t.current[key]
	if !isCurrent {
		votes = t.previous[key]
	}
	if votes == nil {
		votes = &versionVotes{}
		votes.facts = votes.factStorage[:0]
	}
	if !votes.hasOpenFact(&r) || isRedundant(votes.reports, &r) || !isMember(clusterMap, r.Record, r.serverID) {
		return nil
	}
	if !isCurrent { // Each new report renews the votes, so that a liar's early one cannot make the correct ones expire early.
		delete(t.previous, key)
		t.current[key] = votes
	}
	if votes.reports == nil {
		votes.reports = make([]report, 0, 2*clusterMap.Faults+1)
	}
	if len(votes.facts)+len(votes.reports) == 0 || r.notBefore.Time.Before(votes.notBefore.Time) {
		votes.notBefore = r.notBefore
	}
	r.ClientID = strings.Clone(r.ClientID) // The original is a part of its page.
	votes.reports = append(votes.reports, r)
	t.countOpenReport(r.serverID, 1)
	for f := range votes.listOpenFacts(&r) {
		requiredCount := clusterMap.Faults + 1
		if f.kind == factTime {
			requiredCount += clusterMap.Faults // The median then lies between two correct clocks.
		}
		supporters := selectSupporters(make([]*report, 0, quorum.MaxGroupSize), clusterMap, votes.reports, f, requiredCount)
		if supporters == nil || (f.kind == factTime && !isTimeDecided(supporters, clusterMap.Faults)) {
			continue
		}
		votes.facts = append(votes.facts, f)
		c := confirmation{versionID: id, fact: f, notBefore: votes.notBefore}
		c.unixNano = computeMedianTime(supporters)
		if f.kind == factStored || f.kind == factCommitted {
			c.reports = make([]report, len(supporters))
			for index, supporter := range supporters {
				c.reports[index] = *supporter
			}
		}
		confirmed = append(confirmed, c)
	}
	if len(confirmed) > 0 {
		t.dropReports(votes, func(r *report) bool { return !votes.hasOpenFact(r) })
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

// selectSupporters returns one report for f of each member, or nil if there are fewer than requiredCount.
// It appends them to the empty slice selected.
func selectSupporters(selected []*report, clusterMap *cluster.Map, reports []report, f fact, requiredCount int) []*report {
	for index := range reports {
		r := &reports[index]
		isSameServer := func(other *report) bool { return other.serverID == r.serverID }
		if r.supports(f) && !slices.ContainsFunc(selected, isSameServer) {
			selected = append(selected, r)
		}
	}
	if len(selected) >= requiredCount {
		selected = slices.DeleteFunc(selected, func(r *report) bool { return !isMember(clusterMap, r.Record, r.serverID) })
	}
	if len(selected) < requiredCount {
		return nil
	}
	return selected
}

func computeMedianTime(reports []*report) uint64 {
	times := make([]uint64, 0, quorum.MaxGroupSize)
	for _, r := range reports {
		times = append(times, r.UnixNano)
	}
	slices.Sort(times)
	return times[len(times)/2]
}

func (t *tally) dropReports(votes *versionVotes, isDropped func(*report) bool) {
	kept := votes.reports[:0]
	for index := range votes.reports {
		if r := &votes.reports[index]; isDropped(r) {
			t.countOpenReport(r.serverID, -1)
		} else {
			kept = append(kept, *r)
		}
	}
	if votes.reports = kept; len(kept) == 0 {
		votes.reports = nil
	}
}

func (t *tally) expireVotes(now time.Time) {
	for _, votes := range t.previous {
		t.dropReports(votes, func(*report) bool { return true })
	}
	t.expireAccesses(now)
	t.previous = t.current
	t.current = make(map[versionKey]*versionVotes, len(t.previous))
}
