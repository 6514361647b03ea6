package provision_test

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 listed-13
func TestKnownBugRevokedAgentMarksTheDiskOfAServerThatMissedTheRevocation(t *testing.T) {
	knownbug.ExpectFailure(t, "listed-13", "the revoked agent made [0-9]+ partitions incomplete", func(t *testing.T) {
		c := startClusterWithBallots(t)
		configPath := c.revokeWhileServerIsDown("repair")
		mark := &wire.MarkStaleDisk{BootID: c.callServer(0, wire.Request{Kind: wire.KindStatus}, wire.StatusOK).Control.BootID}
		_, _ = c.sendRequest(configPath, 0, wire.Request{Kind: mark.Kind(), Command: mark}) // A refusal is correct.
		if count := c.callServer(0, wire.Request{Kind: wire.KindStatus}, wire.StatusOK).Control.Server.IncompleteCount; count > 0 {
			t.Errorf("the revoked agent made %d partitions incomplete, expected 0", count)
		}
	})
}
