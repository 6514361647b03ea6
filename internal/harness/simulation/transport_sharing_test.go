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
