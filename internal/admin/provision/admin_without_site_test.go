package provision

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/pki"
)

// s4ops-4: a host that runs a part of a restore has such a certificate.
func TestSiteRevocationNamesAnotherAdminHostWithoutASite(t *testing.T) {
	f := newFixture(t)
	f.issueWithNewKey(pki.Identity{ID: "restore-2", Role: pki.RoleAdmin})
	withoutSite, _, err := f.findUnattributed()
	f.check(err)
	if !slices.ContainsFunc(withoutSite, func(certificate Certificate) bool { return certificate.ID == "restore-2" }) {
		t.Errorf("%d certificates without a site are listed, expected restore-2 among them", len(withoutSite))
	}
}
