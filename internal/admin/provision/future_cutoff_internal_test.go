package provision

import (
	"crypto/ed25519"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/pki"
)

// Another copy of the directory has signed the same cutoff, and has then issued a certificate.
func TestRevocationWithoutAnswersFollowsAnEqualCutoff(t *testing.T) {
	f, selection := newFixture(t), Selection{Sites: []string{"site-2"}}
	f.revokeSiteWithFastClock("site-3")
	postdated := pki.Identity{ID: "ward", Site: "site-2"}
	var sent *cluster.Revocations
	_, err := f.signAndSend(selection, coverageNone, func() (RevocationReport, listCoverage, error) {
		if sent == nil {
			postdated.PostdatedTo = f.store.Revocations().GetLatestCutoff().Add(time.Second)
		}
		sent = f.store.Revocations()
		return RevocationReport{}, coverageAll, nil
	})
	f.check(err)
	if !sent.IsRevoked(postdated) {
		t.Errorf("the sent list %s spares %+v", sent.Signed(), postdated)
	}
}

// Each send that reaches more servers shows a later cutoff, past which a certificate was postdated.
func TestRevocationFollowsTheCutoffsOfLateAnswers(t *testing.T) {
	for _, step := range []time.Duration{time.Minute, 24 * time.Hour} {
		f, coverage, postdated := newFixture(t), coverageNone, pki.Identity{ID: "ward", Site: "site-2"}
		var sent *cluster.Revocations
		report, err := f.signAndSend(Selection{Sites: []string{postdated.Site}}, coverage, func() (RevocationReport, listCoverage, error) {
			if sent = f.store.Revocations(); coverage < coverageAll {
				coverage++
				cutoff := sent.GetLatestCutoff().Add(step)
				postdated.PostdatedTo = cutoff.Add(time.Second)
				f.publishEntries([]string{cluster.NewIDEntry(postdated.ID, cutoff)})
			}
			return RevocationReport{}, coverage, nil
		})
		if err != nil || !sent.IsRevoked(postdated) || len(report.Revoked) == 0 {
			t.Errorf("got report %+v, error %v and list %s, expected the revocation of %+v", report, err, sent.Signed(), postdated)
		}
	}
}

// The certificate was issued after the backup, by a clock that was 20 minutes ahead.
func TestRestoredDirectoryRevokesACertificateOfAFastClock(t *testing.T) {
	knownbug.ExpectFailure(t, "keys-lead-4", "the revocation spares", func(t *testing.T) {
		f := newFixture(t)
		publicKey, _, err := ed25519.GenerateKey(nil)
		f.check(err)
		certificatePEM, err := f.authority.Issue(pki.Identity{ID: "ward", Site: "site-2", Role: pki.RoleClient}, publicKey, time.Now().Add(20*time.Minute), 24*time.Hour)
		f.check(err)
		issued, err := f.parseCertificate(certificatePEM)
		f.check(err)
		_, err = f.revokeLocally(Selection{Sites: []string{issued.Site}})
		f.check(err)
		if !f.store.Revocations().IsRevoked(issued.Identity) {
			t.Errorf("the revocation spares %+v", issued.Identity)
		}
	})
}

// An agent passes a list on only if its version is higher.
func TestEachRevocationOfAnOutageRaisesTheVersion(t *testing.T) {
	f := openPreviousDirectory(t)
	for _, id := range []string{"client", "gateway"} {
		previous := f.store.Revocations().Version
		_, err := f.revokeLocally(Selection{IDs: []string{id}})
		f.check(err)
		if version := f.store.Revocations().Version; version <= previous {
			t.Errorf("the list that revokes %s has version %d, expected more than %d", id, version, previous)
		}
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
