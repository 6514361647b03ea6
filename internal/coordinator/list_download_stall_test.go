package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// s3spool-1: downloads share the client's link, so all sites' copies may not fit in the time that the stalled one has left.
func TestStalledDownloadOfAListIsFollowedByOneDownloadAtATime(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		const stalledCount, maxDownloadCount = 1, 2
		if count, _ := f.confirmWithLargeList(2, stalledCount, time.Second); count-stalledCount > maxDownloadCount {
			f.t.Errorf("%d downloads follow the stalled one, expected at most %d", count-stalledCount, maxDownloadCount)
		}
	})
}

// s3spool-1: an operation waits for the list for only half of its timeout.
func TestTwoStalledDownloadsOfAListAreReplacedEarly(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		if count, elapsed := f.confirmWithLargeList(2, 2, time.Second); count != 3 || elapsed >= engine.DefaultTimeout/2 {
			f.t.Errorf("the confirmation took %d downloads and %v, expected 3 and under %v", count, elapsed, engine.DefaultTimeout/2)
		}
	})
}

// confirmWithScriptedDownloads passes each download of a newer list to serveDownload, in a task and with its number from 1.
func (f *fixture) confirmWithScriptedDownloads(serveDownload func(ctx context.Context, number int64, download poll)) (downloadCount int64) {
	serverList := f.signLargeList(2)
	var startedCount atomic.Int64
	f.confirmation.trustedUntil.Store(0)
	f.StartTask(func(ctx context.Context) {
		for clock.Sleep(ctx, 10*time.Millisecond) {
			for len(f.polls) > 0 {
				next := <-f.polls
				if next.reply.Control.RevocationVersion = serverList.GetVersion(); next.revocationVersion >= serverList.GetVersion() {
					next.answer()
					continue
				}
				next.reply.Control.SignedRevocations = serverList.Signed()
				number := startedCount.Add(1)
				f.StartTask(func(ctx context.Context) { serveDownload(ctx, number, next) })
			}
		}
	})
	if err := f.ensureMapConfirmed(f.t.Context(), nil); err != nil {
		f.t.Fatal(err)
	}
	return startedCount.Load()
}

// reportProgress delivers a large reply's bytes for duration.
func (p poll) reportProgress(ctx context.Context, duration time.Duration) {
	const interval, bytesPerInterval = 100 * time.Millisecond, 10_000
	for step := 1; step <= int(duration/interval) && clock.Sleep(ctx, interval); step++ {
		p.receiver.HandleProgress(clock.Now(), step*bytesPerInterval)
	}
}

// s3spool-1
func TestFailedDownloadOfAListIsFollowedByOneThatProgressesAlone(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		count := f.confirmWithScriptedDownloads(func(ctx context.Context, number int64, download poll) {
			if number == 1 {
				clock.Sleep(ctx, 100*time.Millisecond)
				download.reply.Status = wire.StatusOverloaded
			} else {
				download.reportProgress(ctx, 4*time.Second)
			}
			download.answer()
		})
		if count != 2 {
			f.t.Errorf("the confirmation took %d downloads, expected 2", count)
		}
	})
}

func TestConfirmationOutlastsADownloadThatProgressesWithoutEnd(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		count := f.confirmWithScriptedDownloads(func(ctx context.Context, number int64, download poll) {
			if number == 1 {
				download.reportProgress(ctx, time.Hour)
			} else {
				download.reportProgress(ctx, time.Second)
				download.answer()
			}
		})
		if expected := int64(f.Map().Faults + 1); count != expected {
			f.t.Errorf("the confirmation took %d downloads, expected %d", count, expected)
		}
	})
}
