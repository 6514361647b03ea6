package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	// listGracePeriod is how long a scan waits for further listings that could spare it some reads.
	listGracePeriod = 100 * time.Millisecond
	// With more than maxOpenCount records that too few sources list, a scan waits for every listing.
	maxOpenCount = 32
	// maxUnvouchedPageCount ends a scan whose cursor advances only through records that b+1 members do not list.
	maxUnvouchedPageCount = 64

	noMember = remote.NoMember
)

var (
	errTooFewSources = errors.New("too few sources replied")
	errTargetFailed  = errors.New("the target failed")
)

// scan compares one partition's listings with a target's, page by page. It retains one page from each server.
type scan struct {
	replicator *Replicator
	clusterMap *cluster.Map
	partition  uint32
	pageSize   int
	rule       sourceRule
	servers    []cluster.Server // the group, followed by the target if it is not a member
	target     int              // an index into servers, or noMember to compare with an empty partition
	// gracePeriod is the wait for further replies once enough sources have sent theirs.
	gracePeriod time.Duration
	// awaitsAll also waits for the listings that only show incomplete writes.
	awaitsAll bool
	// comparesBuckets makes a catch-up request the summaries of the buckets first.
	comparesBuckets bool
	skippedBuckets  wire.BucketSet
	shared          *sharedScan // nil outside a catch-up

	cursor             wire.RecordID
	isFinished         bool
	unvouchedPageCount int
}

func (r *Replicator) newScan(clusterMap *cluster.Map, partition uint32, target *cluster.Server) *scan {
	scan := &scan{
		replicator: r, clusterMap: clusterMap, partition: partition, pageSize: r.pageSize, target: noMember,
		rule: sourceRule{Thresholds: clusterMap.Thresholds()}, servers: remote.GetMembers(clusterMap, partition),
		cursor: clusterMap.GetFirstRecordID(partition), gracePeriod: listGracePeriod,
	}
	if target != nil {
		scan.target = slices.IndexFunc(scan.servers, func(member cluster.Server) bool { return member.ID == target.ID })
		if scan.target < 0 {
			scan.target, scan.servers = len(scan.servers), append(scan.servers, *target)
		}
	}
	return scan
}

// readPage compares the next range of records and advances the cursor past it.
func (s *scan) readPage() (*comparison, error) {
	listings, hasAllReplies := s.collectListings()
	if s.target != noMember && listings[s.target] == nil {
		return nil, fmt.Errorf("list partition %d on server %s: %w", s.partition, s.servers[s.target].ID, errTargetFailed)
	}
	page := compareListings(listings, s.target, s.rule)
	if page == nil {
		return nil, fmt.Errorf("list partition %d: %w", s.partition, errTooFewSources)
	}
	page.hasAllReplies = hasAllReplies
	if !page.makesProgress() {
		if s.unvouchedPageCount++; s.unvouchedPageCount > maxUnvouchedPageCount {
			return nil, fmt.Errorf("list partition %d: %d pages had no record that %d members list: %w",
				s.partition, s.unvouchedPageCount, s.rule.Vouch, errTargetFailed)
		}
	}
	s.cursor, s.isFinished = getNextRecordID(page.end), page.end == lastRecordID
	return page, nil
}

// collectListings returns one page from each server, or nil where none arrived in time.
func (s *scan) collectListings() (listings []*wire.Reply, hasAllReplies bool) {
	listings, request := make([]*wire.Reply, len(s.servers)), newListRequest(s.clusterMap, s.partition, s.cursor, s.pageSize)
	request.Control.SkippedBuckets = s.skippedBuckets
	hasTargetFailed, replyCount := false, 0
	compare := func(rule sourceRule) *comparison {
		if s.target != noMember && listings[s.target] == nil {
			return nil
		}
		return compareListings(listings, s.target, rule)
	}
	s.replicator.RunFanOut(remote.FanOut{
		Servers:    s.servers,
		Shared:     s.shared.getPageCalls(pageKey{s.cursor, s.skippedBuckets}),
		GetRequest: func(int) *wire.Request { return new(*request) },
		HandleReply: func(index int, reply *wire.Reply) {
			replyCount++
			if reply != nil && isValidPage(s.clusterMap, request, reply.Control) {
				listings[index] = reply
			} else if index == s.target {
				hasTargetFailed = true
			}
		},
		// Only active sources end the wait early. With recovering ones, every reply that can be had counts.
		IsComplete: func() bool {
			page := compare(sourceRule{Thresholds: s.rule.Thresholds, isCatchUp: s.rule.isCatchUp})
			return hasTargetFailed || !s.awaitsAll && page != nil && page.isFull && page.openCount == 0
		},
		IsSufficient: func() bool {
			page := compare(s.rule)
			return page != nil && page.makesProgress() && page.openCount <= maxOpenCount
		},
		GracePeriod: s.gracePeriod,
	})
	return listings, replyCount == len(s.servers)
}

func newListRequest(clusterMap *cluster.Map, partition uint32, cursor wire.RecordID, limit int) *wire.Request {
	control := &wire.ControlRequest{Partitions: []uint32{partition}, Limit: uint32(limit)}
	return &wire.Request{Kind: wire.KindList, Map: clusterMap.ID(), Record: cursor, Control: control}
}

// isValidPage reports whether page stays within what the List request asked for.
func isValidPage(clusterMap *cluster.Map, request *wire.Request, page *wire.ControlReply) bool {
	if len(page.Entries) == 0 {
		return !page.More
	}
	if slices.ContainsFunc(page.Entries, func(entry wire.ListEntry) bool { return request.Control.SkippedBuckets.ContainsRecord(entry.Record) }) {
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

func getNextRecordID(record wire.RecordID) wire.RecordID {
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
	for scan := r.newScan(clusterMap, partition, nil); !scan.isFinished; {
		page, err := scan.readPage()
		if err != nil {
			return nil, err
		}
		for _, difference := range page.differences {
			records = append(records, difference.record)
		}
	}
	return records, nil
}
