package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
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

func TestReadBesideADownloadSurvivesANewFirewall(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-link-2", "the read's time in seconds is .* expected at most", func(t *testing.T) {
		runScripts(t, groupTopology, func(s *loadScript) {
			s.measureSeconds(s.addClient().newWrite(s.records[0], 4_000_000))
			s.applySlowLink(slowLinkCase{4_000_000, 4000, time.Second, false}) // The simulated streams would fill a shorter queue.
			s.workstation.newRead(s.records[0], register.ReadOptions{}).start(2 * time.Minute)
			s.runFor(5 * time.Second)
			s.blockDatagrams(s.servers...)
			s.expectAtMost("the read's time in seconds", s.measureSeconds(s.workstation.newRead(s.records[1], register.ReadOptions{})), 9)
		})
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
