package provision

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
)

// Another copy of the directory has signed the same cutoff, and has then issued a certificate.
func TestRevocationWithoutAnswersFollowsAnEqualCutoff(t *testing.T) {
	f, selection := newFixture(t), Selection{Sites: []string{"site-2"}}
	f.revokeSiteWithFastClock("site-3")
	_, err := f.revokeLocally(selection)
	f.check(err)
	postdated := pki.Identity{ID: "ward", Site: "site-2", PostdatedTo: f.store.Revocations().GetLatestCutoff().Add(time.Second)}
	var sent *cluster.Revocations
	f.check(f.sendRevocation(selection, nil, func() error {
		sent = f.store.Revocations()
		return nil
	}))
	if !sent.IsRevoked(postdated) {
		t.Errorf("the sent list %s spares %+v", sent.Signed(), postdated)
	}
}

func TestPreviousReleaseSeesNoFutureCutoffOfAnotherSite(t *testing.T) {
	f := newFixture(t)
	f.revokeSiteWithFastClock("site-1")
	_, err := f.revokeLocally(Selection{Sites: []string{"site-2"}})
	f.check(err)
	issued := f.issueWithNewKey(pki.Identity{ID: "ward", Site: "site-2", Role: pki.RoleClient})
	issued.PostdatedTo = time.Time{}
	if entry := f.store.Revocations().Sites[1]; issued.IsRevoked || !issued.IssuedAt().After(entry.IssuedBefore) {
		t.Errorf("entry %+v covers the later certificate %+v", entry, issued.Identity)
	}
}

func TestStagedListsExceedThePublishedVersionByOne(t *testing.T) {
	f := openPreviousDirectory(t)
	for range 2 { // The first published list is that of release 0.3.0.
		expected := f.store.Revocations().Version + 1
		for _, id := range []string{"client", "gateway"} {
			_, err := f.revokeLocally(Selection{IDs: []string{id}})
			if actual := f.store.Revocations().Version; err != nil || actual != expected {
				t.Errorf("the version is %d with error %v, expected %d", actual, err, expected)
			}
		}
		f.check(f.publishRevocations())
	}
}
