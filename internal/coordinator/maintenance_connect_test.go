package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestCloseEndsWaitUntilConnected(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		const closeDelay = 10 * time.Millisecond
		f.loadCookies(false)
		c := f.openCoordinator()
		c.transport.LoadRoutes(f.transport.ExportRoutes()) // A probe accompanies each dial.
		closed := make(chan error)
		time.AfterFunc(closeDelay, func() { closed <- c.Close() })
		startedAt := time.Now()
		if c.WaitUntilConnected(f.t.Context()) == nil {
			f.t.Error("WaitUntilConnected succeeded, expected an error")
		}
		expectBetween(f.t, "the duration", time.Since(startedAt), closeDelay, 2*closeDelay)
		if err := <-closed; err != nil {
			f.t.Error(err)
		}
	})
}

func TestWaitUntilConnectedNamesOnlySilentServers(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		const silentCount = connectConcurrency
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			for index := range f.Map().Servers {
				if received := <-f.polls; index >= silentCount {
					time.Sleep(time.Millisecond)
					received.answer()
				}
			}
		}()
		failures := strings.Split(fmt.Sprint(f.WaitUntilConnected(f.t.Context())), "\n")
		expectBetween(f.t, "the count of named servers", len(failures), silentCount, silentCount)
		<-answered
	})
}
