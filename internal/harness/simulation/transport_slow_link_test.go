package simulation

import (
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// slowLinkCase is a value and a link whose queue holds queueTime of traffic.
type slowLinkCase struct {
	valueBytes, kilobitsPerSecond int
	queueTime                     time.Duration
	blocksDatagrams               bool
}

// applySlowLink returns the time that one copy of the value needs.
func (s *loadScript) applySlowLink(test slowLinkCase) (copyTime time.Duration) {
	if test.blocksDatagrams {
		s.blockDatagrams(s.servers...)
		s.replaceWorkstation()
		for range 5 {
			s.measureSeconds(s.workstation.newRead(s.records[1], register.ReadOptions{}))
		}
	}
	s.runFor(operationTimeout)
	timePerByte := 8 * time.Millisecond / time.Duration(test.kilobitsPerSecond)
	link := bottleneck{timePerByte: timePerByte, queueBytes: int(test.queueTime / timePerByte)}
	s.workstation.uplink, s.workstation.downlink = link, link
	return time.Duration(test.valueBytes) * timePerByte
}

// measureLinkTime returns the time until e has succeeded and link is idle, in units of copyTime.
func (s *loadScript) measureLinkTime(e *execution, link *bottleneck, copyTime time.Duration) float64 {
	startedAt := s.now
	s.runUntil(100*copyTime, e.start(0).hasSucceeded)
	for link.freeAt > s.now && e.isDone {
		s.runFor(link.freeAt - s.now)
	}
	return float64(s.now-startedAt) / float64(copyTime)
}

func TestWriteOnASlowLinkTakesLittleLongerThanItsCopies(t *testing.T) {
	checkLinkTimeOfWrites(t, []slowLinkCase{
		{32_000, 600, 300 * time.Millisecond, true},
		{16_000, 600, 300 * time.Millisecond, true},
		{31_000, 550, 300 * time.Millisecond, false},
		{31_000, 550, 10 * time.Second, false},
		{4_000, 550, 3 * time.Second, false},
	})
}

func TestWriteBehindALongQueueTakesLittleLongerThanItsCopies(t *testing.T) {
	checkLinkTimeOfWrites(t, []slowLinkCase{{60_000, 550, 10 * time.Second, false}, {2_000, 128, 3 * time.Second, false}})
}

func checkLinkTimeOfWrites(t *testing.T, tests []slowLinkCase) {
	for _, test := range tests {
		runScripts(t, groupTopology, func(s *loadScript) {
			copyTime := s.applySlowLink(test)
			write := s.workstation.newWrite(s.records[0], test.valueBytes)
			const overheadBytes = 20_000 // of the Queries, Commits and probes
			limit := 16 + overheadBytes/float64(test.valueBytes)
			s.expectAtMost(fmt.Sprintf("the link's time in copies for %v", test), s.measureLinkTime(write, &s.workstation.uplink, copyTime), limit)
		})
	}
}

func TestReadOnASlowLinkDownloadsFewCopies(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []slowLinkCase{
		{64_000, 1000, 300 * time.Millisecond, false},
		{64_000, 1000, 10 * time.Second, false},
		{64_000, 3000, 300 * time.Millisecond, false},
		{64_000, 550, 300 * time.Millisecond, true},
		{30_000, 550, 300 * time.Millisecond, false},
		{30_000, 550, 300 * time.Millisecond, true},
		{120_000, 2000, 300 * time.Millisecond, false},
		{120_000, 550, 300 * time.Millisecond, false},
		{120_000, 550, 300 * time.Millisecond, true},
		{1 << 20, 2000, 64 * time.Millisecond, false},
		{1 << 20, 550, 300 * time.Millisecond, false},
	} {
		seedCount := uint64(4)
		if test.kilobitsPerSecond < 1000 && test.valueBytes <= wire.MaxSmallValueBytes { // The order of the copies' segments matters.
			seedCount = 40
		}
		runScriptsForSeeds(t, seedCount, groupTopology, func(s *loadScript) {
			s.measureSeconds(s.addClient().newWrite(s.records[0], test.valueBytes))
			copyTime := s.applySlowLink(test)
			read := s.workstation.newRead(s.records[0], register.ReadOptions{})
			limit := 6.0
			if test.kilobitsPerSecond < 1000 { // The first requests may time out before any part of a reply has arrived.
				limit = 10
			}
			s.expectAtMost(fmt.Sprintf("the link's time in copies for %v", test), s.measureLinkTime(read, &s.workstation.downlink, copyTime), limit)
		})
	}
}

// A surplus copy drops the replies of the next operation, which then needs the retry budget.
func TestLargeReadLeavesTheRetryBudgetToTheNextOperation(t *testing.T) {
	runScripts(t, slowLinkTopology, func(s *loadScript) {
		s.measureSeconds(s.addClient().newWrite(s.records[0], contendedValueBytes))
		s.applySlowLink(slowLinkCase{contendedValueBytes, 2000, 64 * time.Millisecond, false})
		read := s.measureTraffic(func() { s.measureSeconds(s.workstation.newRead(s.records[0], register.ReadOptions{})) })
		s.expectAtMost("the read's packet count for each member", read.packetCount/float64(len(s.servers)), 10)
	})
}
