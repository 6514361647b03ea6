package simulation

import (
	"testing"
	"time"
)

// The client has cookies but no reply yet, so it dials b+1 members at once. Its first requests expire after those dials.
func TestNewClientBehindAFirewallDialsEachStoppedServerOnce(t *testing.T) {
	for _, action := range []linkAction{dropMessage, refuseMessage} {
		runScripts(t, topology{faults: 1, groupSize: 7, serverCount: 7, partitionCount: 8}, func(s *loadScript) {
			s.replaceWorkstation().loadCookies(1000 * time.Hour)
			s.blockDatagrams(s.servers...)
			s.stopFirstDialedServers(action, s.thresholds.GroupSize-s.thresholds.WriteQuorum)
			startedAt := s.now
			s.runUntil(5*time.Minute, s.workstation.newWrite(s.records[0], 0).start(0).hasSucceeded)
			// The third dial is due after 16.5 s, and the fourth after 31.5 s.
			s.expectAtMost("the write's duration", (s.now - startedAt).Seconds(), 30)
		})
	}
}
