package coordinator

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
)

// Downloads share the client's link, so all sites' copies may not fit in the time that the stalled one has left.
func TestStalledDownloadOfAListIsFollowedByOneDownloadAtATime(t *testing.T) {
	knownbug.ExpectFailure(t, "s3spool-1", "downloads follow the stalled one", func(t *testing.T) {
		runWithSimulatedTime(t, func(f *fixture) {
			const stalledCount, maxDownloadCount = 1, 2
			if count, _ := f.confirmWithLargeList(2, stalledCount, time.Second); count-stalledCount > maxDownloadCount {
				f.t.Errorf("%d downloads follow the stalled one, expected at most %d", count-stalledCount, maxDownloadCount)
			}
		})
	})
}
