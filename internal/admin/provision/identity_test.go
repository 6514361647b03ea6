package provision

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
)

func (f fixture) createBundle(kind Kind, id, site string) (directory string, err error) {
	directory = filepath.Join(f.TempDir(), "bundle")
	return directory, f.CreateBundle(directory, Bundle{Kind: kind, Daemon: Daemon{Server: cluster.Server{ID: id, Site: site, Address: "127.0.0.1:1"}}})
}

func TestGroupSizes(t *testing.T) {
	for _, test := range []struct{ faults, siteCount, expected int }{{0, 3, 1}, {1, 5, 6}, {1, 7, 6}, {2, 9, 9}, {2, 10, 10}, {2, 60, 10}, {3, 13, 13}, {3, 60, 14}} {
		if actual := SelectGroupSize(test.faults, test.siteCount); actual != test.expected {
			t.Errorf("group size for %+v is %d", test, actual)
		}
	}
	for _, groupSize := range []int{5, 7} {
		fixture{T: t}.expectError(ValidateGroupSize(1, groupSize), "can stall permanently")
	}
}

func TestBundleChecksSiteAndID(t *testing.T) {
	f := newFixture(t)
	_, err := f.createBundle(KindClient, "ward", "Site 5")
	f.check(err)
	for _, kind := range []Kind{KindClient, KindGateway, KindRepair} {
		for _, test := range []struct{ id, site, expectedText string }{
			{"new", "", "has no site"},
			{"new", "site-05", `expected the cluster's spelling "site-5"`},
			{"new", "stie-5", "--unlisted-site"},
			{"Ward", "site-5", `already belongs to client "ward"`},
			{"agent", "site-5", `already belongs to repair "agent"`},
		} {
			_, err := f.createBundle(kind, test.id, test.site)
			f.expectError(err, test.expectedText)
		}
	}
	issued, err := f.findByIDs("ward")
	f.check(err)
	_, err = f.revokeLocally(Selection{Serials: []string{issued[0].Serial}})
	f.check(err)
	f.AllowsUnlistedSite = true
	_, err = f.createBundle(KindClient, "ward", "clinic")
	f.check(err)
}

func TestNewServerJoinsOnlyTheSiteOfItsCertificate(t *testing.T) {
	f := newFixture(t)
	_, err := f.createBundle(KindServer, "east-1", "East")
	f.check(errors.Join(err, f.CheckInventory([]cluster.Server{{ID: "east-1", Site: "east"}})))
	f.expectError(f.CheckInventory([]cluster.Server{{ID: "east-1", Site: "East General"}}), `but "East" in certificate`)
}

// Release 0.1.0 issued such certificates.
func TestSiteRevocationCoversOrNamesCertificatesWithoutAKnownSite(t *testing.T) {
	f := newFixture(t)
	var certificates []Certificate
	for index, site := range []string{"site-05", "", "stie-5"} {
		certificates = append(certificates, f.issueWithNewKey(pki.Identity{ID: fmt.Sprint("ward-", index), Site: site, Role: pki.RoleClient}))
	}
	_, err := f.revokeLocally(Selection{Sites: []string{"site-05"}})
	f.expectError(err, `expected the cluster's spelling "site-5"`)
	_, err = f.revokeLocally(Selection{Sites: []string{"site-5"}})
	f.check(err)
	withoutSite, unlistedSites, err := f.findUnattributed()
	f.check(err)
	if !f.store.IsRevoked(certificates[0].Identity) || len(withoutSite) != 1 || withoutSite[0].ID != "ward-1" || !slices.Equal(unlistedSites, []string{"stie-5"}) {
		t.Errorf("the list is %s, and the report names %+v and %q", f.store.Revocations().Signed(), withoutSite, unlistedSites)
	}
}

func TestExpiringCertificateIsListedDespiteALaterOne(t *testing.T) {
	f := newFixture(t)
	renewed := f.issueWithNewKey(pki.Identity{ID: "ward-1", Role: pki.RoleClient})
	duplicate := f.issueWithNewKey(pki.Identity{ID: "ward-2", Role: pki.RoleClient})
	_, renewErr := f.Renew(renewed, pki.DefaultValidity)
	_, issueErr := f.Issue(duplicate.Identity, renewed.PublicKey, pki.DefaultValidity)
	f.check(errors.Join(renewErr, issueErr))
	for delay, expected := range map[time.Duration][]string{0: {renewed.Serial, duplicate.Serial}, 2 * pki.ExpiryWarningPeriod: {duplicate.Serial}} {
		expiring, err := f.ListExpiring(time.Now().Add(delay))
		if err != nil || !slices.EqualFunc(expiring, expected, func(c Certificate, serial string) bool {
			return c.Serial == serial && c.IsRenewed == (c.ID == "ward-1")
		}) {
			t.Errorf("after %v, ListExpiring returns %+v and %v, expected serials %v", delay, expiring, err, expected)
		}
	}
}

func TestInstallingABundleAgainKeepsNewerFiles(t *testing.T) {
	f, installed := newFixture(t), filepath.Join(t.TempDir(), "gateway")
	bundle, err := f.createBundle(KindGateway, "ehr", "site-1")
	f.check(errors.Join(err, os.Mkdir(filepath.Join(bundle, DataDirectoryName), 0o700)))
	_, err = InstallBundle(bundle, installed)
	f.check(errors.Join(err, CheckAbsent(filepath.Join(installed, DataDirectoryName)), os.Remove(filepath.Join(installed, "gateway.key"))))

	other, err := f.createBundle(KindGateway, "other", "site-1")
	f.check(err)
	for source, expectedText := range map[string]string{
		other: `not a certificate of client "other"`, GetServerDirectory(newFixture(t).directory, "server-0"): "another cluster",
		f.directory: "administrator's directory", t.TempDir(): "not a bundle",
	} {
		_, err = InstallBundle(source, installed)
		f.expectError(err, expectedText)
	}

	previous, err := f.parseCertificate(f.readFile(filepath.Join(bundle, "gateway.crt")))
	f.check(err)
	renewed, err := f.Renew(previous, time.Hour)
	f.check(err)
	changedNames := []string{MapFileName, "gateway.crt", GatewayTokenFileName, SecretsFileName}
	for _, name := range changedNames {
		f.check(os.WriteFile(filepath.Join(installed, name), renewed.PEM, 0o600))
	}
	if keptNames, err := InstallBundle(bundle, installed); err != nil || !slices.Equal(keptNames, changedNames) {
		t.Errorf("InstallBundle returned %v and %v, expected %v", keptNames, err, changedNames)
	}
	for _, name := range changedNames {
		if !bytes.Equal(f.readFile(filepath.Join(installed, name)), renewed.PEM) {
			t.Errorf("%s was replaced", name)
		}
	}
	if !bytes.Equal(f.readFile(filepath.Join(installed, "gateway.key")), f.readFile(filepath.Join(bundle, "gateway.key"))) {
		t.Error("gateway.key is not the bundle's")
	}
}

func TestInstallRefusesTheDirectoryOfAnotherKindOfHost(t *testing.T) {
	f := newFixture(t)
	destination := GetServerDirectory(f.directory, "server-0")
	for _, kind := range []Kind{KindGateway, KindClient, KindRepair} {
		bundle, err := f.createBundle(kind, "new-"+string(kind), "site-1")
		f.check(err)
		_, err = InstallBundle(bundle, destination)
		f.expectError(err, "belongs to another host")
		f.check(CheckAbsent(filepath.Join(destination, SecretsFileName), filepath.Join(destination, kind.GetKeyFileName())))
	}
}

func TestBundleSeesACertificateCopiedUnderAnyName(t *testing.T) {
	f := newFixture(t)
	certificate, issued := f.issueWithNewKey(pki.Identity{ID: "ward", Site: "site-1", Role: pki.RoleClient}), f.admin.Admin.IssuedDirectory
	f.check(os.Rename(filepath.Join(issued, "ward-"+certificate.Serial+".crt"), filepath.Join(issued, "client.crt")))
	_, err := f.createBundle(KindClient, "ward", "site-2")
	f.expectError(err, "already belongs to")
}

func TestCertificateOfAnotherAuthorityIsNotRenewed(t *testing.T) {
	f, foreign := newFixture(t), newFixture(t).issueWithNewKey(pki.Identity{ID: "ward", Role: pki.RoleAdmin})
	f.check(os.WriteFile(filepath.Join(f.admin.Admin.IssuedDirectory, "ward.crt"), foreign.PEM, 0o600))
	_, err := f.ListCurrent()
	f.expectError(err, "did not issue this certificate")
}

func TestNewServerCannotRespellASite(t *testing.T) {
	f := newFixture(t)
	_, err := f.createBundle(KindServer, "new", "site|1")
	f.expectError(err, `expected the cluster's spelling "site-1"`)
	f.expectError(f.CheckInventory([]cluster.Server{{ID: "new", Site: "site|1"}}), "use one spelling")
}

// revokeSiteWithFastClock signs what an administrator's clock that is 30 days ahead would.
func (f fixture) revokeSiteWithFastClock(site string) {
	_, err := f.store.PublishRevocations(nil, []revocation.Site{{Site: site, IssuedBefore: time.Now().AddDate(0, 0, 30)}}, f.authority.Key())
	f.check(err)
}

func TestFutureCutoffPostdatesNoCertificate(t *testing.T) {
	f := newFixture(t)
	f.revokeSiteWithFastClock("site-1")
	f.check(f.issueWithNewKey(pki.Identity{ID: "ward", Site: "site-2", Role: pki.RoleClient}).CheckValidity(time.Now()))
}

func TestSiteWithAFutureCutoffGetsOnlyRenewals(t *testing.T) {
	f, identity := newFixture(t), pki.Identity{ID: "ward", Site: "site-1", Role: pki.RoleClient}
	f.revokeSiteWithFastClock(identity.Site)
	_, err := f.createBundle(KindClient, identity.ID, identity.Site)
	f.expectError(err, `site "site-1" is revoked until`)

	identity.PostdatedTo = time.Now().AddDate(0, 0, 31)
	certificatePEM, err := f.authority.Issue(identity, pki.GenerateKey().Public().(ed25519.PublicKey), time.Now(), time.Hour)
	f.check(err)
	stored, err := f.parseCertificate(certificatePEM)
	f.check(err)
	renewed, err := f.Renew(stored, time.Hour)
	f.check(errors.Join(err, renewed.CheckValidity(time.Now())))
	if renewed.IsRevoked {
		t.Error("the renewal of a postdated certificate is revoked")
	}
}

func TestKeyThatARestoredDirectoryRevokedIsNotCertified(t *testing.T) {
	f, identity := newFixture(t), pki.Identity{ID: "ward", Site: "site-1", Role: pki.RoleClient}
	f.issueWithNewKey(identity)
	forgotten := f.issueWithNewKey(identity)
	f.check(os.Remove(filepath.Join(f.admin.Admin.IssuedDirectory, "ward-"+forgotten.Serial+".crt")))
	_, err := f.revokeLocally(Selection{IDs: []string{"ward"}})
	f.check(err)
	_, err = f.Issue(identity, forgotten.PublicKey, time.Hour)
	f.expectError(err, "revoked")
}

func TestRenewalDoesNotEscapeARevocation(t *testing.T) {
	for _, selection := range []Selection{{IDs: []string{"ward"}}, {Sites: []string{"site-1"}}} {
		f := newFixture(t)
		identity, publicKey := f.issueWithNewKey(pki.Identity{ID: "ward", Site: "site-1", Role: pki.RoleClient}).Identity, pki.GenerateKey().Public().(ed25519.PublicKey)
		// The revoking directory lacks this certificate, and the renewing one lacks the revocation.
		certificatePEM, err := f.authority.Issue(identity, publicKey, time.Now(), time.Hour)
		f.check(err)
		previous, err := f.parseCertificate(certificatePEM)
		f.check(err)
		concurrent, err := OpenIssuer(f.admin)
		f.check(err)
		_, err = f.revokeLocally(selection)
		f.check(err)
		certificatePEM, err = f.authority.Renew(previous.Identity, publicKey, time.Now().Add(time.Minute), time.Hour)
		f.check(err)
		if renewed, err := f.parseCertificate(certificatePEM); err != nil || !renewed.IsRevoked {
			t.Errorf("after the revocation of %+v, the renewal is %+v with error %v, expected a revoked certificate", selection, renewed.Identity, err)
		}
		_, err = concurrent.Renew(previous, time.Hour)
		f.expectError(err, "is revoked")
	}
}

func TestRepeatedRevocationOfASerialSparesTheReplacement(t *testing.T) {
	f, identity := newFixture(t), pki.Identity{ID: "ward", Site: "site-1", Role: pki.RoleClient}
	lost := f.issueWithNewKey(identity)
	_, err := f.store.PublishRevocations([]string{lost.Serial}, nil, f.authority.Key()) // as release 0.3.0 does
	f.check(err)
	replacement := f.issueWithNewKey(identity)
	_, err = f.revokeLocally(Selection{Serials: []string{lost.Serial}})
	f.check(err)
	if list := f.store.Revocations(); !list.IsKeyRevoked(lost.KeyHash) || list.IsRevoked(replacement.Identity) {
		t.Errorf("the list is %s, expected only the lost key", list.Signed())
	}
}
