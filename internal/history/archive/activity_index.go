package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A key of activityTable is
//
//	day (4) | index (1) | length of the subject's name (1) | name | time (8) | record | ETag of a write, or else client ID
//
// It has no value. The day comes first, so that one range deletion expires it. Confirmed reads are
// in this table only if an earlier format has stored them; see read_log.go.

const (
	day                   = 24 * time.Hour
	maxActivityEventCount = 10_000
)

// unconfirmedIndexes has the stored index of each kind of unconfirmed event.
var unconfirmedIndexes = map[history.Index]history.Index{history.ReadsOfRecord: 'P', history.ReadsByClient: 'R'}

func encodeActivityDay(at time.Time) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 128), activityTable), uint32(at.Unix()/int64(day.Seconds())))
}

func encodeActivityPrefix(at time.Time, subject history.Subject) []byte {
	if subject.Index == history.AnnouncementsOfAllClients {
		return append(encodeActivityDay(at), byte(history.AnnouncementsByClient))
	}
	return append(append(encodeActivityDay(at), byte(subject.Index), byte(len(subject.Name))), subject.Name...)
}

func (d database) addEvents(events []history.Event) error {
	batch := d.NewBatch()
	defer batch.Close()
	for _, event := range events {
		subject := history.Subject{Index: event.Index, Name: event.ClientID}
		if event.Index == history.ReadsOfRecord {
			subject.Name = event.Record.String()
		}
		if event.IsUnconfirmed {
			subject.Index = unconfirmedIndexes[event.Index]
		}
		key := binary.BigEndian.AppendUint64(encodeActivityPrefix(event.Time, subject), uint64(event.Time.UnixNano()))
		key = append(key, event.Record[:]...)
		switch event.Index {
		case history.WritesByClient:
			key = appendETag(key, event.ETag)
		case history.ReadsOfRecord:
			key = append(key, event.ClientID...)
		}
		_ = batch.Set(key, nil, nil) // Only an indexed batch can fail.
	}
	return batch.Commit(pebble.NoSync)
}

// decodeEvent takes the part of a key that follows the result of encodeActivityPrefix.
func decodeEvent(subject history.Subject, suffix []byte) history.Event {
	if subject.Index == history.AnnouncementsOfAllClients {
		nameEnd := 1 + int(suffix[0])
		subject.Name = string(suffix[1:nameEnd])
		suffix = suffix[nameEnd:]
	}
	event := history.Event{Index: subject.Index, ClientID: subject.Name, Record: wire.RecordID(suffix[8:])}
	event.Time = time.Unix(0, int64(binary.BigEndian.Uint64(suffix))).UTC()
	switch rest := suffix[8+len(event.Record):]; subject.Index {
	case history.WritesByClient:
		event.ETag = decodeETag(rest)
	case history.ReadsOfRecord:
		event.ClientID = string(rest)
	}
	return event
}

// eventSpan is the set of keys with one prefix.
type eventSpan struct {
	prefix    []byte
	decodeKey func(key []byte) history.Event
}

// listDays returns a time in each day that can have an event for the period from first to now.
func listDays(first, now time.Time) (days []time.Time) {
	for at := first.Add(-history.RepetitionPeriod).Truncate(day); !at.After(now.Add(tickDuration)); at = at.Add(day) {
		days = append(days, at)
	}
	return days
}

// listEventSpans returns the keys of subject in ascending order.
func (d database) listEventSpans(subject history.Subject, firstDay, now time.Time) (spans []eventSpan) {
	addSpan := func(at time.Time, storedIndex history.Index) {
		prefix := encodeActivityPrefix(at, history.Subject{Index: storedIndex, Name: subject.Name})
		spans = append(spans, eventSpan{prefix, func(key []byte) history.Event {
			event := decodeEvent(subject, key[len(prefix):])
			event.IsUnconfirmed = storedIndex != subject.Index
			return event
		}})
	}
	for _, at := range listDays(firstDay, now) {
		addSpan(at, subject.Index)
		if storedIndex, isRead := unconfirmedIndexes[subject.Index]; isRead {
			addSpan(at, storedIndex)
		}
		if span, isSelected := d.getReadSpan(subject, at); isSelected {
			spans = append(spans, span)
		}
	}
	slices.SortFunc(spans, func(a, b eventSpan) int { return bytes.Compare(a.prefix, b.prefix) })
	return spans
}

// readActivity fills in the events and the continuation of the answer to query. It reads the days from firstDay to now.
func (d database) readActivity(query history.ActivityQuery, firstDay, now time.Time) (activity history.Activity, err error) {
	keys, err := d.NewIter(nil)
	if err != nil {
		return activity, err
	}
	defer func() { err = errors.Join(err, keys.Close()) }()
	for ; len(query.Subjects) > 0; query.Subjects, query.Cursor = query.Subjects[1:], nil {
		for _, span := range d.listEventSpans(query.Subjects[0], firstDay, now) {
			prefix := span.prefix
			start := slices.MaxFunc([][]byte{prefix, query.Cursor}, bytes.Compare)
			for keys.SeekGE(start); keys.Valid() && bytes.HasPrefix(keys.Key(), prefix); keys.Next() {
				if len(activity.Events) == maxActivityEventCount {
					query.Cursor = bytes.Clone(keys.Key())
					activity.Next = &query
					return activity, nil
				}
				event := span.decodeKey(keys.Key())
				isSelected, err := d.selectEvent(&event, query.Since)
				if err != nil {
					return activity, err
				}
				if isSelected {
					activity.Events = append(activity.Events, event)
				}
			}
			if err := keys.Error(); err != nil {
				return activity, err // The next seek would clear it.
			}
		}
	}
	return activity, nil
}

// selectEvent reports whether event may have happened since a time. It gives a write the servers' time,
// because an archive confirms it late after an outage, and again after a restart.
func (d database) selectEvent(event *history.Event, since time.Time) (bool, error) {
	if event.Index != history.WritesByClient {
		return !event.Time.Before(since.Add(-history.RepetitionPeriod)), nil // It also stands for its repetitions.
	}
	version := encodeVersionKey(factTable, versionID{event.Record, event.ETag})
	facts, err := d.NewIter(&pebble.IterOptions{LowerBound: version, UpperBound: append(slices.Clip(version), 0xff)})
	if err != nil {
		return false, err
	}
	entry := history.Entry{Time: event.Time}
	for facts.First(); facts.Valid(); facts.Next() {
		applyFact(&entry, facts.Key()[versionKeyBytes:], facts.Value())
	}
	event.Time = entry.Time
	hasGotSender := event.ClientID == "" && len(entry.SenderIDs) > 0
	return !hasGotSender && !event.Time.Before(since), facts.Close()
}

// deleteExpiredEvents deletes the days that have ended before cutoff.
func (d database) deleteExpiredEvents(cutoff time.Time) error {
	var err error
	for _, end := range [][]byte{
		encodeActivityDay(cutoff), appendReadDay(nil, clientReadTable, cutoff), appendReadDay(nil, recordReadTable, cutoff),
		encodeChangeKey(cutoff.Add(-time.Minute).Truncate(day).UnixNano()),
	} {
		err = errors.Join(err, d.deleteTableBelow(end))
	}
	return err
}

// deleteTableBelow deletes the keys below end in the table of end. It writes nothing if there are none.
func (d database) deleteTableBelow(end []byte) error {
	keys, err := d.NewIter(&pebble.IterOptions{LowerBound: end[:1], UpperBound: end})
	if err != nil {
		return err
	}
	if keys.First() {
		err = d.DeleteRange(end[:1], end, pebble.NoSync)
	}
	return errors.Join(err, keys.Close())
}
