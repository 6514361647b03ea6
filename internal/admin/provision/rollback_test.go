package provision

import (
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
)

func TestBundleHasOneRevocationDocument(t *testing.T) {
	f, directory := newFixture(t), filepath.Join(t.TempDir(), "ward")
	for _, serial := range []string{"a", "b"} {
		fork, err := cluster.SignRevocations(cluster.Revocations{Version: 1, Serials: []string{serial}}, f.authority.Key())
		f.check(err)
		_, err = f.store.InstallRevocations(fork.Signed())
		f.check(err)
	}
	bundle := Bundle{Kind: KindClient, Validity: time.Hour}
	bundle.ID, bundle.Site = "ward", "site-1"
	f.check(f.CreateBundle(directory, bundle))
	list, err := cluster.ParseRevocations(f.readFile(filepath.Join(directory, cluster.RevocationsFileName)), f.store.PublicKey())
	f.check(err)
	if !list.IsSingleDocument() || len(list.Serials) != 2 {
		t.Errorf("the bundle has %s, expected one document with both entries", list.Signed())
	}
}
