package archive

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// Run these benchmarks with -benchtime 1x. Each fails if it misses its target. TMPDIR selects the archives' disk.

var loadTime = flag.Duration("archive.load-time", time.Minute, "duration of the load of BenchmarkFollow")

const maxBenchmarkLag = 2 * time.Second

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runningArchive is an archive of an emulatedCluster.
type runningArchive struct {
	*Archive
	stop func()
}

func (c *emulatedCluster) startArchive(b *testing.B, name wire.ArchiveName, directory string) runningArchive {
	options := Options{Directory: directory, Retention: 30 * day, Name: name, Logger: slog.Default()}
	opened, err := Open(emulatedNetwork{c, name}, options)
	requireNoError(b, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx) })
	stop := sync.OnceFunc(func() {
		cancel()
		running.Wait()
		requireNoError(b, opened.Close())
	})
	b.Cleanup(stop)
	return runningArchive{opened, stop}
}

// startArchives returns archives that have known each other from their start.
func (c *emulatedCluster) startArchives(b *testing.B, count int) (archives []runningArchive) {
	var names []wire.ArchiveName
	for index := range count {
		names = append(names, wire.ArchiveName{ID: fmt.Sprint("repair-", index), Site: fmt.Sprint("site-", index)})
		for serverIndex := range c.servers {
			c.servers[serverIndex].archives.AnswerRequest(clock.Now(), names[index], &wire.Request{
				Kind: wire.KindFollowJournal, Journal: &wire.JournalCursor{}, Follow: &wire.FollowRequest{Ranges: wire.AllRecordRanges},
			})
		}
	}
	for _, name := range names {
		archives = append(archives, c.startArchive(b, name, b.TempDir()))
	}
	time.Sleep(time.Second) // An archive counts a journal's entries after its first read.
	return archives
}

// startLoad returns a channel that is closed after the last operation.
func (c *emulatedCluster) startLoad() <-chan struct{} {
	c.startedAt = time.Now()
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.generateOperations()
	}()
	return done
}

// checkValues fails unless expectedCount archives have each value of a sample.
func (c *emulatedCluster) checkValues(b *testing.B, archives []runningArchive, expectedCount int) {
	const sampleInterval = 17
	endedAt := time.Now()
	for _, a := range archives {
		for a.GetStatistics().Lag > time.Since(endedAt) {
			time.Sleep(pollInterval)
		}
		if statistics := a.GetStatistics(); statistics.LostValueCount+statistics.JournalOverflowCount > 0 {
			b.Errorf("%s has the statistics %+v, expected no loss", a.options.Name.ID, statistics)
		}
	}
	for editIndex := 1; editIndex < len(c.editedKeys); editIndex += sampleInterval {
		id := versionID{getEmulatedRecordID(c.editedKeys[editIndex]), c.getVersion(uint32(editIndex * operationsPerEdit)).ETag()}
		count := 0
		for _, a := range archives {
			hasValue, err := a.database.hasValue(id)
			if requireNoError(b, err); hasValue {
				count++
			}
		}
		if count != expectedCount {
			b.Fatalf("%d archives have the value of edit %d, expected %d", count, editIndex, expectedCount)
		}
	}
}

// BenchmarkFollow needs four cores for one archive, and sixteen for eight. Its CPU time includes the emulation's.
func BenchmarkFollow(b *testing.B) {
	for _, test := range []struct{ archiveCount, rate int }{{1, 25_000}, {1, 100_000}, {8, 40_000}, {8, 200_000}} {
		b.Run(fmt.Sprintf("archives=%d/rate=%d", test.archiveCount, test.rate), func(b *testing.B) {
			c := newEmulatedCluster(b, float64(test.rate), *loadTime)
			archives := c.startArchives(b, test.archiveCount)
			initialCPUTime := getProcessCPUTime(b)
			var maxLag time.Duration
			for done, isRunning := c.startLoad(), true; isRunning; {
				for _, a := range archives {
					maxLag = max(maxLag, a.GetStatistics().Lag)
				}
				select {
				case <-done:
					isRunning = false
				case <-time.After(pollInterval):
				}
			}
			operationCount := float64(test.rate) * loadTime.Seconds()
			cpuTime := (getProcessCPUTime(b) - initialCPUTime) / time.Duration(operationCount)
			b.ReportMetric(cpuTime.Seconds()*1e6, "CPU-µs/operation")
			b.ReportMetric(maxLag.Seconds(), "max-lag-s")
			metrics := archives[0].database.Metrics()
			b.ReportMetric(float64(metrics.DiskSpaceUsage())/operationCount, "stored-B/operation")
			b.ReportMetric(float64(metrics.Total().TableBytesFlushed+metrics.Total().TableBytesCompacted)/operationCount, "written-B/operation")
			c.checkValues(b, archives, min(test.archiveCount, 2))
			if maxLag > maxBenchmarkLag {
				b.Errorf("the lag has reached %v, expected at most %v; an operation has taken %v", maxLag, maxBenchmarkLag, cpuTime)
			}
		})
	}
}

// BenchmarkRestart stops the only archive for a minute, at the load that each of eight has at the national target.
func BenchmarkRestart(b *testing.B) {
	const runTime, stopTime = 30 * time.Second, time.Minute
	c := newEmulatedCluster(b, 50_000, 2*runTime+stopTime)
	first := c.startArchives(b, 1)[0]
	done := c.startLoad()
	time.Sleep(runTime)
	first.stop()
	time.Sleep(stopTime)
	restartedAt := time.Now()
	second := c.startArchive(b, first.options.Name, first.options.Directory)
	for second.GetStatistics().Lag > maxBenchmarkLag {
		time.Sleep(pollInterval)
	}
	b.ReportMetric(time.Since(restartedAt).Seconds(), "catch-up-s")
	<-done
	c.checkValues(b, []runningArchive{second}, 1)
}

// addDistinctReads logs reads of records that are read only once, which is the worst case for the size of the log.
func addDistinctReads(tb testing.TB, d database, readCount int, start time.Time) {
	const readsPerSecond, batchSize = 100_000, 25_000
	random := rand.New(rand.NewPCG(1, 1))
	var reads []loggedRead
	for index := range readCount {
		at := start.Add(time.Duration(index) * time.Second / readsPerSecond)
		reads = append(reads, loggedRead{getEmulatedRecordID(uint32(index)), formatEmulatedClientID(random.Uint64()), at.UnixNano()})
		if len(reads) == batchSize || index == readCount-1 {
			requireNoError(tb, d.addReads(reads))
			reads = reads[:0]
		}
	}
	requireNoError(tb, d.Flush())
}

// BenchmarkAuditAfterTenMillionReads asks for the 69 records of one chart.
func BenchmarkAuditAfterTenMillionReads(b *testing.B) {
	const readCount, chartRecordCount, maxBytesPerRead = 10_000_000, 69, 60
	a := newEmulatedCluster(b, 1, 0).startArchives(b, 1)[0]
	query := history.ActivityQuery{Since: time.Now()}
	a.logMutex.Lock()
	addDistinctReads(b, a.database, readCount, query.Since)
	a.logMutex.Unlock()
	for index := range uint32(chartRecordCount) {
		record := getEmulatedRecordID(index * (readCount / chartRecordCount))
		query.Subjects = append(query.Subjects, history.Subject{Index: history.ReadsOfRecord, Name: record.String()})
	}
	calledAt := time.Now()
	activity, err := a.ListActivity(b.Context(), query)
	requireNoError(b, err)
	elapsed := time.Since(calledAt)
	bytesPerRead := float64(a.database.Metrics().Total().TablesSize) / readCount
	b.ReportMetric(elapsed.Seconds(), "audit-s")
	b.ReportMetric(bytesPerRead, "B/read")
	if len(activity.Events) != chartRecordCount || !activity.IsCurrent || elapsed > 2*time.Second || bytesPerRead > maxBytesPerRead {
		b.Errorf("the audit has %d events after %v, IsCurrent is %t, and a read takes %.1f bytes; expected %d within 2 s, true and %d",
			len(activity.Events), elapsed, activity.IsCurrent, bytesPerRead, chartRecordCount, maxBytesPerRead)
	}
}
