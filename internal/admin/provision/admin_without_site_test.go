package provision

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/pki"
)

// s4ops-4: a host that runs a part of a restore has such a certificate.
func TestSiteRevocationNamesAnotherAdminHostWithoutASite(t *testing.T) {
	f := newFixture(t)
	own, err := f.readOwnCertificate()
	f.check(err)
	expected := []string{own.ID, "restore-2"}
	for _, id := range expected {
		f.issueWithNewKey(pki.Identity{ID: id, Role: pki.RoleAdmin})
	}
	withoutSite, _, err := f.findUnattributed()
	f.check(err)
	for _, id := range expected {
		if !slices.ContainsFunc(withoutSite, func(certificate Certificate) bool { return certificate.ID == id }) {
			t.Errorf("%d certificates without a site are listed, expected %s among them", len(withoutSite), id)
		}
	}
	if slices.ContainsFunc(withoutSite, func(certificate Certificate) bool { return certificate.KeyHash == own.KeyHash }) {
		t.Error("the administrator's own certificate is listed, expected only those of other keys")
	}
}
