package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/cluster/revocation"
)

func TestStoredUnionFileIsMergedIntoTheList(t *testing.T) {
	f := newStoreFixture(t)
	newest := signRevocations(t, revocation.List{Version: 2, Serials: []string{"a"}})
	union := newest.Merge(signRevocations(t, revocation.List{Version: 1, Serials: []string{"b"}}))
	f.check(os.MkdirAll(f.directory, 0o700))
	f.check(os.WriteFile(filepath.Join(f.directory, RevocationsFileName), newest.Signed(), 0o600))
	f.check(os.WriteFile(filepath.Join(f.directory, unionFileName), union.Signed(), 0o600))

	_, err := f.openStore().InstallRevocations(signRevocations(t, revocation.List{Version: 1, Serials: []string{"c"}}).Signed())
	f.check(err)
	if serials := f.openStore().Revocations().Serials; len(serials) != 3 {
		t.Errorf("the store has %q, expected 3 entries", serials)
	}
	if _, err := os.Stat(filepath.Join(f.directory, unionFileName)); err == nil {
		t.Errorf("%s remains, although %s has its entries", unionFileName, RevocationsFileName)
	}
}
