package provision

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/knownbug"
)

func TestStalledSiteLeavesTimeForAnotherDownloadOfTheList(t *testing.T) {
	knownbug.ExpectFailure(t, "s4gate-4", "expected less than pullTimeout", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			list, startedAt := f.publishEntries(newHostEntries(0, 10, true)), time.Now()
			var stalled sync.WaitGroup
			defer stalled.Wait()
			for range f.Map().Faults + 1 { // These servers of one site answer first.
				stalled.Go(func() { (&listServer{list: list, delay: time.Minute}).runExchange(f, nil) })
			}
			time.Sleep(50 * time.Millisecond)
			(&listServer{list: list}).runExchange(f, nil)
			if elapsed := time.Since(startedAt); elapsed >= pullTimeout {
				t.Errorf("the list has arrived after %v, expected less than pullTimeout", elapsed)
			}
		})
	})
}
