package durability

import (
	"testing"

	"pickett.example/maskstore/internal/testutil/clustertest"
)

// release names the output of testdata/create-NAME.sh, and the commit that wrote it.
type release struct {
	name, commit string
	basePort     int // the first port in the archive
	// recordCount is the number of records on every server. Four have one more, which is pending.
	recordCount int
	// versionCount is the number of records whose version text is in the archive.
	versionCount int
}

var (
	firstRelease  = release{name: "0.1.0", commit: "4429eea", basePort: 27480, recordCount: 22}
	secondRelease = release{name: "0.2.0", commit: "10a8415", basePort: 27480, recordCount: 33, versionCount: 6}
	thirdRelease  = release{name: "0.3.0", commit: "5295b29", basePort: 26800, recordCount: 36, versionCount: 7}
	fourthRelease = release{name: "0.4.0", commit: "26edd99", basePort: 24000, recordCount: 38, versionCount: 8}
	// These use ballots from their start, and have their own tests in archive_release_test.go.
	sixthRelease   = release{name: "0.6.0", commit: "cde44df9", basePort: 24000}
	seventhRelease = release{name: "0.7.0", commit: "e4e99052", basePort: 24000}

	releasesWithArchives = []release{sixthRelease, seventhRelease}
	allReleases          = []release{firstRelease, secondRelease, thirdRelease, fourthRelease}
	// releasesWithClientState have conditional writes and a client's state directory in their archives.
	releasesWithClientState = allReleases[1:]
)

// fifthReleaseCommit is release 0.5.0, which has both write protocols.
const fifthReleaseCommit = "24b5981d"

func runForEachRelease(t *testing.T, releases []release, test func(*testing.T, release)) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.name, func(t *testing.T) { test(t, r) })
	}
}

func (r release) buildBinary(t *testing.T) string { return clustertest.BuildRelease(t, r.commit) }

// startReleasedCluster starts every daemon with binaryPath, and waits until all are ready.
func (f *fixture) startReleasedCluster(binaryPath string) {
	f.t.Helper()
	for _, server := range f.Servers {
		requireNoError(f.t, server.StartCommand(binaryPath, "server", "--config", server.ConfigPath))
	}
	requireNoError(f.t, f.RepairAgents[0].StartCommand(binaryPath, "repair", "--config", f.RepairAgents[0].ConfigPath))
	requireNoError(f.t, f.Gateway.StartCommand(binaryPath, "gateway", "--config", f.Gateway.ConfigPath))
	for _, process := range f.ListProcesses() {
		requireNoError(f.t, process.WaitUntilReady(f.ctx))
	}
}
