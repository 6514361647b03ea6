package provision

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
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

// publishReplacement signs the first epoch of a change that replaces the first server by one at site.
func (f fixture) publishReplacement(site string) (former []cluster.Server) {
	current := f.store.Map()
	servers := slices.Clone(current.Servers)
	servers[0] = cluster.Server{ID: "replacement", Site: site, Address: "replacement.example:7400"}
	next, err := cluster.SignMap(current.NewSuccessor(servers, current.Servers), f.authority.Key())
	f.check(err)
	f.check(f.store.PublishMap(next))
	return current.Servers
}

// A new member gets its floor only from a write quorum of the previous group (0.6 cluster-1).
func TestRevocationKeepsTheWriteQuorumsOfAnUnfinishedChange(t *testing.T) {
	f := newFixture(t)
	_, err := f.revokeLocally(Selection{IDs: []string{f.Map().Servers[0].ID}})
	f.check(err)
	former := f.publishReplacement("new-site")
	_, err = f.revokeLocally(Selection{Sites: []string{former[1].Site}})
	f.expectError(err, "unfinished membership change")
}

// 0.6 cluster-8
func TestUndoRevokesNoSiteThatOnlyTheUnfinishedChangeHad(t *testing.T) {
	f := newFixture(t)
	publicKey, _, err := ed25519.GenerateKey(nil)
	f.check(err)
	former := f.publishReplacement("clinic")
	_, err = f.Issue(pki.Identity{ID: "ward", Role: pki.RoleClient, Site: "clinic"}, publicKey, time.Hour)
	f.check(err)
	removal, err := f.PlanSiteRemoval(former, nil)
	f.check(err)
	if expected := (SiteRemoval{{Site: "clinic", CertificateCount: 1}}); !slices.Equal(removal, expected) {
		t.Errorf("the removal is %+v, expected %+v", removal, expected)
	}
}

// An expired certificate can be renewed (s1ops-12).
func TestRemovalRevokesASiteWhoseWorkstationsHaveExpired(t *testing.T) {
	f := newFixture(t)
	publicKey, _, err := ed25519.GenerateKey(nil)
	f.check(err)
	servers := f.Map().Servers
	identity := pki.Identity{ID: "ward", Role: pki.RoleClient, Site: servers[0].Site}
	certificatePEM, err := f.authority.Issue(identity, publicKey, time.Now().Add(-30*time.Minute), time.Minute)
	f.check(err)
	_, err = f.recordCertificate(certificatePEM)
	f.check(err)
	removal, err := f.PlanSiteRemoval(servers[1:], nil)
	if err != nil || !slices.Equal(removal.ListSitesToRevoke(), []string{identity.Site}) {
		t.Errorf("the removal is %+v with error %v, expected the revocation of %s", removal, err, identity.Site)
	}
}
