package rpc

import "testing"

func TestTicketLossRateIgnoresReorderingAndOutages(t *testing.T) {
	for name, test := range map[string]struct {
		answeredNumbers []uint32 // of each ten, in the order of their replies
		repeatedNumber  uint32
		lossPercent     int32
	}{
		"reordered":            {answeredNumbers: []uint32{2, 1, 4, 3, 6, 5, 8, 7, 10, 9}},
		"two lost":             {answeredNumbers: []uint32{1, 2, 3, 5, 6, 8, 9, 10}, lossPercent: 20},
		"four lost":            {answeredNumbers: []uint32{1, 3, 5, 7, 9, 10}, lossPercent: 40},
		"three lost, one late": {answeredNumbers: []uint32{1, 3, 5, 7, 8, 9, 10}, repeatedNumber: 8, lossPercent: 40},
	} {
		var meter ticketLossMeter
		for first := uint32(0); first < 1000; first += 10 {
			for _, number := range test.answeredNumbers {
				meter.recordReply(first+number, number == test.repeatedNumber)
			}
		}
		checkPercent := func(expected int32) {
			t.Helper()
			if percent := meter.lossPercent.Load(); percent < expected-3 || percent > expected+3 {
				t.Errorf("%s: lossPercent is %d, expected about %d", name, percent, expected)
			}
		}
		checkPercent(test.lossPercent)
		for number := range uint32(3 * maxLossSampleCount) {
			meter.recordReply(5000+number, false)
		}
		checkPercent(0)
	}
}
