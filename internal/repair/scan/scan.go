package scan

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// listGracePeriod is how long a scan waits for further listings that could spare it some reads.
	listGracePeriod = 100 * time.Millisecond
	// On a long route the wait is that many round trips to the nearest server, because each read costs several.
	listGraceRoundTripCount = 4
	// With more than maxOpenCount records that too few sources list, a scan waits for every listing.
	maxOpenCount = 32
	// maxUnvouchedPageCount ends a scan whose cursor advances only through records that b+1 members do not list.
	maxUnvouchedPageCount = 64
)

// The failures of a scan or a copy.
var (
	ErrTooFewSources = errors.New("too few sources replied")
	ErrTargetFailed  = errors.New("the target failed")
	ErrUndecided     = errors.New("the record is undecided")
	ErrNoWriteQuorum = errors.New("no write quorum")
	ErrUnfenced      = errors.New("a write quorum of the previous group has not confirmed the cluster map")
)

// Pager compares one partition's listings with a target's, page by page. It retains one page from each server.
type Pager struct {
	replicator *Replicator
	clusterMap *cluster.Map
	Partition  uint32
	PageSize   int
	Rule       verdict.SourceRule
	Servers    []cluster.Server // the group, followed by the target if it is not a member
	Target     int              // an index into servers, or NoMember to compare with an empty partition
	// GracePeriod is the wait for further replies once enough sources have sent theirs.
	GracePeriod time.Duration
	// AwaitsAll also waits for the listings that only show incomplete writes.
	AwaitsAll bool
	// ComparesSketches makes a catch-up list only the records that sketches do not prove current.
	ComparesSketches bool
	// AsksMissedWrites is wire.Request.AsksMissedWrites.
	AsksMissedWrites bool
	selection        wire.Selection
	Shared           *SharedScan  // nil outside a catch-up
	load             *listingLoad // nil without a Copier

	Cursor             wire.RecordID
	IsFinished         bool
	unvouchedPageCount int
}

// NewPager returns a Pager at the start of partition. target may be nil.
func (r *Replicator) NewPager(clusterMap *cluster.Map, partition uint32, target *cluster.Server) *Pager {
	pager := &Pager{
		replicator: r, clusterMap: clusterMap, Partition: partition, PageSize: r.PageSize, Target: verdict.NoMember,
		Rule: verdict.SourceRule{Thresholds: clusterMap.Thresholds()}, Servers: remote.GetMembers(clusterMap, partition),
		Cursor: clusterMap.GetFirstRecordID(partition), GracePeriod: listGracePeriod,
	}
	if target != nil {
		pager.Target = slices.IndexFunc(pager.Servers, func(member cluster.Server) bool { return member.ID == target.ID })
		if pager.Target < 0 {
			pager.Target, pager.Servers = len(pager.Servers), append(pager.Servers, *target)
		}
	}
	return pager
}

// ReadPage compares the next range of records and advances the cursor past it.
func (s *Pager) ReadPage() (*verdict.Comparison, error) {
	round := s.collectListings()
	if round.lacksTarget() && !s.replicator.IsSilent(s.Servers[s.Target]) { // One refusal under overload must not end the pass.
		round = s.collectListings()
	}
	if round.lacksTarget() {
		return nil, fmt.Errorf("list partition %d on server %s: %w", s.Partition, s.Servers[s.Target].ID, ErrTargetFailed)
	}
	page := round.compare(s.Rule)
	if page == nil {
		return nil, fmt.Errorf("list partition %d: %w", s.Partition, ErrTooFewSources)
	}
	s.completeErasures(round.listings, page.End)
	page.HasAllReplies = s.hasAllReplies(round)
	if s.load != nil {
		s.load.addSample(page.VouchedCount) // Liars cannot inflate that count, and so cannot lower the scan limit.
	}
	if !page.MakesProgress() {
		if s.unvouchedPageCount++; s.unvouchedPageCount > maxUnvouchedPageCount {
			return nil, fmt.Errorf("list partition %d: %d pages had no record that %d members list: %w",
				s.Partition, s.unvouchedPageCount, s.Rule.Vouch, ErrTargetFailed)
		}
	}
	s.Advance(page.End)
	return page, nil
}

func (s *Pager) hasAllReplies(round *listingRound) bool {
	for index, server := range s.Servers {
		if !round.hasEnded[index] && !s.replicator.IsSilent(server) {
			return false
		}
	}
	return true
}

// listingRound is one page from each server.
type listingRound struct {
	listings []*wire.Reply // nil where no valid page has arrived
	target   int
	hasEnded []bool // the server has replied or failed

	// The last comparison is reused, because it costs more than decoding the listings.
	compared     *verdict.Comparison
	comparedRule verdict.SourceRule
}

func (r *listingRound) lacksTarget() bool {
	return r.target != verdict.NoMember && r.listings[r.target] == nil
}

// compare returns nil if the target or too many sources have sent no page.
func (r *listingRound) compare(rule verdict.SourceRule) *verdict.Comparison {
	if !r.lacksTarget() && (r.compared == nil || rule != r.comparedRule) {
		r.compared, r.comparedRule = verdict.CompareListings(r.listings, r.target, rule), rule
	}
	return r.compared
}

// collectListings requests the next page from each server, and waits while further pages may save work.
func (s *Pager) collectListings() *listingRound {
	round := &listingRound{listings: make([]*wire.Reply, len(s.Servers)), hasEnded: make([]bool, len(s.Servers)), target: s.Target}
	hasTargetFailed := false
	activeRule := s.Rule
	activeRule.AllowsRecovering = false
	fanOut := remote.FanOut{
		Shared: s.Shared.getPageCalls(s.Cursor, s.selection),
		HandleReply: func(index int, reply *wire.Reply) {
			round.hasEnded[index] = true
			if reply != nil {
				round.listings[index], round.compared = reply, nil
			} else if index == s.Target {
				hasTargetFailed = true
			}
		},
		// Only active sources end the wait early. With recovering ones, every reply that can be had counts.
		IsComplete: func() bool {
			if hasTargetFailed || s.AwaitsAll {
				return hasTargetFailed
			}
			page := round.compare(activeRule)
			isDecided := page != nil && page.IsFull && page.OpenCount == 0
			// Further listings may spare a target the reads that lying ones would cause.
			return isDecided && (!page.NeedsVotes || s.Target == verdict.NoMember)
		},
		IsSufficient: func() bool {
			page := round.compare(s.Rule)
			return page != nil && page.MakesProgress() && page.OpenCount <= maxOpenCount
		},
		GracePeriod: max(s.GracePeriod, min(listGraceRoundTripCount*s.replicator.GetMinRoundTrip(), remote.SilenceTimeout)),
	}
	if digests := s.newDigestRound(); digests != nil && fanOut.Shared == nil {
		fanOut.Send = digests.send
		defer func() { digests.isFinished = true }()
	}
	s.requestPages(fanOut, nil)
	return round
}

// CollectPages returns the next page of each server that isAsked accepts, or nil where none arrived. It is for a
// caller that compares the pages by its own rule, and then calls Advance. isComplete, if set, may end the wait.
func (s *Pager) CollectPages(isAsked func(index int) bool, isComplete func(pages []*wire.Reply) bool) []*wire.Reply {
	pages := make([]*wire.Reply, len(s.Servers))
	s.requestPages(remote.FanOut{
		HandleReply: func(index int, reply *wire.Reply) { pages[index] = reply },
		IsComplete:  func() bool { return isComplete != nil && isComplete(pages) },
	}, isAsked)
	return pages
}

// Advance moves the cursor past end, the last record ID that the caller has compared.
func (s *Pager) Advance(end wire.RecordID) {
	s.Cursor, s.IsFinished = GetNextRecordID(end), end == verdict.LastRecordID
}

// requestPages runs fanOut with the request for the next page. An invalid page counts as a failure. isAsked may be nil.
func (s *Pager) requestPages(fanOut remote.FanOut, isAsked func(index int) bool) {
	control := &wire.ControlRequest{Partitions: []uint32{s.Partition}, Limit: uint32(s.PageSize), Selection: s.selection}
	request := wire.Request{Kind: wire.KindList, Map: s.clusterMap.ID(), Record: s.Cursor, Control: control, AsksMissedWrites: s.AsksMissedWrites}
	handlePage := fanOut.HandleReply
	fanOut.Servers = s.Servers
	fanOut.GetRequest = func(index int) *wire.Request {
		if isAsked != nil && !isAsked(index) {
			return nil
		}
		return new(request)
	}
	fanOut.HandleReply = func(index int, reply *wire.Reply) {
		if reply != nil && !isValidPage(s.clusterMap, &request, reply.Control) {
			reply = nil
		}
		handlePage(index, reply)
	}
	s.replicator.RunFanOut(fanOut)
}

// isValidPage reports whether page stays within what the List request asked for.
func isValidPage(clusterMap *cluster.Map, request *wire.Request, page *wire.ControlReply) bool {
	if len(page.Entries) == 0 {
		return !page.More
	}
	if slices.ContainsFunc(page.Entries, func(entry wire.ListEntry) bool { return !request.Control.Selection.ContainsRecord(entry.Record) }) {
		return false
	}
	first, last := page.Entries[0].Record, page.Entries[len(page.Entries)-1].Record
	return len(page.Entries) <= int(request.Control.Limit) && first.Compare(request.Record) >= 0 &&
		clusterMap.GetPartition(last) == request.Control.Partitions[0] && countPendingVersions(page.Entries) <= wire.MaxListPendingCount
}

func countPendingVersions(entries []wire.ListEntry) (count int) {
	for index := range entries {
		count += len(entries[index].Pending)
	}
	return count
}

// GetNextRecordID returns the ID that follows record.
func GetNextRecordID(record wire.RecordID) wire.RecordID {
	for index := len(record) - 1; index >= 0; index-- {
		if record[index]++; record[index] != 0 {
			break
		}
	}
	return record
}

// ListPartition returns, in ascending order, every record of partition that may have a completed write:
// those whose absence x active members do not confirm. It retries until timeout.
func (r *Replicator) ListPartition(partition uint32, timeout time.Duration) ([]wire.RecordID, error) {
	deadline := r.env.Now() + timeout
	for {
		clusterMap := r.env.Store().Map()
		records, err := r.listRecords(clusterMap, partition)
		if r.env.Err() != nil {
			return nil, r.env.Err()
		}
		if err == nil || r.env.Now() >= deadline {
			return records, err
		}
		r.ExchangeMaps(remote.GetMembers(clusterMap, partition))
		task.Sleep(r.env, clock.AddJitter(listGracePeriod, r.env.Random()))
	}
}

func (r *Replicator) listRecords(clusterMap *cluster.Map, partition uint32) ([]wire.RecordID, error) {
	var records []wire.RecordID
	for pager := r.NewPager(clusterMap, partition, nil); !pager.IsFinished; {
		page, err := pager.ReadPage()
		if err != nil {
			return nil, err
		}
		for _, difference := range page.Differences {
			records = append(records, difference.Record)
		}
	}
	return records, nil
}
