package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestParentDirectoryIsThatOfALinksTarget(t *testing.T) {
	directory, links := filepath.Dir(writeConfig(t, serverText)), filepath.Join(t.TempDir(), "links")
	child, childLink, directoryLink := filepath.Join(directory, "child"), filepath.Join(links, "child"), filepath.Join(links, "directory")
	if err := errors.Join(os.Mkdir(child, 0o700), os.Mkdir(links, 0o700), os.Symlink(child, childLink), os.Symlink(directory, directoryLink)); err != nil {
		t.Fatal(err)
	}
	t.Chdir(childLink)
	for path, expectedDirectory := range map[string]string{"../host.toml": directory, childLink + "/../host.toml": directory, directoryLink + "/host.toml": directoryLink} {
		actual, err := LoadServer(path)
		if err != nil || actual.CAFile != filepath.Join(expectedDirectory, "ca.crt") || actual.KeyFile != filepath.Join(directory, "../host.key") {
			t.Errorf("LoadServer(%s) returned %+v and %v, expected paths relative to %s", path, actual, err, expectedDirectory)
		}
	}
}
