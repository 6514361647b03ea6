package archive

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (f *databaseFixture) listEvents(subject history.Subject, since, now time.Time) (events []history.Event) {
	for query := (&history.ActivityQuery{Subjects: []history.Subject{subject}, Since: since}); query != nil; {
		activity, err := f.readActivity(*query, since, now)
		f.check(err)
		events = append(events, activity.Events...)
		query = activity.Next
	}
	slices.SortFunc(events, func(a, b history.Event) int { return a.Time.Compare(b.Time) })
	return events
}

// The first half of the reads are stored as format 2 has stored them.
func TestReadsOfBothFormatsAreListedAfterARestartUntilTheyExpire(t *testing.T) {
	const readCount, interval = 3 * maxActivityEventCount, 10 * time.Second
	directory := t.TempDir()
	f := &databaseFixture{T: t}
	openDirectory := func() {
		var err error
		f.database, _, err = openDatabase(directory, "test", getFirstGeneration, newHealth(slog.Default()))
		f.check(err)
	}
	openDirectory()
	expected := map[history.Subject][]history.Event{}
	for index := range readCount {
		event := history.Event{Time: startTime.Add(time.Duration(index) * interval), ClientID: formatEmulatedClientID(uint64(index % 2))}
		event.Record = wire.RecordID{byte(index % 5 / 4)}
		for _, subject := range []history.Subject{
			{Index: history.ReadsByClient, Name: event.ClientID}, {Index: history.ReadsOfRecord, Name: event.Record.String()},
		} {
			event.Index = subject.Index
			expected[subject] = append(expected[subject], event)
			if index < readCount/2 {
				f.check(f.addEvents([]history.Event{event}))
			}
		}
		if index >= readCount/2 {
			f.check(f.addReads([]loggedRead{{event.Record, event.ClientID, event.Time.UnixNano() - 1}}))
		}
	}
	f.check(f.Flush())
	f.check(f.Close())
	openDirectory()
	defer func() { f.check(f.Close()) }()
	now, lastDay := startTime.Add(readCount*interval), startTime.Add(3*day)
	for subject, events := range expected {
		if actual := f.listEvents(subject, startTime, now); !slices.Equal(actual, events) {
			t.Errorf("%v has %d events, expected exactly the %d stored ones", subject, len(actual), len(events))
		}
	}
	f.check(f.deleteExpiredEvents(lastDay.Add(time.Hour)))
	for subject, events := range expected {
		events = slices.DeleteFunc(events, func(event history.Event) bool { return event.Time.Before(lastDay) })
		if actual := f.listEvents(subject, startTime, now); !slices.Equal(actual, events) {
			t.Errorf("%v has %d events after the expiry, expected the %d of the last day", subject, len(actual), len(events))
		}
	}
}

// Each client's ID is stored once, so the log of a few reads by many clients is larger.
func TestReadTakesAtMostSixtyBytes(t *testing.T) {
	const readCount = 100_000
	f := newDatabaseFixture(t)
	addDistinctReads(t, f.database, readCount, startTime)
	bytes, err := f.EstimateDiskUsage([]byte{clientReadTable}, []byte{recordReadTable + 1})
	f.check(err)
	if bytesPerRead := float64(bytes) / readCount; bytesPerRead > 60 || bytesPerRead < 32 {
		t.Errorf("a read takes %.1f bytes, expected its record's ID twice and at most 60", bytesPerRead)
	}
}
