package distributed

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestBarrierReleasesAllMachinesOrNone(t *testing.T) {
	for missingCount, timeout := range []time.Duration{time.Minute, 200 * time.Millisecond} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var peers errgroup.Group
		var peerTimes [2]time.Time
		for index := range peerTimes {
			peers.Go(func() (err error) {
				peerTimes[index], err = JoinBarrier(ctx, listener.Addr().String())
				return err
			})
		}
		now, serveErr := ServeBarrier(ctx, listener, len(peerTimes)+missingCount)
		err = errors.Join(serveErr, peers.Wait())
		if (err != nil) != (missingCount > 0) || !peerTimes[0].Equal(now) || !peerTimes[1].Equal(now) {
			t.Errorf("with %d missing, peers got %v and error %v, expected %v", missingCount, peerTimes, err, now)
		}
	}
}
