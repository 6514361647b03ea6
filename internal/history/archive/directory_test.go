package archive

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
)

func (g *testGroup) readFiles(directory string) map[string]string {
	entries, err := os.ReadDir(directory)
	g.check(err)
	contents := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		g.check(err)
		contents[entry.Name()] = string(content)
	}
	return contents
}

// s2ops-16. Two renames change the path's directory as a mount does.
func TestVolumeThatIsMountedUnderARunningArchiveStaysUnchanged(t *testing.T) {
	g := newTestGroup(t)
	earlier := g.openArchive()
	version := g.writeValue(testRecord, 1)
	earlier.readJournals(allMembers)
	earlier.checkValues(testRecord, version)
	volume := earlier.copyDirectory()
	expected := g.readFiles(volume)

	mountPoint := filepath.Join(t.TempDir(), "archive")
	s, stopService := g.startService(mountPoint)
	opened := g.waitUntilOpen(s)
	g.check(os.Rename(mountPoint, mountPoint+".hidden"))
	g.check(os.Rename(volume, mountPoint))
	g.check(opened.saveState())
	flushed, err := opened.database.AsyncFlush()
	g.check(err)
	select {
	case <-flushed:
		t.Error("a flush has succeeded after the mount")
	case <-s.health.stopped.Done():
		g.waitForProblem(s, "has been replaced")
	}
	stopService()
	if !maps.Equal(g.readFiles(mountPoint), expected) {
		t.Fatal("the archive has changed the files of the mounted volume")
	}
	g.check(os.Rename(mountPoint, volume)) // This process still has a lock of the path.
	g.openDirectory(volume).checkValues(testRecord, version)
}
