package e2e

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestPutThatReachesOnlySixServersHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	for _, server := range cluster.Servers[:2] {
		requireNoError(t, server.Kill())
	}
	// The seventh server answers the Query, and then cannot write its log.
	requireNoError(t, unix.Prlimit(cluster.Servers[2].PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	commandLine{t, cluster.ClientConfigPath()}.requireExitWithInput(5, strings.NewReader("value"), "put", "uncertain", "--timeout", "3s")
}
