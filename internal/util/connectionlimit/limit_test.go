package connectionlimit

import (
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
)

type numberedConnection struct {
	net.Conn
	number int
	closed chan<- int
}

func (c *numberedConnection) Close() error {
	c.closed <- c.number
	return nil
}

func TestIdleConnectionsAreEvictedBeforeRunningRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, closed := &Limit{MaxCount: 3}, make(chan int, 10)
		// Connections 1 and 2 finish a request, and the others stay in theirs.
		for number := range 6 {
			connection := &numberedConnection{number: number, closed: closed}
			limit.RecordState(connection, http.StateNew)
			limit.RecordState(connection, http.StateActive)
			if number == 1 || number == 2 {
				limit.RecordState(connection, http.StateIdle)
			}
			synctest.Wait()
		}
		if actual, expected := []int{<-closed, <-closed, <-closed}, []int{1, 2, 0}; !slices.Equal(actual, expected) {
			t.Errorf("the closed connections are %v, expected %v", actual, expected)
		}
		if idleCount, busyCount := limit.CountEvictions(); idleCount != 2 || busyCount != 1 {
			t.Errorf("CountEvictions returned %d idle and %d busy, expected 2 and 1", idleCount, busyCount)
		}
	})
}
