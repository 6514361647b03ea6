// Pebble does not run in a synctest bubble under the race detector.
//go:build !race

package archive

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// feedConsumer reads the change logs of the running archives.
type feedConsumer struct {
	*steppedArchives
	cursor history.ChangeCursor
	// returnedAt has the last time at which the feed has returned each record.
	returnedAt    map[wire.RecordID]time.Time
	returnedCount int
	gaps          []history.Interval
	unlisted      []wire.ArchiveName // are never asked
}

func (s *steppedArchives) newConsumer() *feedConsumer {
	c := &feedConsumer{steppedArchives: s, returnedAt: map[wire.RecordID]time.Time{}}
	s.check(c.readPage())
	return c
}

func (c *feedConsumer) readPage() (err error) {
	pages := map[string]history.ChangePage{}
	for name, a := range c.running {
		if slices.Contains(c.unlisted, name) {
			continue
		}
		pages[name.ID], err = a.ListChanges(c.Context(), history.ChangeQuery{Since: c.cursor.Since, LogPosition: c.cursor.Positions[name.ID], Limit: 4})
		c.check(err)
	}
	batch, err := history.MergeChangePages(c.cursor, pages, nil, wire.AllRecordRanges)
	if err != nil {
		return err
	}
	for _, record := range batch.Records {
		c.returnedAt[record] = time.Now()
		c.returnedCount++
	}
	c.gaps = append(c.gaps, batch.Gaps...)
	c.cursor, err = history.ParseChangeCursor(batch.Next.Encode(), "")
	return err
}

// checkWrites fails if the cursor has passed a write that the feed has neither returned nor put into a gap.
func (c *feedConsumer) checkWrites(writes []timedWrite) {
	c.Helper()
	for _, write := range writes {
		isInGap := slices.ContainsFunc(c.gaps, func(gap history.Interval) bool { return !write.at.Before(gap.From) && !write.at.After(gap.To) })
		if write.at.Before(c.cursor.Since) && !isInGap && c.returnedAt[write.record].Before(write.at) {
			c.Fatalf("the feed is at %v with the gaps %v, and lacks the write of %v at %v", c.cursor.Since, c.gaps, write.record, write.at)
		}
	}
}

// newDistinctWriter writes two further records at each call. The second write's Commit is lost.
func (s *steppedArchives) newDistinctWriter(writes *[]timedWrite) func() {
	return func() {
		for _, isCommitted := range []bool{true, false} {
			record := wire.RecordID{byte(37 * len(*writes)), byte(len(*writes) >> 8)}
			version := s.storeValue(allMembers[:8], record, 1)
			if isCommitted {
				s.commitVersion(record, version)
			}
			*writes = append(*writes, timedWrite{versionID{record, version}, time.Now()})
		}
	}
}

// Each seed lets archives start, restart and lose their disks, beside a consumer that pauses.
func TestFeedReturnsEveryWriteOrNamesItsGap(t *testing.T) {
	gapCount := 0
	for seed := range uint64(6) {
		runInVirtualTime(t, func(s *steppedArchives) {
			random, names := rand.New(rand.NewPCG(seed, 0)), listArchiveNames(4, 4)
			for _, name := range names[:2] {
				s.startArchive(namedNetwork{name: name}, s.TempDir())
			}
			s.advance(5*time.Second, nil)
			consumer, directories := s.newConsumer(), map[wire.ArchiveName]string{}
			var writes []timedWrite
			write := s.newDistinctWriter(&writes)
			for range 12 {
				name := names[random.IntN(len(names))]
				if _, isRunning := s.running[name]; isRunning {
					directories[name] = s.stopArchive(name)
				} else if directories[name] != "" && random.IntN(2) == 0 {
					s.startArchive(namedNetwork{name: name}, directories[name])
				} else {
					s.startArchive(namedNetwork{name: name}, s.TempDir())
				}
				isPaused := random.IntN(3) == 0 || len(s.running) == 0
				s.advance(time.Duration(1+random.IntN(40))*time.Second, func() {
					write()
					if !isPaused {
						s.check(consumer.readPage())
						consumer.checkWrites(writes)
					}
				})
			}
			for _, name := range names {
				if _, isRunning := s.running[name]; !isRunning {
					s.startArchive(namedNetwork{name: name}, s.TempDir())
				}
			}
			endedAt := time.Now()
			s.advance(10*time.Second, nil)
			for pageCount := 0; !consumer.cursor.Since.After(endedAt); pageCount++ {
				if s.check(consumer.readPage()); pageCount > len(writes) {
					s.Fatalf("seed %d: the feed stays at %v, expected %v", seed, consumer.cursor.Since, endedAt)
				}
				consumer.checkWrites(writes)
			}
			gapCount += len(consumer.gaps)
		})
	}
	if gapCount == 0 {
		t.Error("no seed has a gap, expected some")
	}
}

func TestFeedOutlastsOneLostArchiveAndRepeatsNothingWhileIdle(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		names := listArchiveNames(4, 4)
		for _, name := range names {
			s.startArchive(namedNetwork{name: name}, s.TempDir())
		}
		s.advance(handoverDelay+3*discoveryInterval, nil)
		consumer := s.newConsumer()
		var writes []timedWrite
		write := s.newDistinctWriter(&writes)
		readPage := func() { s.check(consumer.readPage()) }
		s.advance(20*time.Second, write)
		s.stopArchive(names[0])
		s.advance(20*time.Second, func() { write(); readPage() })
		s.advance(20*time.Second, readPage)
		returnedCount := consumer.returnedCount
		s.advance(5*time.Second, readPage)
		if len(consumer.gaps) > 0 || len(consumer.returnedAt) != len(writes) || consumer.returnedCount != returnedCount || returnedCount > 2*len(writes) {
			s.Errorf("the feed has the gaps %v, and has returned %d of %d records, %d and then %d times; expected each at most twice",
				consumer.gaps, len(consumer.returnedAt), len(writes), returnedCount, consumer.returnedCount)
		}
	})
}

func TestFeedReportsARecoveryAndAnExpiredOrFutureCursor(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		s.startArchive(namedNetwork{name: wire.ArchiveName{ID: "repair-1"}}, s.TempDir())
		s.advance(10*time.Second, nil)
		consumer := s.newConsumer()
		recovered := *s.clusterMap
		recovered.Recovery.RecoveredEpoch = recovered.Epoch
		s.clusterMap = &recovered
		s.advance(5*time.Second, func() { s.check(consumer.readPage()) })
		if len(consumer.gaps) != 1 {
			s.Errorf("a recovery has caused the gaps %v, expected one", consumer.gaps)
		}
		for age, expected := range map[time.Duration]error{2 * day: history.ErrCursorExpired, -time.Hour: history.ErrInvalidCursor} {
			consumer.cursor.Since = time.Now().Add(-age)
			if err := consumer.readPage(); !errors.Is(err, expected) {
				s.Errorf("a cursor of age %v has the error %v, expected %v", age, err, expected)
			}
		}
	})
}

// The consumer is idle during the step, so that it never sees a time before its cursor.
func TestFeedMissesNoWriteAfterAStepOfTheServersClocks(t *testing.T) {
	for _, step := range []time.Duration{-90 * time.Second, -30 * time.Second, -15 * time.Second, 15 * time.Second} {
		for _, event := range []string{"nothing", "a restart", "a dropped position"} {
			runInVirtualTime(t, func(s *steppedArchives) {
				name := wire.ArchiveName{ID: "repair-1"}
				s.startArchive(namedNetwork{name: name}, s.TempDir())
				s.advance(5*time.Second, nil)
				consumer := s.newConsumer()
				readPage := func() { s.check(consumer.readPage()) }
				s.advance(2*time.Minute, readPage)
				if event == "a restart" {
					directory := s.stopArchive(name)
					s.setServerClocks(step)
					s.startArchive(namedNetwork{name: name}, directory)
				} else if s.setServerClocks(step); !s.running[name].synchronizeClock(s.Context()) {
					s.Fatal("the archive has not measured the clocks")
				}
				if event == "a dropped position" {
					consumer.cursor.Positions = nil
				}
				var writes []timedWrite
				s.advance(3*time.Second, s.newDistinctWriter(&writes))
				s.advance(2*time.Minute, nil)
				s.advance(5*time.Second, readPage)
				if len(consumer.returnedAt) != len(writes) {
					s.Errorf("after a step of %v and %s, the feed has returned %d of %d records, with the gaps %v",
						step, event, len(consumer.returnedAt), len(writes), consumer.gaps)
				}
			})
		}
	}
}

func TestFeedMissesNoWriteOfAnArchiveThatIsBehindALostOne(t *testing.T) {
	runInVirtualTime(t, func(s *steppedArchives) {
		names := listArchiveNames(2, 2)
		for _, name := range names {
			s.startArchive(namedNetwork{name: name}, s.TempDir())
		}
		s.advance(5*time.Second, nil)
		consumer := s.newConsumer()
		readPage := func() { s.check(consumer.readPage()) }
		s.setServerClocks(15 * time.Second)
		s.running[names[0]].synchronizeClock(s.Context())
		s.advance(10*time.Second, readPage)
		s.stopArchive(names[0])
		var writes []timedWrite
		write := s.newDistinctWriter(&writes)
		s.advance(3*time.Second, func() { write(); readPage() })
		if s.advance(time.Minute, readPage); len(consumer.returnedAt) != len(writes) {
			s.Errorf("the feed has returned %d of %d records, with the gaps %v", len(consumer.returnedAt), len(writes), consumer.gaps)
		}
	})
}

func TestFeedReportsAGapForRecordsWhoseArchivesAreNotListed(t *testing.T) {
	for _, unlistedCount := range []int{1, 2} {
		runInVirtualTime(t, func(s *steppedArchives) {
			names := listArchiveNames(4, 4)
			for _, name := range names {
				s.startArchive(namedNetwork{name: name}, s.TempDir())
			}
			s.advance(handoverDelay+3*discoveryInterval, nil)
			consumer := s.newConsumer()
			consumer.unlisted = names[:unlistedCount]
			var writes []timedWrite
			s.advance(20*time.Second, s.newDistinctWriter(&writes))
			endedAt := time.Now()
			for range 10 {
				s.advance(20*time.Second, nil)
				for range writes { // Each page has few records.
					s.check(consumer.readPage())
				}
			}
			consumer.checkWrites(writes)
			if expected := unlistedCount - 1; len(consumer.gaps) != expected || consumer.cursor.Since.Before(endedAt) {
				s.Errorf("without %d archives, the feed is at %v with the gaps %v; expected %d gaps, and a time after %v",
					unlistedCount, consumer.cursor.Since, consumer.gaps, expected, endedAt)
			}
		})
	}
}
