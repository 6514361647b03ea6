package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file merges the archives' change logs. A consumer reads every archive's log, so the loss of one delays nothing,
// and the cursor's time advances only through periods that some archive covers for each selected range.

// changeLogTimeout is how long a call waits for the other archives once some have advanced the cursor.
const changeLogTimeout = time.Second

// missingArchiveTimeout is how long the cursor's time stands still for a range that no answering archive follows.
// The others take over from a lost archive after that time, but never from one that the caller does not list or reach.
const missingArchiveTimeout = 3 * time.Minute

// ChangeBatch is the result of one step of the change feed.
type ChangeBatch struct {
	Records []wire.RecordID // ascending and distinct
	Next    ChangeCursor
	HasMore bool
	// Gaps are the periods, between the times of the two cursors, whose writes may be missing.
	Gaps []Interval
}

// FetchChangePages returns the next page of each archive that answers, by agent ID. The pages have about limit records
// together. failure names the agents that have not answered.
func (c Client) FetchChangePages(ctx context.Context, cursor ChangeCursor, limit int) (pages map[string]ChangePage, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		agentID    string
		page       ChangePage
		hasArchive bool
		err        error
	}
	answers := make(chan answer, len(c.Agents))
	for _, agent := range c.Agents {
		go func() {
			next := answer{agentID: agent.ID}
			query := ChangeQuery{Since: cursor.Since, LogPosition: cursor.Positions[agent.ID], Limit: limit / len(c.Agents)}
			next.hasArchive, next.err = c.requestPage(ctx, agent, ChangesPath, query, &next.page)
			answers <- next
		}()
	}
	pages = map[string]ChangePage{}
	for range c.Agents {
		next := <-answers
		failure = errors.Join(failure, next.err)
		if !next.hasArchive {
			continue
		}
		pages[next.agentID] = next.page
		// A gap is final, so the call waits longer for an archive that may have what the others lack.
		timeout := secondArchiveTimeout
		if gaps, until := findChangeGaps(cursor.Since, pages, wire.AllRecordRanges); len(gaps) == 0 && until.After(cursor.Since) {
			timeout = changeLogTimeout
		}
		defer time.AfterFunc(timeout, cancel).Stop()
	}
	return pages, failure
}

// findChangeGaps returns the time until which pages complete the feed for ranges, and the gaps between since and that time.
// A period without coverage is a gap only once a covered one follows it, because an archive may still catch up.
func findChangeGaps(since time.Time, pages map[string]ChangePage, ranges wire.RecordRanges) (gaps []Interval, until time.Time) {
	var coverages []RangeCoverage
	var horizons []time.Time
	for _, page := range pages {
		for _, coverage := range page.Ranges {
			coverage.Covered = IntersectIntervals(coverage.Covered, []Interval{{page.OldestTime, page.Time}})
			coverages = append(coverages, coverage)
		}
		if page.HasMore {
			horizons = append(horizons, page.Horizon)
		}
	}
	covered := MergeCoverage(coverages, ranges).Covered
	if len(horizons) > 0 {
		covered = IntersectIntervals(covered, []Interval{{To: slices.MinFunc(horizons, time.Time.Compare)}})
	}
	until = since
	for _, period := range covered {
		if period.From.After(until) {
			gaps = append(gaps, Interval{until, period.From})
		}
		if period.To.After(until) {
			until = period.To
		}
	}
	return gaps, until
}

// MergeChangePages takes the results of FetchChangePages for cursor. If cursor has no time, the batch has only
// a cursor for the present. Only the coverage of ranges counts.
func MergeChangePages(cursor ChangeCursor, pages map[string]ChangePage, failure error, ranges wire.RecordRanges) (ChangeBatch, error) {
	if len(pages) == 0 {
		return ChangeBatch{}, cmp.Or(failure, ErrNoArchive)
	}
	batch := ChangeBatch{Next: cursor}
	// A silent archive keeps its position only as long as that can spare it repetitions.
	batch.Next.Positions = map[string]LogPosition{}
	for agentID, position := range cursor.Positions {
		if position.Position > cursor.Since.Add(-time.Minute).UnixNano() {
			batch.Next.Positions[agentID] = position
		}
	}
	var times []time.Time
	isExpired, unfollowed := failure == nil, ranges
	for agentID, page := range pages {
		for id := range slices.Chunk(page.RecordIDs, len(wire.RecordID{})) {
			if len(id) != len(wire.RecordID{}) {
				return ChangeBatch{}, fmt.Errorf("repair agent %s has sent a record ID of %d bytes", agentID, len(id))
			}
			batch.Records = append(batch.Records, wire.RecordID(id))
		}
		batch.Next.Positions[agentID] = page.LogPosition
		batch.Next.RecoveredEpoch = max(batch.Next.RecoveredEpoch, page.RecoveredEpoch)
		batch.HasMore = batch.HasMore || page.HasMore
		times = append(times, page.Time)
		unfollowed = unfollowed.Subtract(page.FollowedRanges)
		isExpired = isExpired && page.Time.Sub(cursor.Since) > page.Retention
	}
	slices.SortFunc(batch.Records, wire.RecordID.Compare)
	batch.Records = slices.Compact(batch.Records)
	earliest, now := slices.MinFunc(times, time.Time.Compare), slices.MaxFunc(times, time.Time.Compare)
	switch {
	case cursor.Since.IsZero():
		batch.Next.Since = earliest
		return batch, nil
	case cursor.Since.After(now.Add(maxClockDifference)):
		return ChangeBatch{}, fmt.Errorf("%w: its time %v is after the archives' time %v", ErrInvalidCursor, cursor.Since, now)
	case isExpired:
		return ChangeBatch{}, fmt.Errorf("%w: its time is %v", ErrCursorExpired, cursor.Since)
	}
	batch.Gaps, batch.Next.Since = findChangeGaps(cursor.Since, pages, ranges)
	if !unfollowed.IsEmpty() && earliest.Sub(batch.Next.Since) > missingArchiveTimeout {
		batch.Gaps = append(batch.Gaps, Interval{batch.Next.Since, earliest})
		batch.Next.Since = earliest
	}
	if batch.Next.RecoveredEpoch > cursor.RecoveredEpoch { // Records can return to earlier versions without a write.
		batch.Gaps = []Interval{{cursor.Since, now}}
	}
	return batch, nil
}
