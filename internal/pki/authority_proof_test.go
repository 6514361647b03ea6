package pki

import (
	"crypto/x509"
	"errors"
	"testing"
)

// A revocation of the administrator's serial, key, ID or site must cover the certificate that it presents.
func TestProofOfTheAuthorityKeyKeepsTheIdentity(t *testing.T) {
	authority, err := NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	for _, role := range []Role{RoleAdmin, RoleClient} {
		credentials, err := authority.NewCredentials(Identity{ID: "host", Site: "north", Role: role})
		if err := errors.Join(err, credentials.UseAuthorityKey(authority)); err != nil {
			t.Fatal(err)
		}
		presented, err := x509.ParseCertificate(credentials.current.Load().clientCertificate.Certificate[0])
		if err != nil {
			t.Fatal(err)
		}
		expected := credentials.Identity()
		expected.HoldsAuthorityKey = role == RoleAdmin
		if actual, err := getIdentity(presented); err != nil || actual != expected {
			t.Errorf("the presented identity is %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}
