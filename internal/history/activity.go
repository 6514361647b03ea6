package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// ActivityPath answers the administrator's ActivityQuery with an Activity.
const ActivityPath = "/v1/archive/activity"

// RepetitionPeriod is the time within which a client's accesses to one record may be listed as one.
const RepetitionPeriod = time.Minute

// ArchiveMergePeriod is the part of RepetitionPeriod in which an archive's event stands for further accesses.
const ArchiveMergePeriod = 25 * time.Second

// maxClockDifference keeps a read after ActivityQuery.Since within the RepetitionPeriod by which a listing begins earlier.
const maxClockDifference = RepetitionPeriod - ArchiveMergePeriod

// Index is a list of events that an archive keeps for each subject. Its value is stored.
type Index byte

const (
	// ReadsOfRecord has a record ID as its subject.
	ReadsOfRecord Index = 'p'
	// ReadsByClient has a certificate's ID as its subject, as do the following.
	ReadsByClient Index = 'r'
	// AnnouncementsByClient lists the records for which a client has offered a patch to other writers.
	AnnouncementsByClient Index = 'a'
	// AnnouncementsOfAllClients has the subject "", which selects every subject of AnnouncementsByClient. It is not stored.
	AnnouncementsOfAllClients Index = 'n'
	// WritesByClient also has the subject "", for the versions without a verified sender.
	WritesByClient Index = 'w'
)

// Subject selects events. Name is the text of a record ID, or a certificate's ID.
type Subject struct {
	Index Index  `json:"index"`
	Name  string `json:"name"`
}

// ActivityQuery selects the events of some subjects that an archive has confirmed since a time.
type ActivityQuery struct {
	Subjects []Subject `json:"subjects"`
	Since    time.Time `json:"since"`
	// Cursor is that of the previous Activity. It applies to the first subject.
	Cursor []byte `json:"cursor,omitempty"`
}

// ListRanges returns the ranges of the records for which q can select an event.
func (q ActivityQuery) ListRanges() (ranges wire.RecordRanges) {
	for _, subject := range q.Subjects {
		var record wire.RecordID
		if subject.Index != ReadsOfRecord || record.UnmarshalText([]byte(subject.Name)) != nil {
			return wire.AllRecordRanges
		}
		ranges.Add(record.GetRange())
	}
	return ranges
}

// Event is a read, an announcement or a write.
type Event struct {
	Index    Index         `json:"index"`
	Time     time.Time     `json:"time"` // of a write on the servers, if that is known, and otherwise of its confirmation
	ClientID string        `json:"client_id"`
	Record   wire.RecordID `json:"record"`
	ETag     wire.Version  `json:"etag,omitzero"` // of a write
	// IsUnconfirmed marks a read that at most b members have reported, while the journals of others were missing.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

// Activity is the answer to an ActivityQuery.
type Activity struct {
	Events []Event `json:"events"`
	// Next, unless nil, selects the remaining events.
	Next *ActivityQuery `json:"next,omitempty"`
	// Covered and IsCurrent are as in a Page, for all that the query selects. Only the first answer has them.
	Covered   []Interval `json:"covered"`
	IsCurrent bool       `json:"is_current"`
	// Ranges has the coverage of each range. An agent of release 0.7.0 follows all ranges, and omits it.
	Ranges []RangeCoverage `json:"ranges,omitempty"`
	// ListsAllAnnouncements is false for an agent of release 0.6.0, which finds no event of AnnouncementsOfAllClients.
	ListsAllAnnouncements bool `json:"lists_all_announcements"`
}

// supportsQuery reports whether the agent that has sent a knows every index of query.
func (a *Activity) supportsQuery(query ActivityQuery) bool {
	return a.ListsAllAnnouncements || !slices.Contains(query.Subjects, Subject{Index: AnnouncementsOfAllClients})
}

// ListActivity returns the events of all archives that answer, by time, and the periods since query.Since in which some
// selected record has no archive that covers it. Once there is no such period, it waits only briefly for further archives.
func (c Client) ListActivity(ctx context.Context, query ActivityQuery) (events []Event, gaps []Interval, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		agentID  string
		activity *Activity
		err      error
	}
	answers := make(chan answer, len(c.Agents))
	for _, agent := range c.Agents {
		go func() {
			activity, err := c.readActivity(ctx, agent, query)
			answers <- answer{agent.ID, activity, err}
		}()
	}
	var coverages []RangeCoverage
	hasAnswer := false
	for range c.Agents {
		next := <-answers
		if next.activity == nil {
			err = errors.Join(err, next.err)
			continue
		}
		if !next.activity.supportsQuery(query) {
			return nil, nil, fmt.Errorf("repair agent %s cannot list the announcements of all clients; upgrade it first", next.agentID)
		}
		hasAnswer = true
		events = append(events, next.activity.Events...)
		coverages = append(coverages, next.activity.Ranges...)
		if gaps = findActivityGaps(coverages, query); len(gaps) == 0 {
			defer time.AfterFunc(secondArchiveTimeout, cancel).Stop()
		}
	}
	if !hasAnswer {
		return nil, nil, cmp.Or(err, ErrNoArchive)
	}
	return removeRepetitions(events), gaps, nil
}

func findActivityGaps(coverages []RangeCoverage, query ActivityQuery) []Interval {
	merged := MergeCoverage(coverages, query.ListRanges())
	if len(merged.Covered) == 0 {
		return []Interval{{query.Since.UTC(), time.Now().UTC()}}
	}
	since, gaps := merged.FindGaps()
	if since.After(query.Since) {
		gaps = slices.Insert(gaps, 0, Interval{query.Since, since})
	}
	return slices.DeleteFunc(gaps, func(gap Interval) bool { return gap.To.Before(query.Since) })
}

// agreesWithClock reports whether the times of a, which was requested between two times of the caller, compare with the caller's.
func (a RangeCoverage) agreesWithClock(calledAt, answeredAt time.Time) bool {
	if len(a.Covered) == 0 {
		return true
	}
	end := a.Covered[len(a.Covered)-1].To
	return end.Sub(answeredAt) <= maxClockDifference && (!a.IsCurrent || calledAt.Sub(end) <= maxClockDifference)
}

// readActivity returns nil without an error if agent has no archive. The Ranges of its result compare with the caller's clock.
func (c Client) readActivity(ctx context.Context, agent cluster.Server, query ActivityQuery) (all *Activity, err error) {
	calledAt := time.Now()
	for next := &query; next != nil; {
		var page Activity
		if hasArchive, err := c.requestPage(ctx, agent, ActivityPath, next, &page); !hasArchive || err != nil {
			return nil, err
		}
		if next = page.Next; all == nil {
			all = &page
		} else {
			all.Events = append(all.Events, page.Events...)
		}
	}
	if all.Ranges == nil {
		all.Ranges = []RangeCoverage{{wire.AllRecordRanges, all.Covered, all.IsCurrent}}
	}
	answeredAt := time.Now()
	if slices.ContainsFunc(all.Ranges, func(r RangeCoverage) bool { return !r.agreesWithClock(calledAt, answeredAt) }) {
		all.Ranges = nil
	}
	return all, nil
}

// removeRepetitions keeps the first of the events that several archives, or one after its restart, have listed.
// That counts as confirmed if one of its repetitions is.
func removeRepetitions(events []Event) (kept []Event) {
	slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
	keptIndexes := map[Event]int{}
	for _, event := range events {
		key := event
		key.Time = time.Time{}
		key.IsUnconfirmed = false
		index, isListed := keptIndexes[key]
		if !isListed || (event.Index != WritesByClient && event.Time.Sub(kept[index].Time) >= RepetitionPeriod-ArchiveMergePeriod) {
			keptIndexes[key] = len(kept)
			kept = append(kept, event)
		} else if !event.IsUnconfirmed {
			kept[index].IsUnconfirmed = false
		}
	}
	return kept
}
