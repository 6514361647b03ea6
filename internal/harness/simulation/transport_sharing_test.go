package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestReadBesideAnUploadSurvivesANewFirewall(t *testing.T) {
	const uploadTime = time.Second
	runScripts(t, groupTopology, func(s *loadScript) {
		stores := s.addRule(holdMessage, func(m message) bool { return m.request.Kind == wire.KindStore })
		s.workstation.newWrite(s.records[0], 1<<20).start(time.Minute)
		s.runFor(500 * time.Millisecond)
		s.blockDatagrams(s.servers...)
		s.schedule(uploadTime, func() { s.removeRule(stores) })
		seconds := s.measureSeconds(s.workstation.newRead(s.records[1], register.ReadOptions{}))
		s.expectAtMost("the read's time in seconds", seconds, uploadTime.Seconds()+0.5)
	})
}

// newReadBesideABlockedDownload starts a download on a slow link and blocks datagrams. It returns a read of another record.
func (s *loadScript) newReadBesideABlockedDownload() *execution {
	s.measureSeconds(s.addClient().newWrite(s.records[0], 4_000_000))
	s.applySlowLink(slowLinkCase{4_000_000, 4000, time.Second, false}) // The simulated streams would fill a shorter queue.
	s.workstation.newRead(s.records[0], register.ReadOptions{}).start(2 * time.Minute)
	s.runFor(5 * time.Second)
	s.blockDatagrams(s.servers...)
	return s.workstation.newRead(s.records[1], register.ReadOptions{})
}

// slow-link-2
func TestReadBesideADownloadSurvivesANewFirewall(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.expectAtMost("the read's time in seconds", s.measureSeconds(s.newReadBesideABlockedDownload()), 9)
	})
}

func TestReadWithoutADeadlineEndsBesideADownloadBehindANewFirewall(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		read := s.newReadBesideABlockedDownload()
		startedAt := s.now
		s.runUntil(time.Minute, read.start(0).hasSucceeded)
		s.expectAtMost("the read's time in seconds", (s.now - startedAt).Seconds(), 15)
	})
}

// A Query in a datagram would overtake the upload, and let the write's Store time out behind it with an unknown outcome.
func TestWriteBehindAnUploadUsesNoDatagram(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.addRule(holdMessage, func(m message) bool { return len(m.request.Value) > wire.MaxSmallValueBytes })
		s.workstation.newWrite(s.records[0], 1<<20).start(time.Minute)
		s.runFor(500 * time.Millisecond)
		s.blockDatagrams(s.servers...)
		s.expectAtMost("the small write's time in seconds", s.measureSeconds(s.workstation.newWrite(s.records[1], 2000)), 0.5)
	})
}

// The queue holds half of a reply, so the replies of b+1 providers must not arrive together.
func TestReadBehindAnUploadCrossesAShortQueue(t *testing.T) {
	runScriptsForSeeds(t, 8, groupTopology, func(s *loadScript) {
		s.measureSeconds(s.addClient().newWrite(s.records[1], 50_000))
		s.addRule(holdMessage, func(m message) bool { return len(m.request.Value) > wire.MaxSmallValueBytes })
		s.workstation.newWrite(s.records[0], 1_600_000).start(time.Minute)
		s.runFor(500 * time.Millisecond)
		s.workstation.downlink = bottleneck{timePerByte: 400 * time.Nanosecond, queueBytes: 24 << 10}
		for range 3 {
			read := s.workstation.newRead(s.records[1], register.ReadOptions{})
			s.expectAtMost("the read's time in seconds", s.measureSeconds(read), 2)
		}
	})
}

// measureDownlinkBacklog returns the p90 of the time in ms for which a packet would wait in the downlink's queue, while
// readerCount callers repeat reads of 50 KB beside an upload. The upload's TCP acknowledgements wait there too.
func (s *loadScript) measureDownlinkBacklog(readerCount int) float64 {
	records, writer := s.records[1:1+readerCount], s.addClient()
	for _, r := range records {
		s.measureSeconds(writer.newWrite(r, 50_000))
	}
	s.addRule(holdMessage, func(m message) bool { return len(m.request.Value) > wire.MaxSmallValueBytes })
	s.workstation.newWrite(s.records[0], 1_600_000).start(time.Minute)
	s.runFor(500 * time.Millisecond)
	s.workstation.downlink = bottleneck{timePerByte: 400 * time.Nanosecond, queueBytes: 1 << 20}
	var readRepeatedly func(*record)
	readRepeatedly = func(r *record) {
		read := s.workstation.newRead(r, register.ReadOptions{})
		read.onDone = func() { s.schedule(0, func() { readRepeatedly(r) }) }
		read.start(operationTimeout)
	}
	for _, r := range records {
		readRepeatedly(r)
	}
	s.runFor(2 * time.Second)
	var backlogs []float64
	for range 1000 {
		s.runFor(time.Millisecond)
		backlogs = append(backlogs, max(s.workstation.downlink.freeAt-s.now, 0).Seconds()*1000)
	}
	return computeQuantile(backlogs, 0.9)
}

func TestReadsBesideAnUploadKeepTheDownlinkQueueShort(t *testing.T) {
	const copyMilliseconds = 22 // of the value
	for _, test := range []struct{ readerCount, maxCopyCount int }{{1, 1}, {7, 3}} {
		runScripts(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 64}, func(s *loadScript) {
			s.expectAtMost("the downlink's backlog in copies", s.measureDownlinkBacklog(test.readerCount)/copyMilliseconds, float64(test.maxCopyCount))
		})
	}
}

func TestReadOfALargeValueRequestsItOnlyOverAConnection(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.measureSeconds(s.addClient().newWrite(s.records[0], 200_000))
		s.runFor(operationTimeout)
		fetchCount := 0
		s.interceptMessage = func(m message) {
			if m.reply == nil && m.request.Kind == wire.KindFetch && !m.request.SmallValueOnly {
				fetchCount++
			}
		}
		s.expectAtMost("the read's time in seconds", s.measureSeconds(s.workstation.newRead(s.records[0], register.ReadOptions{})), 1)
		s.expectAtMost("the count of Fetches for the value", float64(fetchCount), 1)
	})
}
