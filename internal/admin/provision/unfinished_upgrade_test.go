package provision_test

import (
	"testing"

	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/knownbug"
)

func TestRestartedServerRefusesARevokedAgentBeforeTheUpgradeIsFinished(t *testing.T) {
	knownbug.ExpectFailure(t, "network-20", "of the revoked certificate", func(t *testing.T) {
		options := devcluster.Options{Faults: new(1), PartitionCount: 16, OmitsBallots: true}
		c := liveCluster{t, clustertest.Start(t, options), t.TempDir()}
		c.expectRecordsRefused(c.revokeWhileServerIsDown("repair"))
	})
}
