package simulation

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestSegmentFromBeforeARecoveryRevivesNoDroppedVersion(t *testing.T) {
	for name, prefix := range map[string]string{"segment": "000000000001.segment", "segment and index file": "000000000001."} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			s.writeToAll()
			restored := s.holders[0]
			oldDisk := restored.disk.Clone()
			wipeDisks(s.servers[:10]...)
			s.requireSuccess(s.startRecover(0))
			s.requireRead(wire.Version{})

			restored.crash(false)
			for _, name := range restored.listDataFiles() {
				if strings.HasPrefix(name, prefix) {
					restored.disk.ReplaceFile(name, oldDisk.GetContents(name), false)
				}
			}
			restored.start()
			s.startLying(commitNewest, commitNewest)
			s.startDefaultAgent()
			s.waitUntil("the server is active", s.isServing(restored))
			s.requireRead(wire.Version{})
			s.require(restored.replica.Status().RecordCount == 0, "an active server holds a dropped version")
		})
	}
}
