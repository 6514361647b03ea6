// Package history defines what an archive tells its clients, and combines the answers of several archives.
// docs/history.md describes the design.
package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The paths of an archive on its repair agent's listener. Each takes a POST with JSON.
const (
	QueryPath   = "/v1/archive/query"   // answers a Query with a Page
	ErasurePath = "/v1/archive/erasure" // executes a list of Erasure, for the administrator
)

// Query selects the highest versions of a record up to a limit.
type Query struct {
	Record wire.RecordID `json:"record"`
	// Highest is the highest ETag to return.
	Highest wire.Version `json:"highest"`
	Limit   int          `json:"limit"`
	// IsContinuation asks for an answer at once, without Covered.
	IsContinuation bool `json:"is_continuation,omitempty"`
}

// Erasure makes an archive destroy all values of a record but that of Below, and never store those or lower ones again.
// A failed write can have a higher ETag than the version that has excluded it.
type Erasure struct {
	Record wire.RecordID `json:"record"`
	Below  wire.Version  `json:"below"`
	// KeepsLaterVersions spares each version above Below that has a Commit from the record's current generation.
	KeepsLaterVersions bool `json:"keeps_later_versions,omitempty"`
	// Generation, unless nil, is the earlier generation that Below is from. KeepsLaterVersions then spares each version
	// above Below that has a Commit from that generation on, and every version that has one from the current generation.
	Generation *uint64 `json:"generation,omitempty"`
}

// Entry is what b+1 members of a record's group have reported about one ETag.
type Entry struct {
	ETag wire.Version `json:"etag"`
	// Time is the median of the clocks of 2b+1 members, or zero.
	Time time.Time `json:"time,omitzero"`
	// SenderIDs are the certificates that have sent the version as their own.
	SenderIDs []string `json:"sender_ids,omitempty"`
	// WasStored says that members have kept the version, so a read may have returned it, even if IsReplaced.
	WasStored   bool `json:"was_stored,omitempty"`
	IsCommitted bool `json:"is_committed,omitempty"`
	IsReplaced  bool `json:"is_replaced,omitempty"`
	IsErased    bool `json:"is_erased,omitempty"`
	// CommitEpoch is an epoch that the Commit has not preceded.
	CommitEpoch uint64 `json:"commit_epoch,omitempty"`
	// Stored is the envelope, or nil if the archive lacks it.
	Stored []byte `json:"stored,omitempty"`
	// ErasureDigests, in a result of MergePages, has the ErasureDigest of each page with Stored.
	ErasureDigests []wire.RecordID `json:"-"`
}

// Interval is a period on the servers' clocks.
type Interval struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Page is the answer to a Query.
type Page struct {
	Entries []Entry `json:"entries"` // descending
	HasMore bool    `json:"has_more"`
	// Covered are the ascending periods in which no acknowledged write of the record can have escaped the archive.
	Covered []Interval `json:"covered"`
	// IsCurrent says that the last period ends after the arrival of the Query.
	IsCurrent bool `json:"is_current"`
	// SharedSince, unless zero, is a time from which the archives that share the records should cover this one.
	SharedSince time.Time `json:"shared_since,omitzero"`
	// ErasureDigest identifies the erasures that the archive had applied before it read Entries.
	ErasureDigest wire.RecordID `json:"erasure_digest,omitzero"`
}

// MergePages combines the answers of several archives to one Query. Each fills the gaps of the others.
func MergePages(pages []Page) (merged Page) {
	entries := map[wire.Version]Entry{}
	var lowest wire.Version // Some page may lack the versions below it.
	var covered []Interval
	for _, page := range pages {
		for _, entry := range page.Entries {
			if entry.ETag.MatchesValue(entry.Stored) {
				entry.ErasureDigests = []wire.RecordID{page.ErasureDigest}
			}
			entries[entry.ETag] = mergeEntries(entry, entries[entry.ETag])
		}
		if page.HasMore && len(page.Entries) > 0 {
			merged.HasMore = true
			lowest = slices.MaxFunc([]wire.Version{lowest, page.Entries[len(page.Entries)-1].ETag}, wire.Version.Compare)
		}
		covered = append(covered, page.Covered...)
		merged.IsCurrent = merged.IsCurrent || page.IsCurrent
		if merged.SharedSince.IsZero() || (!page.SharedSince.IsZero() && page.SharedSince.Before(merged.SharedSince)) {
			merged.SharedSince = page.SharedSince
		}
	}
	maps.DeleteFunc(entries, func(etag wire.Version, _ Entry) bool { return etag.Less(lowest) })
	merged.Entries = slices.SortedFunc(maps.Values(entries), func(a, b Entry) int { return b.ETag.Compare(a.ETag) })
	merged.Covered = JoinIntervals(covered)
	return merged
}

func mergeEntries(entry, other Entry) Entry {
	entry.Time = cmp.Or(other.Time, entry.Time)
	entry.SenderIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(entry.SenderIDs, other.SenderIDs))))
	entry.ErasureDigests = slices.Concat(entry.ErasureDigests, other.ErasureDigests)
	entry.WasStored = entry.WasStored || other.WasStored
	entry.IsCommitted = entry.IsCommitted || other.IsCommitted
	entry.CommitEpoch = max(entry.CommitEpoch, other.CommitEpoch)
	entry.IsReplaced = entry.IsReplaced || other.IsReplaced
	entry.IsErased = entry.IsErased || other.IsErased
	if !entry.ETag.MatchesValue(entry.Stored) {
		entry.Stored = other.Stored
	}
	if entry.IsErased {
		entry.Stored = nil
	}
	return entry
}

// JoinIntervals returns the union of intervals, as ascending intervals that do not overlap. It reorders its argument.
func JoinIntervals(intervals []Interval) (joined []Interval) {
	slices.SortFunc(intervals, func(a, b Interval) int { return a.From.Compare(b.From) })
	for _, interval := range intervals {
		switch last := len(joined) - 1; {
		case last < 0 || interval.From.After(joined[last].To):
			joined = append(joined, interval)
		case interval.To.After(joined[last].To):
			joined[last].To = interval.To
		}
	}
	return joined
}

// maxStartSpread is how much later than another an archive may start, or expire versions, without causing a gap.
const maxStartSpread = 10 * time.Minute

// FindGaps returns the start of the archives' knowledge, and the later periods until now that are not covered.
func (p Page) FindGaps() (since time.Time, gaps []Interval) {
	var coveredUntil time.Time
	if !p.SharedSince.IsZero() && len(p.Covered) > 0 && p.Covered[0].From.Sub(p.SharedSince) > maxStartSpread {
		// The archives that had the record before are lost or silent.
		since = p.SharedSince
		coveredUntil = since
	}
	for _, period := range p.Covered {
		if since.IsZero() {
			since = period.From
		} else {
			gaps = append(gaps, Interval{From: coveredUntil, To: period.From})
		}
		coveredUntil = period.To
	}
	if !p.IsCurrent {
		gaps = append(gaps, Interval{From: coveredUntil, To: time.Now().UTC()})
	}
	return since, gaps
}
