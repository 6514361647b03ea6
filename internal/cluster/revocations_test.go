package cluster

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
)

func signRevocations(t testing.TB, spec Revocations) *Revocations {
	t.Helper()
	revocations, err := SignRevocations(spec, testKey)
	if err != nil {
		t.Fatal(err)
	}
	return revocations
}

func TestIsRevoked(t *testing.T) {
	issued := pki.Identity{NotBefore: time.Unix(1e9, 0)}
	revocations := signRevocations(t, Revocations{
		Version: 1, Serials: []string{"c", "a"}, Sites: []SiteRevocation{{Site: "North", IssuedBefore: issued.IssuedAt()}},
	})
	for _, test := range []struct {
		serial, site string
		issueDelay   time.Duration
		expected     bool
	}{
		{"a", "", time.Hour, true},
		{"b", "", 0, false},
		{"b", "South", 0, false},
		{"b", "North", 0, true},
		{"b", "north", -time.Hour, true},
		{"b", "North", time.Second, false},
	} {
		identity := pki.Identity{Serial: test.serial, Site: test.site, NotBefore: issued.NotBefore.Add(test.issueDelay)}
		if actual := revocations.IsRevoked(identity); actual != test.expected {
			t.Errorf("IsRevoked(%+v) is %t", test, actual)
		}
	}
	var empty *Revocations
	if empty.IsRevoked(issued) || empty.GetVersion() != 0 || empty.Signed() != nil {
		t.Error("a nil list is not empty")
	}
}

func TestDocumentTypesAreDistinct(t *testing.T) {
	_, err := ParseRevocations(signMap(t, newSpec(1)).Signed(), testPublicKey)
	expectError(t, err, "document starts with")
	_, err = ParseMap(signRevocations(t, Revocations{Version: 1}).Signed(), testPublicKey)
	expectError(t, err, "document starts with")
}

func FuzzParseRevocations(f *testing.F) {
	spec := Revocations{Version: 2, Serials: []string{"b", "a"}, Sites: []SiteRevocation{{Site: "north", IssuedBefore: time.Unix(1e9, 0)}}}
	f.Add(getContents(revocationsHeader, signRevocations(f, spec).Signed()))
	f.Add([]byte(`{"version":1,"serials":["z","y","x"]}`))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if _, err := ParseRevocations(contents, testPublicKey); err == nil {
			t.Fatal("ParseRevocations accepted an unsigned document")
		}
		revocations, err := ParseRevocations(signText(revocationsHeader, contents), testPublicKey)
		if err != nil {
			return
		}
		for _, serial := range revocations.Serials {
			if !revocations.IsRevoked(pki.Identity{Serial: serial}) {
				t.Fatalf("listed serial %q is not revoked", serial)
			}
		}
	})
}
