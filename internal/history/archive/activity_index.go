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
// It has no value. The day comes first, so that one range deletion expires it.

const (
	day                   = 24 * time.Hour
	maxActivityEventCount = 10_000
)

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

// readActivity fills in the events and the continuation of the answer to query. It reads the days from firstDay to now.
func (d database) readActivity(query history.ActivityQuery, firstDay, now time.Time) (activity history.Activity, err error) {
	keys, err := d.NewIter(nil)
	if err != nil {
		return activity, err
	}
	defer func() { err = errors.Join(err, keys.Close()) }()
	for ; len(query.Subjects) > 0; query.Subjects, query.Cursor = query.Subjects[1:], nil {
		subject := query.Subjects[0]
		for at := firstDay.Add(-history.RepetitionPeriod).Truncate(day); !at.After(now); at = at.Add(day) {
			prefix := encodeActivityPrefix(at, subject)
			start := slices.MaxFunc([][]byte{prefix, query.Cursor}, bytes.Compare)
			for keys.SeekGE(start); keys.Valid() && bytes.HasPrefix(keys.Key(), prefix); keys.Next() {
				if len(activity.Events) == maxActivityEventCount {
					query.Cursor = bytes.Clone(keys.Key())
					activity.Next = &query
					return activity, nil
				}
				event := decodeEvent(subject, keys.Key()[len(prefix):])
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
	keys, err := d.NewIter(&pebble.IterOptions{LowerBound: []byte{activityTable}, UpperBound: encodeActivityDay(cutoff)})
	if err != nil {
		return err
	}
	if keys.First() {
		err = d.DeleteRange([]byte{activityTable}, encodeActivityDay(cutoff), pebble.NoSync)
	}
	return errors.Join(err, keys.Close())
}
