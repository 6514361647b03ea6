package simulation

import (
	"bytes"
	"testing"
)

// Two liars and two lagging servers report the old version. If two more servers lost the new one unnoticed, six would exclude it.
func TestLostLastBlocksCauseNoStaleRead(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.runFor(maintenancePeriod)
	s.startLying(imitateOldest, imitateOldest)
	const name = "000000000001.segment"
	offsets := map[*server]int{}
	for _, server := range s.holders[:2] {
		offsets[server] = len(bytes.TrimRight(server.disk.GetContents(name), "\x00"))
	}
	expected := s.writeToExactQuorum()
	s.runFor(maintenancePeriod)
	for _, server := range s.holders[:2] {
		server.crash(true)
		server.disk.OverwriteRange(name, offsets[server], make([]byte, 4096))
		server.start()
	}
	rule := s.interruptLink(dropMessage, link{to: s.holders[2:]})
	s.startDefaultAgent()
	s.requireNever("the read succeeds without a holder", s.startRead(s.addClient()).hasSucceeded)
	s.removeRule(rule)
	s.requireRecovery(expected)
}

func TestZeroedSegmentWithAnUnreadableIndexIsRefilled(t *testing.T) {
	s := newDefaultSizeScript(t)
	damaged := s.servers[0]
	damaged.hasDiskFault = true
	damaged.crash(true)
	damaged.disk.OverwriteRange("000000000001.segment", 0, make([]byte, 512))
	damaged.disk.SetUnreadableRange("000000000001.index", 0, 4096)
	damaged.disk.OverwriteRange("000000000001.index", 0, make([]byte, 4096))
	damaged.start()
	version := s.write()
	var keepMaintaining func()
	keepMaintaining = func() {
		if damaged.isRunning() {
			damaged.scheduleMaintenance(0)
		}
		s.schedule(reopenDelay, keepMaintaining)
	}
	keepMaintaining()
	s.startDefaultAgent()
	s.requireRecovery(version)
}
