package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestPreviousReleaseOpensADirectoryWithAUnion(t *testing.T) {
	f := newStoreFixture(t)
	installList := func(version uint64, serials ...string) *Revocations {
		list := signRevocations(t, Revocations{Version: version, Serials: serials})
		_, err := f.openStore().InstallRevocations(list.Signed())
		f.check(err)
		return list
	}
	listPath := filepath.Join(f.directory, RevocationsFileName)
	expectStored := func(newest *Revocations, entryCount int) {
		t.Helper()
		if signed, err := os.ReadFile(listPath); !bytes.Equal(signed, newest.Signed()) {
			t.Errorf("%s has %s with error %v, expected %s", RevocationsFileName, signed, err, newest.Signed())
		}
		if serials := f.openStore().Revocations().Serials; len(serials) != entryCount {
			t.Errorf("the store has %q, expected %d entries", serials, entryCount)
		}
	}
	newest := installList(2, "a")
	installList(1, "b")
	expectStored(newest, 2)

	f.check(os.WriteFile(listPath, nil, 0o600))
	f.check(f.openStore().Reload())
	expectStored(newest, 2)

	expectStored(installList(3, "a", "b", "c"), 3)
	if _, err := os.Stat(filepath.Join(f.directory, unionFileName)); err == nil {
		t.Errorf("%s remains beside a document that supersedes it", unionFileName)
	}
}
