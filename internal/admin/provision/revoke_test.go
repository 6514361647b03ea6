package provision

import (
	"crypto/ed25519"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
)

// The certificate was issued after the backup, by a clock that was 20 minutes ahead.
func TestRestoredDirectoryRevokesACertificateOfAFastClock(t *testing.T) {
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

// The directory knows neither the certificate nor the stored cutoff that it follows, and no server answers.
func TestRevocationCoversEveryPostdatedCertificate(t *testing.T) {
	for _, selection := range []Selection{{IDs: []string{"ward"}}, {Sites: []string{"site-2"}}} {
		f := newFixture(t)
		identity := pki.Identity{ID: "ward", Site: "site-2", Role: pki.RoleClient}
		f.issueWithNewKey(identity)
		_, err := f.revokeLocally(selection)
		f.check(err)
		for _, offset := range []time.Duration{time.Second, time.Minute, 24 * time.Hour, 100 * 365 * 24 * time.Hour} {
			identity.PostdatedTo = time.Now().Add(offset)
			if !f.store.IsRevoked(identity) {
				t.Errorf("the revocation of %+v spares a certificate that is postdated by %v", selection, offset)
			}
		}
		_, err = f.createBundle(KindClient, identity.ID, identity.Site)
		f.expectError(err, "is revoked permanently")
	}
}

func TestNameWithAPastStoredCutoffIsStillCertified(t *testing.T) {
	f := newFixture(t)
	cutoff := time.Now().Add(-time.Minute)
	sites := []revocation.Site{{Site: "site-2", IssuedBefore: cutoff}}
	_, err := f.store.PublishRevocations([]string{revocation.NewIDEntry("ward", cutoff)}, sites, f.authority.Key())
	f.check(err)
	if f.issueWithNewKey(pki.Identity{ID: "ward", Site: "site-2", Role: pki.RoleClient}).IsRevoked {
		t.Error("the certificate of a readmitted site is revoked")
	}
}

func TestPermanentLossOfAWriteQuorumNeedsConsent(t *testing.T) {
	f := newFixture(t)
	sites := f.Map().GetSites()
	_, err := f.revokeLocally(Selection{Sites: sites})
	f.expectError(err, "--accept-outage")
	if list := f.store.Revocations(); list != nil {
		t.Fatalf("the list is %s, expected none", list.Signed())
	}
	_, err = f.revokeLocally(Selection{Sites: sites, AcceptsOutage: true})
	f.check(err)
	_, err = f.revokeLocally(Selection{Sites: sites, IDs: []string{"gateway"}}) // It revokes no further server.
	f.check(err)
}
