package server

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyManyClientsMakeAServerBusy(t *testing.T) {
	for name, test := range map[string]struct {
		clientCount, datagramsPerSecond int
		expected                        time.Duration
	}{
		"a few clients at a high rate": {clientCount: 100, datagramsPerSecond: 100_000},
		"many clients at a low rate":   {clientCount: 100_000, datagramsPerSecond: 2_000},
		"many clients":                 {clientCount: 100_000, datagramsPerSecond: 10_000, expected: maxPollInterval},
		"many clients at a high rate":  {clientCount: 100_000, datagramsPerSecond: 100_000, expected: 320 * time.Microsecond},
	} {
		var meter loadMeter
		random, now := rand.New(rand.NewPCG(1, 1)), time.Hour
		for range test.datagramsPerSecond {
			now += time.Second / time.Duration(test.datagramsPerSecond)
			meter.addDatagram(now, uint64(random.IntN(test.clientCount)))
		}
		if actual := meter.getPollInterval(now); actual != test.expected {
			t.Errorf("%s: the poll interval is %v, expected %v", name, actual, test.expected)
		}
		meter.addDatagram(now+time.Second, 0)
		if meter.isBusy(now + time.Second) {
			t.Errorf("%s: the first datagram after an idle second finds the server busy", name)
		}
	}
}
