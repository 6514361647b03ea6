package provision

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledSiteLeavesTimeForAnotherDownloadOfTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		list, startedAt := f.publishEntries(newHostEntries(0, 10, true)), time.Now()
		var stalled sync.WaitGroup
		defer stalled.Wait()
		for range f.Map().Faults + 1 { // These servers of one site answer first.
			stalled.Go(func() { (&listServer{list: list, site: "north", delay: time.Minute}).runExchange(f, nil) })
		}
		time.Sleep(50 * time.Millisecond)
		(&listServer{list: list, site: "south"}).runExchange(f, nil)
		if elapsed := time.Since(startedAt); elapsed >= pullTimeout {
			t.Errorf("the list has arrived after %v, expected less than pullTimeout", elapsed)
		}
	})
}
