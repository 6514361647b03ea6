package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// eraseWithoutFirstVolume runs the command while the first archive has an empty directory, and stops the second archive.
func (c editedCluster) eraseWithoutFirstVolume(archived historyFixture, flags ...string) {
	f, volume := erasureFixture{historyFixture: archived}, filepath.Join(c.t.TempDir(), "volume")
	f.restartArchive(0, func(directory string) { requireNoError(c.t, os.Rename(directory, volume)) })
	c.cli.requireExit(0, append([]string{"erase", "--yes"}, flags...)...)
	f.restartArchive(0, func(directory string) {
		requireNoError(c.t, errors.Join(os.RemoveAll(directory), os.Rename(volume, directory)))
	})
	requireNoError(c.t, c.RepairAgents[1].Stop())
}

func TestOutdatedArchiveServesNoErasedPatientInTheFormerChart(t *testing.T) {
	c, f := startArchivedCluster(t)
	c.importMisfiledCondition("first")
	misfiled := f.readWholeHistory(misfiledListKey).Entries[0].Version.String()
	c.cli.run(nil, "import", "unbind", "--source", "south", "7")
	c.importCondition("first", "9")
	requireSubstrings(t, c.cli.requireExit(0, "get", "--version", misfiled, misfiledListKey).stdout, "secret")
	c.eraseWithoutFirstVolume(f, "--patient", "9")
	requireSubstrings(t, c.cli.requireExit(4, "get", "--version", misfiled, misfiledListKey).stderr, "erase status")
}

func TestModifiedClientReadsNoErasedValueFromAnOutdatedArchive(t *testing.T) {
	c, f := startArchivedCluster(t)
	erased := f.putArchivedValue("letter", "secret").String()
	c.eraseWithoutFirstVolume(f, "--key", "letter")
	configuration, err := config.LoadClient(c.ClientConfigPath())
	requireNoError(t, err)
	client, err := bulk.Open(t.Context(), configuration, bulk.Options{}, coordinator.Options{})
	requireNoError(t, err)
	defer client.Close()
	query := history.Query{Record: client.Keyring.GetRecordID("letter"), Highest: wire.MaxETag, Limit: 10, IsContinuation: true}
	agentClient, agents := client.Coordinator.GetAgentClient()
	answer, _ := history.Client{AgentClient: agentClient, Agents: agents}.Query(t.Context(), query, func(history.Page) bool { return true })
	entries := answer.Merge().Entries // A refusal has none.
	if slices.ContainsFunc(entries, func(entry history.Entry) bool { return entry.ETag.String() == erased && entry.Stored != nil }) {
		t.Error("the archive has returned an erased value to a client's own query")
	}
}
